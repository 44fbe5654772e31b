//! Reads the two relations' definitions, and refuses those under which lost rows could not show.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};

use super::{
    branches::Branch,
    catalog::{Dependency, ObjectKind, Relation, UsedColumn, list_used_columns},
    columns::LoanColumns,
    connection::Connection,
    control::ControlQuery,
    definitions::Definitions,
};
use crate::config::PostgresqlConfig;

const TEXT_SETTING_QUERY: &str = "
    SELECT format('SET %s = %L', name, current_setting(name))
    FROM unnest(ARRAY['DateStyle', 'TimeZone', 'IntervalStyle', 'extra_float_digits', 'bytea_output', 'lc_monetary']) AS name";

/// The relation of loans and its control relation, as one transaction sees them.
pub struct Layout {
    pub relation: Relation,
    pub columns: LoanColumns,
    pub dependencies: Vec<Dependency>,
    pub used_columns: Vec<UsedColumn>,
    /// Of `dependencies`, and of those of a control relation that has a row for each loan.
    pub definitions: Definitions,
    /// The error says why they cannot be told apart.
    pub branches: Result<Vec<Branch>>,
    /// A `SET` clause for each setting of the agent's session on which the text of a value depends.
    pub text_settings: Vec<String>,
    pub control_query: ControlQuery,
    control_oid: u32,
    pub control_dependencies: Vec<Dependency>,
    /// The control relation reads none of the loans' tables, so it shows rows that those have lost.
    pub has_independent_control: bool,
}

pub async fn resolve_relations(
    connection: &Connection,
    config: &PostgresqlConfig,
) -> Result<[Relation; 2]> {
    Ok([
        Relation::resolve(connection, "relation", &config.relation).await?,
        Relation::resolve(connection, "control_relation", &config.control_relation).await?,
    ])
}

impl Layout {
    pub async fn read(connection: &Connection, config: &PostgresqlConfig) -> Result<Self> {
        let [relation, control] = resolve_relations(connection, config).await?;
        let columns = LoanColumns::new(relation.list_columns(connection).await?, config)
            .context(relation.name.clone())?;
        let control_query =
            ControlQuery::new(&control, control.list_columns(connection).await?, &columns)
                .context(control.name.clone())?;
        let dependencies = relation.list_dependencies(connection).await?;
        if let Some(table) =
            (dependencies.iter()).find(|table| table.kind == ObjectKind::UnloggedTable)
        {
            bail!("{table} is unlogged, so a crash empties it; run ALTER TABLE {table} SET LOGGED");
        }
        let stored_oids: HashSet<_> = (dependencies.iter())
            .filter(|object| {
                !object.is_copied && object.kind != ObjectKind::View && !object.kind.is_function()
            })
            .map(|table| table.oid)
            .collect();
        let control_dependencies = control.list_dependencies(connection).await?;
        let mut has_independent_control = true;
        for object in control_dependencies
            .iter()
            .filter(|object| !object.is_copied)
        {
            ensure!(
                (object.kind, object.oid) != (ObjectKind::View, relation.oid),
                "{} reads {}, so it cannot show a loan that the view omits; take its totals from the general ledger, or from the tables",
                control.name,
                relation.name
            );
            has_independent_control &=
                object.kind != ObjectKind::OpaqueFunction && !stored_oids.contains(&object.oid);
        }
        let setting_rows = connection.query_rows(TEXT_SETTING_QUERY, &[]).await?;
        let has_loan_rows = control_query.subtotal_cells.is_some();
        let objects =
            (dependencies.iter()).chain(control_dependencies.iter().filter(|_| has_loan_rows));
        let definitions = Definitions::read(connection, &Vec::from_iter(objects)).await?;
        Ok(Self {
            used_columns: list_used_columns(connection, &Vec::from_iter(&dependencies)).await?,
            branches: Branch::list(connection, &definitions, &dependencies, &relation, &columns)
                .await?,
            definitions,
            text_settings: setting_rows.iter().map(|row| row.get(0)).collect(),
            relation,
            columns,
            dependencies,
            control_query,
            control_oid: control.oid,
            control_dependencies,
            has_independent_control,
        })
    }

    /// Returns the `UNION` branches that can be read.
    pub fn list_branches(&self) -> &[Branch] {
        self.branches.as_deref().unwrap_or_default()
    }

    /// Returns the OIDs of the relation, and of a control relation that has a row for each loan.
    pub fn list_followed_relations(&self) -> Vec<u32> {
        let control_oid = (self.control_query.subtotal_cells.as_ref()).map(|_| self.control_oid);
        [self.relation.oid].into_iter().chain(control_oid).collect()
    }

    /// Returns the dependencies of [`Self::list_followed_relations`].
    pub fn list_followed_objects(&self) -> Vec<&Dependency> {
        let has_loan_rows = self.control_query.subtotal_cells.is_some();
        let mut keys = HashSet::new();
        (self.dependencies.iter())
            .chain(self.control_dependencies.iter().filter(|_| has_loan_rows))
            .filter(|object| {
                !object.is_copied
                    && keys.insert((object.kind.is_function(), object.oid, object.root_oid))
            })
            .collect()
    }

    /// Fails if the relation may be a copy, and the control record cannot show that it is whole and current.
    pub fn check_copies(&self, has_stored_as_of: bool) -> Result<()> {
        for object in self.dependencies.iter().filter(|object| !object.is_copied) {
            let (description, is_atomic) = match object.kind {
                ObjectKind::MaterializedView => ("a materialized view", true),
                ObjectKind::ForeignTable => ("a foreign table", false),
                ObjectKind::LogicalReplica => ("a logical replica", false),
                ObjectKind::OpaqueFunction => (
                    "a function without an SQL body (RETURN or BEGIN ATOMIC)",
                    false,
                ),
                _ => continue,
            };
            ensure!(
                has_stored_as_of,
                "{object} is {description}, whose rows can be outdated, but as_of is the current time; store as_of with the copy"
            );
            ensure!(
                is_atomic || self.has_independent_control,
                "{object} is {description}, which can lack rows, but the control relation reads the same tables or such a function; store the totals of the original in a table of their own"
            );
        }
        Ok(())
    }
}
