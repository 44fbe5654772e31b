//! Detects a view that has followed a table to its new name, while a reload gave the old name to another.
//!
//! In the mode `follow`, the change log's definition has the names. For snapshots alone, this file has them.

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
/// The set of all names that each of the relation's tables has had.
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"BWPGTABL",
    version: 1,
};
const OID_QUERY: &str = "
    SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE nspname = $1::name AND relname = $2::name";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct TableName {
    system_identifier: i64,
    oid: u32,
    schema: String,
    name: String,
}

/// Fails if a former name of one of the relation's tables now belongs to a table that it does not read.
pub async fn check_renames(
    connection: &Connection,
    context: &SourceContext,
    server: ServerState,
    layout: &Layout,
) -> Result<()> {
    let path = context.data_directory.join(FILE_NAME);
    let stored: BTreeSet<TableName> = FILE_FORMAT.read(&path)?.unwrap_or_default();
    let system_identifier = server.database.system_identifier;
    // A partition is read through its parent, under any name.
    let roots = (layout.dependencies.iter())
        .filter(|table| !table.kind.is_function() && table.oid == table.root_oid);
    let mut tables = BTreeSet::from_iter(roots.clone().map(|table| TableName {
        system_identifier,
        oid: table.oid,
        schema: table.schema.clone(),
        name: table.name.clone(),
    }));
    for former in &stored - &tables {
        if former.system_identifier == system_identifier {
            let Some(table) = roots.clone().find(|table| table.oid == former.oid) else {
                continue;
            };
            let rows = connection
                .query_rows(OID_QUERY, &[&former.schema, &former.name])
                .await?;
            let is_read = |oid: u32| layout.dependencies.iter().any(|table| table.oid == oid);
            if rows.first().is_some_and(|row| !is_read(row.get(0))) {
                bail!(
                    "{} reads {table}, which was named {}.{}, and not the table that has that name now; replace the view, or if it is right, delete {FILE_NAME} in the agent's data directory",
                    layout.relation.name,
                    former.schema,
                    former.name
                );
            }
        }
        tables.insert(former);
    }
    if tables != stored && !context.is_dry_run {
        FILE_FORMAT.write(&path, &tables).context(FILE_NAME)?;
    }
    Ok(())
}
