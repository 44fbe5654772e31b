//! The SQL that a bank installs, and the check that it is installed.
//!
//! Invariant: every table that the relation reads has a trigger that logs, in the writer's transaction,
//! either the keys of each changed row or the need for a snapshot.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, bail, ensure};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use regex::{Captures, Regex};
use serde_json::{Value, json};

use super::{
    catalog::{
        Dependency, FIRST_USER_OID, ObjectKind, check_collation_versions, format_array,
        list_used_columns,
    },
    columns::HOLDER_OFFSET,
    connection::{Connection, DISABLE_TRANSACTION_TIMEOUT, format_settings},
    determinism::{check_determinism, list_used_virtual_columns},
    inlined_views::{InlinedViews, inline_views},
    keys::{Key, derive_keys},
    layout::Layout,
    loan_query::{
        ReadStrategy, UNKNOWN_LOAN_IDS, format_ids, format_null_id_condition,
        format_query_for_all_loans, format_query_for_each_loan,
    },
    relation_texts::{DOLLAR_QUOTE, compute_text_hash},
    timing::{CHANGE_RETENTION, SNAPSHOT_TIMEOUT},
};
use crate::config::PostgresqlConfig;

/// Changes with the interface between the agent and the installed SQL.
const FORMAT_VERSION: u32 = 4;
/// A transaction that changes more rows logs the need for a snapshot, and then nothing.
const MAX_TRANSACTION_CHANGE_COUNT: u32 = 100_000;
/// A read that finds this many changes asks for a snapshot, which is then faster.
const MAX_READ_CHANGE_COUNT: u32 = 500_000;
/// A row with longer keys logs the need for a snapshot, since an index entry has at most 2,704 bytes.
const MAX_KEY_BYTE_COUNT: u32 = 2000;
const INLINED_VIEWS_KEY: &str = "inlined_views";
const INSTALL_ADVICE: &str = "run the SQL that `bulwark book print-sql --config node.toml` prints";
/// The row triggers that fire after every `INSERT`, `UPDATE` and `DELETE`, whatever the session's role.
const TRIGGER_QUERY: &str = "
    SELECT tgrelid, proname::text FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
    WHERE pronamespace = $1::regnamespace AND tgenabled = 'A' AND tgtype = 29 AND tgqual IS NULL AND tgattr = ''";
const OBJECT_QUERY: &str = "
    SELECT to_regclass($1 || '.loan_changes')::oid,
        ARRAY(SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace($1) ORDER BY oid)";

/// The schema, and the `format_version` of its change log.
#[derive(Debug, thiserror::Error)]
#[error(
    "the change log in the schema {0} is of another release: its format_version is {1}, expected {FORMAT_VERSION}; {INSTALL_ADVICE}"
)]
pub struct FormerChangeLog(String, Value);

/// The change log that a relation needs.
pub struct ChangeLog<'a> {
    layout: &'a Layout,
    schema: &'a str,
    /// The tables that the relation names. A change of one without keys needs a snapshot.
    tables: Vec<(&'a Dependency, BTreeSet<Key>)>,
    reads_date: bool,
    inlined_views: Option<InlinedViews>,
    /// The table's OID and the number of each column that the fingerprint covers.
    columns: BTreeSet<(u32, i16)>,
}

impl<'a> ChangeLog<'a> {
    /// Fails if the relation can change without a write to a local table or a change of the fingerprint.
    pub async fn derive(
        connection: &Connection,
        layout: &'a Layout,
        config: &'a PostgresqlConfig,
    ) -> Result<Self> {
        let relation = &layout.relation;
        let objects = layout.list_followed_objects();
        for dependency in &objects {
            let cause = match dependency.kind {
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
                || layout.control_query.subtotal_cells.is_some()
                || config.compare_totals_at_snapshots_only,
            "the control relation sums the loans' own tables, which is too slow for each read; remove its aggregates, and give it a row for each loan, with the column loan_id"
        );
        let used_columns = list_used_columns(connection, &objects).await?;
        let virtual_columns = list_used_virtual_columns(layout, &used_columns);
        let reads_date = (check_determinism(connection, layout, &virtual_columns).await).with_context(|| {
            format!(
                "{} can change without a write, so it cannot be followed; use current_date or a value that is stored in a table, or set mode = \"snapshots\" and max_age_seconds",
                relation.name
            )
        })?;
        let mut keys = derive_keys(
            &layout.definitions,
            &objects,
            &layout.list_followed_relations(),
        )?;
        let tables = (objects.into_iter())
            .filter(|object| object.kind == ObjectKind::Table && object.oid == object.root_oid)
            .map(|table| (table, keys.remove(&table.oid).unwrap_or_default()));
        let tables = Vec::from_iter(tables);
        let change_log = Self {
            layout,
            schema: &config.change_log_schema,
            inlined_views: (inline_views(connection, layout, &tables).await?)
                .filter(|views| !views.relations.concat().contains(DOLLAR_QUOTE)),
            tables,
            reads_date,
            columns: (used_columns
                .iter()
                .map(|column| (column.table_oid, column.number)))
            .chain(
                virtual_columns
                    .iter()
                    .map(|column| (column.relation_oid, column.number)),
            )
            .collect(),
        };
        ensure!(
            !change_log
                .build_definition()
                .to_string()
                .contains(DOLLAR_QUOTE),
            "a name or a literal in {} contains {DOLLAR_QUOTE}, which the change log's SQL reserves",
            relation.name
        );
        Ok(change_log)
    }

    /// Returns, for each table, why its change can need a snapshot.
    pub fn list_reload_causes(&self) -> Vec<String> {
        let describe_table = |(table, keys): &(&Dependency, BTreeSet<Key>)| match keys.is_empty() {
            false => format!(
                "a change of {table} affects too many loans, or a row whose key cannot be computed"
            ),
            true => format!("{table} has changed, and has no key"),
        };
        self.tables.iter().map(describe_table).collect()
    }

    /// Returns a note for each table without a key.
    pub fn list_notes(&self) -> Vec<String> {
        (self.tables.iter().filter(|(_, keys)| keys.is_empty()))
            .map(|(table, _)| format!("each change of {table} makes the agent copy the whole relation, since not every use of it is joined to loan_id by equal columns; if it changes often, see docs/banks/postgresql.md#keys"))
            .collect()
    }

    /// Returns everything on which the installed SQL depends.
    fn build_definition(&self) -> Value {
        let tables = self
            .tables
            .iter()
            .map(|(table, keys)| json!({"name": table.to_string(), "keys": keys}));
        let objects = (self.layout.list_followed_objects().into_iter())
            .filter(|object| object.oid == object.root_oid);
        let columns = (self.layout.used_columns.iter())
            .map(|column| format!("{}.{}", column.table_name, column.name));
        let control = &self.layout.control_query;
        let branches = (self.layout.list_branches().iter()).map(|branch| {
            let query = branch.format_query();
            // A script that was read in another encoding has other characters here too.
            let characters =
                BTreeSet::from_iter(query.chars().filter(|character| !character.is_ascii()));
            [
                branch.name.clone(),
                compute_text_hash(&query) + &String::from_iter(characters),
            ]
        });
        json!({
            "used_names": BTreeSet::from_iter(objects.map(Dependency::to_string).chain(columns)),
            "text_settings": self.layout.text_settings,
            "format_version": FORMAT_VERSION,
            "relation": self.layout.relation.name,
            "columns": self.layout.columns.cells,
            "loan_id_type": self.layout.columns.loan_id_type,
            "control": (control.subtotal_cells.as_ref()).map(|cells| [&control.relation_name, cells]),
            "union_branches": Vec::from_iter(branches),
            "tables": Vec::from_iter(tables),
        })
    }

    /// Returns the functions of the table `index`, and the branches of the query that maps its keys to loans.
    fn format_table_sql(&self, index: usize) -> (String, String) {
        let (schema, (table, keys)) = (self.schema, &self.tables[index]);
        let [mut functions, mut keyed_changes] = [const { String::new() }; 2];
        for (number, key) in (1..).zip(keys) {
            let changes =
                format!("FROM changes WHERE table_index = {index} AND key_number = {number}");
            let Some(query) = key.format_loan_query() else {
                keyed_changes += &format!("\n    UNION ALL\n    SELECT NULL, key {changes}");
                continue;
            };
            let function = format!("{schema}.find_loans_{index}_{number}");
            functions += &fill_template(
                include_str!("sql/find_loans.sql"),
                &[
                    ("function", &function),
                    ("query", &query),
                    ("table_index", &index.to_string()),
                    ("max_read_change_count", &MAX_READ_CHANGE_COUNT.to_string()),
                ],
            );
            keyed_changes += &format!(
                "\n    UNION ALL\n    SELECT * FROM {function}((SELECT array_agg(DISTINCT key) {changes}))"
            );
        }
        let column_names = BTreeSet::from_iter(keys.iter().flat_map(|key| &key.column_names));
        let [old_columns, new_columns] = ["OLD", "NEW"].map(|row| {
            Vec::from_iter(
                column_names
                    .iter()
                    .map(|name| format!("{row}.{name} AS {name}")),
            )
            .join(", ")
        });
        functions += &fill_template(
            include_str!("sql/record_change.sql"),
            &[
                ("schema", schema),
                ("text_settings", &self.layout.text_settings.join(" ")),
                ("table_index", &index.to_string()),
                ("table_name", &escape_literal(&table.quote_name())),
                (
                    "keys",
                    &Vec::from_iter(keys.iter().map(Key::format_logged_value)).join(", "),
                ),
                ("old_columns", &old_columns),
                ("new_columns", &new_columns),
                ("has_no_key", &keys.is_empty().to_string()),
                ("max_key_byte_count", &MAX_KEY_BYTE_COUNT.to_string()),
                (
                    "max_transaction_change_count",
                    &MAX_TRANSACTION_CHANGE_COUNT.to_string(),
                ),
            ],
        );
        (functions, keyed_changes)
    }

    /// Returns further rows of a `VALUES` list: a table's index, with the columns and with the expressions of each key.
    fn format_key_terms(&self) -> String {
        let mut rows = BTreeSet::new();
        for (index, (_, keys)) in self.tables.iter().enumerate() {
            for terms in keys
                .iter()
                .flat_map(|key| [&key.column_names, &key.expressions])
            {
                let terms = Vec::from_iter(terms.iter().map(|term| escape_literal(term)));
                rows.insert(format!(", ({index}, ARRAY[{}])", terms.join(", ")));
            }
        }
        String::from_iter(rows)
    }

    /// Returns the statements of the functions `open_branch` and `read_branches`.
    fn format_branch_statements(&self) -> [String; 2] {
        let ids = format_ids(self.layout, "$1");
        let [mut openings, mut reads] = [const { String::new() }; 2];
        for (index, branch) in self.layout.list_branches().iter().enumerate() {
            openings += &format!(
                "\n    IF $1 = {index} THEN OPEN branch_cursor NO SCROLL FOR {}; END IF;",
                branch.format_query()
            );
            let inlined = (self.inlined_views.as_ref()).map(|views| &*views.branches[index]);
            let queries = [
                Some((
                    ReadStrategy::EachLoan,
                    branch.format_query_for_each_loan(&ids, None),
                )),
                Some((
                    ReadStrategy::AllLoans,
                    branch.format_query_for_all_loans(&ids),
                )),
                inlined.map(|_| {
                    (
                        ReadStrategy::Inlined,
                        branch.format_query_for_each_loan(&ids, inlined),
                    )
                }),
            ];
            let condition = match &branch.list_fallback_indexes()[..] {
                [] => String::new(),
                indexes => format!(" AND found_indexes && ARRAY{indexes:?}"),
            };
            for (strategy, query) in queries.into_iter().flatten() {
                let mut statement =
                    format!("RETURN QUERY SELECT {index}, * FROM ({query}) AS branch_rows;");
                // A code that ends in 000 matches its whole class.
                let conditions = (branch.expected_error_classes.iter())
                    .map(|class| format!("SQLSTATE '{class}000'"));
                let conditions = Vec::from_iter(conditions).join(" OR ");
                if !conditions.is_empty() {
                    statement =
                        format!("BEGIN {statement} EXCEPTION WHEN {conditions} THEN NULL; END;");
                }
                reads += &format!(
                    "\n    IF $2 = {}{condition} THEN {statement} END IF;",
                    strategy as u8
                );
            }
            if branch.successors.is_empty() && branch.omitted_union_count > 0 {
                reads += &format!(
                    "\n    IF FOUND THEN found_indexes := found_indexes || {index}; END IF;"
                );
            }
        }
        [openings, reads]
    }

    /// Returns the text of the inlined relation and control relation, from which that of the branches follows.
    fn describe_inlined_views(&self) -> Value {
        json!(self.inlined_views.as_ref().map(|views| &views.relations))
    }

    /// Returns the script that installs the change log, and lets `role` read it.
    pub fn format_script(&self, role: &str) -> String {
        let layout = self.layout;
        let (table_functions, keyed_changes): (String, String) = (0..self.tables.len())
            .map(|index| self.format_table_sql(index))
            .unzip();
        let cell_declarations =
            (0..layout.columns.cells.len()).map(|index| format!("cell_{index} text"));
        let [branch_openings, branch_reads] = self.format_branch_statements();
        let column_count = layout.columns.cells.len() + 2;
        let join_columns = |format_column: fn(usize) -> String| {
            Vec::from_iter((1..=column_count).map(format_column)).join(", ")
        };
        let format_inlined_query = |loan_ids| {
            Some(format_query_for_each_loan(
                layout,
                loan_ids,
                Some(&self.inlined_views.as_ref()?.relations),
            ))
        };
        let inlined_read = format_inlined_query("$1").map_or("RETURN".into(), |query| {
            let names = join_columns(|number| format!("cell_{number}"));
            format!("RETURN QUERY SELECT ARRAY[{names}] FROM ({query}) AS cells ({names})")
        });
        let mut definition = self.build_definition();
        // Agents need no new installation after a change of these, but then use another query.
        definition[INLINED_VIEWS_KEY] = self.describe_inlined_views();
        let table_names =
            (self.tables.iter()).map(|(table, _)| escape_literal(&table.quote_name()));
        fill_template(
            include_str!("sql/install.sql"),
            &[
                ("schema", self.schema),
                ("role", &escape_identifier(role)),
                (
                    "cell_declarations",
                    &Vec::from_iter(cell_declarations).join(", "),
                ),
                ("table_names", &Vec::from_iter(table_names).join(", ")),
                ("table_functions", &table_functions),
                ("keyed_changes", &keyed_changes),
                ("key_terms", &self.format_key_terms()),
                ("has_null_loan_id", &format_null_id_condition(layout)),
                (
                    "query_for_each_loan",
                    &format_query_for_each_loan(layout, "loan_ids", None),
                ),
                (
                    "query_for_all_loans",
                    &format_query_for_all_loans(layout, "loan_ids"),
                ),
                ("inlined_read", &inlined_read),
                (
                    "inlined_query",
                    &escape_literal(&format_inlined_query(UNKNOWN_LOAN_IDS).unwrap_or_default()),
                ),
                (
                    "array_elements",
                    &join_columns(|number| format!("cells[{number}]")),
                ),
                ("branch_openings", &branch_openings),
                ("branch_reads", &branch_reads),
                (
                    "null_holders",
                    &", NULL".repeat(layout.columns.cells.len() - HOLDER_OFFSET),
                ),
                ("max_read_change_count", &MAX_READ_CHANGE_COUNT.to_string()),
                ("retention_seconds", &CHANGE_RETENTION.as_secs().to_string()),
                ("definition", &escape_literal(&definition.to_string())),
            ],
        )
    }

    /// Returns each table that needs a trigger, with the name of the trigger's function.
    fn list_expected_triggers(&self) -> Vec<(&'a Dependency, String)> {
        let tables = (self.layout.list_followed_objects().into_iter())
            .filter(|object| object.kind == ObjectKind::Table);
        Vec::from_iter(tables.filter_map(|table| {
            let index = (self.tables.iter()).position(|(root, _)| root.oid == table.root_oid)?;
            Some((table, format!("record_change_{index}")))
        }))
    }

    /// Fails unless the change log is installed and complete. Returns the query for the fingerprint
    /// that changes if it may no longer be so, and the strategy for reads.
    pub async fn check_installation(
        &self,
        connection: &Connection,
        relation_setting: &str,
    ) -> Result<(String, ReadStrategy)> {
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
        ensure!(
            installed["format_version"] == FORMAT_VERSION,
            FormerChangeLog(schema.into(), installed["format_version"].clone())
        );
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
        for (table, function_name) in self.list_expected_triggers() {
            ensure!(
                triggers.contains(&(table.oid, function_name)),
                "the change log's trigger on {table} is missing or not ENABLE ALWAYS; run CALL {schema}.install_triggers()"
            );
        }
        check_collation_versions(connection, &dependencies).await?;
        let mut oids: [Vec<u32>; 2] = [vec![relation.oid, log_oid], objects.try_get(1)?];
        for dependency in dependencies {
            oids[usize::from(dependency.kind.is_function())].push(dependency.oid);
        }
        let [relations, functions] = oids.map(format_array);
        let tables = format_array(self.columns.iter().map(|column| column.0));
        let numbers = format_array(self.columns.iter().map(|column| column.1));
        let types = (self.layout.definitions.types.iter())
            .filter(|(oid, _)| **oid >= FIRST_USER_OID)
            .flat_map(|(&oid, data_type)| [oid, data_type.relation_oid]);
        let types = format_array(types.chain([relation.oid]));
        let date = if self.reads_date {
            "current_date"
        } else {
            "NULL"
        };
        let fingerprint_query = format!(
            "SELECT concat_ws(' ', {date}, to_regclass({})::oid, {schema}.get_fingerprint('{relations}', '{functions}', '{tables}', '{numbers}', '{types}'))",
            escape_literal(relation_setting)
        );
        let has_current_views = self.inlined_views.is_some()
            && installed[INLINED_VIEWS_KEY] == self.describe_inlined_views();
        let strategy =
            ReadStrategy::select(connection, self.layout, has_current_views.then_some(schema))
                .await?;
        Ok((fingerprint_query, strategy))
    }
}

/// Deletes old changes. The commit does not wait for a synchronous standby.
pub async fn prune_changes(connection: &Connection, schema: &str) -> Result<()> {
    let statements = format!(
        "BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE; {}; {DISABLE_TRANSACTION_TIMEOUT}; SET LOCAL synchronous_commit = off; SELECT {schema}.prune_changes(); COMMIT",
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
