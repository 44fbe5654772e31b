//! Reads the records back from files of any name. The time of its first record identifies a file.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use bulwark_types::{
    ids::{BankId, Digest},
    time::Timestamp,
};
use serde::Deserialize;

/// The members of an [`super::AuditRecord`] that a query budget depends on.
#[derive(Deserialize)]
pub struct QueryRecord {
    pub time: Timestamp,
    #[serde(default)]
    pub uptime: (u32, u64),
    pub submitter: BankId,
    /// `None` in the records of release b509b2b and earlier ones.
    pub search_digest: Option<Digest>,
    pub reduced_digest: Option<Digest>,
    pub format_hash: Option<u32>,
    pub outcome: String,
}

/// Skips a line that was cut short, whose request got no contribution.
pub fn read_records(input: impl Read) -> impl Iterator<Item = io::Result<QueryRecord>> {
    (BufReader::new(input).split(b'\n')).filter_map(|line| {
        line.map(|line| serde_json::from_slice(&line).ok())
            .transpose()
    })
}

fn open_records(path: &Path) -> io::Result<impl Iterator<Item = io::Result<QueryRecord>> + use<>> {
    let name = path.display().to_string();
    let add_path = move |error| io::Error::other(format!("{name}: {error}"));
    let file = File::open(path).map_err(&add_path)?;
    let input: Box<dyn Read> = match path.extension() == Some("zst".as_ref()) {
        true => Box::new(zstd::Decoder::new(file)?),
        false => Box::new(file),
    };
    Ok(read_records(input).map(move |record| record.map_err(&add_path)))
}

pub fn list_record_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = directory.is_dir().then(|| fs::read_dir(directory));
    let paths = (entries.transpose()?.into_iter().flatten()).map(|entry| Ok(entry?.path()));
    let mut paths: Vec<_> = paths.collect::<io::Result<_>>()?;
    paths.retain(|path| {
        path.is_file()
            && (path.extension())
                .is_some_and(|extension| extension == "jsonl" || extension == "zst")
    });
    Ok(paths)
}

pub struct RecordFiles {
    directory: PathBuf,
    /// The copies of each file, by the time of its first record.
    paths: BTreeMap<Timestamp, Vec<PathBuf>>,
    /// Identifies the newest file that a release without the index has started.
    pub newest_legacy_time: Option<Timestamp>,
}

impl RecordFiles {
    pub fn scan_directory(directory: &Path) -> io::Result<Self> {
        let (mut paths, mut newest_legacy_time) = (BTreeMap::<_, Vec<_>>::new(), None);
        for path in list_record_paths(directory)? {
            if let Some(record) = open_records(&path)?.next().transpose()? {
                paths.entry(record.time).or_default().push(path);
                if record.search_digest.is_none() {
                    newest_legacy_time = newest_legacy_time.max(Some(record.time));
                }
            }
        }
        Ok(Self {
            directory: directory.to_owned(),
            paths,
            newest_legacy_time,
        })
    }

    /// Returns the records of the longest copy of the file that starts at `first_time`.
    pub fn open_file(
        &mut self,
        first_time: Timestamp,
    ) -> io::Result<Option<impl Iterator<Item = io::Result<QueryRecord>> + use<>>> {
        let count_records = |path: &&PathBuf| {
            open_records(path).map_or(0, |records| records.map_while(Result::ok).count())
        };
        loop {
            let path = self
                .paths
                .get(&first_time)
                .and_then(|paths| match &paths[..] {
                    [path] => Some(path),
                    _ => paths.iter().max_by_key(count_records),
                });
            let Some(path) = path else {
                return Ok(None);
            };
            if let Ok(mut records) = open_records(path).map(Iterator::peekable)
                && matches!(records.peek(), Some(Ok(record)) if record.time == first_time)
            {
                tracing::info!(path = %path.display(), "reading an audit file");
                return Ok(Some(records));
            }
            // The file has been closed, compressed or shipped since the scan. Any other error recurs here.
            *self = Self::scan_directory(&self.directory)?;
        }
    }
}
