//! Records which former lines an agent's rotated root secret had at its last start.
//!
//! Job IDs and borrower digests derive from the first line, and the topology lists only the line in
//! use. A line that release b509b2b added has no checksum of the lines before it.

use std::{fs, path::Path};

use anyhow::{Result, ensure};
use bulwark_types::{
    config::ROOT_SECRET_FILE,
    ids::{Digest, compute_sha256},
    keys::RootSecret,
};

/// Holds the verifying keys of the lines up to the one in use, and then their SHA-256 digest.
const FILE_NAME: &str = "root-secret-keys.v1";

type Key = [u8; 32];

/// Returns no keys if the file is missing or damaged.
fn read_keys(path: &Path) -> Vec<Key> {
    let content = fs::read(path).unwrap_or_default();
    match content.split_last_chunk() {
        Some((body, &checksum)) if compute_sha256(body) == Digest(checksum) => {
            body.as_chunks().0.to_vec()
        }
        _ => Vec::new(),
    }
}

/// Fails if a line of `secret` had other lines before it at the last start. Otherwise records its lines.
pub(crate) fn check_former_lines(data_directory: &Path, secret: &RootSecret) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    let mut keys = Vec::from_iter(secret.list_verifying_keys().map(|key| key.0));
    keys.truncate(keys.len() - usize::from(secret.derive_next_verifying_key().is_some()));
    let recorded_keys = read_keys(&path);
    let shared_index = keys.iter().rposition(|key| recorded_keys.contains(key));
    ensure!(
        shared_index.is_none_or(|index| recorded_keys.starts_with(&keys[..=index])),
        "an earlier line of {ROOT_SECRET_FILE} is missing or has changed since the last start, which would change \
         job IDs and query budgets; restore the file from a backup, or delete {} if the file is intact",
        path.display()
    );
    if keys.len() > 1 && keys != recorded_keys {
        let body = keys.as_flattened();
        if let Err(error) = fs::write(&path, [body, &compute_sha256(body).0].concat()) {
            tracing::warn!(?path, %error, "cannot record the keys of the root secret");
        }
    }
    Ok(())
}
