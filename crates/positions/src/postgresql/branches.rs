//! The `UNION` branches of a relation, and the queries that read them. A branch is the relation with one combination of
//! the operands that supply an amount, and without the rows of the opposite operands.

use anyhow::{Context, Result, ensure};
use bulwark_sealing::VALUE_COUNT;

use super::{
    amount_operands::{InputColumns, Path, check_branch_count, list_column_paths},
    branch_probes::{Probe, Successors, list_probes},
    catalog::{Dependency, ObjectKind, Relation},
    columns::{HOLDER_OFFSET, LoanColumns},
    connection::Connection,
    definitions::Definitions,
    relation_texts::{
        DOLLAR_QUOTE, RelationText, format_with_clause, list_readers, read_relation_texts,
    },
    union_operands::{UnionViews, guard_divisions},
};
use crate::AMOUNT_COLUMNS;

/// The installed functions find no operator outside `pg_catalog` by its name, such as that of `citext`.
const EQUALITY_QUERY: &str = "
    SELECT format('OPERATOR(%s.=)', coalesce(min(oprnamespace::regnamespace::text), 'pg_catalog')) FROM pg_operator
    WHERE oprname = '=' AND oprleft = $1::regtype AND oprright = oprleft";

pub struct Branch {
    /// The table that supplies its `loan_id`, with its schema, as in `expected_mean_cents_by_table`.
    pub table_name: String,
    /// `table_name`, and if that has several branches, `#` and the position among those, from 1. It ends in `#0` if
    /// the branch omits a whole `UNION`.
    pub name: String,
    /// The index of the branch whose means are its default: the first with its operands of the `UNION`s that it keeps.
    pub default_index: usize,
    pub omitted_union_count: usize,
    /// For each amount, whether this is one of its branches.
    pub has_amount: [bool; VALUE_COUNT],
    /// Empty unless this is a [`Probe`], which has the names of its operand's first branch. The probes are last.
    pub successors: Successors,
    /// Those of its [`Probe`].
    pub expected_error_classes: &'static [&'static str],
    /// The views that read an omitted operand, with the text that they have in this branch.
    pub views: Vec<RelationText>,
    /// The planner would not join a subquery with a `WITH` clause by its indexes, so this starts each query.
    with_clause: String,
    relation_name: String,
    /// `loan_id` and the amounts, as text.
    cells: String,
    equality_operator: String,
}

impl Branch {
    /// Returns no branch for a relation whose amounts come from no `UNION`. The inner error says why the branches cannot
    /// be told apart. Needs a transaction.
    pub async fn list(
        connection: &Connection,
        definitions: &Definitions,
        dependencies: &[Dependency],
        relation: &Relation,
        columns: &LoanColumns,
    ) -> Result<Result<Vec<Self>>> {
        let mut input_columns = Default::default();
        let paths = match list_amount_paths(definitions, relation.oid, &mut input_columns) {
            Ok(paths) if !paths.is_empty() => paths,
            result => return Ok(result.map(|_| Vec::new())),
        };
        let objects = (dependencies.iter()).filter(|object| {
            matches!(object.kind, ObjectKind::View | ObjectKind::MaterializedView)
        });
        let views = read_relation_texts(connection, &Vec::from_iter(objects)).await?;
        let views = UnionViews::new(definitions, views);
        let rows = (connection.query_rows(EQUALITY_QUERY, &[&columns.loan_id_type])).await?;
        let equality_operator: String = rows[0].try_get(0)?;
        // They only name the branches.
        let id_paths = list_paths(
            definitions,
            relation.oid,
            &["loan_id"],
            &mut InputColumns::new(),
        )
        .unwrap_or_default();
        let table_names = Vec::from_iter(paths.iter().map(|(path, _)| {
            let id_path = id_paths.iter().find(|other| other.is_compatible(path));
            let oid = id_path.and_then(|path| path.table_oid).or(path.table_oid);
            (dependencies.iter())
                .find(|object| Some(object.oid) == oid && !object.kind.is_function())
                .map_or(relation.name.clone(), Dependency::to_string)
        }));
        let whole_count = paths.partition_point(|(path, _)| path.count_omitted_unions() == 0);
        let default_indexes = Vec::from_iter(paths.iter().enumerate().map(|(index, (path, _))| {
            (paths[..whole_count].iter())
                .position(|(other, _)| index >= whole_count && path.is_part_of(other))
                .unwrap_or(index)
        }));
        let cells = (columns.cells[..HOLDER_OFFSET].iter()).map(|cell| format!("{cell}::text"));
        let cells = Vec::from_iter(cells).join(", ");
        let build_branch = |index: usize, probe: Option<&Probe>| {
            let (path, has_amount) = &paths[index];
            let operands = probe.map_or(&path.operands, |probe| &probe.kept_operands);
            let altered = probe.map(|probe| (probe.operand, &*probe.cells));
            let (all_views, changed_oids) = (views.omit_opposite_operands(operands, altered))
                .context("the text of a view does not show the operands of its UNION")?;
            let mut views = list_readers(all_views, changed_oids);
            for query in views.iter_mut().filter_map(|view| view.query.as_mut()) {
                *query = guard_divisions(query);
            }
            let [with_clause, relation_name] =
                format_with_clause(&views, &relation.name, |_| String::new());
            ensure!(
                !with_clause.contains(DOLLAR_QUOTE),
                "a name or a literal contains {DOLLAR_QUOTE}"
            );
            let table_name = table_names[index].clone();
            let count_branches =
                |names: &[String]| names.iter().filter(|name| **name == table_name).count();
            Ok(Self {
                name: match count_branches(&table_names[..whole_count]) {
                    _ if index >= whole_count => format!("{table_name}#0"),
                    1 => table_name.clone(),
                    _ => format!("{table_name}#{}", count_branches(&table_names[..=index])),
                },
                table_name,
                default_index: default_indexes[index],
                omitted_union_count: path.count_omitted_unions(),
                has_amount: *has_amount,
                successors: probe.map_or(Vec::new(), |probe| probe.successors.clone()),
                expected_error_classes: probe.map_or(&[], |probe| probe.expected_error_classes),
                views,
                with_clause,
                relation_name,
                cells: cells.clone(),
                equality_operator: equality_operator.clone(),
            })
        };
        let probes = match list_probes(&paths, &input_columns) {
            Ok(probes) => probes,
            Err(cause) => return Ok(Err(cause)),
        };
        let branches = (0..paths.len()).map(|index| build_branch(index, None));
        let probes = (probes.iter()).map(|probe| build_branch(probe.branch_index, Some(probe)));
        Ok(branches.chain(probes).collect())
    }

    /// Returns the indexes of the branches whose amounts this probe can reassign. It runs only if one of them has a row.
    pub fn list_fallback_indexes(&self) -> Vec<usize> {
        let has_successor = |index: &usize| self.successors[*index].iter().any(Option::is_some);
        (0..self.successors.len()).filter(has_successor).collect()
    }

    /// Returns a query for the `loan_id` and the amounts of every row.
    pub fn format_query(&self) -> String {
        format!(
            "{} SELECT {} FROM {} AS source",
            self.with_clause, self.cells, self.relation_name
        )
    }

    /// Returns a query for those cells of the loans in `ids`, a `FROM` item that has `changed.id`, which it reads together.
    pub fn format_query_for_all_loans(&self, ids: &str) -> String {
        format!(
            "{} WHERE source.loan_id {} ANY (SELECT changed.id FROM {ids})",
            self.format_query(),
            self.equality_operator
        )
    }

    /// Returns the same rows, which it reads one by one. `subquery` replaces the branch's own text.
    pub fn format_query_for_each_loan(&self, ids: &str, subquery: Option<&str>) -> String {
        let (with_clause, relation) = match subquery {
            Some(subquery) => ("", subquery),
            None => (&*self.with_clause, &*self.relation_name),
        };
        format!(
            "{with_clause} SELECT current_rows.* FROM {ids}, LATERAL (SELECT {} FROM {relation} AS source WHERE source.loan_id {} changed.id OFFSET 0) AS current_rows",
            self.cells, self.equality_operator
        )
    }
}

/// Returns the paths of the relation's column that has one of `names`.
fn list_paths(
    definitions: &Definitions,
    relation_oid: u32,
    names: &[&str],
    input_columns: &mut InputColumns,
) -> Result<Vec<Path>> {
    // A virtual column of a table is not listed.
    let column = (definitions.columns.iter())
        .find(|column| column.relation_oid == relation_oid && names.contains(&&*column.name));
    column.map_or(Ok(Vec::new()), |column| {
        list_column_paths(definitions, relation_oid, column.number, input_columns)
    })
}

/// Returns each path through a `UNION` that an amount has, and for each amount whether it does.
fn list_amount_paths(
    definitions: &Definitions,
    relation_oid: u32,
    input_columns: &mut [InputColumns; VALUE_COUNT],
) -> Result<Vec<(Path, [bool; VALUE_COUNT])>> {
    let mut paths = Vec::<(Path, [bool; VALUE_COUNT])>::new();
    for (amount_index, name) in AMOUNT_COLUMNS.into_iter().enumerate() {
        let names = [name, &name.replace("_cents", "_dollars")];
        for path in list_paths(
            definitions,
            relation_oid,
            &names,
            &mut input_columns[amount_index],
        )? {
            let index = (paths.iter()).position(|(other, _)| other.operands == path.operands);
            let index = index.unwrap_or_else(|| {
                paths.push((path.clone(), Default::default()));
                paths.len() - 1
            });
            paths[index].0.table_oid = paths[index].0.table_oid.or(path.table_oid);
            paths[index].1[amount_index] = true;
        }
    }
    paths.retain(|(path, _)| !path.operands.is_empty());
    paths.sort_by_key(|(path, _)| path.count_omitted_unions());
    check_branch_count(paths.len())?;
    Ok(paths)
}
