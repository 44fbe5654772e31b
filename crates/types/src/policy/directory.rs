//! Reads a policy directory, in which no policy is ignored without an error.

use std::{fs, path::Path};

use super::{Policy, PolicyError, PolicySet};

/// The endings of backups, of files that are about to be renamed, and of notes.
const IGNORED_SUFFIXES: [&str; 8] = [
    ".bak",
    ".disabled",
    ".md",
    ".new",
    ".old",
    ".orig",
    ".tmp",
    "~",
];

fn add_path(path: &Path) -> impl FnOnce(PolicyError) -> PolicyError {
    move |error| PolicyError::InPath(path.to_owned(), error.into())
}

fn parse_policy(text: &str) -> Result<Policy, PolicyError> {
    Policy::new(serde_json::from_str(text.trim_start_matches('\u{feff}'))?)
}

impl Policy {
    /// Reads the policy file at `path`.
    pub fn load(path: &Path) -> Result<Self, PolicyError> {
        let text = fs::read_to_string(path).map_err(PolicyError::from);
        (text.and_then(|text| parse_policy(&text))).map_err(add_path(path))
    }
}

impl PolicySet {
    /// Reads every `*.json` file in `directory`, in any letter case. A policy in a file with
    /// another extension is an error.
    pub fn load(directory: &Path) -> Result<Self, PolicyError> {
        let entries: Vec<_> = (fs::read_dir(directory).and_then(Iterator::collect))
            .map_err(|error| add_path(directory)(error.into()))?;
        let mut set = Self::default();
        let mut other_paths = Vec::new();
        for entry in entries {
            let path = entry.path();
            let name = entry.file_name().to_string_lossy().to_lowercase();
            if name.ends_with(".json") {
                set.insert(Policy::load(&path)?).map_err(add_path(&path))?;
            } else if !name.starts_with('.')
                && !IGNORED_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
            {
                other_paths.push(path);
            }
        }
        match other_paths.iter().find(|path| set.is_unread_policy(path)) {
            Some(path) => Err(add_path(path)(PolicyError::WrongExtension)),
            None => Ok(set),
        }
    }

    /// Returns whether the file looks like a policy, and is no copy of a current or older version.
    fn is_unread_policy(&self, path: &Path) -> bool {
        let Some(Ok(bytes)) = path.is_file().then(|| fs::read(path)) else {
            return false;
        };
        // UTF-16 has a zero byte in each ASCII character.
        let text = String::from_utf8_lossy(&bytes).replace('\0', "");
        let is_copy = parse_policy(&text).is_ok_and(|policy| {
            (self.get_by_name(&policy.name)).is_some_and(|newest| {
                newest.version > policy.version || newest.digest == policy.digest
            })
        });
        text.contains("max_dti_bps") && !is_copy
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::PolicyFile;

    fn load_with_file(file_name: &str, policy_name: &str) -> Result<PolicySet, PolicyError> {
        let directory = tempfile::tempdir().unwrap();
        for (file_name, name) in [("default.json", "default"), (file_name, policy_name)] {
            let policy = PolicyFile {
                name: name.to_owned(),
                ..PolicyFile::default()
            };
            let text = serde_json::to_string(&policy).unwrap();
            fs::write(directory.path().join(file_name), text).unwrap();
        }
        fs::write(directory.path().join("README"), "Ask the risk committee.").unwrap();
        PolicySet::load(directory.path())
    }

    #[test]
    fn the_extension_may_have_any_letter_case() {
        for file_name in ["strict.JSON", "Strict.Json"] {
            let set = load_with_file(file_name, "strict").unwrap();
            assert!(set.get_by_name("strict").is_some());
        }
    }

    #[test]
    fn a_policy_with_another_extension_is_refused_by_name() {
        for file_name in ["strict.json.txt", "strict", "strict.jsn", "strict.json "] {
            let message = load_with_file(file_name, "strict").unwrap_err().to_string();
            assert!(message.contains(&format!("{file_name}: ")), "{message}");
        }
    }

    #[test]
    fn backups_and_temporary_files_are_ignored() {
        for (file_name, policy_name) in [
            ("strict.json.new", "strict"),
            ("strict.json~", "strict"),
            (".strict.json.swp", "strict"),
            ("default.json.2027", "default"),
        ] {
            let set = load_with_file(file_name, policy_name).unwrap();
            assert_eq!(set.iter().count(), 1);
        }
    }
}
