//! Finds a holder's column that a view makes from a number, and that so lacks leading zeros although it is text.
//!
//! Invariant: the text of a number stays unpadded through every expression except one that is known to add digits.

use std::collections::HashSet;

use anyhow::{Context, Result};

use super::{
    definitions::{Definitions, TYPE_FIELDS},
    lineage::{
        RTE_CTE, RTE_GROUP, RTE_JOIN, RTE_RELATION, RTE_SUBQUERY, find_node, parse_variable,
    },
    node_tree::Node,
    terms::format_literal,
};

const NUMBER_OUTPUT_FUNCTIONS: [&str; 6] = [
    "int2out",
    "int4out",
    "int8out",
    "numeric_out",
    "float4out",
    "float8out",
];

/// Returns whether some rows of the column `number` of a relation can have the unpadded text of a number.
pub fn has_unpadded_number(
    definitions: &Definitions,
    relation_oid: u32,
    number: i16,
) -> Result<bool> {
    let visited_targets = HashSet::new();
    Search {
        definitions,
        visited_targets,
    }
    .search_relation(relation_oid, number)
}

struct Search<'a> {
    definitions: &'a Definitions,
    /// Ends a recursive query or function.
    visited_targets: HashSet<(*const Node, i16)>,
}

/// In each method, `scopes` has the enclosing queries, innermost last.
impl<'a> Search<'a> {
    fn search_relation(&mut self, oid: u32, number: i16) -> Result<bool> {
        let definitions = self.definitions;
        if let Some(tree) = definitions.trees.get(&(false, oid)) {
            return self.search_query(
                tree.items.first().context("a view has no query")?,
                number,
                &[],
            );
        }
        let column = (definitions.virtual_columns.iter())
            .find(|column| (column.relation_oid, column.number) == (oid, number));
        column.map_or(Ok(false), |column| {
            self.search_value(&column.expression, &[])
        })
    }

    fn search_query(&mut self, query: &'a Node, number: i16, scopes: &[&'a Node]) -> Result<bool> {
        if !self.visited_targets.insert((query, number)) {
            return Ok(false);
        }
        let scopes = [scopes, &[query]].concat();
        let mut is_found = false;
        let operations = query.get_field("setOperations")?;
        for branch in operations
            .list_structures()
            .filter(|node| node.kind == "RANGETBLREF")
        {
            is_found |= self.search_entry(branch.parse_field("rtindex")?, number, &scopes)?;
        }
        for target in query.get_list("targetList")? {
            if target.parse_field::<i16>("resno")? == number {
                is_found |= self.search_value(target.get_field("expr")?, &scopes)?;
            }
        }
        Ok(is_found)
    }

    fn search_entry(
        &mut self,
        entry_number: usize,
        number: i16,
        scopes: &[&'a Node],
    ) -> Result<bool> {
        // A virtual column reads stored columns.
        let Some(query) = scopes.last() else {
            return Ok(false);
        };
        let entry = (query.get_list("rtable")?.get(entry_number.wrapping_sub(1)))
            .context("a definition refers to a missing range table entry")?;
        let aliases = match entry.parse_field("rtekind")? {
            RTE_RELATION => return self.search_relation(entry.parse_field("relid")?, number),
            RTE_SUBQUERY => return self.search_query(entry.get_field("subquery")?, number, scopes),
            RTE_CTE => {
                let scopes = remove_scopes(scopes, entry.parse_field("ctelevelsup")?);
                let owner = scopes
                    .last()
                    .context("a definition refers to a missing outer query")?;
                let definition = find_node(
                    owner.get_list("cteList")?,
                    "ctename",
                    entry.get_field("ctename")?,
                )?;
                return self.search_query(definition.get_field("ctequery")?, number, scopes);
            }
            RTE_JOIN => entry.get_list("joinaliasvars")?,
            RTE_GROUP => entry.get_list("groupexprs")?,
            // A function or a VALUES list.
            _ => return self.search_values(entry.list_children(), scopes),
        };
        let selected = (1..)
            .zip(aliases)
            .filter(|(alias_number, _)| *alias_number == number);
        self.search_values(selected.map(|(_, alias)| alias), scopes)
    }

    fn search_values(
        &mut self,
        nodes: impl IntoIterator<Item = &'a Node>,
        scopes: &[&'a Node],
    ) -> Result<bool> {
        (nodes.into_iter()).try_fold(false, |is_found, node| {
            Ok(is_found || self.search_value(node, scopes)?)
        })
    }

    fn search_value(&mut self, node: &'a Node, scopes: &[&'a Node]) -> Result<bool> {
        let definitions = self.definitions;
        match node.kind.as_str() {
            "VAR" if !self.visited_targets.insert((node, 0)) => return Ok(false),
            "VAR" => {
                let (level_count, entry_number, number) = parse_variable(node)?;
                return self.search_entry(entry_number, number, remove_scopes(scopes, level_count));
            }
            "QUERY" => return self.search_query(node, 1, scopes),
            "CASEWHEN" => return self.search_value(node.get_field("result")?, scopes),
            "COERCEVIAIO" if self.is_number(node.get_field("arg")?) => return Ok(true),
            "FUNCEXPR" | "OPEXPR" => {
                let oid = node
                    .parse_field("funcid")
                    .or_else(|_| node.parse_field("opfuncid"))?;
                match (definitions.get_builtin_name(oid), node.get_list("args")?) {
                    (Some("to_char"), [number, format]) if self.is_number(number) => {
                        return Ok(format_literal(format).is_some_and(|text| !text.contains('0')));
                    }
                    (Some("concat"), [argument]) | (Some("format"), [_, argument])
                        if self.is_number(argument) =>
                    {
                        return Ok(true);
                    }
                    // Only what precedes a number can pad it.
                    (Some("textcat" | "textanycat" | "anytextcat"), [left, right]) => {
                        let first = if format_literal(left).is_some_and(|text| text == "''") {
                            right
                        } else {
                            left
                        };
                        return Ok(self.is_number(first) || self.search_value(first, scopes)?);
                    }
                    (Some("lpad" | "concat"), _) => return Ok(false),
                    _ => {}
                }
                // The body decides, since it can pad its argument.
                if let Some(body) = definitions.trees.get(&(true, oid)) {
                    return self.search_value(body, &[]);
                }
            }
            _ => {}
        }
        self.search_values(node.list_children(), scopes)
    }

    fn is_number(&self, node: &Node) -> bool {
        (TYPE_FIELDS.iter())
            .find_map(|name| self.definitions.types.get(&node.parse_field(name).ok()?))
            .is_some_and(|data_type| NUMBER_OUTPUT_FUNCTIONS.contains(&&*data_type.output_function))
    }
}

pub fn remove_scopes<'a, 'b>(scopes: &'a [&'b Node], level_count: usize) -> &'a [&'b Node] {
    &scopes[..scopes.len().saturating_sub(level_count)]
}
