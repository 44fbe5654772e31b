//! Converts the log to JSON Lines. It takes no lock, and never omits a record without reporting it.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use bulwark_types::{
    ids::{BankId, Digest, JobId},
    time::Timestamp,
};
use serde::Serialize;

use crate::{
    audit_files::{list_audit_files, read_lines},
    error::{Result, WithPath},
    log::{
        Event, Head, JOURNAL_DIRECTORY, describe_missing_end, describe_missing_segments, read_log,
        read_segment,
    },
    position::Position,
    record::{Frame, Outcome, Record},
    segment::{Segment, list_segments},
};

const AUDIT_LINE_VERSION: u32 = 2;
/// Names the output in an error.
const OUTPUT_NAME: &str = "the output";

#[derive(Serialize)]
struct AuditLine {
    version: u32,
    time: Timestamp,
    uptime: (u32, u64),
    submitter: BankId,
    job_id: JobId,
    borrower_digest: Digest,
    #[serde(skip_serializing_if = "Option::is_none")]
    spelling_digest: Option<Digest>,
    search_digest: Digest,
    #[serde(skip_serializing_if = "Option::is_none")]
    reduced_digest: Option<Digest>,
    #[serde(skip_serializing_if = "Option::is_none")]
    format_hash: Option<u32>,
    policy_digest: Digest,
    outcome: Outcome,
}

fn write_lines(frame: Frame, output: &mut impl Write) -> io::Result<()> {
    let uptime = frame.clock.uptime;
    for record in frame.records {
        let Record::Requests(policy_digest, rows) = record else {
            continue;
        };
        for row in rows {
            let line = AuditLine {
                version: AUDIT_LINE_VERSION,
                time: frame.wall_time,
                uptime: (uptime.boot_id as u32, uptime.elapsed_ms),
                submitter: row.submitter,
                job_id: row.job_id,
                borrower_digest: row.borrower_digest,
                spelling_digest: row.spelling_digest,
                search_digest: row.search_digest.unwrap_or(row.borrower_digest),
                reduced_digest: row.reduced_digest,
                format_hash: row.format_hash,
                policy_digest,
                outcome: row.outcome,
            };
            serde_json::to_writer(&mut *output, &line)?;
            output.write_all(b"\n")?;
        }
    }
    Ok(())
}

/// Writes the lines of the audit files to `output`, and adds those that are unreadable to `gaps`. Returns
/// the number of files.
fn copy_audit_files(
    data_directory: &Path,
    output: &mut impl Write,
    gaps: &mut Vec<String>,
) -> Result<usize> {
    let paths = list_audit_files(data_directory)?;
    // An interrupted compression leaves a file in both forms.
    for path in paths
        .iter()
        .filter(|path| !paths.contains(&path.with_added_extension("zst")))
    {
        for line in read_lines(path)? {
            match line {
                Ok(line) => (output
                    .write_all(&line)
                    .and_then(|()| output.write_all(b"\n")))
                .with_path(Path::new(OUTPUT_NAME))?,
                Err(error) => {
                    gaps.push(format!("cannot read all of {}: {error}", path.display()));
                    break;
                }
            }
        }
    }
    Ok(paths.len())
}

/// Describes the segments of `numbers` that are not among `archived_numbers`.
fn describe_unarchived_segments(
    numbers: Range<u64>,
    archived_numbers: &BTreeSet<u64>,
) -> Vec<String> {
    let present = archived_numbers.range(numbers.clone()).copied();
    let starts = std::iter::once(numbers.start).chain(present.clone().map(|number| number + 1));
    (starts.zip(present.chain([numbers.end])))
        .filter(|(start, end)| start < end)
        .map(|(start, end)| describe_missing_segments(start..end))
        .collect()
}

/// Writes the audit lines of `paths` to `output`. Each path is a segment, or an agent's data directory
/// with the audit files of earlier releases. Returns a description of each gap.
///
/// A directory and the segments before it in `paths` are one log. It must have every number from the lowest
/// that either has, or that retention has kept.
pub fn export_audit_lines(paths: &[PathBuf], output: &mut impl Write) -> Result<Vec<String>> {
    let (mut gaps, mut archived_numbers) = (Vec::new(), BTreeSet::new());
    for path in paths {
        let is_directory = path.metadata().with_path(path)?.is_dir();
        let audit_file_count = match is_directory {
            true => copy_audit_files(path, output, &mut gaps)?,
            false => 0,
        };
        let mut handle_event = |event| {
            match event {
                Event::Frame(frame) => {
                    if (frame.records.iter()).any(|record| matches!(record, Record::Rollback)) {
                        gaps.push(format!(
                            "lines before {} are missing, since the data directory was emptied or restored from an older copy",
                            frame.wall_time
                        ));
                    }
                    write_lines(frame, output).with_path(Path::new(OUTPUT_NAME))?
                }
                Event::Gap(description) => gaps.push(description),
                Event::MissingSegments(numbers) => {
                    gaps.extend(describe_unarchived_segments(numbers, &archived_numbers))
                }
            }
            Ok(())
        };
        if is_directory {
            let head = Head::read(path)?;
            let names = list_segments(&path.join(JOURNAL_DIRECTORY))?;
            let start = Position {
                segment: (names.into_keys().chain(archived_numbers.first().copied()))
                    .fold(head.map_or(0, |head| head.first_retained_segment), u64::min),
                ..Position::default()
            };
            let next_segment = read_log(path, head, start, handle_event)?.next_segment;
            if (archived_numbers.last()).is_some_and(|&number| number >= next_segment) {
                gaps.push(format!(
                    "{} is older than the segments before it, so the lines after those are missing",
                    path.display()
                ));
            } else if next_segment == 0 && audit_file_count == 0 {
                gaps.push(format!(
                    "{} is not an agent's data directory: it has no journal/",
                    path.display()
                ));
            }
            archived_numbers.clear();
        } else if let Some(mut segment) = Segment::open(path, 0)? {
            if !read_segment(&mut segment, &mut handle_event)? {
                gaps.push(describe_missing_end(&segment));
            }
            archived_numbers.insert(segment.position.segment);
        } else {
            gaps.push(format!("{} has no valid segment header", path.display()));
        }
    }
    if let Some((&first, &last)) = archived_numbers.first().zip(archived_numbers.last()) {
        gaps.extend(describe_unarchived_segments(first..last, &archived_numbers));
    }
    output.flush().with_path(Path::new(OUTPUT_NAME))?;
    Ok(gaps)
}
