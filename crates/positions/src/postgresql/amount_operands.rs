//! Finds the `UNION` operands from which a column's value is computed.
//!
//! Invariant: each `UNION` that supplies an input of the value divides the column's paths, through any join, expression,
//! aggregate or subquery. One that cannot be divided is an error.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};

use super::{
    definitions::{Definitions, FUNCTION_FIELDS},
    lineage::{
        RTE_CTE, RTE_GROUP, RTE_JOIN, RTE_RELATION, RTE_SUBQUERY, SETOP_UNION, find_node,
        parse_variable,
    },
    node_tree::Node,
    numeric_ids::remove_scopes,
    union_operands::Operand,
};

/// Each branch's query has the text of all others, so the server's time to parse them is quadratic.
const MAX_PATH_COUNT: usize = 64;
/// With the paths that omit a whole `UNION`.
pub const MAX_BRANCH_COUNT: usize = 256;
/// The values of `SubLinkType` for a subquery that returns a value, and not a condition.
const VALUE_SUBLINK_TYPES: [u32; 2] = [4, 6];
/// The column number of a `VAR` that is a whole row.
const WHOLE_ROW: i16 = 0;

/// The output functions of the types that an amount can have.
const NUMBER_OUTPUT_FUNCTIONS: &str =
    "int2out int4out int8out numeric_out float4out float8out cash_out";

/// The columns from which a value is computed, of an operand that is not itself a `UNION`.
#[derive(Clone)]
pub struct OperandInputs {
    pub operand: Operand,
    pub column_count: usize,
    /// Of those that are numbers, from 0.
    pub column_indexes: BTreeSet<usize>,
    pub has_whole_row: bool,
}

pub type InputColumns = Vec<OperandInputs>;

/// One combination of operands.
#[derive(Clone, Default)]
pub struct Path {
    /// The opposite of each is empty. So with both operands of a `UNION`, the value is what that does not supply.
    pub operands: BTreeSet<Operand>,
    /// The first table that the value reads.
    pub table_oid: Option<u32>,
}

impl Path {
    /// Returns whether both have the same operands of each `UNION` that both pass.
    pub fn is_compatible(&self, other: &Self) -> bool {
        self.operands.iter().all(|operand| {
            let sides = [*operand, operand.get_opposite()];
            let [own, others] =
                [self, other].map(|path| sides.map(|side| path.operands.contains(&side)));
            own == others || others == [false; 2]
        })
    }

    /// Returns the operands of the `UNION`s that have rows.
    pub fn list_kept_operands(&self) -> BTreeSet<Operand> {
        let is_kept = |operand: &Operand| !self.operands.contains(&operand.get_opposite());
        self.operands.iter().copied().filter(is_kept).collect()
    }

    /// Returns whether this has an operand of a `UNION` with rows, and `other` has all of those.
    pub fn is_part_of(&self, other: &Self) -> bool {
        let operands = self.list_kept_operands();
        !operands.is_empty() && operands.is_subset(&other.operands)
    }

    /// Returns the number of `UNION`s that have no rows.
    pub fn count_omitted_unions(&self) -> usize {
        let is_omitted = |operand: &&Operand| self.operands.contains(&operand.get_opposite());
        self.operands.iter().filter(is_omitted).count() / 2
    }
}

/// Returns the paths of the column `number` of a relation, in the order of its text. A value from no `UNION` has one
/// path without operands. Adds its inputs to `input_columns`.
pub fn list_column_paths(
    definitions: &Definitions,
    relation_oid: u32,
    number: i16,
    input_columns: &mut InputColumns,
) -> Result<Vec<Path>> {
    Tracer {
        definitions,
        input_columns,
        target_paths: HashMap::new(),
        recursive_queries: HashSet::new(),
    }
    .trace_relation(relation_oid, number)
}

pub fn check_branch_count(count: usize) -> Result<()> {
    ensure!(
        count <= MAX_BRANCH_COUNT,
        "the amounts have over {MAX_BRANCH_COUNT} combinations of branches, counting those in which a UNION has no rows"
    );
    Ok(())
}

fn build_undivided_paths() -> Vec<Path> {
    vec![Path::default()]
}

/// Returns the paths of a value that is computed from `inputs`.
fn combine_paths(inputs: impl IntoIterator<Item = Result<Vec<Path>>>) -> Result<Vec<Path>> {
    (inputs.into_iter()).try_fold(build_undivided_paths(), |paths, input| {
        let (input, mut combined) = (input?, Vec::<Path>::new());
        for path in &paths {
            for other in input.iter().filter(|other| path.is_compatible(other)) {
                let operands = &path.operands | &other.operands;
                if combined.iter().all(|path| path.operands != operands) {
                    combined.push(Path {
                        operands,
                        table_oid: path.table_oid.or(other.table_oid),
                    });
                }
            }
            let whole_paths = combined
                .iter()
                .filter(|path| path.count_omitted_unions() == 0);
            ensure!(
                whole_paths.count() <= MAX_PATH_COUNT,
                "an amount has over {MAX_PATH_COUNT} branches or combinations of branches"
            );
            check_branch_count(combined.len())?;
        }
        Ok(combined)
    })
}

struct Tracer<'a> {
    definitions: &'a Definitions,
    input_columns: &'a mut InputColumns,
    /// Without it, the time is exponential in the depth of views whose expressions read several columns.
    target_paths: HashMap<(*const Node, i16), Vec<Path>>,
    /// The `UNION` of such a query separates its first step from the others, and no kinds of loans.
    recursive_queries: HashSet<*const Node>,
}

/// In each method, `scopes` has the enclosing queries, innermost last.
impl<'a> Tracer<'a> {
    fn trace_relation(&mut self, oid: u32, number: i16) -> Result<Vec<Path>> {
        let tree = self.definitions.trees.get(&(false, oid));
        match tree.and_then(|tree| tree.items.first()) {
            Some(query) => self.trace_query(query, number, &[]),
            None => Ok(vec![Path {
                operands: BTreeSet::new(),
                table_oid: Some(oid),
            }]),
        }
    }

    fn trace_query(
        &mut self,
        query: &'a Node,
        number: i16,
        scopes: &[&'a Node],
    ) -> Result<Vec<Path>> {
        if let Some(paths) = self.target_paths.get(&(query, number)) {
            return Ok(paths.clone());
        }
        // For a recursive query's reference to itself.
        (self.target_paths).insert((query, number), build_undivided_paths());
        let scopes = [scopes, &[query]].concat();
        let operation = query.get_field("setOperations")?;
        let paths = if operation.is_unset() {
            let targets = query.get_list("targetList")?.iter().filter(|target| {
                number == WHOLE_ROW || target.parse_field("resno").ok() == Some(number)
            });
            self.trace_values(targets, &scopes)?
        } else if self.recursive_queries.contains(&(query as *const _)) {
            combine_paths(
                ["larg", "rarg"]
                    .map(|name| self.trace_operation(operation.get_field(name)?, number, &scopes)),
            )?
        } else {
            combine_paths([self.trace_operation(operation, number, &scopes)])?
        };
        self.target_paths.insert((query, number), paths.clone());
        Ok(paths)
    }

    fn trace_operation(
        &mut self,
        node: &'a Node,
        number: i16,
        scopes: &[&'a Node],
    ) -> Result<Vec<Path>> {
        let mut paths = self.trace_operands(node, number, scopes)?;
        // An outer join or a subquery can give a value without any row of the `UNION`.
        let mut union = node;
        while union.kind == "SETOPERATIONSTMT" {
            if union.parse_field::<u32>("op")? == SETOP_UNION {
                paths.push(Path {
                    operands: [0, 1].map(|side| Operand::new(union, side)).into(),
                    table_oid: None,
                });
                break;
            }
            union = union.get_field("larg")?;
        }
        Ok(paths)
    }

    fn trace_operands(
        &mut self,
        node: &'a Node,
        number: i16,
        scopes: &[&'a Node],
    ) -> Result<Vec<Path>> {
        if node.kind == "RANGETBLREF" {
            return self.trace_entry(node.parse_field("rtindex")?, number, scopes);
        } else if node.parse_field::<u32>("op")? != SETOP_UNION {
            // Each row of `EXCEPT` or `INTERSECT` is one of its left operand.
            return self.trace_operands(node.get_field("larg")?, number, scopes);
        }
        let mut paths = Vec::new();
        for (side, name) in ["larg", "rarg"].into_iter().enumerate() {
            let child = node.get_field(name)?;
            if child.parse_field("op").ok() != Some(SETOP_UNION) {
                self.add_input_column(node, side, number)?;
            }
            for mut path in self.trace_operands(child, number, scopes)? {
                path.operands.insert(Operand::new(node, side));
                paths.push(path);
            }
        }
        Ok(paths)
    }

    fn add_input_column(&mut self, union: &Node, side: usize, number: i16) -> Result<()> {
        // The first element marks a list of OIDs.
        let types = union.get_list("colTypes")?.get(1..).unwrap_or_default();
        for (index, oid) in types.iter().enumerate() {
            let data_type = self.definitions.types.get(&oid.text.parse()?);
            let is_number = data_type.is_some_and(|data_type| {
                (NUMBER_OUTPUT_FUNCTIONS.split(' ')).any(|name| name == data_type.output_function)
            });
            if is_number && (number == WHOLE_ROW || index + 1 == number as usize) {
                let (operand, inputs) = (Operand::new(union, side), &mut *self.input_columns);
                let position = inputs.iter().position(|other| other.operand == operand);
                let position = position.unwrap_or_else(|| {
                    inputs.push(OperandInputs {
                        operand,
                        column_count: types.len(),
                        column_indexes: BTreeSet::new(),
                        has_whole_row: false,
                    });
                    inputs.len() - 1
                });
                inputs[position].column_indexes.insert(index);
                inputs[position].has_whole_row |= number == WHOLE_ROW;
            }
        }
        Ok(())
    }

    fn trace_entry(
        &mut self,
        entry_number: usize,
        number: i16,
        scopes: &[&'a Node],
    ) -> Result<Vec<Path>> {
        let entry = (get_query(scopes)?
            .get_list("rtable")?
            .get(entry_number.wrapping_sub(1)))
        .context("a definition refers to a missing range table entry")?;
        let aliases = match entry.parse_field("rtekind")? {
            RTE_RELATION => return self.trace_relation(entry.parse_field("relid")?, number),
            RTE_SUBQUERY => return self.trace_query(entry.get_field("subquery")?, number, scopes),
            RTE_CTE => {
                let scopes = remove_scopes(scopes, entry.parse_field("ctelevelsup")?);
                let (queries, name) = (
                    get_query(scopes)?.get_list("cteList")?,
                    entry.get_field("ctename")?,
                );
                let definition = find_node(queries, "ctename", name)?;
                let query = definition.get_field("ctequery")?;
                if definition.parse_field("cterecursive")? {
                    self.recursive_queries.insert(query);
                }
                return self.trace_query(query, number, scopes);
            }
            RTE_JOIN => entry.get_list("joinaliasvars")?,
            RTE_GROUP => entry.get_list("groupexprs")?,
            // A function or a `VALUES` list.
            _ => return self.trace_values(entry.list_children(), scopes),
        };
        let selected = (1..)
            .zip(aliases)
            .filter(|(index, _)| number == WHOLE_ROW || *index == number);
        self.trace_values(selected.map(|(_, alias)| alias), scopes)
    }

    fn trace_values(
        &mut self,
        nodes: impl IntoIterator<Item = &'a Node>,
        scopes: &[&'a Node],
    ) -> Result<Vec<Path>> {
        combine_paths(nodes.into_iter().map(|node| self.trace_value(node, scopes)))
    }

    /// Returns the paths of `node`, whose unit does not affect the value, and adds nothing to `input_columns`.
    fn trace_without_inputs(&mut self, node: &'a Node, scopes: &[&'a Node]) -> Result<Vec<Path>> {
        // A column in `target_paths` would not be added by a later use either.
        let saved = (self.input_columns.clone(), self.target_paths.clone());
        let paths = self.trace_value(node, scopes);
        (*self.input_columns, self.target_paths) = saved;
        paths
    }

    /// A condition selects among values, and is no input of the result.
    fn trace_value(&mut self, node: &'a Node, scopes: &[&'a Node]) -> Result<Vec<Path>> {
        match node.kind.as_str() {
            "VAR" => {
                let (level_count, entry_number, number) = parse_variable(node)?;
                return self.trace_entry(entry_number, number, remove_scopes(scopes, level_count));
            }
            "SUBLINK" if VALUE_SUBLINK_TYPES.contains(&node.parse_field("subLinkType")?) => {
                return self.trace_query(node.get_field("subselect")?, 1, scopes);
            }
            "SUBLINK" => return Ok(build_undivided_paths()),
            "CASEWHEN" => return self.trace_value(node.get_field("result")?, scopes),
            "AGGREF" | "WINDOWFUNC" => {
                let arguments = node.get_field("args")?;
                let is_count = list_oids(node, &FUNCTION_FIELDS)
                    .any(|oid| self.definitions.get_builtin_name(oid) == Some("count"));
                return if is_count {
                    self.trace_without_inputs(arguments, scopes)
                } else {
                    self.trace_value(arguments, scopes)
                };
            }
            // A sort key that is no argument of its aggregate.
            "TARGETENTRY" if node.parse_field("resjunk")? => {
                return self.trace_without_inputs(node.get_field("expr")?, scopes);
            }
            _ => {}
        }
        for oid in list_oids(node, &FUNCTION_FIELDS) {
            if self.has_union((true, oid), &mut HashSet::new()) {
                let function = self.definitions.functions.get(&oid);
                bail!(
                    "an amount comes from the function {}, which reads a UNION",
                    function.map_or("", |function| &function.name)
                );
            }
        }
        self.trace_values(node.list_children(), scopes)
    }

    /// Returns whether the tree with `key`, or that of an object which it reads, has a `UNION`.
    fn has_union(&self, key: (bool, u32), visited_keys: &mut HashSet<(bool, u32)>) -> bool {
        let tree = (self.definitions.trees.get(&key)).filter(|_| visited_keys.insert(key));
        tree.into_iter()
            .flat_map(Node::list_structures)
            .any(|node| {
                let mut references = (list_oids(node, &FUNCTION_FIELDS).map(|oid| (true, oid)))
                    .chain(list_oids(node, &["relid"]).map(|oid| (false, oid)));
                (node.kind == "SETOPERATIONSTMT"
                    && node.parse_field("op").ok() == Some(SETOP_UNION))
                    || references.any(|key| self.has_union(key, visited_keys))
            })
    }
}

fn list_oids(node: &Node, field_names: &[&str]) -> impl Iterator<Item = u32> {
    (node.fields.iter())
        .filter(|(name, _)| field_names.contains(&name.as_str()))
        .filter_map(|(_, value)| value.text.parse().ok())
}

fn get_query<'a>(scopes: &[&'a Node]) -> Result<&'a Node> {
    (scopes.last().copied()).context("a definition refers to a missing outer query")
}
