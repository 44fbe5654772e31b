//! Finds each use of a table in a definition (a scan), the origins of its output columns, and its equijoins.
//!
//! Invariant: a column has a term only if a filter on that column, which rejects NULL, can also be applied to the
//! term's scan without changing the filtered result. So a column after `LIMIT`, or outside `GROUP BY`, has none.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use anyhow::{Context, Result, bail};

use super::{
    definitions::Definitions,
    node_tree::Node,
    terms::{Origin, Term, format_literal, get_equality_type, get_key_type},
};

// The values of `RTEKind`, `JoinType` and `SetOperation`. Version 18 has added `RTE_GROUP`.
pub const RTE_RELATION: u32 = 0;
pub const RTE_SUBQUERY: u32 = 1;
pub const RTE_JOIN: u32 = 2;
pub const RTE_CTE: u32 = 6;
pub const RTE_GROUP: u32 = 9;
const JOIN_INNER: u32 = 0;
const JOIN_LEFT: u32 = 1;
const JOIN_RIGHT: u32 = 3;
pub const SETOP_UNION: u32 = 1;
/// The columns of a query that sets any other field, such as `limitCount` or `groupingSets`, have no terms.
const KNOWN_QUERY_FIELDS: &str = "canSetTag commandType constraintDeps cteList distinctClause groupClause hasAggs hasDistinctOn \
    hasGroupRTE hasRecursive hasSubLinks hasTargetSRFs hasWindowFuncs havingQual jointree rtable rteperminfos setOperations \
    sortClause stmt_len stmt_location targetList windowClause";

/// By the number of the column.
type Columns = BTreeMap<i16, Origin>;

/// A row of one scan has an effect only if its `target` terms equal those of a row of one of `sources`.
pub struct Equijoin {
    pub target: Vec<Term>,
    /// For each `UNION` branch, as many terms of one scan as `target` has.
    pub sources: Vec<Vec<Term>>,
}

/// A query, as the `VAR` nodes in it and in its subqueries see it.
struct Scope<'a> {
    query: &'a Node,
    parent: Option<&'a Scope<'a>>,
    /// By the number of the range table entry.
    entry_columns: HashMap<usize, Columns>,
}

impl Scope<'_> {
    fn get_ancestor(&self, level_count: usize) -> Result<&Self> {
        (std::iter::successors(Some(self), |scope| scope.parent).nth(level_count))
            .context("a definition refers to a missing outer query")
    }

    fn get_entry(&self, number: usize) -> Result<&Node> {
        (self.query.get_list("rtable")?.get(number.wrapping_sub(1)))
            .context("a definition refers to a missing range table entry")
    }
}

pub struct Lineage<'a> {
    definitions: &'a Definitions,
    /// The table of each scan. The scans of one item of `FROM` are adjacent.
    pub table_oids: Vec<u32>,
    /// The scans whose columns an outer join can replace by NULL.
    pub nullable_scans: BTreeSet<usize>,
    pub equijoins: Vec<Equijoin>,
}

impl<'a> Lineage<'a> {
    pub fn new(definitions: &'a Definitions) -> Self {
        Self {
            definitions,
            table_oids: Vec::new(),
            nullable_scans: BTreeSet::new(),
            equijoins: Vec::new(),
        }
    }

    /// Adds one use of a view or a table.
    fn add_relation(&mut self, oid: u32) -> Result<Columns> {
        if let Some(tree) = self.definitions.trees.get(&(false, oid)) {
            return self.add_query(tree.items.first().context("a view has no query")?, None);
        }
        let mut columns = Columns::new();
        for column in self
            .definitions
            .columns
            .iter()
            .filter(|column| column.relation_oid == oid)
        {
            let term = Term {
                scan_index: self.table_oids.len(),
                expression: column.name.clone(),
                column_names: vec![column.name.clone()],
                key_type: get_key_type(self.definitions, column.type_oid, column.collation_oid),
            };
            columns.insert(column.number, Origin(vec![Some(term)]));
        }
        self.table_oids.push(oid);
        Ok(columns)
    }

    /// Adds one use of a relation, and returns the origin of its `loan_id`.
    pub fn add_loan_relation(&mut self, oid: u32) -> Result<Origin> {
        let mut columns = self.add_relation(oid)?;
        let column = (self.definitions.columns.iter())
            .find(|column| column.relation_oid == oid && column.name == "loan_id");
        Ok(column
            .and_then(|column| columns.remove(&column.number))
            .unwrap_or_default())
    }

    /// No equijoin leads from a function's caller to these scans.
    pub fn add_function_body(&mut self, body: &Node) -> Result<()> {
        self.add_subqueries(body, None)
    }

    fn add_subqueries(&mut self, node: &Node, scope: Option<&Scope>) -> Result<()> {
        match node.kind.as_str() {
            "QUERY" => self.add_query(node, scope).map(drop),
            _ => node
                .list_children()
                .try_for_each(|child| self.add_subqueries(child, scope)),
        }
    }

    fn add_query(&mut self, query: &Node, parent: Option<&Scope>) -> Result<Columns> {
        let first_scan_index = self.table_oids.len();
        let mut scope = Scope {
            query,
            parent,
            entry_columns: HashMap::new(),
        };
        self.add_from_item(query.get_field("jointree")?, &mut scope)?;
        let mut columns = match query.get_field("setOperations")? {
            operation if operation.is_unset() => self.trace_targets(&scope)?,
            operation => self.add_set_operation(operation, &scope)?,
        };
        let entry_fields = query
            .get_list("rtable")?
            .iter()
            .flat_map(|entry| &entry.fields);
        for (name, value) in query.fields.iter().chain(entry_fields) {
            // `add_entry` adds the queries in these fields, once for each use.
            if !matches!(name.as_str(), "rtable" | "cteList" | "subquery") {
                self.add_subqueries(value, Some(&scope))?;
            }
        }
        let is_known = query.fields.iter().all(|(name, value)| {
            value.is_unset() || KNOWN_QUERY_FIELDS.split(' ').any(|known| known == name)
        });
        // A lateral subquery can return another column of an outer row in each branch.
        columns.retain(|_, origin| {
            is_known
                && origin
                    .list_terms()
                    .all(|term| term.scan_index >= first_scan_index)
        });
        Ok(columns)
    }

    /// Returns the indexes of the item's scans.
    fn add_from_item(&mut self, item: &Node, scope: &mut Scope) -> Result<Range<usize>> {
        let start = self.table_oids.len();
        match item.kind.as_str() {
            "RANGETBLREF" => {
                let number = item.parse_field("rtindex")?;
                let columns = self.add_entry(number, scope)?;
                scope.entry_columns.insert(number, columns);
            }
            "FROMEXPR" => {
                for child in item.get_list("fromlist")? {
                    self.add_from_item(child, scope)?;
                }
                self.add_condition(
                    item.get_field("quals")?,
                    start..self.table_oids.len(),
                    scope,
                )?;
            }
            "JOINEXPR" => {
                let left = self.add_from_item(item.get_field("larg")?, scope)?;
                let right = self.add_from_item(item.get_field("rarg")?, scope)?;
                let (filtered_scans, nullable_scans) = match item.parse_field("jointype")? {
                    JOIN_INNER => (start..right.end, 0..0),
                    JOIN_LEFT => (right.clone(), right),
                    JOIN_RIGHT => (left.clone(), left),
                    _ => (0..0, start..right.end),
                };
                self.nullable_scans.extend(nullable_scans);
                self.add_condition(item.get_field("quals")?, filtered_scans, scope)?;
            }
            kind => bail!("FROM has the unsupported construct {kind}"),
        }
        Ok(start..self.table_oids.len())
    }

    fn add_entry(&mut self, number: usize, scope: &Scope) -> Result<Columns> {
        let entry = scope.get_entry(number)?;
        match entry.parse_field("rtekind")? {
            RTE_RELATION => self.add_relation(entry.parse_field("relid")?),
            RTE_SUBQUERY => self.add_query(entry.get_field("subquery")?, Some(scope)),
            RTE_CTE if !entry.parse_field::<bool>("self_reference")? => {
                let owner = scope.get_ancestor(entry.parse_field("ctelevelsup")?)?;
                let definition = find_node(
                    owner.query.get_list("cteList")?,
                    "ctename",
                    entry.get_field("ctename")?,
                )?;
                let mut columns = self.add_query(definition.get_field("ctequery")?, Some(owner))?;
                if definition.parse_field("cterecursive")? {
                    columns.clear();
                }
                Ok(columns)
            }
            _ => Ok(Columns::new()),
        }
    }

    fn add_set_operation(&mut self, operation: &Node, scope: &Scope) -> Result<Columns> {
        if operation.kind == "RANGETBLREF" {
            return self.add_entry(operation.parse_field("rtindex")?, scope);
        }
        let mut left = self.add_set_operation(operation.get_field("larg")?, scope)?;
        let mut right = self.add_set_operation(operation.get_field("rarg")?, scope)?;
        let is_union_all =
            operation.parse_field::<u32>("op")? == SETOP_UNION && operation.parse_field("all")?;
        // A list of OIDs starts with a marker.
        let types = operation
            .get_list("colTypes")?
            .iter()
            .zip(operation.get_list("colCollations")?)
            .skip(1);
        let mut columns = Columns::new();
        for (number, (data_type, collation)) in (1..).zip(types) {
            let key_type = get_key_type(
                self.definitions,
                data_type.text.parse()?,
                collation.text.parse()?,
            );
            let branches =
                [&mut left, &mut right].map(|side| side.remove(&number).unwrap_or_default().0);
            let origin = Origin(branches.into_iter().flatten().collect()).cast_to(key_type);
            if is_union_all || origin.is_groupable() {
                columns.insert(number, origin);
            }
        }
        Ok(columns)
    }

    /// A row of `filtered_scans` has no effect unless it satisfies `condition`.
    fn add_condition(
        &mut self,
        condition: &Node,
        filtered_scans: Range<usize>,
        scope: &Scope,
    ) -> Result<()> {
        // The equalities between the same scans form one composite key.
        let mut equijoins = BTreeMap::new();
        for [left, right] in self.list_equalities(condition, scope)? {
            for (targets, sources) in [(&left, &right), (&right, &left)] {
                let source_scans = sources.0.iter().map(|term| Some(term.as_ref()?.scan_index));
                let Some(source_scans) = source_scans.collect::<Option<Vec<_>>>() else {
                    continue;
                };
                for target in targets
                    .list_terms()
                    .filter(|term| filtered_scans.contains(&term.scan_index))
                {
                    let equijoin = equijoins
                        .entry((target.scan_index, source_scans.clone()))
                        .or_insert_with(|| Equijoin {
                            target: Vec::new(),
                            sources: vec![Vec::new(); source_scans.len()],
                        });
                    equijoin.target.push(target.clone());
                    for (terms, term) in equijoin.sources.iter_mut().zip(sources.list_terms()) {
                        terms.push(term.clone());
                    }
                }
            }
        }
        self.equijoins.extend(equijoins.into_values());
        Ok(())
    }

    /// Returns the operands of each conjunct that is the `=` of a key type.
    fn list_equalities(&self, condition: &Node, scope: &Scope) -> Result<Vec<[Origin; 2]>> {
        let mut equalities = Vec::new();
        if condition.kind == "BOOLEXPR" && condition.get_field("boolop")?.text == "and" {
            for conjunct in condition.get_list("args")? {
                equalities.extend(self.list_equalities(conjunct, scope)?);
            }
        } else if condition.kind == "OPEXPR"
            && let Some(name) = self
                .definitions
                .get_builtin_name(condition.parse_field("opfuncid")?)
            && let key_type @ Some(_) = get_equality_type(name)
            && let [left, right] = condition.get_list("args")?
        {
            let operands = [
                self.trace_value(left, scope)?,
                self.trace_value(right, scope)?,
            ];
            equalities.push(operands.map(|origin| origin.cast_to(key_type)));
        }
        Ok(equalities)
    }

    /// Returns the output columns that are constant within each set of rows that the query combines.
    fn trace_targets(&self, scope: &Scope) -> Result<Columns> {
        let (query, targets) = (scope.query, scope.query.get_list("targetList")?);
        // With aggregates and no `GROUP BY`, no output column can be a term of the query's own scans.
        let mut groupings = vec![
            query.get_list("groupClause")?,
            query.get_list("distinctClause")?,
        ];
        groupings.retain(|clauses| !clauses.is_empty());
        for window in query.get_list("windowClause")? {
            groupings.push(window.get_list("partitionClause")?);
        }
        let mut expressions = BTreeMap::new();
        for target in targets {
            expressions.insert(target.parse_field("resno")?, target.get_field("expr")?);
        }
        for clauses in groupings {
            let mut keys = Vec::new();
            for clause in clauses {
                let key = find_node(
                    targets,
                    "ressortgroupref",
                    clause.get_field("tleSortGroupRef")?,
                )?
                .get_field("expr")?;
                if self.trace_value(key, scope)?.is_groupable() {
                    keys.push(key);
                }
            }
            expressions.retain(|_, expression| is_function_of(expression, &keys));
        }
        (expressions.into_iter())
            .map(|(number, expression)| Ok((number, self.trace_value(expression, scope)?)))
            .collect()
    }

    fn trace_value(&self, node: &Node, scope: &Scope) -> Result<Origin> {
        let get_name =
            |field| anyhow::Ok(self.definitions.get_builtin_name(node.parse_field(field)?));
        let trace_cast = |argument, type_field, collation_field| {
            let key_type = get_key_type(
                self.definitions,
                node.parse_field(type_field)?,
                node.parse_field(collation_field)?,
            );
            Ok(self.trace_value(argument, scope)?.cast_to(key_type))
        };
        match node.kind.as_str() {
            "VAR" => self.trace_variable(node, scope),
            "RELABELTYPE" | "COERCEVIAIO" => {
                trace_cast(node.get_field("arg")?, "resulttype", "resultcollid")
            }
            "FUNCEXPR" => match (get_name("funcid")?, node.get_list("args")?) {
                (Some("int4" | "int8" | "numeric" | "text"), [argument]) => {
                    trace_cast(argument, "funcresulttype", "funccollid")
                }
                _ => Ok(Origin::default()),
            },
            "OPEXPR" => match (get_name("opfuncid")?, node.get_list("args")?) {
                (Some("textcat" | "textanycat" | "anytextcat"), [left, right]) => {
                    let (first, second) = (
                        self.trace_value(left, scope)?,
                        self.trace_value(right, scope)?,
                    );
                    Ok(match (format_literal(left), format_literal(right)) {
                        (Some(prefix), _) => {
                            second.add_literal(|text| format!("({prefix} || {text})"))
                        }
                        (_, Some(suffix)) => {
                            first.add_literal(|text| format!("({text} || {suffix})"))
                        }
                        _ => first.concatenate_with(second),
                    })
                }
                _ => Ok(Origin::default()),
            },
            _ => Ok(Origin::default()),
        }
    }

    fn trace_variable(&self, variable: &Node, scope: &Scope) -> Result<Origin> {
        let (level_count, entry_number, column_number) = parse_variable(variable)?;
        let scope = scope.get_ancestor(level_count)?;
        let entry = scope.get_entry(entry_number)?;
        let aliases = match entry.parse_field("rtekind")? {
            RTE_JOIN => entry.get_list("joinaliasvars")?,
            RTE_GROUP => entry.get_list("groupexprs")?,
            _ => {
                let origin = scope
                    .entry_columns
                    .get(&entry_number)
                    .and_then(|columns| columns.get(&column_number));
                return Ok(origin.cloned().unwrap_or_default());
            }
        };
        match (1..)
            .zip(aliases)
            .find(|(number, _)| *number == column_number)
        {
            Some((_, alias)) => self.trace_value(alias, scope),
            None => Ok(Origin::default()),
        }
    }
}

pub fn parse_variable(variable: &Node) -> Result<(usize, usize, i16)> {
    Ok((
        variable.parse_field("varlevelsup")?,
        variable.parse_field("varno")?,
        variable.parse_field("varattno")?,
    ))
}

/// Returns whether `expression` is one of `keys`, or reads only columns that are.
fn is_function_of(expression: &Node, keys: &[&Node]) -> bool {
    let key_variables = Vec::from_iter(keys.iter().filter_map(|key| parse_variable(key).ok()));
    keys.iter().any(|key| std::ptr::eq(*key, expression))
        || (expression
            .list_structures()
            .filter(|node| node.kind == "VAR"))
        .all(|node| parse_variable(node).is_ok_and(|variable| key_variables.contains(&variable)))
}

pub fn find_node<'a>(nodes: &'a [Node], field_name: &str, value: &Node) -> Result<&'a Node> {
    (nodes.iter())
        .find(|node| {
            node.get_field(field_name)
                .is_ok_and(|field| field.text == value.text)
        })
        .with_context(|| format!("a definition refers to a missing {field_name}"))
}
