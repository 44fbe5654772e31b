use std::time::SystemTime;

use bulwark_protocol::{borrower_id::BorrowerId, testing::TestCluster};
use tempfile::TempDir;

use super::*;

const HEADER: &str = "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents";

struct Fixture {
    directory: TempDir,
    config: CsvConfig,
    topology: watch::Sender<Arc<Topology>>,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let topology = TestCluster::new(5, 1, &mut rand::rng()).topology;
        Self {
            config: CsvConfig {
                path: directory.path().join("bank-00.csv"),
                ..CsvConfig::default()
            },
            directory,
            topology: watch::Sender::new(Arc::new(topology)),
        }
    }

    fn open_file(&self) -> Result<Arc<CsvFile>, CsvError> {
        CsvFile::open(
            self.config.clone(),
            self.directory.path(),
            self.topology.subscribe(),
        )
    }

    fn replace_book(&self, rows: &str) {
        replace_file(&self.config.path, rows);
    }

    fn switch_book(&self) -> Result<bool, String> {
        switch_to_staged_book(&self.config.path, self.directory.path())
            .map_err(|error| error.to_string())
    }
}

fn replace_file(path: &Path, rows: &str) {
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, format!("{HEADER}\n{rows}\n")).unwrap();
    fs::rename(temporary_path, path).unwrap();
}

fn set_modification_time(path: &Path, time: SystemTime) {
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

/// Returns `count` rows that give the borrower `b-1` a balance of `count`.
fn build_rows(count: usize) -> String {
    "b-1,1,0,0\n".repeat(count)
}

async fn get_balance(file: &Arc<CsvFile>) -> Result<u64, String> {
    let book = file.get_book().await.map_err(|error| error.to_string())?;
    Ok(book
        .get_position(&BorrowerId::parse("b-1", None).unwrap())
        .get_amounts()[0])
}

async fn assert_refused(file: &Arc<CsvFile>, expected: &str) {
    let error = get_balance(file).await.unwrap_err();
    assert!(error.contains(expected), "{error}");
}

#[tokio::test]
async fn lookups_follow_replacement_corruption_and_removal() {
    let fixture = Fixture::new();
    assert!(fixture.open_file().is_err());
    fixture.replace_book("b-1,1,2,3");
    let file = fixture.open_file().unwrap();
    assert_eq!(get_balance(&file).await, Ok(1));
    fixture.replace_book("b-1,4,5,6");
    assert_eq!(get_balance(&file).await, Ok(4));
    fixture.replace_book("b-1,4,6");
    assert_refused(&file, "bank-00.csv: row 2: the row has 3 fields").await;
    fs::remove_file(&fixture.config.path).unwrap();
    assert_refused(&file, "bank-00.csv").await;
    fixture.replace_book("b-1,7,8,9");
    assert_eq!(get_balance(&file).await, Ok(7));
    fs::write(&fixture.config.path, format!("{HEADER}\nb-1,7,8,1")).unwrap();
    assert_refused(&file, "may be truncated").await;
}

/// Holding the lock simulates a load that takes arbitrarily long.
#[tokio::test(start_paused = true)]
async fn lookup_after_a_rename_waits_for_the_new_book_and_never_gets_the_old() {
    let fixture = Fixture::new();
    fixture.replace_book("b-1,1,0,0");
    let file = fixture.open_file().unwrap();
    assert_eq!(get_balance(&file).await, Ok(1));
    let load = file.current_update.lock().await;
    fixture.replace_book("b-1,2,0,0");
    assert_refused(&file, "still being loaded").await;
    let finish_load = async {
        tokio::time::sleep(LOAD_TIMEOUT / 2).await;
        fixture.replace_book("b-1,3,0,0");
        drop(load);
    };
    assert_eq!(tokio::join!(get_balance(&file), finish_load).0, Ok(3));
}

#[tokio::test]
async fn book_older_than_the_maximum_age_is_refused() {
    let mut fixture = Fixture::new();
    fixture.replace_book("b-1,1,0,0");
    let file = fixture.open_file().unwrap();
    let set_age_days = |path: &Path, days: u64| {
        set_modification_time(path, SystemTime::now() - Duration::from_hours(24 * days));
    };
    set_age_days(&fixture.config.path, 6);
    assert_eq!(get_balance(&file).await, Ok(1));
    set_age_days(&fixture.config.path, 8);
    assert_refused(&file, "older than max_age_seconds").await;
    fixture.config.max_age_seconds = (9 * 24 * 3600).try_into().ok();
    assert_eq!(get_balance(&fixture.open_file().unwrap()).await, Ok(1));
}

#[tokio::test]
async fn shrunken_book_needs_a_confirmation_or_totals_also_after_a_restart() {
    let fixture = Fixture::new();
    let confirmation_path = fixture.config.path.with_added_extension("confirm");
    fixture.replace_book(&build_rows(8000));
    assert_eq!(get_balance(&fixture.open_file().unwrap()).await, Ok(8000));
    fixture.replace_book(&build_rows(3999));
    let file = fixture.open_file().unwrap();
    assert_refused(&file, "shrank from 8000 to 3999 rows").await;
    fs::write(&confirmation_path, "3998\n").unwrap();
    assert_refused(&file, "shrank").await;
    fs::write(&confirmation_path, "3999\n").unwrap();
    set_modification_time(
        &confirmation_path,
        SystemTime::now() - Duration::from_hours(1),
    );
    assert_refused(&file, "shrank").await;
    fs::write(&confirmation_path, "3999\n").unwrap();
    assert_eq!(get_balance(&file).await, Ok(3999));
    // None of these loses over half of its rows and at least 1,000.
    for count in [2000, 1000, 1, 5000] {
        fixture.replace_book(&build_rows(count));
        assert_eq!(get_balance(&file).await, Ok(count as u64));
    }
    fixture.replace_book("Total,0,0,0");
    assert_eq!(get_balance(&file).await, Ok(0));
}

#[tokio::test]
async fn damaged_baseline_does_not_disable_the_guard() {
    let fixture = Fixture::new();
    fixture.replace_book(&build_rows(1));
    fs::write(fixture.directory.path().join("book-baseline.json"), "{").unwrap();
    assert_refused(
        &fixture.open_file().unwrap(),
        "book-baseline.json is unreadable",
    )
    .await;
}

#[tokio::test]
async fn book_that_lost_its_totals_row_is_refused() {
    let mut fixture = Fixture::new();
    fixture.replace_book(&(build_rows(1000) + "Total,1000,0,0"));
    let file = fixture.open_file().unwrap();
    assert_eq!(get_balance(&file).await, Ok(1000));
    fixture.replace_book(&build_rows(999));
    assert_refused(&file, "the previous book had control totals").await;
    fixture.config.require_totals = true;
    assert_refused(&fixture.open_file().unwrap(), "require_totals").await;
}

#[tokio::test]
async fn new_id_format_applies_to_the_loaded_book() {
    let fixture = Fixture::new();
    fixture.replace_book(&build_rows(1));
    let file = fixture.open_file().unwrap();
    assert_eq!(get_balance(&file).await, Ok(1));
    fixture.topology.send_modify(|topology| {
        Arc::make_mut(topology).settings.borrower_id_format =
            toml::from_str("pattern = '[0-9]+'").ok();
    });
    assert_refused(&file, "borrower_id_format.pattern").await;
}

#[tokio::test]
async fn staged_book_replaces_the_current_one_only_if_valid_and_without_a_load() {
    let fixture = Fixture::new();
    let staged_path = get_staged_path(&fixture.config.path);
    fixture.replace_book(&build_rows(3000));
    let file = fixture.open_file().unwrap();
    assert_eq!(get_balance(&file).await, Ok(3000));
    for (rows, expected) in [("b-1,1".into(), "row 2"), (build_rows(1), "shrank")] {
        replace_file(&staged_path, &rows);
        assert_eq!(fixture.switch_book(), Ok(false));
        file.update_staged_book();
        assert!(fixture.switch_book().unwrap_err().contains(expected));
    }
    replace_file(&staged_path, &build_rows(3001));
    file.update_staged_book();
    let staged_book = file.staged.lock().clone().unwrap().result.unwrap();
    assert_eq!(get_balance(&file).await, Ok(3000));
    assert_eq!(fixture.switch_book(), Ok(true));
    file.update_staged_book();
    assert!(Arc::ptr_eq(&file.get_book().await.unwrap(), &staged_book));
}

#[tokio::test]
async fn rename_during_the_wait_for_a_write_fails_no_lookup() {
    let fixture = Fixture::new();
    fixture.replace_book(&build_rows(1));
    let file = fixture.open_file().unwrap();
    assert_eq!(get_balance(&file).await, Ok(1));
    fs::write(&fixture.config.path, format!("{HEADER}\n{}", build_rows(2))).unwrap();
    let replace_book = async {
        tokio::time::sleep(WRITE_SETTLE_TIME / 5).await;
        fixture.replace_book(&build_rows(3));
    };
    let (balance, ()) = tokio::join!(get_balance(&file), replace_book);
    assert!(matches!(balance, Ok(2 | 3)), "{balance:?}");
}

#[test]
fn file_with_a_reused_inode_is_another_file() {
    let fixture = Fixture::new();
    let path = &fixture.config.path;
    fixture.replace_book(&build_rows(1));
    let first_version = FileVersion::read(path).unwrap();
    // File times advance once per timer tick, which is at most 10 ms.
    std::thread::sleep(Duration::from_millis(20));
    // On ext4, the second of these files gets the first one's inode.
    for _ in 0..2 {
        fixture.replace_book(&build_rows(1));
    }
    let has_creation_time = fs::metadata(path).unwrap().created().is_ok();
    let is_same_file = FileVersion::read(path).unwrap().is_same_file(first_version);
    assert!(!(has_creation_time && is_same_file));
}
