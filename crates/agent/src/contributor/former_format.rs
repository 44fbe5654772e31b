//! Stores the [`FormerFormat`] at the upgrade, since the topology can change afterwards.

use std::{fs, path::Path};

use anyhow::anyhow;
use bulwark_contributor::FormerFormat;
use bulwark_storage::replace_file;
use bulwark_types::topology::ClusterSettings;

/// Returns the declaration that is saved at `path`. If there is none, saves that of `upgrade_settings`
/// first. An error does not stop the agent, since only a later change of the declaration needs the file.
pub fn open_former_format(
    path: &Path,
    upgrade_settings: Option<&ClusterSettings>,
) -> Option<FormerFormat> {
    let read_file = || {
        if !path.try_exists()? {
            let Some(format) = upgrade_settings.and_then(FormerFormat::from_settings) else {
                return Ok(None);
            };
            replace_file(path, &serde_json::to_vec(&format)?)?;
        }
        serde_json::from_slice(&fs::read(path)?)
            .map_err(|_| anyhow!("the file is not a declaration of borrower IDs"))
    };
    read_file().unwrap_or_else(|error| {
            tracing::error!(%error, path = %path.display(), "cannot open the former ID format, so a change of borrower_id_schemes can restore the queries from before the upgrade");
            None
        })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn first_saved_format_stays_and_a_damaged_file_is_ignored() {
        let settings: [ClusterSettings; 2] = [
            json!({"borrower_id_format": {"pattern": "[0-9]{2}"}}),
            json!({"borrower_id_schemes": {"id": {"templates": ["999"]}}}),
        ]
        .map(|settings| serde_json::from_value(settings).unwrap());
        for [first, second] in [[0, 1], [1, 0]].map(|pair| pair.map(|index| &settings[index])) {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("format");
            assert_eq!(open_former_format(&path, None), None);
            let expected = FormerFormat::from_settings(first).unwrap();
            for settings in [Some(first), Some(second), None] {
                assert_eq!(open_former_format(&path, settings).unwrap(), expected);
            }
            fs::write(&path, "{").unwrap();
            assert_eq!(open_former_format(&path, None), None);
        }
    }
}
