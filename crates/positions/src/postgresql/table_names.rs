//! Detects a view that has followed a relation, a column or a function to its new name, while another got the old name.
//!
//! In the mode `follow`, the change log's definition also has the names, for an agent that lacks this file.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use bulwark_storage::FileFormat;
use serde::{Deserialize, Serialize};

use super::{
    SourceContext,
    connection::{Connection, ServerState},
    layout::Layout,
};

/// In the agent's data directory.
const FILE_NAME: &str = "postgresql-tables";
/// The set of all names that each object that the relation reads has had.
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"BWPGTABL",
    version: 1,
};
const OID_QUERY: &str = "
    SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE $1 = 'relation' AND nspname = $3::name AND relname = $4::name
    UNION ALL
    SELECT pg_proc.oid FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace
    WHERE $1 = 'function' AND nspname = $3::name AND proname = $4::name
    UNION ALL
    SELECT NULL FROM pg_attribute WHERE $1 = 'column' AND attrelid = $2::oid AND attname = $4::name";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ObjectName {
    system_identifier: i64,
    kind: String,
    /// The OID, and a column's number.
    id: (u32, i16),
    /// The schema, or a column's table.
    parent: String,
    name: String,
}

/// Fails if a former name of an object that the relation reads now belongs to another.
pub async fn check_renames(
    connection: &Connection,
    context: &SourceContext,
    server: ServerState,
    layout: &Layout,
) -> Result<()> {
    let path = context.data_directory.join(FILE_NAME);
    let stored: BTreeSet<ObjectName> = FILE_FORMAT.read(&path)?.unwrap_or_default();
    let system_identifier = server.database.system_identifier;
    let build_name = |kind: &str, id, parent: &str, name: &str| ObjectName {
        system_identifier,
        kind: kind.into(),
        id,
        parent: parent.into(),
        name: name.into(),
    };
    // A partition is read through its parent, under any name.
    let objects = (layout
        .dependencies
        .iter()
        .filter(|object| object.oid == object.root_oid))
    .map(|object| {
        let kind = if object.kind.is_function() {
            "function"
        } else {
            "relation"
        };
        build_name(kind, (object.oid, 0), &object.schema, &object.name)
    });
    let columns = (layout.used_columns.iter()).map(|column| {
        build_name(
            "column",
            (column.table_oid, column.number),
            &column.table_name,
            &column.name,
        )
    });
    let current = BTreeSet::from_iter(objects.chain(columns));
    let mut names = current.clone();
    for former in &stored - &current {
        if former.system_identifier == system_identifier {
            let Some(object) = (current.iter())
                .find(|object| object.kind == former.kind && object.id == former.id)
            else {
                continue;
            };
            // Only the column's table was renamed.
            if former.kind == "column" && former.name == object.name {
                continue;
            }
            let parameters = [
                &former.kind,
                &former.id.0.to_string(),
                &former.parent,
                &former.name,
            ];
            let rows = connection
                .query_rows(OID_QUERY, &parameters.map(String::as_str))
                .await?;
            let is_read = |oid| (layout.dependencies.iter()).any(|object| Some(object.oid) == oid);
            if rows.iter().any(|row| !is_read(row.get(0))) {
                bail!(
                    "{} reads {}.{}, which was named {}.{}, and not the {} that has that name now; replace the view, or if it is right, delete {FILE_NAME} in the agent's data directory",
                    layout.relation.name,
                    object.parent,
                    object.name,
                    former.parent,
                    former.name,
                    former.kind
                );
            }
        }
        names.insert(former);
    }
    if names != stored && !context.is_dry_run {
        FILE_FORMAT.write(&path, &names).context(FILE_NAME)?;
    }
    Ok(())
}
