//! Reads and atomically writes files, with errors that name the path.

use std::{
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use bulwark_types::ids::NodeId;
use bulwark_types::{
    keys::RootSecret,
    record::SignedRecord,
    topology::{KeyHistory, Topology},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::error::{DeployError, WithPath};

const GROUP_PERMISSION_MASK: u32 = 0o070;

/// Who may read a new file.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Access {
    /// Every user.
    Public = 0o644,
    /// The owner only.
    Private = 0o600,
}

/// Reads a UTF-8 file, without its byte order mark.
pub fn read_text(path: &Path) -> Result<String, DeployError> {
    let mut text = fs::read_to_string(path).with_path(path)?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Reads a JSON file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, DeployError> {
    serde_json::from_str(&read_text(path)?).with_path(path)
}

/// Reads a JSON file that holds secrets. An error quotes no value.
pub(crate) fn read_secret_json<T: DeserializeOwned>(path: &Path) -> Result<T, DeployError> {
    serde_json::from_str(&read_text(path)?)
        .map_err(|error| bulwark_node::remove_value(&error.to_string()))
        .with_path(path)
}

/// Reads a topology file, and the key history beside it.
pub(crate) fn read_topology(path: &Path) -> Result<Topology, DeployError> {
    Ok(read_json::<Topology>(path)?.with_key_history(KeyHistory::load(path).with_path(path)?))
}

/// Reads and verifies a cluster record.
pub(crate) fn read_record(path: &Path) -> Result<SignedRecord, DeployError> {
    SignedRecord::from_json(&read_text(path)?).with_path(path)
}

/// Reads a root secret file.
pub fn read_root_secret(path: &Path) -> Result<RootSecret, DeployError> {
    Zeroizing::new(read_text(path)?)
        .parse::<RootSecret>()
        .with_path(path)
}

/// Replaces `path` atomically and durably, and creates its directory if necessary. A private file keeps
/// its symbolic link, owner and mode, so that the service's user still reads one that root replaces.
pub fn write_file(path: &Path, content: &str, access: Access) -> Result<(), DeployError> {
    let previous = (path.metadata().ok()).filter(|_| matches!(access, Access::Private));
    let path = &match previous {
        Some(_) => path.canonicalize().with_path(path)?,
        None => path.to_owned(),
    };
    let directory = path.parent().unwrap_or(path);
    bulwark_storage::create_missing_directories(directory, 0o777).with_path(directory)?;
    let mode = previous.as_ref().map_or(access as u32, MetadataExt::mode);
    let write_content = |file: &mut File| {
        if let Some(previous) = previous {
            // The owner need not be in a group that has no access, and could then not assign it.
            let group = (mode & GROUP_PERMISSION_MASK != 0).then_some(previous.gid());
            fchown(&*file, Some(previous.uid()), group)?;
        }
        // Set after creation, so that the umask cannot hide a public file from the service's user.
        file.set_permissions(Permissions::from_mode(mode))?;
        file.write_all(content.as_bytes())
    };
    bulwark_storage::replace_shared_file(path, write_content).with_path(path)
}

/// Replaces `path` atomically with `value` as JSON.
pub fn write_json(path: &Path, value: &impl Serialize, access: Access) -> Result<(), DeployError> {
    write_file(path, &encode_json(value).with_path(path)?, access)
}

pub(crate) fn encode_json(value: &impl Serialize) -> serde_json::Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

/// Replaces `destination` atomically with a hard link to `source`.
pub(crate) fn link_file(source: &Path, destination: &Path) -> Result<(), DeployError> {
    // Renaming one link of a file over another would leave both names.
    let get_inode = |path: &Path| path.metadata().map(|metadata| metadata.ino());
    if get_inode(destination).ok() == Some(get_inode(source).with_path(source)?) {
        return Ok(());
    }
    let directory = destination.parent().unwrap_or(destination);
    let link = tempfile::Builder::new().make_in(directory, |path| fs::hard_link(source, path));
    link.with_path(source)?
        .persist(destination)
        .with_path(destination)
}

/// Creates `directory`, or checks that it is empty, so that no key is ever overwritten.
pub(crate) fn create_empty_directory(directory: &Path) -> Result<(), DeployError> {
    bulwark_storage::create_missing_directories(directory, 0o777).with_path(directory)?;
    match fs::read_dir(directory).with_path(directory)?.next() {
        Some(_) => Err("the directory is not empty").with_path(directory),
        None => Ok(()),
    }
}

/// Returns the name of `node` in file names: `worker-0-3`, `ledger-0-1`, `bank-07` or `bank-07-1`.
pub(crate) fn format_file_stem(node: NodeId) -> String {
    match node {
        NodeId::Agent(id) => id.to_string().replace(':', "-"),
        _ => node.to_string().replace(':', "-"),
    }
}
