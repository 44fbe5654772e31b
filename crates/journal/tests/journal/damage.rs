//! No fault of the files restores a query or silently loses an audit line, and a crash costs no query.

use std::{collections::BTreeSet, fs, ops::Range};

use bulwark_journal::{Denial, request_loss_acceptance};

use crate::support::*;

/// Exhausts borrower 1 in a closed segment, and borrower 2 in the open one.
fn start_with_history() -> TestAgent {
    let mut agent = TestAgent::start();
    assert_eq!(agent.exhaust_budget(1), 3);
    agent.restart();
    assert_eq!(agent.exhaust_budget(2), 3);
    agent
}

/// Returns how many queries the borrowers 1 to 3 get. Like the agent, it reopens the journal after an error.
fn count_remaining_queries(agent: &mut TestAgent) -> [usize; 3] {
    agent
        .try_restart()
        .or_else(|_| agent.try_restart())
        .unwrap();
    [1, 2, 3].map(|borrower| {
        let rows = [1, 2, 3].map(|job| build_row(build_query(borrower, job)));
        let decisions = agent.get_journal().append_rows(&rows).unwrap_or_else(|_| {
            agent.restart();
            agent.get_journal().append_rows(&rows).unwrap()
        });
        decisions.iter().filter(|decision| decision.is_ok()).count()
    })
}

/// Lists the indexes of `content`, apart from most of those that are over 32 bytes within a run of zeros.
fn list_damage_indexes(content: &[u8]) -> impl Iterator<Item = usize> {
    (0..content.len()).filter(|&index| {
        let neighbors = &content[index.saturating_sub(32)..content.len().min(index + 33)];
        index % 32_768 == 4096
            || index + 1 == content.len()
            || neighbors.iter().any(|&byte| byte != 0)
    })
}

/// A segment before and after the sync of one frame.
struct FrameWrite {
    /// Of the time before the write.
    backup: Backup,
    path: std::path::PathBuf,
    old_content: Vec<u8>,
    new_content: Vec<u8>,
    /// The bytes from the first to the last changed one, in the slot and in the frame.
    ranges: [Range<usize>; 2],
}

impl FrameWrite {
    /// Charges a query of borrower 3 for `job`.
    fn record(agent: &mut TestAgent, job: u32) -> Self {
        const FIRST_FRAME_OFFSET: usize = 2052 << 10;
        let (backup, path) = (agent.create_backup(), agent.list_files("open").remove(0));
        let old_content = fs::read(&path).unwrap();
        agent.charge_query(build_query(3, job)).unwrap();
        let new_content = fs::read(&path).unwrap();
        assert_eq!(old_content.len(), new_content.len(), "the file has grown");
        let areas = [0..FIRST_FRAME_OFFSET, FIRST_FRAME_OFFSET..new_content.len()];
        let ranges = areas.map(|area| {
            let mut indexes = area.filter(|&index| old_content[index] != new_content[index]);
            indexes.next().unwrap()..indexes.next_back().unwrap() + 1
        });
        Self {
            backup,
            path,
            old_content,
            new_content,
            ranges,
        }
    }

    /// Leaves the segment with `content`, and the head from before the write.
    fn cut_power(&self, agent: &mut TestAgent, content: &[u8]) {
        agent.restore_backup(&self.backup);
        write_sparse_file(&self.path, content).unwrap();
    }

    /// Returns `new_content`, with each range written only up to `length` bytes or only after them.
    fn list_torn_contents(&self, length: usize) -> [Vec<u8>; 3] {
        let mut contents = [(); 3].map(|()| self.new_content.clone());
        for Range { start, end } in self.ranges.clone() {
            let middle = (start + length).min(end - 1);
            contents[0][middle..end].copy_from_slice(&self.old_content[middle..end]);
            contents[1][start..=middle].fill(0xaa);
            contents[2][middle..end]
                .iter_mut()
                .for_each(|byte| *byte ^= 0xaa);
        }
        // The write has extended the file.
        contents[2].truncate(self.ranges[1].start + length);
        contents
    }
}

#[test]
fn no_damage_to_a_file_restores_a_query_or_silently_loses_a_line() {
    for is_closed in [true, false] {
        let mut agent = start_with_history();
        if is_closed {
            agent.stop();
        }
        agent.journal = None;
        let (backup, expected_lines) = (agent.create_backup(), agent.export_lines().0);
        assert_eq!(expected_lines.len(), 6);
        for (path, content) in &backup {
            let flip_bit = |index: usize| {
                let mut content = content.clone();
                content[index] ^= 1 << (index % 8);
                content
            };
            let variants = list_damage_indexes(content)
                .flat_map(|index| [Some(flip_bit(index)), Some(content[..index].to_vec())]);
            for (index, variant) in variants.chain([None]).enumerate() {
                agent.restore_backup(&backup);
                variant
                    .map_or_else(
                        || fs::remove_file(path),
                        |content| write_sparse_file(path, &content),
                    )
                    .unwrap();
                let (lines, gaps) = agent.export_lines();
                assert!(
                    lines == expected_lines || !gaps.is_empty(),
                    "{path:?}, variant {index}"
                );
                // Only the open segment has charges that no other file has.
                let counts = count_remaining_queries(&mut agent);
                let is_only_copy = path
                    .extension()
                    .is_some_and(|extension| extension == "open");
                assert!(
                    counts == [0, 0, 3] || (is_only_copy && counts == [0; 3]),
                    "{path:?}, variant {index}: {counts:?}"
                );
            }
        }
    }
}

#[test]
fn torn_tail_costs_no_query_and_is_no_gap() {
    let mut agent = start_with_history();
    let write = FrameWrite::record(&mut agent, 9);
    for torn in (0..write.ranges[1].len()).flat_map(|length| write.list_torn_contents(length)) {
        write.cut_power(&mut agent, &torn);
        assert_eq!(count_remaining_queries(&mut agent), [0, 0, 3]);
        let (lines, gaps) = agent.export_lines();
        assert_eq!((lines.len(), gaps), (9, Vec::new()));
    }
}

#[test]
fn power_loss_and_damage_to_the_last_answered_frame_lose_nothing() {
    let mut agent = start_with_history();
    let [write, next_write] = [8, 9].map(|job| FrameWrite::record(&mut agent, job));
    let mut contents = Vec::new();
    // The power can fail during the next write too.
    let [torn_content, ..] = next_write.list_torn_contents(20);
    for content in [&write.new_content, &torn_content] {
        for range in write.ranges.clone() {
            let (mut zeroed, mut flipped) = (content.clone(), content.clone());
            flipped[range.end - 1] ^= 1;
            zeroed[range].fill(0);
            contents.extend([zeroed, flipped]);
        }
        contents.push(content[..write.ranges[1].start].to_vec());
    }
    for (index, content) in contents.iter().enumerate() {
        write.cut_power(&mut agent, content);
        assert_eq!(count_remaining_queries(&mut agent), [0, 0, 2], "{index}");
        let (lines, gaps) = agent.export_lines();
        assert_eq!((lines.len(), gaps), (9, Vec::new()), "{index}");
    }
}

#[test]
fn copy_of_the_last_frame_shows_a_truncation_that_the_head_does_not() {
    let mut agent = start_with_history();
    let [first, _, last] = [7, 8, 9].map(|job| FrameWrite::record(&mut agent, job));
    first.cut_power(&mut agent, &last.new_content[..first.ranges[1].start]);
    assert_eq!(count_remaining_queries(&mut agent), [0; 3]);
    let (lines, gaps) = agent.export_lines();
    assert_eq!((lines.len(), gaps.len()), (8, 1));
}

/// The frame has `row_count` charges, from borrower 3 on.
fn start_with_damaged_last_frame(row_count: u32) -> TestAgent {
    let mut agent = start_with_history();
    let rows =
        Vec::from_iter((3..3 + row_count).map(|borrower| build_row(build_query(borrower, 9))));
    agent.get_journal().append_rows(&rows).unwrap();
    agent.journal = None;
    let path = agent.list_files("open").remove(0);
    let mut content = fs::read(&path).unwrap();
    *content.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 1;
    fs::write(path, content).unwrap();
    agent
}

#[test]
fn damage_to_a_last_frame_without_a_copy_is_a_gap() {
    let mut agent = start_with_damaged_last_frame(16_000);
    assert_eq!(count_remaining_queries(&mut agent), [0; 3]);
    assert_eq!(agent.export_lines().1.len(), 1);
}

/// Without a copy, the frame would need a second sync, and the next frame would be larger still.
#[test]
fn frame_with_a_second_of_the_peak_load_has_a_copy() {
    let mut agent = start_with_damaged_last_frame(2000);
    assert_eq!(count_remaining_queries(&mut agent), [0, 0, 2]);
}

#[test]
fn damaged_frame_hides_no_other_line_and_stays_reported() {
    let mut agent = TestAgent::start();
    assert_eq!(agent.exhaust_budget(1), 3);
    let [first, _, mut last] = [7, 8, 9].map(|job| FrameWrite::record(&mut agent, job));
    agent.journal = None;
    last.new_content[first.ranges[1].start + 50] ^= 1;
    fs::write(last.path, last.new_content).unwrap();
    agent.restart();
    let (lines, gaps) = agent.export_lines();
    assert!(
        lines.len() == 5 && gaps.len() == 1 && gaps[0].contains("is damaged from byte"),
        "{gaps:?}"
    );
}

#[test]
fn deleted_or_outdated_directory_exhausts_budgets_until_time_or_the_operator_restores_them() {
    for is_deleted in [true, false] {
        let mut agent = TestAgent::start();
        agent.stop();
        let mut backup = agent.create_backup();
        agent.restart();
        assert_eq!(agent.exhaust_budget(1), 3);
        let head_path = agent.get_path("journal.head");
        backup.retain(|_| !is_deleted);
        backup.push((head_path.clone(), fs::read(head_path).unwrap()));
        agent.restore_backup(&backup);
        for _ in 0..2 {
            agent.restart();
            assert_eq!(agent.charge_query(build_query(1, 1)), Err(Denial::NoUnits));
            assert!(
                agent
                    .get_journal()
                    .describe_fault()
                    .unwrap()
                    .contains("accept-loss")
            );
        }
        agent.advance_time(UNIT_MS);
        assert_eq!(
            (
                agent.exhaust_budget(1),
                agent.get_journal().describe_fault()
            ),
            (1, None)
        );
        request_loss_acceptance(agent.directory.path()).unwrap();
        agent.get_journal().maintain_files().unwrap();
        agent.restart();
        assert_eq!(agent.exhaust_budget(2), 3);
    }
}

#[test]
fn rebuilt_index_counts_a_missing_segment_only_within_the_window() {
    for (elapsed_ms, expected_counts) in [(UNIT_MS, [1, 1]), (3 * UNIT_MS, [3, 2])] {
        let mut agent = TestAgent::start();
        assert_eq!(agent.exhaust_budget(1), 3);
        agent.restart();
        agent.advance_time(elapsed_ms);
        agent.charge_query(build_query(2, 1)).unwrap();
        agent.stop();
        fs::remove_file(&agent.list_files("segment")[0]).unwrap();
        fs::remove_dir_all(agent.get_path("journal/index")).unwrap();
        agent.restart();
        assert_eq!(
            [1, 2].map(|borrower| agent.exhaust_budget(borrower)),
            expected_counts
        );
    }
}

#[test]
fn rebuilt_index_keeps_the_level_that_later_charges_have_added_to() {
    for unit_count in 1..6 {
        let mut agent = TestAgent::start();
        assert_eq!(agent.exhaust_budget(1), 3);
        agent.restart();
        for _ in 0..unit_count {
            agent.advance_time(UNIT_MS);
            assert_eq!(agent.exhaust_budget(1), 1);
        }
        agent.stop();
        fs::remove_file(&agent.list_files("segment")[0]).unwrap();
        fs::remove_dir_all(agent.get_path("journal/index")).unwrap();
        agent.restart();
        assert_eq!(agent.exhaust_budget(1), 0, "after {unit_count} units");
        agent.advance_time(UNIT_MS);
        assert_eq!(agent.exhaust_budget(1), 1, "after {unit_count} units");
    }
}

#[test]
fn deletion_of_the_directory_and_the_head_is_a_loss_and_repeats_no_segment_number() {
    let mut agent = start_with_history();
    agent.stop();
    fs::remove_dir_all(agent.get_path("journal")).unwrap();
    fs::remove_file(agent.get_path("journal.head")).unwrap();
    agent.restart();
    assert_eq!(agent.charge_query(build_query(1, 1)), Err(Denial::NoUnits));
    assert!(agent.get_journal().describe_fault().is_some());
    assert_eq!(
        agent.export_lines().1,
        ["segments 0 to 1 are missing or have no valid header"]
    );
}

#[test]
fn deleted_head_returns_so_that_a_torn_tail_is_no_loss() {
    let mut agent = start_with_history();
    fs::remove_file(agent.get_path("journal.head")).unwrap();
    agent.get_journal().maintain_files().unwrap();
    agent.journal = None;
    let path = agent.list_files("open").remove(0);
    fs::write(&path, [fs::read(&path).unwrap(), vec![0xaa; 9]].concat()).unwrap();
    assert_eq!(count_remaining_queries(&mut agent), [0, 0, 3]);
}

#[test]
fn unreadable_index_file_is_rebuilt() {
    let mut agent = start_with_history();
    agent.stop();
    let backup = agent.create_backup();
    for path in list_files(&agent.get_path("journal/index")) {
        agent.restore_backup(&backup);
        fs::remove_file(&path).unwrap();
        // A read of its first page fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        assert_eq!(count_remaining_queries(&mut agent), [0, 0, 3], "{path:?}");
    }
}

#[test]
fn other_root_secret_restores_no_query() {
    let mut agent = TestAgent::start();
    agent.settings.key_fingerprint += 1;
    agent.restart();
    assert_eq!(agent.charge_query(build_query(1, 1)), Err(Denial::NoUnits));
}

#[test]
fn second_process_cannot_open_the_journal() {
    let mut agent = TestAgent::start();
    let _journal = agent.journal.take();
    assert!(
        agent
            .try_restart()
            .unwrap_err()
            .to_string()
            .contains("journal.head")
    );
}

#[test]
fn removed_open_segment_returns_with_all_of_its_lines() {
    let mut agent = TestAgent::start();
    agent.charge_query(build_query(1, 1)).unwrap();
    fs::remove_file(&agent.list_files("open")[0]).unwrap();
    agent.charge_query(build_query(1, 2)).unwrap();
    agent.get_journal().maintain_files().unwrap();
    agent.charge_query(build_query(1, 3)).unwrap();
    agent.restart();
    let (lines, gaps) = agent.export_lines();
    let job_ids = BTreeSet::from_iter(lines.iter().map(|line| line["job_id"].as_str()));
    assert_eq!((lines.len(), job_ids.len(), gaps), (3, 3, Vec::new()));
    assert_eq!(
        [1, 2].map(|borrower| agent.exhaust_budget(borrower)),
        [0, 3]
    );
}

#[test]
fn truncation_under_a_running_agent_is_reported_and_changes_no_budget() {
    let mut agent = start_with_history();
    fs::write(&agent.list_files("open")[0], "").unwrap();
    agent.charge_query(build_query(3, 9)).unwrap();
    assert_eq!(count_remaining_queries(&mut agent), [0, 0, 2]);
    assert_eq!(
        agent.export_lines().1,
        ["segment 1 is missing or has no valid header"]
    );
}

/// Uses one query of borrower 1, ships its segment, and restarts without an index. Returns that segment.
fn lose_index_after_shipping(agent: &mut TestAgent) -> (std::path::PathBuf, Vec<u8>) {
    agent.charge_query(build_query(1, 1)).unwrap();
    agent.restart();
    agent.stop();
    let path = agent.list_files("segment").remove(0);
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    fs::remove_dir_all(agent.get_path("journal/index")).unwrap();
    agent.restart();
    (path, content)
}

#[test]
fn returned_segments_give_exact_budgets_after_the_loss_of_the_index() {
    let mut agent = TestAgent::start();
    let (path, content) = lose_index_after_shipping(&mut agent);
    assert_eq!(agent.exhaust_budget(2), 0);
    agent.stop();
    fs::write(path, content).unwrap();
    fs::remove_dir_all(agent.get_path("journal/index")).unwrap();
    request_loss_acceptance(agent.directory.path()).unwrap();
    agent.restart();
    assert_eq!(
        [1, 2].map(|borrower| agent.exhaust_budget(borrower)),
        [2, 3]
    );
}

#[test]
fn start_with_an_unwritable_index_adds_no_segment() {
    use std::os::fd::AsRawFd;
    let mut agent = TestAgent::start();
    assert_eq!(agent.exhaust_budget(1), 3);
    agent.journal = None;
    // Not even root can create a file in a removed directory.
    let index_path = agent.get_path("journal/index");
    let directory = fs::File::open(&index_path).unwrap();
    fs::remove_dir_all(&index_path).unwrap();
    let target = format!("/proc/self/fd/{}", directory.as_raw_fd());
    std::os::unix::fs::symlink(target, &index_path).unwrap();
    let segments = agent.list_files("open");
    (0..3).for_each(|_| assert!(agent.try_restart().is_err()));
    assert_eq!(agent.list_files("open"), segments);
    fs::remove_file(&index_path).unwrap();
    agent.restart();
    assert_eq!(
        [1, 2].map(|borrower| agent.exhaust_budget(borrower)),
        [0, 3]
    );
}
