//! Converts the log to JSON Lines. It takes no lock, and never omits a record without reporting it.

use std::{
    io::{self, Write},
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

/// Writes the audit lines of `paths` to `output`. Each path is a segment, or an agent's data directory
/// with the audit files of earlier releases. Returns a description of each gap.
pub fn export_audit_lines(paths: &[PathBuf], output: &mut impl Write) -> Result<Vec<String>> {
    let (mut gaps, mut expected_number) = (Vec::new(), None);
    for path in paths {
        let is_directory = path.metadata().with_path(path)?.is_dir();
        let audit_file_count = match is_directory {
            true => copy_audit_files(path, output, &mut gaps)?,
            false => 0,
        };
        let mut handle_event = |event| match event {
            Event::Frame(frame) => write_lines(frame, output).with_path(Path::new(OUTPUT_NAME)),
            Event::Gap(description) => {
                gaps.push(description);
                Ok(())
            }
        };
        if is_directory {
            let head = Head::read(path)?;
            let names = list_segments(&path.join(JOURNAL_DIRECTORY))?;
            // The directory continues the segments before it in `paths`, and skips none of its own.
            let first_number =
                (names.into_keys()).fold(expected_number.take().unwrap_or(0), u64::min);
            let start = Position {
                segment: first_number.max(head.map_or(0, |head| head.first_retained_segment)),
                ..Position::default()
            };
            if read_log(path, head, start, handle_event)?.next_segment == 0 && audit_file_count == 0
            {
                gaps.push(format!(
                    "{} is not an agent's data directory: it has no journal/",
                    path.display()
                ));
            }
        } else if let Some(mut segment) = Segment::open(path, 0)? {
            if !read_segment(&mut segment, &mut handle_event)? {
                gaps.push(describe_missing_end(&segment));
            }
            let number = segment.position.segment;
            if let Some(expected) = expected_number
                .replace(number + 1)
                .filter(|&expected| expected < number)
            {
                gaps.push(describe_missing_segments(expected, number - 1));
            }
        } else {
            gaps.push(format!("{} has no valid segment header", path.display()));
        }
    }
    output.flush().with_path(Path::new(OUTPUT_NAME))?;
    Ok(gaps)
}
