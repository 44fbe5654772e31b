//! Rewrites a relation so that only one of its `UNION` branches has rows.
//!
//! A path names a branch by operators of the stored trees. The server writes those in a fixed order, so the nth
//! operator of a view's tree is the nth of its text.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use super::{
    definitions::Definitions,
    node_tree::Node,
    relation_texts::{RelationText, TOKEN},
};

/// The clauses of a query that can have a subquery, in the order of its text.
const CLAUSE_FIELDS: [&str; 5] = [
    "cteList",
    "setOperations",
    "targetList",
    "jointree",
    "havingQual",
];

/// One side of a `UNION` in [`Definitions::trees`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Operand {
    operator_address: usize,
    /// 0 for the left side, and 1 for the right.
    side: usize,
}

impl Operand {
    pub fn new(operator: &Node, side: usize) -> Self {
        Self {
            operator_address: std::ptr::from_ref(operator).addr(),
            side,
        }
    }

    pub fn get_opposite(self) -> Self {
        Self {
            side: 1 - self.side,
            ..self
        }
    }
}

/// The text of a relation's views.
pub struct UnionViews {
    views: Vec<RelationText>,
    /// For each operand, the index of its view and the text of the opposite operand.
    opposite_ranges: HashMap<Operand, (usize, Range<usize>)>,
}

impl UnionViews {
    pub fn new(definitions: &Definitions, views: Vec<RelationText>) -> Self {
        let mut opposite_ranges = HashMap::new();
        for (index, view) in views.iter().enumerate() {
            let mut operators = Vec::new();
            if let Some(tree) = definitions.trees.get(&(false, view.oid)) {
                collect_operators(tree, &[], &mut operators);
            }
            let ranges = (view.query.as_deref().and_then(list_operand_ranges))
                .filter(|ranges| ranges.len() == operators.len());
            for (operator, [left, right]) in operators.into_iter().zip(ranges.unwrap_or_default()) {
                opposite_ranges.insert(Operand::new(operator, 0), (index, right));
                opposite_ranges.insert(Operand::new(operator, 1), (index, left));
            }
        }
        Self {
            views,
            opposite_ranges,
        }
    }

    /// Returns all views with an empty operand opposite each of `operands`, and the OIDs of those that have changed.
    /// `altered` has one of `operands`, and a select list for it over the columns `c0`, `c1` and so on.
    pub fn omit_opposite_operands(
        &self,
        operands: &BTreeSet<Operand>,
        altered: Option<(Operand, &[String])>,
    ) -> Option<(Vec<RelationText>, BTreeSet<u32>)> {
        let mut ranges = (operands.iter().map(|operand| (*operand, None)))
            .chain(altered.map(|(operand, cells)| (operand.get_opposite(), Some(cells))))
            .map(|(operand, cells)| Some((self.opposite_ranges.get(&operand)?.clone(), cells)))
            .collect::<Option<Vec<_>>>()?;
        ranges.sort_by_key(|((_, range), _)| Reverse(range.start));
        let (mut views, mut changed_oids) = (self.views.clone(), BTreeSet::new());
        for ((index, range), cells) in ranges {
            // The empty operand still determines the names and the types of the columns.
            let query = views[index].query.as_mut()?;
            let operand = query.get(range.clone())?;
            let mut text = format!(" SELECT * FROM ({operand}) AS omitted WHERE false ");
            if let Some(cells) = cells {
                let names = Vec::from_iter((0..cells.len()).map(|index| format!("c{index}")));
                text = format!(
                    " ({text} UNION ALL SELECT {} FROM ({operand}) AS altered ({})) ",
                    cells.join(", "),
                    names.join(", ")
                );
            }
            query.replace_range(range, &text);
            changed_oids.insert(views[index].oid);
        }
        Some((views, changed_oids))
    }
}

/// Makes a division by zero NULL in the result of `pg_get_viewdef`, which has each operation in parentheses. A count or a
/// sum can be zero only because an operand is empty.
pub fn guard_divisions(text: &str) -> String {
    let (mut guarded, mut end, mut previous) = (String::new(), 0, "");
    // For each open parenthesis, whether it has the arguments of `div` or `mod`, and whether a divisor has begun.
    let mut levels = vec![(false, false)];
    for token in TOKEN.find_iter(text) {
        let separator = &text[end..token.start()];
        guarded += separator;
        let operator = separator.split_whitespace().last();
        if let Some((is_call, has_divisor)) = levels.last_mut()
            && (matches!(operator, Some("/" | "%"))
                || (*is_call && operator == Some(",") && !*has_divisor))
        {
            guarded += "NULLIF(";
            *has_divisor = true;
        }
        match token.as_str() {
            "(" => levels.push((
                separator.is_empty() && matches!(previous, "div" | "mod"),
                false,
            )),
            ")" if levels.pop().is_some_and(|(_, has_divisor)| has_divisor) => guarded += ", '0')",
            _ => {}
        }
        guarded += token.as_str();
        (end, previous) = (token.end(), token.as_str());
    }
    guarded + &text[end..]
}

/// Adds the set operators of `node` in the order of its text. `entries` is the range table of its query.
fn collect_operators<'a>(node: &'a Node, entries: &'a [Node], operators: &mut Vec<&'a Node>) {
    let collect_field = |name, entries, operators: &mut _| {
        if let Ok(field) = node.get_field(name) {
            collect_operators(field, entries, operators);
        }
    };
    match node.kind.as_str() {
        "QUERY" => {
            let entries = node.get_list("rtable").unwrap_or_default();
            (CLAUSE_FIELDS.iter()).for_each(|name| collect_field(name, entries, operators));
        }
        "SETOPERATIONSTMT" => {
            collect_field("larg", entries, operators);
            operators.push(node);
            collect_field("rarg", entries, operators);
        }
        "RANGETBLREF" => {
            let number: usize = node.parse_field("rtindex").unwrap_or_default();
            if let Some(entry) = entries.get(number.wrapping_sub(1)) {
                collect_operators(entry, entries, operators);
            }
        }
        // Its text is in a later clause. If it has an operator, the two counts then differ.
        "TARGETENTRY" if node.parse_field("resjunk").unwrap_or(false) => {}
        _ => (node.list_children()).for_each(|child| collect_operators(child, entries, operators)),
    }
}

/// The text within one pair of parentheses.
#[derive(Default)]
struct Level {
    /// The start of its first operand, which follows any `WITH` clause.
    start: Option<usize>,
    /// The index of the operator whose right operand has not ended.
    open_index: Option<usize>,
}

/// Returns both operands of each set operator in the result of `pg_get_viewdef`. That has keywords in uppercase, and
/// parentheses around each operand with another operator or a clause that follows it.
fn list_operand_ranges(text: &str) -> Option<Vec<[Range<usize>; 2]>> {
    let (mut ranges, mut levels) = (Vec::<[Range<usize>; 2]>::new(), vec![Level::default()]);
    let mut previous = "(";
    for token in TOKEN.find_iter(text) {
        let (word, level) = (token.as_str(), levels.last_mut()?);
        let is_operator = matches!(word, "UNION" | "EXCEPT" | "INTERSECT");
        if (is_operator || matches!(word, ")" | "ORDER" | "LIMIT" | "OFFSET" | "FETCH"))
            && let Some(index) = level.open_index.take()
        {
            ranges[index][1].end = token.start();
        }
        if matches!(
            (previous, word),
            ("(" | ")", "(") | (_, "SELECT" | "VALUES")
        ) {
            level.start.get_or_insert(token.start());
        }
        match (previous, word) {
            _ if is_operator => {
                level.open_index = Some(ranges.len());
                ranges.push([level.start?..token.start(), token.end()..text.len()]);
            }
            ("UNION" | "EXCEPT" | "INTERSECT", "ALL") => ranges.last_mut()?[1].start = token.end(),
            (_, "(") => levels.push(Level::default()),
            (_, ")") => drop(levels.pop()),
            _ => {}
        }
        previous = word;
    }
    Some(ranges)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_divisor_is_guarded() {
        assert_eq!(
            guard_divisions("((a[1] / (b % 2)) /\n CASE WHEN (c = ' / ') THEN 1 END) + 1"),
            "((a[1] / NULLIF((b % NULLIF(2, '0')), '0')) /\n NULLIF(CASE WHEN (c = ' / ') THEN 1 END, '0')) + 1"
        );
    }

    #[test]
    fn second_argument_of_div_and_mod_is_guarded() {
        assert_eq!(
            guard_divisions("round(div(mod(a, b), (c)::numeric), 2)"),
            "round(div(mod(a, NULLIF(b, '0')), NULLIF((c)::numeric, '0')), 2)"
        );
    }

    #[test]
    fn operands_exclude_the_clauses_of_their_query() {
        let text = r#"WITH w(a) AS (SELECT 1 UNION SELECT 2) (SELECT ') UNION' LIMIT 1) UNION ALL SELECT "UNION" UNION ALL SELECT f(3) ORDER BY 1"#;
        let ranges = list_operand_ranges(text).unwrap().into_iter();
        assert_eq!(
            Vec::from_iter(ranges.map(|sides| sides.map(|range| text[range].trim()))),
            [
                ["SELECT 1", "SELECT 2"],
                ["(SELECT ') UNION' LIMIT 1)", r#"SELECT "UNION""#],
                [
                    r#"(SELECT ') UNION' LIMIT 1) UNION ALL SELECT "UNION""#,
                    "SELECT f(3)"
                ],
            ]
        );
    }
}
