//! The SQL that a bank installs, and the check that it is installed.
//!
//! Invariant: every table that the relation reads has a trigger that logs, in the writer's transaction,
//! either the key of each changed row or the need for a snapshot.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, bail, ensure};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use regex::{Captures, Regex};
use serde_json::{Value, json};

use super::{
    catalog::{Dependency, ObjectKind, format_array},
    connection::{Connection, format_settings},
    layout::Layout,
    timing::{CHANGE_RETENTION, SNAPSHOT_TIMEOUT},
};
use crate::config::{PostgresqlConfig, TableKey};

/// Changes with the interface between the agent and the installed SQL.
const FORMAT_VERSION: u32 = 1;
/// A transaction that changes more rows logs the need for a snapshot, and then nothing.
const MAX_TRANSACTION_CHANGE_COUNT: u32 = 100_000;
/// A read that finds this many changes asks for a snapshot, which is then faster.
const MAX_READ_CHANGE_COUNT: u32 = 500_000;
const INSTALL_ADVICE: &str = "run the SQL that `bulwark book print-sql --config node.toml` prints";
/// The row triggers that fire after every `INSERT`, `UPDATE` and `DELETE`, whatever the session's role.
const TRIGGER_QUERY: &str = "
    SELECT tgrelid, proname::text FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
    WHERE pronamespace = $1::regnamespace AND tgenabled = 'A' AND tgtype = 29 AND tgqual IS NULL AND tgattr = ''";
const OBJECT_QUERY: &str = "
    SELECT to_regclass($1 || '.loan_changes')::oid,
        ARRAY(SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace($1) ORDER BY oid)";

/// The change log that a relation needs.
pub struct ChangeLog<'a> {
    layout: &'a Layout,
    schema: &'a str,
    /// The tables that the relation names, each with its entry in the setting `tables`.
    tables: Vec<(&'a Dependency, Option<TableKey>)>,
}

impl<'a> ChangeLog<'a> {
    /// Fails if the relation can change without a write to a local table.
    pub fn new(layout: &'a Layout, config: &'a PostgresqlConfig) -> Result<Self> {
        let relation = &layout.relation;
        let mut tables = Vec::new();
        for dependency in layout.list_followed_objects() {
            let cause = match dependency.kind {
                ObjectKind::Table if dependency.oid == dependency.root_oid => {
                    let key = TableKey::LoanId {
                        loan_id: "loan_id".into(),
                    };
                    tables.push((dependency, (dependency.oid == relation.oid).then_some(key)));
                    continue;
                }
                ObjectKind::Table | ObjectKind::View | ObjectKind::Function => continue,
                ObjectKind::OpaqueFunction => {
                    "a function whose tables PostgreSQL does not record; give it an SQL body (RETURN or BEGIN ATOMIC)"
                }
                ObjectKind::MaterializedView => "a materialized view; read its tables instead",
                ObjectKind::ForeignTable => "a foreign table; connect to its server instead",
                ObjectKind::LogicalReplica => "a logical replica; connect to its publisher instead",
                ObjectKind::UnloggedTable => "an unlogged table; make it logged",
            };
            bail!(
                "the changes of {} cannot be followed, since {dependency} is {cause}, or set mode = \"snapshots\" and max_age_seconds",
                relation.name
            );
        }
        ensure!(
            layout.has_independent_control
                || layout.control_query.changed_loans_query.is_some()
                || config.compare_totals_at_snapshots_only,
            "the control relation sums the loans' own tables, which is too slow for each read; remove its aggregates, and give it a row for each loan, with the column loan_id"
        );
        let table_list =
            Vec::from_iter(tables.iter().map(|(table, _)| table.to_string())).join(", ");
        for (name, key) in &config.tables {
            let mut matches = (tables.iter_mut())
                .filter(|(table, _)| table.name == *name || table.to_string() == *name);
            match (matches.next(), matches.next()) {
                (Some((_, entry)), None) => *entry = Some(key.clone()),
                _ => bail!(
                    "tables has {name:?}, which is not exactly one of the tables that {} reads ({table_list}); if a reload has renamed that table, replace the view",
                    relation.name
                ),
            }
        }
        Ok(Self {
            layout,
            schema: &config.change_log_schema,
            tables,
        })
    }

    /// Returns, for each table, why its change can need a snapshot.
    pub fn list_reload_causes(&self) -> Vec<String> {
        let describe_table = |(table, key): &(&Dependency, Option<TableKey>)| match key {
            Some(_) => format!(
                "a transaction changed over {MAX_TRANSACTION_CHANGE_COUNT} rows, or the key that tables declares for {table} failed"
            ),
            None => format!("{table} has changed, and tables declares no key for it"),
        };
        self.tables.iter().map(describe_table).collect()
    }

    /// Returns a note for each table without a key.
    pub fn list_notes(&self) -> Vec<String> {
        (self.tables.iter().filter(|(_, key)| key.is_none()))
            .map(|(table, _)| format!("each change of {table} makes the agent copy the whole relation, since tables declares no key for it"))
            .collect()
    }

    /// Returns everything on which the installed SQL depends.
    fn build_definition(&self) -> Value {
        let tables = self
            .tables
            .iter()
            .map(|(table, key)| json!({"name": table.to_string(), "key": key}));
        let objects = (self.layout.list_followed_objects().into_iter())
            .filter(|object| object.oid == object.root_oid);
        let columns = (self.layout.used_columns.iter())
            .map(|column| format!("{}.{}", column.table_name, column.name));
        json!({
            "used_names": BTreeSet::from_iter(objects.map(Dependency::to_string).chain(columns)),
            "text_settings": self.layout.text_settings,
            "format_version": FORMAT_VERSION,
            "relation": self.layout.relation.name,
            "columns": self.layout.columns.cells,
            "loan_id_type": self.layout.columns.loan_id_type,
            "control": self.layout.control_query.changed_loans_query,
            "tables": Vec::from_iter(tables),
        })
    }

    /// Returns the script that installs the change log, and lets `role` read it.
    pub fn format_script(&self, role: &str) -> String {
        let (schema, relation, columns) = (
            self.schema,
            &self.layout.relation.name,
            &self.layout.columns,
        );
        let loan_id_type = &columns.loan_id_type;
        let schemas = BTreeSet::from_iter(
            (self.tables.iter()).map(|(table, _)| escape_identifier(&table.schema) + ", "),
        );
        let search_path = format!("pg_catalog, {}pg_temp", String::from_iter(schemas));
        let [mut key_checks, mut table_functions, mut mapped_changes] =
            [const { String::new() }; 3];
        let mut mapped_indexes = Vec::new();
        for (index, (table, key)) in self.tables.iter().enumerate() {
            let expression = match key {
                None => "NULL",
                Some(TableKey::LoanId { loan_id }) => {
                    let name = table.quote_name();
                    let message = escape_literal(&format!(
                        "the loan_id that tables declares for {table} matches no loan_id of {relation}; correct or remove it"
                    ));
                    key_checks += &format!(
                        "\nDO $bulwark$ BEGIN\n    IF EXISTS (TABLE {name}) AND NOT EXISTS (SELECT FROM (SELECT ({loan_id})::text::{loan_id_type} FROM {name}) AS keys (id)\n        JOIN {relation} AS source ON source.loan_id = keys.id)\n    THEN RAISE USING MESSAGE = {message}; END IF;\nEND $bulwark$;\n"
                    );
                    loan_id
                }
                Some(TableKey::Query { key, loan_ids }) => {
                    table_functions += &format!(
                        "\nCREATE FUNCTION {schema}.find_loans_{index}(text) RETURNS SETOF text LANGUAGE sql STABLE SET search_path = {search_path} AS $bulwark$\n    SELECT id::text FROM ({}\n    ) AS loans (id) WHERE id IS NOT NULL\n$bulwark$;\n",
                        loan_ids.trim().trim_end_matches(';')
                    );
                    mapped_changes += &format!(
                        "\n    UNION ALL\n    SELECT table_index, {schema}.find_loans_{index}(key) FROM (SELECT DISTINCT * FROM changes WHERE table_index = {index} AND key IS NOT NULL) AS keys"
                    );
                    mapped_indexes.push(index.to_string());
                    key
                }
            };
            if key.is_some() {
                let message = format!(
                    "the key that tables declares for {table} reads a virtual generated column, which is NULL in a trigger; write that column's expression instead"
                );
                let [name, expression, message] =
                    [&table.quote_name(), expression, &message].map(escape_literal);
                key_checks += &format!(
                    "\nDO $bulwark$ BEGIN\n    IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = {name}::regclass AND attgenerated = 'v'\n        AND regexp_split_to_array(lower(attname::text), '[^a-z0-9_]+') <@ regexp_split_to_array(lower({expression}), '[^a-z0-9_]+'))\n    THEN RAISE USING MESSAGE = {message}; END IF;\nEND $bulwark$;\n"
                );
            }
            table_functions += &fill_template(
                include_str!("sql/record_change.sql"),
                &[
                    ("schema", schema),
                    ("search_path", &search_path),
                    ("text_settings", &self.layout.text_settings.join(" ")),
                    ("table_index", &index.to_string()),
                    ("alias", &escape_identifier(&table.name)),
                    ("key", expression),
                    ("is_undeclared", &key.is_none().to_string()),
                    (
                        "max_transaction_change_count",
                        &MAX_TRANSACTION_CHANGE_COUNT.to_string(),
                    ),
                ],
            );
        }
        let join_cells = |format_cell: fn((usize, &String)) -> String| {
            Vec::from_iter(columns.cells.iter().enumerate().map(format_cell)).join(", ")
        };
        let table_names =
            (self.tables.iter()).map(|(table, _)| escape_literal(&table.quote_name()));
        fill_template(
            include_str!("sql/install.sql"),
            &[
                ("schema", schema),
                ("role", &escape_identifier(role)),
                ("relation", relation),
                ("loan_id_type", loan_id_type),
                (
                    "cells",
                    &join_cells(|(_, cell)| format!("{}::text", cell.trim_end_matches("::text"))),
                ),
                (
                    "cell_names",
                    &join_cells(|(index, _)| format!("cell_{index}")),
                ),
                (
                    "cell_declarations",
                    &join_cells(|(index, _)| format!("cell_{index} text")),
                ),
                ("table_names", &Vec::from_iter(table_names).join(", ")),
                (
                    "subtotal",
                    &(self.layout.control_query.changed_loans_query.as_ref())
                        .map_or(String::new(), |query| {
                            format!("\n        UNION ALL\n        {query}")
                        }),
                ),
                (
                    "local_text_settings",
                    &String::from_iter(
                        (self.layout.text_settings.iter())
                            .map(|clause| clause.replacen("SET", "SET LOCAL", 1) + ";\n"),
                    ),
                ),
                ("key_checks", &key_checks),
                ("table_functions", &table_functions),
                ("mapped_indexes", &mapped_indexes.join(", ")),
                ("mapped_changes", &mapped_changes),
                ("max_read_change_count", &MAX_READ_CHANGE_COUNT.to_string()),
                ("retention_seconds", &CHANGE_RETENTION.as_secs().to_string()),
                (
                    "definition",
                    &escape_literal(&self.build_definition().to_string()),
                ),
            ],
        )
    }

    /// Fails unless the change log is installed and complete. Returns the query for the fingerprint
    /// that changes if it may no longer be so.
    pub async fn check_installation(
        &self,
        connection: &Connection,
        relation_setting: &str,
    ) -> Result<String> {
        let (schema, relation, dependencies) = (
            self.schema,
            &self.layout.relation,
            self.layout.list_followed_objects(),
        );
        let objects = &connection.query_rows(OBJECT_QUERY, &[schema]).await?[0];
        let Some(log_oid) = objects.try_get(0)? else {
            bail!(
                "the schema {schema} has no change log; {INSTALL_ADVICE}, or set mode = \"snapshots\" and max_age_seconds"
            );
        };
        let row = connection
            .query_row(&format!("SELECT definition FROM {schema}.change_log_state"))
            .await?;
        let installed: Value = serde_json::from_str(row.get(0).unwrap_or_default())?;
        for (name, expected) in self.build_definition().as_object().into_iter().flatten() {
            ensure!(
                installed[name] == *expected,
                "the change log was installed for {name} = {}, but that is now {expected}; if the view has followed a renamed object, replace the view, and otherwise {INSTALL_ADVICE}",
                installed[name]
            );
        }
        let rows = connection.query_rows(TRIGGER_QUERY, &[schema]).await?;
        let triggers: HashSet<(u32, String)> =
            rows.iter().map(|row| (row.get(0), row.get(1))).collect();
        for (index, (root, _)) in self.tables.iter().enumerate() {
            for table in (dependencies.iter())
                .filter(|table| table.kind == ObjectKind::Table && table.root_oid == root.oid)
            {
                ensure!(
                    triggers.contains(&(table.oid, format!("record_change_{index}"))),
                    "the change log's trigger on {table} is missing or not ENABLE ALWAYS; run CALL {schema}.install_triggers()"
                );
            }
        }
        let mut oids: [Vec<u32>; 2] = [vec![relation.oid, log_oid], objects.try_get(1)?];
        for dependency in dependencies {
            oids[usize::from(dependency.kind.is_function())].push(dependency.oid);
        }
        let [relations, functions] = oids.map(format_array);
        let columns = &self.layout.used_columns;
        let tables = format_array(columns.iter().map(|column| column.table_oid));
        let numbers = format_array(columns.iter().map(|column| column.number));
        Ok(format!(
            "SELECT concat_ws(' ', to_regclass({})::oid, {schema}.get_fingerprint('{relations}', '{functions}', '{tables}', '{numbers}'))",
            escape_literal(relation_setting)
        ))
    }
}

/// Deletes old changes. The commit does not wait for a synchronous standby.
pub async fn prune_changes(connection: &Connection, schema: &str) -> Result<()> {
    let statements = format!(
        "BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE; {}; SET LOCAL synchronous_commit = off; SELECT {schema}.prune_changes(); COMMIT",
        format_settings(SNAPSHOT_TIMEOUT)
    );
    connection
        .run_statements(&statements, SNAPSHOT_TIMEOUT)
        .await
        .map(drop)
}

/// Replaces each `{name}` in one pass, so that a value is never read as a placeholder.
fn fill_template(template: &str, values: &[(&str, &str)]) -> String {
    let find_value = |captures: &Captures| {
        let entry = values.iter().find(|(name, _)| *name == &captures[1]);
        entry.expect("every placeholder has a value").1
    };
    let placeholder = Regex::new(r"\{([a-z_]+)\}").expect("the pattern is valid");
    placeholder.replace_all(template, find_value).into_owned()
}
