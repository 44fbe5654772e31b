//! The audit files of 1ae7cd0 and earlier releases: JSON Lines, some in Zstandard.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use crate::{
    error::{Result, WithPath},
    segment::list_paths,
};

const AUDIT_DIRECTORY: &str = "audit";

/// Lists the audit files in the order of their names.
pub fn list_audit_files(data_directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = list_paths(&data_directory.join(AUDIT_DIRECTORY))?;
    paths.retain(|path| {
        path.is_file()
            && (path.extension())
                .is_some_and(|extension| extension == "jsonl" || extension == "zst")
    });
    paths.sort();
    Ok(paths)
}

/// Lists the audit files that have the names which the agent gave them, with their dates, from the oldest.
pub fn list_dated_audit_files(data_directory: &Path) -> Result<Vec<(String, PathBuf)>> {
    const DATE_SHAPE: &str = "0000-00-00";
    let parse_date = |path: PathBuf| {
        let name = path.file_name()?.to_str()?;
        let shape = name.replace(|character: char| character.is_ascii_digit(), "0");
        let suffixes = [".jsonl", "-0000000000000.jsonl", "-0000000000000.jsonl.zst"];
        let is_dated = suffixes.contains(&shape.strip_prefix(DATE_SHAPE)?);
        is_dated.then_some((name[..DATE_SHAPE.len()].to_owned(), path))
    };
    Ok((list_audit_files(data_directory)?
        .into_iter()
        .filter_map(parse_date))
    .collect())
}

pub fn read_lines(path: &Path) -> Result<impl Iterator<Item = io::Result<Vec<u8>>> + use<>> {
    let file = File::open(path).with_path(path)?;
    let input: Box<dyn Read> = match path.extension() == Some("zst".as_ref()) {
        true => Box::new(zstd::Decoder::new(file).with_path(path)?),
        false => Box::new(file),
    };
    Ok(BufReader::new(input).split(b'\n'))
}
