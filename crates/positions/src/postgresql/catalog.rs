//! What a relation consists of, by PostgreSQL's own catalog. No SQL text and no plan is inspected.

use anyhow::{Context, Result, bail};
use postgres_protocol::escape::escape_identifier;

use super::connection::Connection;

/// `FirstNormalObjectId`: an object with a lower OID is built in, and no DDL alters it.
pub const FIRST_USER_OID: u32 = 16_384;

const NAME_QUERY: &str = "
    SELECT oid, format('%s.%I', relnamespace::regnamespace, relname), relkind IN ('r', 'p', 'v')
    FROM pg_class WHERE oid = to_regclass($1)";
/// A domain has the output function of its base type.
const COLUMN_QUERY: &str = "
    SELECT attname::text, format('%s.%I', typnamespace::regnamespace, typname), typoutput::text, attnum
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE attrelid = $1::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum";

const USED_COLUMN_QUERY: &str = "
    SELECT DISTINCT attrelid, attnum, format('%s.%I', relnamespace::regnamespace, relname), attname::text
    FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid) JOIN pg_class ON pg_class.oid = attrelid
    WHERE refclassid = 'pg_class'::regclass AND (classid, objid) IN (
        SELECT 'pg_rewrite'::regclass::oid, oid FROM pg_rewrite WHERE ev_class = ANY ($1::oid[]) AND ev_type = '1'
        UNION ALL SELECT 'pg_proc'::regclass::oid, unnest($2::oid[]))
    ORDER BY 3, 4";
/// Such an index can miss rows, which then look deleted.
const OUTDATED_INDEX_QUERY: &str = "
    SELECT indexrelid::regclass::text FROM pg_index JOIN pg_collation ON pg_collation.oid = ANY (indcollation)
    WHERE indrelid = ANY ($1::oid[]) AND CASE collprovider
        WHEN 'd' THEN (SELECT datcollversion <> pg_database_collation_actual_version(oid) FROM pg_database WHERE datname = current_database())
        ELSE collversion <> pg_collation_actual_version(pg_collation.oid) END
    LIMIT 1";

/// A column that a view or a function reads. It keeps doing so after the column is renamed.
pub struct UsedColumn {
    pub table_oid: u32,
    pub number: i16,
    pub table_name: String,
    pub name: String,
}

/// Returns the text of an SQL array.
pub fn format_array(numbers: impl IntoIterator<Item = impl ToString>) -> String {
    format!(
        "{{{}}}",
        Vec::from_iter(numbers.into_iter().map(|number| number.to_string())).join(",")
    )
}

/// Returns the SQL arrays of the OIDs of the relations and of the functions.
pub fn format_oids(objects: &[&Dependency]) -> [String; 2] {
    [false, true].map(|is_function| {
        let selected = (objects.iter()).filter(|object| object.kind.is_function() == is_function);
        format_array(selected.map(|object| object.oid))
    })
}

/// Fails if a table of `objects` has an index that another version of its collation has sorted.
pub async fn check_collation_versions(
    connection: &Connection,
    objects: &[&Dependency],
) -> Result<()> {
    let [relations, _] = format_oids(objects);
    match &connection
        .query_rows(OUTDATED_INDEX_QUERY, &[&relations])
        .await?[..]
    {
        [] => Ok(()),
        [index, ..] => bail!(
            "the index {} has an outdated collation version, so it can miss loans; run REINDEX DATABASE, and then REFRESH COLLATION VERSION with ALTER DATABASE, or REFRESH VERSION with ALTER COLLATION",
            index.try_get::<_, &str>(0)?
        ),
    }
}

pub async fn list_used_columns(
    connection: &Connection,
    objects: &[&Dependency],
) -> Result<Vec<UsedColumn>> {
    let [relations, functions] = format_oids(objects);
    let rows = connection
        .query_rows(USED_COLUMN_QUERY, &[&relations, &functions])
        .await?;
    (rows.iter())
        .map(|row| {
            Ok(UsedColumn {
                table_oid: row.try_get(0)?,
                number: row.try_get(1)?,
                table_name: row.try_get(2)?,
                name: row.try_get(3)?,
            })
        })
        .collect()
}

/// The relation that a setting names.
#[derive(Clone, PartialEq, Eq)]
pub struct Relation {
    pub oid: u32,
    /// With its schema, and quoted for SQL.
    pub name: String,
    /// `LOCK` accepts neither a materialized view nor a foreign table.
    pub is_lockable: bool,
}

pub struct Column {
    pub name: String,
    /// With its schema, and quoted for SQL.
    pub type_name: String,
    pub output_function: String,
    pub number: i16,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ObjectKind {
    Table,
    View,
    MaterializedView,
    ForeignTable,
    UnloggedTable,
    LogicalReplica,
    /// One whose dependencies the catalog has, or an immutable one in C.
    Function,
    /// One that can read any table.
    OpaqueFunction,
}

impl ObjectKind {
    pub fn is_function(self) -> bool {
        matches!(self, Self::Function | Self::OpaqueFunction)
    }
}

/// A relation or a function that a relation reads, or that relation itself.
#[derive(PartialEq, Eq)]
pub struct Dependency {
    pub oid: u32,
    /// The table of which it is a partition or a child, or else `oid`.
    pub root_oid: u32,
    /// It is read only when a materialized view is refreshed.
    pub is_copied: bool,
    pub schema: String,
    pub name: String,
    pub kind: ObjectKind,
    /// It was truncated or rewritten after the transaction's snapshot, to which it then looks empty.
    pub is_rewritten: bool,
    /// It is a function whose SQL body names a relation.
    pub has_query: bool,
}

impl Dependency {
    pub fn quote_name(&self) -> String {
        format!(
            "{}.{}",
            escape_identifier(&self.schema),
            escape_identifier(&self.name)
        )
    }
}

impl std::fmt::Display for Dependency {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{}", self.schema, self.name)
    }
}

impl Relation {
    /// Resolves `name`, which is the value of `setting`, as SQL does.
    pub async fn resolve(connection: &Connection, setting: &str, name: &str) -> Result<Self> {
        let rows = (connection.query_rows(NAME_QUERY, &[name]).await)
            .with_context(|| format!("{setting} = {name:?}"))?;
        let row = rows.first().with_context(|| {
            format!("the relation {name} does not exist; create it as docs/banks/postgresql.md shows, or set {setting}")
        })?;
        Ok(Self {
            oid: row.try_get(0)?,
            name: row.try_get(1)?,
            is_lockable: row.try_get(2)?,
        })
    }

    pub async fn list_columns(&self, connection: &Connection) -> Result<Vec<Column>> {
        let rows = connection.query_rows(COLUMN_QUERY, &[&self.name]).await?;
        (rows.iter())
            .map(|row| {
                Ok(Column {
                    name: row.try_get(0)?,
                    type_name: row.try_get(1)?,
                    output_function: row.try_get(2)?,
                    number: row.try_get(3)?,
                })
            })
            .collect()
    }

    /// Returns the dependencies, ordered by name.
    pub async fn list_dependencies(&self, connection: &Connection) -> Result<Vec<Dependency>> {
        let rows = connection
            .query_rows(include_str!("sql/dependencies.sql"), &[&self.name])
            .await?;
        let parse_row = |row: &tokio_postgres::Row| {
            Ok(Dependency {
                oid: row.try_get(0)?,
                root_oid: row.try_get(1)?,
                is_copied: row.try_get(2)?,
                schema: row.try_get(3)?,
                name: row.try_get(4)?,
                kind: match row.try_get(5)? {
                    "table" => ObjectKind::Table,
                    "view" => ObjectKind::View,
                    "materialized view" => ObjectKind::MaterializedView,
                    "foreign table" => ObjectKind::ForeignTable,
                    "unlogged table" => ObjectKind::UnloggedTable,
                    "logical replica" => ObjectKind::LogicalReplica,
                    "function" => ObjectKind::Function,
                    "opaque function" => ObjectKind::OpaqueFunction,
                    other => bail!("unknown kind of dependency: {other}"),
                },
                is_rewritten: row.try_get(6)?,
                has_query: row.try_get(7)?,
            })
        };
        rows.iter().map(parse_row).collect()
    }
}
