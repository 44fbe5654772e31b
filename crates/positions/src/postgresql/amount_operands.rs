//! Finds the `UNION` operands that supply a column, also if `loan_id` comes from a table that is joined to them.
//!
//! Invariant: a column has several paths only if each row's value is computed from one row of one of them. So a `UNION`
//! of holders or of exchange rates, or one that is summed, divides no book.

use std::collections::HashMap;

use anyhow::{Context, Result};

use super::{
    definitions::Definitions,
    lineage::{
        RTE_CTE, RTE_GROUP, RTE_JOIN, RTE_RELATION, RTE_SUBQUERY, SETOP_UNION, find_node,
        parse_variable,
    },
    node_tree::Node,
    numeric_ids::remove_scopes,
    union_operands::Operand,
};

/// For each branch in the order of the text, the operands through which the value passes.
type Paths = Vec<Vec<Operand>>;

/// Returns the paths of the column `number` of a relation. A value from no `UNION` has one empty path.
pub fn list_column_paths(
    definitions: &Definitions,
    relation_oid: u32,
    number: i16,
) -> Result<Paths> {
    let target_paths = HashMap::new();
    Tracer {
        definitions,
        target_paths,
    }
    .trace_relation(relation_oid, number)
}

struct Tracer<'a> {
    definitions: &'a Definitions,
    /// Without it, the time is exponential in the depth of views whose expressions read several columns.
    target_paths: HashMap<(*const Node, i16), Paths>,
}

/// In each method, `scopes` has the enclosing queries, innermost last.
impl<'a> Tracer<'a> {
    fn trace_relation(&mut self, oid: u32, number: i16) -> Result<Paths> {
        let tree = self.definitions.trees.get(&(false, oid));
        match tree.and_then(|tree| tree.items.first()) {
            Some(query) => self.trace_query(query, number, &[]),
            None => Ok(vec![Vec::new()]),
        }
    }

    fn trace_query(&mut self, query: &'a Node, number: i16, scopes: &[&'a Node]) -> Result<Paths> {
        if let Some(paths) = self.target_paths.get(&(query, number)) {
            return Ok(paths.clone());
        }
        let scopes = [scopes, &[query]].concat();
        let operation = query.get_field("setOperations")?;
        let target = (query.get_list("targetList")?.iter())
            .find(|target| target.parse_field("resno").ok() == Some(number));
        let paths = match target {
            None => vec![Vec::new()],
            Some(target) if operation.is_unset() => {
                self.trace_value(target.get_field("expr")?, &scopes)?
            }
            Some(_) => self.trace_operation(operation, number, &scopes)?,
        };
        self.target_paths.insert((query, number), paths.clone());
        Ok(paths)
    }

    fn trace_operation(
        &mut self,
        node: &'a Node,
        number: i16,
        scopes: &[&'a Node],
    ) -> Result<Paths> {
        if node.kind == "RANGETBLREF" {
            return self.trace_entry(node.parse_field("rtindex")?, number, scopes);
        } else if node.parse_field::<u32>("op")? != SETOP_UNION {
            return Ok(vec![Vec::new()]);
        }
        let mut paths = Vec::new();
        for (side, name) in ["larg", "rarg"].into_iter().enumerate() {
            for mut path in self.trace_operation(node.get_field(name)?, number, scopes)? {
                path.push(Operand::new(node, side));
                paths.push(path);
            }
        }
        Ok(paths)
    }

    fn trace_entry(
        &mut self,
        entry_number: usize,
        number: i16,
        scopes: &[&'a Node],
    ) -> Result<Paths> {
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
                if !definition.parse_field::<bool>("cterecursive")? {
                    return self.trace_query(definition.get_field("ctequery")?, number, scopes);
                }
                &[]
            }
            RTE_JOIN => entry.get_list("joinaliasvars")?,
            RTE_GROUP => entry.get_list("groupexprs")?,
            _ => &[],
        };
        match (1..).zip(aliases).find(|(index, _)| *index == number) {
            Some((_, alias)) => self.trace_value(alias, scopes),
            None => Ok(vec![Vec::new()]),
        }
    }

    /// An expression has the paths that all its columns have.
    fn trace_value(&mut self, expression: &'a Node, scopes: &[&'a Node]) -> Result<Paths> {
        let mut common_paths = None;
        for node in expression.list_structures() {
            match node.kind.as_str() {
                "AGGREF" | "WINDOWFUNC" | "SUBLINK" => return Ok(vec![Vec::new()]),
                "VAR" => {
                    let (level_count, entry_number, number) = parse_variable(node)?;
                    let scopes = remove_scopes(scopes, level_count);
                    let paths = self.trace_entry(entry_number, number, scopes)?;
                    if *common_paths.get_or_insert_with(|| paths.clone()) != paths {
                        return Ok(vec![Vec::new()]);
                    }
                }
                _ => {}
            }
        }
        Ok(common_paths.unwrap_or_else(|| vec![Vec::new()]))
    }
}

fn get_query<'a>(scopes: &[&'a Node]) -> Result<&'a Node> {
    (scopes.last().copied()).context("a definition refers to a missing outer query")
}
