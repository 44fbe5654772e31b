use std::{
    fs,
    io::Write,
    os::{fd::AsRawFd, unix::fs::symlink},
    time::{Duration, SystemTime},
};

use bulwark_sealing::testing::TestCluster;
use bulwark_types::{borrower_id::IdSchemes, time::Timestamp};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{AtFlags, CWD, Mode, Timespec, Timestamps, UTIME_NOW};
use tempfile::TempDir;

use super::{
    guard::{StagingReport, read_json_file},
    local_book::LocalBook,
    version::{check_not_mounted, get_directory},
    *,
};
use crate::CsvBook;

const HEADER: &str = "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents";

struct Fixture {
    directory: TempDir,
    config: CsvConfig,
    topology: watch::Sender<Arc<Topology>>,
    secret: RootSecret,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("books")).unwrap();
        let topology = TestCluster::new(5, 1, &mut rand::rng()).topology;
        Self {
            config: CsvConfig {
                path: directory.path().join("books/bank-00.csv"),
                require_totals: Some(false),
                ..CsvConfig::default()
            },
            directory,
            topology: watch::Sender::new(Arc::new(topology)),
            secret: RootSecret::generate(&mut ChaCha8Rng::seed_from_u64(1)),
        }
    }

    fn build_guard(&self) -> BookGuard {
        BookGuard::new(self.config.clone(), self.directory.path()).with_secret(&self.secret)
    }

    fn start_loader(&self) -> Loader {
        Loader::new(self.build_guard(), self.topology.subscribe())
    }

    fn declare_scheme(&self, template: &str) {
        (self.topology).send_modify(|topology| {
            Arc::make_mut(topology).settings.borrower_id_schemes =
                IdSchemes::from_templates(&[template]).unwrap();
        });
    }

    fn confirm_book(&self) {
        let book = CsvBook::read(
            &self.config.path,
            &self.config,
            &self.topology.borrow().settings,
        )
        .unwrap();
        let text = format!("{}\n300-000000\n", book.format_fingerprint());
        fs::write(self.build_guard().confirmation_path, text).unwrap();
    }

    /// Returns a loader that has accepted `build_rows(count)`.
    fn start_with_rows(&self, count: usize) -> Loader {
        self.replace_book(&build_rows(count));
        let mut loader = self.start_loader();
        assert_eq!(get_balance(&mut loader), Ok(count as u64));
        loader
    }

    fn open_file(&self) -> Result<Arc<CsvFile>, CsvError> {
        CsvFile::open(
            self.config.clone(),
            self.directory.path(),
            &self.secret,
            self.topology.subscribe(),
        )
    }

    fn replace_book(&self, rows: &str) {
        replace_file(&self.config.path, rows);
    }

    fn switch_book(&self) -> Result<bool, String> {
        let version = self.build_guard().switch_to_staged_book(|_| Ok(()));
        (version.map(|version| version.is_some())).map_err(|error| error.to_string())
    }
}

fn replace_text(path: &Path, text: &str) {
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, text).unwrap();
    fs::rename(temporary_path, path).unwrap();
}

fn replace_file(path: &Path, rows: &str) {
    replace_text(path, &format!("{HEADER}\n{rows}\n"));
}

fn build_deployed_header(as_of: SystemTime) -> String {
    format!("loan_id,{HEADER}\nas_of,{}\n", Timestamp::from(as_of))
}

fn replace_deployed_file(path: &Path, rows: &str, as_of: SystemTime) {
    replace_text(path, &format!("{}{rows}\n", build_deployed_header(as_of)));
}

fn set_modification_time(path: &Path, time: SystemTime) {
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

/// Returns `count` rows that give the borrower `b-1` a balance of `count`.
fn build_rows(count: usize) -> String {
    "b-1,1,0,0\n".repeat(count)
}

fn get_balance(loader: &mut Loader) -> Result<u64, String> {
    let book = loader.get_book().map_err(|error| error.to_string())?;
    Ok(book
        .get_position(&IdSchemes::default().parse_request("b-1").unwrap())
        .get_amounts()[0])
}

#[track_caller]
fn assert_refused(loader: &mut Loader, expected: &str) {
    let error = get_balance(loader).unwrap_err();
    assert!(error.contains(expected), "{error}");
}

#[test]
fn lookups_follow_replacement_corruption_and_removal() {
    let fixture = Fixture::new();
    assert!(fixture.open_file().is_err());
    let loader = &mut fixture.start_with_rows(1);
    fixture.replace_book("b-1,4,5,6");
    assert_eq!(get_balance(loader), Ok(4));
    fixture.replace_book("b-1,4,6");
    assert_refused(loader, "bank-00.csv: row 2: the row has 3 fields");
    fs::remove_file(&fixture.config.path).unwrap();
    assert_refused(loader, "bank-00.csv");
    fixture.replace_book("b-1,7,8,9");
    assert_eq!(get_balance(loader), Ok(7));
    fs::write(&fixture.config.path, format!("{HEADER}\nb-1,7,8,1")).unwrap();
    assert_refused(loader, "may be truncated");
}

#[tokio::test]
async fn unchanged_local_book_needs_no_thread_and_is_never_used_after_a_rename() {
    let fixture = Fixture::new();
    fixture.replace_book("b-1,1,0,0");
    let file = fixture.open_file().unwrap();
    let borrower_id = IdSchemes::default().parse_request("b-1").unwrap();
    for balance in 2..50 {
        fixture.replace_book(&format!("b-1,{balance},0,0"));
        // The polling thread may have loaded the new file already.
        let local_book = file.source.find_local_book();
        let book = file.get_book().await.unwrap();
        assert!(local_book.is_none_or(|local_book| Arc::ptr_eq(&local_book, &book)));
        assert_eq!(book.get_position(&borrower_id).get_amounts()[0], balance);
        assert!(Arc::ptr_eq(&file.source.find_local_book().unwrap(), &book));
    }
    let (book, version) = (
        file.get_book().await.unwrap(),
        FileVersion::read(&fixture.config.path).unwrap(),
    );
    assert!(LocalBook::new(Path::new("/proc/version"), version, &book).is_none());
}

/// Opening a FIFO blocks until it has a writer, as any call on a mount that hangs does.
#[tokio::test]
async fn blocked_file_system_fails_lookups_without_blocking_the_runtime_or_using_the_old_book() {
    let fixture = Fixture::new();
    fixture.replace_book(&build_rows(1));
    let file = fixture.open_file().unwrap();
    assert_eq!(
        file.get_book()
            .await
            .unwrap()
            .get_statistics()
            .counts
            .row_count,
        1
    );
    let fifo_path = fixture.config.path.with_extension("fifo");
    rustix::fs::mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
    fs::remove_file(&fixture.config.path).unwrap();
    fs::hard_link(&fifo_path, &fixture.config.path).unwrap();
    tokio::time::pause();
    let error = file.get_book().await.err().unwrap().to_string();
    assert!(error.contains("does not answer"), "{error}");
    tokio::time::resume();
    fixture.replace_book(&build_rows(2));
    let _writer = (fs::File::options().read(true).write(true).open(fifo_path)).unwrap();
    assert_eq!(
        file.get_book()
            .await
            .unwrap()
            .get_statistics()
            .counts
            .row_count,
        2
    );
}

#[test]
fn book_that_is_too_old_or_from_the_future_is_refused() {
    let mut fixture = Fixture::new();
    let loader = &mut fixture.start_with_rows(1);
    let (path, now, day) = (
        fixture.config.path.clone(),
        SystemTime::now(),
        Duration::from_hours(24),
    );
    set_modification_time(&path, now + day);
    assert_refused(loader, "in the future");
    set_modification_time(&path, now - 6 * day);
    assert_eq!(get_balance(loader), Ok(1));
    set_modification_time(&path, now - 8 * day);
    assert_refused(loader, "older than max_age_seconds");
    fixture.config.max_age_seconds = (9 * 24 * 3600).try_into().ok();
    assert_eq!(get_balance(&mut fixture.start_loader()), Ok(1));
}

#[test]
fn file_written_in_place_is_used_only_with_evidence_that_it_is_finished() {
    let fixture = Fixture::new();
    let (loader, path) = (&mut fixture.start_with_rows(1), &fixture.config.path);
    fs::remove_file(path).unwrap();
    let mut writer = fs::File::create(path).unwrap();
    for text in [format!("{HEADER}\n{}", build_rows(1)), build_rows(1)] {
        writer.write_all(text.as_bytes()).unwrap();
        assert_refused(loader, "written in place");
    }
    // File times advance once per timer tick, which is at most 10 ms.
    thread::sleep(Duration::from_millis(20));
    writer.write_all(build_rows(1).as_bytes()).unwrap();
    assert_refused(&mut fixture.start_loader(), "written in place");

    let now = Timespec {
        tv_sec: 0,
        tv_nsec: UTIME_NOW,
    };
    let times = Timestamps {
        last_access: now,
        last_modification: now,
    };
    rustix::fs::utimensat(CWD, path, &times, AtFlags::empty()).unwrap();
    assert_eq!(get_balance(loader), Ok(3));
    assert_eq!(get_balance(&mut fixture.start_loader()), Ok(3));
    let exported_at = SystemTime::now();
    wait_for_timer_tick();
    writer.write_all(build_rows(1).as_bytes()).unwrap();
    assert_refused(loader, "written in place");
    // `mv` ends a copy to another file system like this.
    set_modification_time(path, exported_at);
    assert_eq!(get_balance(loader), Ok(4));
    writer.write_all(b"b-1,1,0,0\n(5 rows)\n").unwrap();
    assert_eq!(get_balance(loader), Ok(5));
}

#[test]
fn shrunken_book_needs_a_confirmation_also_after_a_restart_and_with_totals() {
    let fixture = Fixture::new();
    let confirmation_path = fixture.config.path.with_added_extension("confirm");
    fixture.start_with_rows(8000);
    fixture.replace_book(&build_rows(7199));
    let loader = &mut fixture.start_loader();
    assert_refused(loader, "the row count is 89% of the previous");
    fs::write(&confirmation_path, "7199-000000\n").unwrap();
    assert_refused(loader, "write 7199-");
    fixture.confirm_book();
    set_modification_time(
        &confirmation_path,
        SystemTime::now() - Duration::from_hours(1),
    );
    assert_refused(loader, "write 7199-");
    fixture.confirm_book();
    assert_eq!(get_balance(loader), Ok(7199));
    for count in [6480, 9720] {
        fixture.replace_book(&build_rows(count));
        assert_eq!(get_balance(loader), Ok(count as u64));
    }
    fixture.replace_book("Total,0,0,0");
    assert_refused(loader, "the row count is 0%");
}

#[test]
fn baseline_of_version_1_is_compared_and_then_replaced() {
    let fixture = Fixture::new();
    let baseline_path = fixture.build_guard().baseline_path;
    fs::write(
        &baseline_path,
        r#"{"format_version":1,"row_count":1000,"has_totals":true}"#,
    )
    .unwrap();
    fixture.replace_book(&build_rows(500));
    let loader = &mut fixture.start_loader();
    assert_refused(loader, "row count are gone, the row count is 50%");
    fixture.replace_book(&(build_rows(1000) + "Total,1000,0,0"));
    assert_refused(loader, "previous one: an earlier release stored no sums");
    let confirmation_path = fixture.build_guard().confirmation_path;
    fixture.confirm_book();
    assert_eq!(get_balance(loader), Ok(1000));
    fs::remove_file(confirmation_path).unwrap();
    assert!(
        fs::read_to_string(baseline_path)
            .unwrap()
            .starts_with(r#"{"format_version":3,"#)
    );
    fixture.replace_book(&(build_rows(1000).replace("b-1", "b-2") + "Total,1000,0,0"));
    assert_refused(loader, "remaining IDs is 0%");
}

#[test]
fn damaged_or_newer_baseline_does_not_disable_the_guard() {
    let fixture = Fixture::new();
    fixture.replace_book(&build_rows(1));
    for text in [
        "{",
        r#"{"format_version":4,"row_count":1,"has_control":false}"#,
    ] {
        fs::write(fixture.build_guard().baseline_path, text).unwrap();
        assert_refused(
            &mut fixture.start_loader(),
            "book-baseline.json is unreadable",
        );
    }
}

#[test]
fn book_that_lost_its_totals_row_is_refused() {
    let mut fixture = Fixture::new();
    fixture.replace_book(&(build_rows(1000) + "Total,1000,0,0"));
    let loader = &mut fixture.start_loader();
    assert_eq!(get_balance(loader), Ok(1000));
    fixture.replace_book(&build_rows(999));
    assert_refused(loader, "its control totals or row count are gone");
    fixture.config.require_totals = Some(true);
    fixture.declare_scheme("b-9");
    assert_refused(&mut fixture.start_loader(), "require_totals");
}

#[test]
fn new_id_format_applies_to_the_loaded_book() {
    let fixture = Fixture::new();
    let loader = &mut fixture.start_with_rows(1);
    fixture.declare_scheme("9{9}");
    assert_refused(loader, "row 2, column borrower_id");
}

#[test]
fn staged_book_replaces_the_current_one_only_if_valid_and_without_a_load() {
    let fixture = Fixture::new();
    let staged_path = get_staged_path(&fixture.config.path);
    let loader = &mut fixture.start_with_rows(3000);
    for (rows, expected) in [("b-1,1".into(), "row 2"), (build_rows(1), "differs")] {
        replace_file(&staged_path, &rows);
        assert_eq!(fixture.switch_book(), Ok(false));
        loader.source.update_staged_book();
        assert!(fixture.switch_book().unwrap_err().contains(expected));
    }
    replace_file(&staged_path, &build_rows(3001));
    loader.source.update_staged_book();
    let staged_book = (loader.source.staged.lock().as_ref()).map(|staged| staged.result.clone());
    assert_eq!(get_balance(loader), Ok(3000));
    assert_eq!(fixture.switch_book(), Ok(true));
    loader.source.update_staged_book();
    assert!(Arc::ptr_eq(
        &loader.get_book().unwrap(),
        &staged_book.unwrap().unwrap()
    ));
}

#[test]
fn concurrent_renames_fail_no_lookup() {
    let fixture = Fixture::new();
    let loader = &mut fixture.start_with_rows(1);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0..2000).for_each(|index| fixture.replace_book(&format!("b-1,{index},0,0")))
        });
        while !writer.is_finished() {
            get_balance(loader).unwrap();
        }
    });
    assert_eq!(get_balance(loader), Ok(1999));
}

#[test]
fn file_with_a_reused_inode_is_another_file() {
    let fixture = Fixture::new();
    let path = &fixture.config.path;
    fixture.replace_book(&build_rows(1));
    let first_version = FileVersion::read(path).unwrap();
    // File times advance once per timer tick, which is at most 10 ms.
    thread::sleep(Duration::from_millis(20));
    // On ext4, the second of these files gets the first one's inode.
    for _ in 0..2 {
        fixture.replace_book(&build_rows(1));
    }
    let has_creation_time = fs::metadata(path).unwrap().created().is_ok();
    let is_same_file = FileVersion::read(path).unwrap().is_same_file(first_version);
    assert!(!(has_creation_time && is_same_file));
}

#[test]
fn default_settings_require_totals_and_a_row_count() {
    let mut fixture = Fixture::new();
    fixture.config.require_totals = CsvConfig::default().require_totals;
    fixture.declare_scheme("b-9");
    let (path, staged_path) = (&fixture.config.path, get_staged_path(&fixture.config.path));
    for (rows, expected) in [
        ("L1,b-1,1,0,0", "each amount column; (2) add a row count"),
        (",Total,1,0,0\nL1,b-1,1,0,0", "(1) add a row count"),
        ("L1,b-1,1,0,0\nTRL,1", "(1) add control totals"),
    ] {
        replace_deployed_file(path, rows, SystemTime::now());
        let loader = &mut fixture.start_loader();
        assert_refused(loader, expected);
        replace_deployed_file(&staged_path, rows, SystemTime::now());
        loader.source.update_staged_book();
        assert!(fixture.switch_book().unwrap_err().contains(expected));
    }
    for (rows, balance) in [
        (",Total,0,0,0\nTRL,0", 0),
        (",Total,1,0,0\nL1,b-1,1,0,0\nTRL,1", 1),
    ] {
        replace_deployed_file(path, rows, SystemTime::now());
        assert_eq!(get_balance(&mut fixture.start_loader()), Ok(balance));
    }
}

/// File times advance once per timer tick, which is at most 10 ms.
fn wait_for_timer_tick() {
    thread::sleep(Duration::from_millis(20));
}

fn touch_file(path: &Path) {
    let status = std::process::Command::new("touch").arg(path).status();
    assert!(status.unwrap().success());
}

/// A descriptor's link keeps a replaced file reachable, as a bind mount of that file does.
#[test]
fn unlinked_book_is_refused() {
    let fixture = Fixture::new();
    let export_path = fixture.directory.path().join("export.csv");
    replace_file(&export_path, &build_rows(1));
    let file = fs::File::open(&export_path).unwrap();
    symlink(
        format!("/proc/self/fd/{}", file.as_raw_fd()),
        &fixture.config.path,
    )
    .unwrap();
    let loader = &mut fixture.start_loader();
    assert_eq!(get_balance(loader), Ok(1));
    wait_for_timer_tick();
    replace_file(&export_path, &build_rows(2));
    assert_refused(loader, "mount its directory");
}

#[test]
fn staged_book_is_not_used_after_a_correction_with_the_same_metadata() {
    let fixture = Fixture::new();
    let staged_path = get_staged_path(&fixture.config.path);
    let loader = &mut fixture.start_with_rows(1);
    replace_file(&staged_path, "b-2,7,0,0");
    loader.source.update_staged_book();
    let modified_at = fs::metadata(&staged_path).unwrap().modified().unwrap();
    fs::write(&staged_path, format!("{HEADER}\nb-1,7,0,0\n")).unwrap();
    set_modification_time(&staged_path, modified_at);
    fs::rename(staged_path, &fixture.config.path).unwrap();
    assert_eq!(get_balance(loader), Ok(7));
}

#[test]
fn change_of_permissions_does_not_finish_a_file() {
    for is_seen_before in [true, false] {
        let fixture = Fixture::new();
        let (loader, path) = (&mut fixture.start_with_rows(3), &fixture.config.path);
        let mut writer = fs::File::create(path).unwrap();
        write!(writer, "{HEADER}\n{}", build_rows(1)).unwrap();
        if is_seen_before {
            drop(writer);
            assert_refused(loader, "written in place");
        }
        let change_mode = |mode| {
            wait_for_timer_tick();
            rustix::fs::chmod(path, mode).unwrap();
        };
        change_mode(Mode::RWXU);
        assert_refused(loader, "written in place");
        touch_file(path);
        assert_eq!(get_balance(loader), Ok(1));
        change_mode(Mode::RUSR);
        assert_eq!(get_balance(loader), Ok(1));
    }
}

#[test]
fn touch_finishes_a_file_behind_a_symbolic_link_or_in_a_replaced_directory() {
    for is_link in [true, false] {
        let fixture = Fixture::new();
        let (loader, path) = (&mut fixture.start_with_rows(1), &fixture.config.path);
        let other_path = fixture.directory.path().join("other");
        if is_link {
            fs::rename(path, &other_path).unwrap();
            symlink(other_path, path).unwrap();
        } else {
            fs::rename(get_directory(path), other_path).unwrap();
            fs::create_dir(get_directory(path)).unwrap();
        }
        fs::write(path, format!("{HEADER}\n{}", build_rows(2))).unwrap();
        assert_refused(loader, "written in place");
        touch_file(path);
        assert_eq!(get_balance(loader), Ok(2));
    }
}

#[test]
fn successor_with_fewer_than_100_rows_is_compared_by_its_sums() {
    let fixture = Fixture::new();
    let loader = &mut fixture.start_with_rows(100);
    fixture.replace_book(&"b-1,0,0,0\n".repeat(90));
    assert_refused(loader, "the sum of balance_cents");
}

#[test]
fn successor_of_a_baseline_without_sums_needs_a_confirmation() {
    let fixture = Fixture::new();
    let baseline_path = fixture.build_guard().baseline_path;
    let baseline = r#"{"format_version":1,"row_count":300,"has_totals":false}"#;
    fs::write(&baseline_path, baseline).unwrap();
    wait_for_timer_tick();
    fixture.replace_book(&build_rows(300));
    assert_refused(&mut fixture.start_loader(), "write 300-");
    // The earlier release has used this very file.
    fs::write(&baseline_path, baseline).unwrap();
    assert_eq!(get_balance(&mut fixture.start_loader()), Ok(300));
}

#[test]
fn switch_fails_if_only_the_agent_refuses_the_book() {
    let mut fixture = Fixture::new();
    fixture.config.max_age_seconds = 3600.try_into().ok();
    let (loader, staged_path) = (
        fixture.start_loader(),
        get_staged_path(&fixture.config.path),
    );
    replace_file(&staged_path, &build_rows(1));
    set_modification_time(&staged_path, SystemTime::now() - Duration::from_hours(2));
    loader.source.update_staged_book();
    fixture.config.max_age_seconds = None;
    assert!(
        fixture
            .switch_book()
            .unwrap_err()
            .contains("max_age_seconds")
    );
}

/// Rows have one width and few amounts, so that the controls of one book often fit a part of another.
#[test]
fn cut_overwritten_or_reordered_book_never_has_less_debt_under_default_settings() {
    const BORROWER_COUNT: usize = 9;
    let (mut accepted_count, mut refused_count) = (0, 0);
    let header = build_deployed_header(SystemTime::now());
    for seed in 0..30 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut generate_book = || {
            let (mut lines, mut balances) = (Vec::new(), [Some(0); BORROWER_COUNT]);
            for loan_id in 0..rng.random_range(3..6) {
                let index = rng.random_range(0..BORROWER_COUNT);
                let balance = rng.random_bool(0.85).then_some(5);
                balances[index] = balances[index].zip(balance).map(|(sum, cents)| sum + cents);
                let cells = balance.map_or(" , , ", |_| "5,0,1");
                lines.push(format!("{loan_id},b-{index},{cells}\n"));
            }
            let (row_count, debt_count) = (lines.len(), lines.concat().matches(",5,").count());
            let totals = format!(",Total,{:02},0,{debt_count}\n", 5 * debt_count);
            for (bit, control) in [totals, format!("TRL,{row_count}\n")]
                .into_iter()
                .enumerate()
            {
                lines.insert(if seed >> bit & 1 == 0 { lines.len() } else { 0 }, control);
            }
            if seed % 5 == 4 {
                lines.shuffle(rng);
            }
            (format!("{header}{}", lines.concat()), balances)
        };
        let [(old_text, old_balances), (new_text, new_balances)] =
            [(); 2].map(|()| generate_book());
        for method in ["rename", "truncate", "overwrite"] {
            let mut fixture = Fixture::new();
            fixture.config.require_totals = None;
            fixture.declare_scheme("b-9");
            let path = &fixture.config.path;
            fs::write(path, &old_text).unwrap();
            let loader = &mut fixture.start_loader();
            let mut read_balances = || {
                let book = loader.get_book().ok()?;
                Some(std::array::from_fn(|index| {
                    let id = IdSchemes::default()
                        .parse_request(&format!("b-{index}"))
                        .unwrap();
                    let position = book.get_position(&id);
                    position.is_usable().then(|| position.get_amounts()[0])
                }))
            };
            assert_eq!(read_balances(), Some(old_balances));
            wait_for_timer_tick();
            for length in header.len() - 1..=new_text.len() {
                let prefix = &new_text[..length];
                if method == "rename" {
                    fs::write(path.with_extension("new"), prefix).unwrap();
                    fs::rename(path.with_extension("new"), path).unwrap();
                } else {
                    let writer = fs::File::options()
                        .write(true)
                        .truncate(method == "truncate")
                        .open(path);
                    writer.unwrap().write_all(prefix.as_bytes()).unwrap();
                }
                let text = fs::read_to_string(path).unwrap();
                if text == old_text {
                    continue;
                }
                match read_balances() {
                    None => refused_count += 1,
                    Some(balances) => {
                        assert_eq!(balances, new_balances, "seed {seed}, {method}: {text}");
                        accepted_count += 1;
                    }
                }
            }
            if method != "rename" && old_text.len() >= new_text.len() {
                fs::write(path, &new_text).unwrap();
                wait_for_timer_tick();
                touch_file(path);
            }
            assert_eq!(read_balances(), Some(new_balances), "seed {seed}, {method}");
        }
    }
    assert!(
        accepted_count > 60 && refused_count > 3000,
        "{accepted_count}, {refused_count}"
    );
}

#[test]
fn mount_point_is_refused() {
    assert!(check_not_mounted(Path::new("/proc")).is_err());
    assert!(check_not_mounted(Path::new("/proc/version")).is_ok());
}

#[test]
fn switch_renames_no_other_file_than_the_validated_one() {
    let fixture = Fixture::new();
    let (loader, staged_path) = (
        &mut fixture.start_with_rows(1),
        get_staged_path(&fixture.config.path),
    );
    replace_file(&staged_path, &build_rows(2));
    let version = FileVersion::read(&staged_path).unwrap();
    replace_file(&staged_path, "malformed");
    assert!(!fixture.build_guard().rename_staged_file(version).unwrap());
    assert!(staged_path.exists());
    assert_eq!(get_balance(loader), Ok(1));
}

/// Not even root can open a socket.
#[test]
fn staged_file_that_cannot_be_opened_is_reported() {
    let fixture = Fixture::new();
    let loader = fixture.start_with_rows(1);
    let staged_path = get_staged_path(&fixture.config.path);
    rustix::fs::mknodat(
        CWD,
        staged_path,
        rustix::fs::FileType::Socket,
        Mode::RWXU,
        0,
    )
    .unwrap();
    loader.source.update_staged_book();
    let report: StagingReport = read_json_file(&fixture.build_guard().report_path).unwrap();
    assert!(report.result.is_err_and(|error| error.contains("os error")));
}

#[test]
fn confirmation_covers_only_one_of_two_books_with_the_same_row_count() {
    let parse_confirmation = |error: String| {
        let (_, rest) = error.split_once("write ").unwrap();
        rest.split_once(' ').unwrap().0.to_owned()
    };
    for subject in ["staged", "current"] {
        let fixture = Fixture::new();
        let loader = &mut fixture.start_with_rows(100);
        fixture.replace_book(&build_rows(400));
        wait_for_timer_tick();
        replace_file(
            &get_staged_path(&fixture.config.path),
            &"b-1,100,0,0\n".repeat(400),
        );
        loader.source.update_staged_book();
        let confirmation = match subject {
            "staged" => parse_confirmation(fixture.switch_book().unwrap_err()),
            _ => parse_confirmation(get_balance(loader).unwrap_err()),
        };
        fs::write(fixture.build_guard().confirmation_path, confirmation + "\n").unwrap();
        loader.source.update_staged_book();
        assert_eq!(
            get_balance(loader).is_ok(),
            subject == "current",
            "{subject}"
        );
        assert_eq!(
            fixture.switch_book().is_ok(),
            subject != "current",
            "{subject}"
        );
        let expected = if subject == "current" { 400 } else { 40_000 };
        assert_eq!(get_balance(loader), Ok(expected));
    }
}

#[test]
fn new_symbolic_link_finishes_only_what_was_written_before_it() {
    for is_written_first in [true, false] {
        let fixture = Fixture::new();
        let (loader, path) = (&mut fixture.start_with_rows(1), &fixture.config.path);
        let (export_path, link_path) = (
            fixture.directory.path().join("export.csv"),
            path.with_extension("link"),
        );
        let write_export =
            || fs::write(&export_path, format!("{HEADER}\n{}", build_rows(2))).unwrap();
        if is_written_first {
            write_export();
        }
        symlink(&export_path, &link_path).unwrap();
        fs::rename(link_path, path).unwrap();
        if is_written_first {
            assert_eq!(get_balance(loader), Ok(2));
        } else {
            wait_for_timer_tick();
            write_export();
            assert_refused(loader, "written in place");
        }
    }
}

#[test]
fn source_without_positions_refuses_the_keys_of_a_book() {
    let parse_source = toml::from_str::<crate::config::PositionSourceConfig>;
    assert!(parse_source("source = 'none'").is_ok());
    let error = parse_source("source = 'none'\npath = 'positions.csv'").unwrap_err();
    assert!(
        error.to_string().contains("unknown field `path`"),
        "{error}"
    );
}

#[test]
fn bare_row_count_confirms_no_other_book_that_arrives_later() {
    let fixture = Fixture::new();
    let loader = &mut fixture.start_with_rows(100);
    fixture.replace_book(&"b-1,100,0,0\n".repeat(400));
    assert_refused(loader, "write 400-");
    wait_for_timer_tick();
    let other_path = fixture.directory.path().join("in-dollars.csv");
    replace_file(&other_path, &build_rows(400));
    wait_for_timer_tick();
    fs::write(fixture.build_guard().confirmation_path, "400\n").unwrap();
    wait_for_timer_tick();
    fs::rename(other_path, &fixture.config.path).unwrap();
    assert_refused(loader, "write 400-");
}

#[test]
fn replaced_export_with_a_new_modification_time_needs_a_confirmation() {
    let fixture = Fixture::new();
    for row_count in [100, 101, 102] {
        fixture.start_with_rows(row_count);
        wait_for_timer_tick();
    }
    fixture.replace_book(&build_rows(100));
    let loader = &mut fixture.start_loader();
    assert_refused(loader, "an earlier book that has been replaced");
    fixture.confirm_book();
    assert_eq!(get_balance(loader), Ok(100));
    wait_for_timer_tick();
    fixture.start_with_rows(100);
}

#[test]
fn only_agent_returns_from_a_refused_file_to_the_previous_book() {
    let fixture = Fixture::new();
    let (loader, path) = (&mut fixture.start_with_rows(1), &fixture.config.path);
    fs::rename(path, path.with_extension("old")).unwrap();
    wait_for_timer_tick();
    fixture.replace_book("b-1,4,6");
    assert_refused(loader, "the row has 3 fields");
    fs::rename(path.with_extension("old"), path).unwrap();
    assert_eq!(get_balance(loader), Ok(1));
}

#[test]
fn book_needs_a_declared_id_format_under_default_settings() {
    let mut fixture = Fixture::new();
    fixture.config.require_totals = None;
    replace_deployed_file(
        &fixture.config.path,
        "L1,b-1,1,0,0\n,Total,1,0,0\nTRL,1",
        SystemTime::now(),
    );
    let loader = &mut fixture.start_loader();
    assert_refused(loader, "add [settings.borrower_id_schemes] to the plan");
    fixture.config.require_id_format = Some(false);
    assert_eq!(get_balance(&mut fixture.start_loader()), Ok(1));
    fixture.declare_scheme("b-9");
    assert_eq!(get_balance(loader), Ok(1));
}

fn build_deployed_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.config.require_totals = None;
    fixture.declare_scheme("b-9");
    fixture
}

/// Writes a book in which `b-1` has `balance`, and returns its `as_of`.
fn export_book(path: &Path, balance: u64, age_hours: u64) -> Timestamp {
    let as_of = SystemTime::now() - Duration::from_hours(age_hours);
    replace_deployed_file(
        path,
        &format!("L1,b-1,{balance},0,0\nTotal,,{balance},0,0\nTRL,1"),
        as_of,
    );
    as_of.into()
}

fn get_versions(loader: &Loader) -> BookVersions {
    *loader.source.versions.borrow()
}

#[test]
fn age_and_version_of_an_export_depend_on_its_as_of_and_not_on_its_modification_time() {
    let fixture = build_deployed_fixture();
    let (loader, path) = (&mut fixture.start_loader(), &fixture.config.path);
    export_book(path, 1, 8 * 24);
    assert_refused(loader, "older than max_age_seconds");
    let (as_of, year) = (export_book(path, 2, 6 * 24), Duration::from_hours(365 * 24));
    for (time, is_postdated) in [
        (SystemTime::now() - year, true),
        (SystemTime::now(), false),
        (SystemTime::now() + year, false),
    ] {
        set_modification_time(path, time);
        assert_eq!(get_balance(loader), Ok(2));
        let version = get_versions(loader).active.unwrap();
        assert_eq!((version.as_of, version.is_postdated), (as_of, is_postdated));
    }
}

#[test]
fn file_of_an_exporter_with_a_fast_clock_is_postdated() {
    let fixture = build_deployed_fixture();
    let (path, as_of) = (
        &fixture.config.path,
        SystemTime::now() + Duration::from_hours(1),
    );
    replace_deployed_file(path, "L1,b-1,1,0,0\nTotal,,1,0,0\nTRL,1", as_of);
    set_modification_time(path, as_of);
    assert!(
        fixture
            .start_loader()
            .get_book()
            .unwrap()
            .get_version()
            .is_postdated
    );
}

#[test]
fn version_of_a_plain_book_has_its_modification_time() {
    let fixture = Fixture::new();
    let (loader, time) = (
        &mut fixture.start_with_rows(1),
        SystemTime::now() - Duration::from_hours(1),
    );
    set_modification_time(&fixture.config.path, time);
    assert_eq!(loader.get_book().unwrap().get_version().as_of, time.into());
}

#[test]
fn switch_replaces_no_later_unread_file_and_installs_no_rejected_version() {
    let fixture = Fixture::new();
    let (loader, staged_path) = (
        &mut fixture.start_with_rows(1),
        get_staged_path(&fixture.config.path),
    );
    replace_file(&staged_path, &build_rows(2));
    loader.source.update_staged_book();
    assert!(
        (fixture
            .build_guard()
            .switch_to_staged_book(|_| anyhow::bail!("rejected")))
        .is_err()
    );
    wait_for_timer_tick();
    fixture.replace_book(&build_rows(3));
    assert!(
        fixture
            .switch_book()
            .unwrap_err()
            .contains("older than another book")
    );
    assert!(staged_path.exists());
    assert_eq!(get_balance(loader), Ok(3));
}

#[test]
fn refused_or_unfinished_successor_marks_the_last_book_as_replaced_also_after_a_restart() {
    let fixture = Fixture::new();
    let (loader, path) = (&mut fixture.start_with_rows(1), &fixture.config.path);
    let expected = BookVersions {
        replaced: get_versions(loader).active,
        ..BookVersions::default()
    };
    fs::remove_file(path).unwrap();
    assert!(loader.get_book().is_err());
    assert_eq!(get_versions(loader), BookVersions::default());
    fs::write(path, format!("{HEADER}\n{}", build_rows(2))).unwrap();
    assert_refused(loader, "written in place");
    assert_eq!(get_versions(loader), expected);
    fixture.replace_book("b-1,4,6");
    let loader = &mut fixture.start_loader();
    assert_refused(loader, "the row has 3 fields");
    assert_eq!(get_versions(loader), expected);
    fixture.replace_book(&build_rows(2));
    assert_eq!(get_balance(loader), Ok(2));
    fixture.declare_scheme("9{9}");
    assert_refused(loader, "matches no template");
    assert_eq!(get_versions(loader), BookVersions::default());
}

#[tokio::test]
async fn activated_book_answers_through_its_switch_but_not_after_another_replacement() {
    for is_switched in [true, false] {
        let fixture = build_deployed_fixture();
        let (path, staged_path) = (&fixture.config.path, get_staged_path(&fixture.config.path));
        let former_as_of = export_book(path, 1, 2);
        let file = fixture.open_file().unwrap();
        let get_as_of = async || Some(file.get_book().await.ok()?.get_version().as_of);
        let as_of = export_book(&staged_path, 2, 1);
        file.source.update_staged_book();
        assert_eq!(get_as_of().await, Some(former_as_of));

        let versions = *file.subscribe_versions().borrow();
        file.activate_staged(versions.staged.unwrap());
        assert_eq!(get_as_of().await, Some(as_of));
        assert_eq!(file.subscribe_versions().borrow().active, versions.staged);
        if is_switched {
            let switching_path = fixture.build_guard().switching_path;
            for (from, to) in [(&staged_path, &switching_path), (&switching_path, path)] {
                fs::rename(from, to).unwrap();
                assert_eq!(get_as_of().await, Some(as_of));
            }
        } else {
            replace_text(path, "a later export that has failed");
            assert_eq!(get_as_of().await, None);
        }
    }
}

#[tokio::test]
async fn switch_that_is_killed_between_its_renames_can_be_repeated() {
    let fixture = build_deployed_fixture();
    let (path, staged_path) = (&fixture.config.path, get_staged_path(&fixture.config.path));
    export_book(path, 1, 2);
    let (file, guard) = (fixture.open_file().unwrap(), fixture.build_guard());
    file.get_book().await.unwrap();
    let as_of = export_book(&staged_path, 2, 1);
    file.source.update_staged_book();
    fs::rename(&staged_path, &guard.switching_path).unwrap();

    let version = (0..2).find_map(|_| {
        file.source.update_staged_book();
        guard.switch_to_staged_book(|_| Ok(())).unwrap()
    });
    assert_eq!(version.unwrap().as_of, as_of);
    assert_eq!(file.get_book().await.unwrap().get_version().as_of, as_of);
    assert!(!staged_path.exists() && !guard.switching_path.exists());
}

#[test]
fn switch_that_is_killed_after_its_renames_can_be_repeated() {
    let fixture = build_deployed_fixture();
    let (path, staged_path) = (&fixture.config.path, get_staged_path(&fixture.config.path));
    export_book(path, 1, 2);
    let (file, guard) = (fixture.open_file().unwrap(), fixture.build_guard());
    export_book(&staged_path, 2, 1);
    file.source.update_staged_book();
    let switch_book = || guard.switch_to_staged_book(|_| Ok(()));
    let version = switch_book().unwrap().unwrap();
    assert!(!staged_path.exists());
    assert_eq!(switch_book().unwrap(), Some(version));
    guard.finish_switch().unwrap();
    assert!(switch_book().is_err(), "an export has written no file");

    export_book(&staged_path, 3, 0);
    file.source.update_staged_book();
    switch_book().unwrap().unwrap();
    export_book(path, 4, 0);
    assert!(switch_book().is_err(), "another book has replaced that one");
}

/// An agent of 1ae7cd0 wrote these files after it had accepted `build_rows(100)` and then `build_rows(101)`.
#[test]
fn baseline_and_history_of_1ae7cd0_still_apply() {
    let fixture = Fixture::new();
    for name in ["book-baseline.json", "newest-book.json"] {
        let released_path = format!(
            "{}/tests/released/1ae7cd0-{name}",
            env!("CARGO_MANIFEST_DIR")
        );
        fs::copy(released_path, fixture.directory.path().join(name)).unwrap();
    }
    let loader = &mut fixture.start_loader();
    fixture.replace_book(&build_rows(100));
    assert_refused(loader, "an earlier book that has been replaced");
    fixture.replace_book(&build_rows(102).replace("b-1", "b-2"));
    assert_refused(loader, "remaining IDs is 0%");
    fixture.replace_book(&build_rows(102));
    assert_eq!(get_balance(loader), Ok(102));
}

#[test]
fn new_copy_of_a_plain_book_is_no_newer_until_it_is_confirmed() {
    let fixture = Fixture::new();
    let original = get_versions(&fixture.start_with_rows(1)).active.unwrap();
    wait_for_timer_tick();
    fixture.replace_book(&build_rows(1));
    let loader = &mut fixture.start_loader();
    assert_eq!(loader.get_book().unwrap().get_version(), original);
    fixture.confirm_book();
    assert!(loader.get_book().unwrap().get_version().as_of > original.as_of);
}

#[test]
fn touch_makes_an_earlier_plain_export_the_newest() {
    let fixture = Fixture::new();
    let (loader, path) = (&mut fixture.start_with_rows(2), &fixture.config.path);
    let as_of = get_versions(loader).active.unwrap().as_of;
    fixture.replace_book(&build_rows(1));
    set_modification_time(path, SystemTime::now() - Duration::from_hours(1));
    assert!(loader.get_book().unwrap().get_version().as_of < as_of);
    wait_for_timer_tick();
    touch_file(path);
    assert!(loader.get_book().unwrap().get_version().as_of > as_of);
}

#[tokio::test]
async fn last_book_is_marked_as_replaced_while_its_successor_is_loaded() {
    let fixture = Fixture::new();
    let mut loader = fixture.start_with_rows(1);
    let (former, mut versions) = (
        get_versions(&loader).active,
        loader.source.versions.subscribe(),
    );
    fixture.replace_book(&build_rows(2));
    // The loader cannot decide on the book until this FIFO has had a writer.
    let history_path = fixture.directory.path().join("newest-book.json");
    fs::remove_file(&history_path).unwrap();
    rustix::fs::mkfifoat(CWD, &history_path, Mode::RWXU).unwrap();
    let load = thread::spawn(move || drop(loader.get_book()));
    let change =
        versions.wait_for(|versions| (versions.active, versions.replaced) == (None, former));
    let is_marked = timeout(LOAD_TIMEOUT, change).await.is_ok();
    fs::write(history_path, "").unwrap();
    load.join().unwrap();
    assert!(is_marked);
}

/// `book switch` checks the `as_of` of a staged file, but `mv` does not.
#[test]
fn renamed_staged_file_marks_the_last_book_as_replaced() {
    let fixture = build_deployed_fixture();
    let (path, staged_path) = (&fixture.config.path, get_staged_path(&fixture.config.path));
    export_book(path, 1, 2);
    let loader = &mut fixture.start_loader();
    let former_version = loader.get_book().unwrap().get_version();
    export_book(&staged_path, 2, 1);
    loader.source.update_staged_book().unwrap();
    fs::rename(staged_path, path).unwrap();
    assert_eq!(get_balance(loader), Ok(2));
    assert_eq!(get_versions(loader).replaced, Some(former_version));
}

#[test]
fn successor_that_cannot_be_opened_marks_the_last_book_as_replaced_also_after_a_restart() {
    let fixture = Fixture::new();
    let (loader, path) = (&mut fixture.start_with_rows(1), &fixture.config.path);
    let expected = BookVersions {
        replaced: get_versions(loader).active,
        ..BookVersions::default()
    };
    // Not even root can open a socket.
    let export_path = path.with_extension("new");
    rustix::fs::mknodat(
        CWD,
        &export_path,
        rustix::fs::FileType::Socket,
        Mode::RWXU,
        0,
    )
    .unwrap();
    fs::rename(export_path, path).unwrap();
    for loader in [loader, &mut fixture.start_loader()] {
        assert_refused(loader, "os error");
        assert_eq!(get_versions(loader), expected);
    }
    assert!(fixture.open_file().is_ok());
}

#[test]
fn replaced_loans_need_a_confirmation_whatever_the_other_columns_have() {
    let mut fixture = build_deployed_fixture();
    fixture.config.ignored_columns = vec!["exported_by".into()];
    let loader = &mut fixture.start_loader();
    for (age_hours, count, is_accepted) in [
        (4, 100, true),
        (3, 100, true),
        (2, 101, true),
        (1, 100, false),
    ] {
        let as_of = Timestamp::from(SystemTime::now() - Duration::from_hours(age_hours));
        let rows = (0..count).map(|index| format!("L{index},b-1,1,0,0,{as_of},job-{age_hours}\n"));
        let rows = String::from_iter(rows);
        let text = format!(
            "loan_id,{HEADER},as_of,exported_by\n{rows}Total,,{count},0,0,,\nTRL,{count}\n"
        );
        replace_text(&fixture.config.path, &text);
        match is_accepted {
            true => assert_eq!(get_balance(loader), Ok(count)),
            false => assert_refused(loader, "an earlier book that has been replaced"),
        }
    }
}

#[test]
fn former_rows_under_the_as_of_of_an_unfinished_overwrite_are_not_used() {
    let fixture = build_deployed_fixture();
    let (loader, path) = (&mut fixture.start_loader(), &fixture.config.path);
    export_book(path, 1, 2);
    assert_eq!(get_balance(loader), Ok(1));
    wait_for_timer_tick();
    let mut file = fs::File::options().write(true).open(path).unwrap();
    (file.write_all(build_deployed_header(SystemTime::now()).as_bytes())).unwrap();
    assert_refused(loader, "written in place");
    file.write_all(b"L1,b-1,2,0,0\nTotal,,2,0,0\nTRL,1\n")
        .unwrap();
    touch_file(path);
    assert_eq!(get_balance(loader), Ok(2));
}

#[test]
fn stored_sketches_depend_on_the_root_secret() {
    let rows = String::from_iter((0..300).map(|index| format!("b-{index},1,0,0\n")));
    let read_sketch = |path: &Path, pointer: &str| -> Vec<u8> {
        let file: serde_json::Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        serde_json::from_value(file.pointer(pointer).unwrap().clone()).unwrap()
    };
    let [first, second] = [1, 2].map(|seed| {
        let mut fixture = Fixture::new();
        fixture.secret = RootSecret::generate(&mut ChaCha8Rng::seed_from_u64(seed));
        let guard = fixture.build_guard();
        let released_path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/released/1ae7cd0-book-baseline.json"
        );
        fs::copy(released_path, &guard.baseline_path).unwrap();
        let loader = &mut fixture.start_loader();
        let migrated = read_sketch(&guard.baseline_path, "/contents/id_sketch");
        fs::remove_file(&guard.baseline_path).unwrap();
        fixture.replace_book(&rows);
        replace_file(&get_staged_path(&fixture.config.path), &rows);
        assert_eq!(get_balance(loader), Ok(1));
        loader.source.update_staged_book();
        [
            migrated,
            read_sketch(&guard.baseline_path, "/contents/id_sketch"),
            read_sketch(&guard.report_path, "/result/Ok/0/contents/id_sketch"),
        ]
    });
    for (first, second) in first.iter().zip(&second) {
        let used = Vec::from_iter(first.iter().zip(second).filter(|&(&byte, _)| byte != 0));
        let shared_count = used.iter().filter(|&&(_, &other)| other != 0).count();
        assert!(
            shared_count < used.len().div_ceil(2),
            "{shared_count} buckets are used under both keys"
        );
        assert!(used.iter().filter(|(a, b)| a == b).count() <= 2);
    }
}

/// Damages one book in a few random ways, as editors, spreadsheets and transfers do.
fn damage_lines(lines: &mut Vec<String>, rng: &mut impl Rng) {
    for _ in 0..rng.random_range(1..=2) {
        let index = rng.random_range(0..lines.len() - 1);
        let mut cells = Vec::from_iter(lines[index].split(',').map(String::from));
        let [first, second] = [(); 2].map(|()| rng.random_range(0..cells.len()));
        let offset = rng.random_range(0..=lines[index].len());
        match rng.random_range(0..10) {
            0 => {
                cells = vec![format!(
                    "\"{}\"{}",
                    lines[index],
                    ",".repeat(cells.len() - 1)
                )]
            }
            1 => cells = vec![cells.join(";") + &",".repeat(cells.len() - 1)],
            2 => cells.swap(first, second),
            3 => cells.rotate_left(first),
            4 => cells[first] = cells[first].clone() + &cells[second],
            5 => cells[first].clear(),
            6 => {
                cells =
                    vec![lines[index].clone() + ["", ","][offset % 2] + &lines.remove(index + 1)]
            }
            7 => lines.insert(index, lines[index].clone()),
            8 => cells = vec![lines[index][..offset].into()],
            _ => {
                let character = [',', '"', 'x', '\n', '\0'][rng.random_range(0..5)];
                lines[index].insert(offset, character);
                continue;
            }
        }
        lines[index] = cells.join(",");
    }
}

#[test]
fn damaged_book_puts_no_id_and_no_amount_in_any_message_or_file() {
    let build_values =
        |index: u64| [731_946_285, 13_572_468, 9_753_186, 8_642_973].map(|value| value + index);
    let mut refused_count = 0;
    let mut fixture = Fixture::new();
    for seed in 0..600 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        fixture.config.require_totals = Some(rng.random());
        fixture.config.require_id_format = Some(false);
        fixture.config.ignored_columns =
            Vec::from_iter(rng.random_bool(0.7).then(|| "note".into()));
        fixture.topology.send_modify(|topology| {
            let settings = &mut Arc::make_mut(topology).settings;
            settings.max_unattributed_balance_cents = rng.random_range(0..2);
            settings.borrower_id_schemes = match rng.random() {
                true => IdSchemes::from_templates(&["b-9{9}"]).unwrap(),
                false => IdSchemes::default(),
            };
        });
        let values = Vec::from_iter((0..rng.random_range(1..4)).map(build_values));
        let mut lines = vec![format!("loan_id,{HEADER},note")];
        lines.extend(
            (values.iter().enumerate())
                .map(|(index, [id, a, b, c])| format!("L-{index},b-{id},{a},{b},{c},")),
        );
        let [a, b, c] = [1, 2, 3].map(|index| values.iter().map(|row| row[index]).sum::<u64>());
        lines.extend([
            format!("Total,,{a},{b},{c},"),
            format!("TRL,{}", values.len()),
            format!("as_of,{}", Timestamp::from(SystemTime::now())),
        ]);
        damage_lines(&mut lines, rng);
        for path in [&fixture.config.path, &get_staged_path(&fixture.config.path)] {
            replace_text(path, &(lines.join("\n") + "\n"));
        }
        let mut loader = fixture.start_loader();
        loader.source.update_staged_book();
        // The log and `/readyz` have this error, or these figures.
        let mut texts = vec![match loader.get_book() {
            Ok(book) => format!(
                "{:?} {:?}",
                book.get_statistics(),
                book.describe_contract_gaps()
            ),
            Err(error) => {
                refused_count += 1;
                error.to_string()
            }
        }];
        let entries = fs::read_dir(fixture.directory.path()).unwrap();
        texts.extend(entries.filter_map(|entry| fs::read_to_string(entry.unwrap().path()).ok()));
        for (text, value) in itertools::iproduct!(&texts, values.iter().flatten()) {
            assert!(!text.contains(&value.to_string()), "seed {seed}: {text}");
        }
    }
    assert!((400..600).contains(&refused_count), "{refused_count}");
}

#[tokio::test]
async fn rename_is_published_without_a_lookup_or_a_health_check() {
    let fixture = build_deployed_fixture();
    export_book(&fixture.config.path, 1, 2);
    let file = fixture.open_file().unwrap();
    let (former, mut versions) = (
        file.get_book().await.unwrap().get_version(),
        file.subscribe_versions(),
    );
    export_book(&fixture.config.path, 2, 1);
    let change = versions.wait_for(|versions| versions.replaced == Some(former));
    timeout(LOAD_TIMEOUT, change).await.unwrap().unwrap();
}
