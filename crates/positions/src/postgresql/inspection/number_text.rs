//! Finds the comparisons of an ID with the text of a number, which has no leading zeros.

use std::sync::LazyLock;

use anyhow::{Result, bail, ensure};
use regex::Regex;

use super::{
    super::{
        query::{PlanKind, ValidatedQuery},
        transaction::Transaction,
    },
    EXPRESSION_TOKEN, PlanNode, Relation, TEXT_CONSTANT,
    definitions::Definitions,
    fetch_plan, get_column_name, has_id_constant, list_constants, list_expression_columns,
    split_comparisons,
};

const REMEDY: &str = "compare both as numbers, or pad the number with lpad";

/// The scans whose columns are not those of a table.
const DERIVED_SCANS: [&str; 4] = ["CTE Scan", "Function Scan", "Subquery Scan", "Values Scan"];

/// Matches a comparison by `=`, unless that tests the number that a search returns.
static EQUALITY: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r" = [^0-9]").expect("the pattern is valid"));

/// A column, or the array of an `unnest`, that a plan's expression casts to a string type.
static TEXT_CAST: LazyLock<Regex> = LazyLock::new(|| {
    let column = r#"((?:"[^"]*"|\w+)\.(?:"[^"]*"|\w+))"#;
    let pattern = format!(r"(?:{column}|unnest\({column}\)+)\)::(?:text|character|bpchar)");
    Regex::new(&pattern).expect("the pattern is valid")
});

/// Ends in the name of a built-in function that converts its arguments to text without a cast.
static TEXT_FUNCTION: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\b(?:array_to_string|concat|concat_ws|format|to_char)$")
        .expect("the pattern is valid")
});

/// In the text of a query, a comparison of `$1` with each row of a subquery.
static ID_IN_SUBQUERY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)\$1(?:::\w+|\s+as\s[\w\s()]+?)?[\s)]*(?:in|=\s*any)[\s(]+select\b")
        .expect("the pattern is valid")
});

/// A call of `to_char` whose format starts with a zero, which pads all later digits too.
static PADDING_FORMAT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)\bto_char\([^']*, '(?:FM)?0[^'1-8]*'::text\)").expect("the pattern is valid")
});

/// Whether a query compares `$1` with the text of a number, which has no leading zeros.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum NumberAsText {
    Absent,
    Certain,
    /// The plan does not show whether some compared column is numeric. This overrides `Certain`.
    Possible,
}

/// The plan for one probe.
pub(super) struct NumberTexts<'a> {
    pub(super) plan: &'a PlanNode,
    pub(super) borrower_id: &'a str,
    pub(super) relations: &'a [Relation],
    pub(super) definitions: &'a Definitions,
}

impl<'a> NumberTexts<'a> {
    /// Returns whether an ID must also be looked up without its leading zeros. Fails if that would not
    /// find its rows, or could find those of another.
    pub(super) async fn check_plan(
        &self,
        transaction: &Transaction,
        query: &ValidatedQuery,
    ) -> Result<NumberAsText> {
        self.check_joins()?;
        let comparisons = self.list_id_comparisons();
        ensure!(
            comparisons
                .iter()
                .all(|comparison| EQUALITY.is_match(comparison)
                    || has_padding(comparison)
                    || !(self.casts_number(comparison)
                        || (self.has_id_text(comparison) && self.converts_number(comparison)))),
            "the query searches the text of a number for the ID, but that text has no leading zeros; {REMEDY}"
        );
        let mut equalities = comparisons;
        equalities.retain(|comparison| {
            EQUALITY.is_match(comparison) && !self.compares_stored_text(comparison)
        });
        let mut result = match self.has_number_subquery() {
            true => NumberAsText::Possible,
            false => NumberAsText::Absent,
        };
        for equality in equalities {
            if !self.removes_zeros(transaction, query, equality).await? {
                let is_certain =
                    list_expression_columns(equality).any(|column| self.is_certain_number(column));
                result = result.max(match is_certain {
                    true => NumberAsText::Certain,
                    false => NumberAsText::Possible,
                });
            }
        }
        Ok(result)
    }

    /// Returns whether `comparison` equates a text constant with a column that a subquery copies from a
    /// table. Without a cast, that column is text whatever its name.
    fn compares_stored_text(&self, comparison: &str) -> bool {
        let is_column = |text: &str| list_expression_columns(text).next() == Some(text);
        let is_constant = |text: &str| {
            TEXT_CONSTANT
                .find(text)
                .is_some_and(|found| found.as_str() == text)
        };
        let column = match comparison.split_once(" = ") {
            Some((left, right)) if is_column(left) && is_constant(right) => left,
            Some((left, right)) if is_constant(left) && is_column(right) => right,
            _ => return false,
        };
        let only_copies_columns = |node: &&PlanNode| {
            let relation = node.find_relation(self.relations);
            (node.alias.is_empty() || relation.is_some_and(|relation| !relation.is_opaque))
                && node.remote_sql.is_empty()
                && node.output.iter().all(|output| is_column(output))
        };
        matches!(self.plan.list_column_scans(column)[..], [scan]
            if (self.plan.find_producer(scan))
                .is_some_and(|producer| producer.list_nodes().iter().all(only_copies_columns)))
    }

    /// Returns whether the query itself removes the leading zeros of the ID in `equality`. Fails if it
    /// does not, and selects other characters from a shorter ID, as `left($1, 9)` does.
    async fn removes_zeros(
        &self,
        transaction: &Transaction,
        query: &ValidatedQuery,
        equality: &str,
    ) -> Result<bool> {
        let constant = (TEXT_CONSTANT.find_iter(equality))
            .filter(|constant| has_id_constant(constant.as_str(), self.borrower_id))
            .find_map(|constant| list_constants(constant.as_str()).next());
        let (Some((prefix, number)), Some(expected), false) = (
            shorten_number(self.borrower_id),
            constant.and_then(shorten_number),
            has_padding(equality),
        ) else {
            return Ok(false);
        };
        let expected = format!("{}{}", expected.0, expected.1);
        let columns = Vec::from_iter(list_expression_columns(equality).map(get_column_name));
        for zeros in ["0", ""] {
            let borrower_id = format!("{prefix}{zeros}{number}");
            let plan = fetch_plan(transaction, query, &borrower_id, PlanKind::Estimated).await?;
            let is_expected = |comparison: &&str| {
                list_constants(comparison).any(|constant| constant == expected)
                    && (list_expression_columns(comparison).map(get_column_name))
                        .eq(columns.iter().copied())
            };
            if list_comparisons(&plan).iter().any(is_expected) {
                return Ok(!zeros.is_empty());
            }
        }
        bail!(
            "the query compares the text of a number, which has no leading zeros, with a part of the ID; {REMEDY}"
        )
    }

    /// Returns the comparisons of a number's text with a value that can be computed from the ID.
    fn list_id_comparisons(&self) -> Vec<&'a str> {
        let nodes = self.plan.list_nodes();
        let is_derived_text = |column: &str, comparison: &str| {
            let alias = column.split('.').next().unwrap_or(column);
            !self.is_number(column, comparison)
                && (nodes.iter())
                    .any(|node| node.has_alias(alias) && DERIVED_SCANS.contains(&&*node.node_type))
        };
        let mut comparisons = list_comparisons(self.plan);
        comparisons.retain(|comparison| {
            let has_computed_text = (TEXT_CONSTANT.find_iter(comparison))
                .any(|constant| self.definitions.has_computed_constant(constant.as_str()));
            let has_subquery_value = nodes.iter().any(|node| node.is_referenced_in(comparison))
                || list_expression_columns(comparison)
                    .any(|column| is_derived_text(column, comparison));
            self.has_number(comparison)
                && (self.has_id_text(comparison)
                    || has_computed_text
                    || (has_subquery_value
                        && self.casts_number(comparison)
                        && EQUALITY.is_match(comparison)))
        });
        comparisons
    }

    /// Fails if one row must have the ID both as text and as the text of a number. No spelling of an
    /// ID with a leading zero finds such a row.
    pub(super) fn check_joins(&self) -> Result<()> {
        ensure!(
            !(self.plan.list_nodes().into_iter())
                .any(|node| self.joins_by_constant(node) || self.joins_by_condition(node)),
            "the query joins a text column of IDs with the text of a number, which has no leading zeros; {REMEDY}"
        );
        Ok(())
    }

    /// The planner replaces `a = b AND a = $1` with a comparison on each side of the join.
    fn joins_by_constant(&self, node: &'a PlanNode) -> bool {
        let inputs = Vec::from_iter(node.plans.iter().filter(|child| child.is_input()));
        let has_comparison = |input: &'a PlanNode, has_number: bool| {
            (input
                .list_nodes()
                .into_iter()
                .flat_map(list_plain_comparisons))
            .any(|comparison| {
                self.has_id_text(comparison)
                    && list_expression_columns(comparison).next().is_some()
                    && self.has_number(comparison) == has_number
            })
        };
        matches!(inputs[..], [outer, inner] if outer.parent_relationship == "Outer"
        && [true, false].into_iter().any(|has_number| {
            has_comparison(outer, has_number) && has_comparison(inner, !has_number)
        }))
    }

    /// Returns whether `node` compares the text of a number with other text, and either one is the ID.
    fn joins_by_condition(&self, node: &'a PlanNode) -> bool {
        let nodes = self.plan.list_nodes();
        let id_comparisons = (nodes.iter().flat_map(|node| node.list_conditions()))
            .flat_map(split_comparisons)
            .filter(|comparison| has_id_constant(comparison, self.borrower_id));
        let id_columns = Vec::from_iter(id_comparisons.flat_map(list_expression_columns));
        list_plain_comparisons(node).any(|comparison| {
            let mut columns = Vec::from_iter(list_expression_columns(comparison));
            for subquery in nodes
                .iter()
                .filter(|node| node.is_referenced_in(comparison))
            {
                columns.extend(
                    subquery
                        .get_output()
                        .iter()
                        .flat_map(|output| list_expression_columns(output)),
                );
            }
            let has_id = |expression: &&str| {
                list_expression_columns(expression).any(|column| id_columns.contains(&column))
            };
            let mut id_expressions = self.list_origins(&columns);
            id_expressions.retain(has_id);
            // An ID that a subquery returns is a number only if its origin is.
            let is_number =
                |column: &&'a str| match self.list_origins(&[column]).into_iter().find(has_id) {
                    Some(origin) if !columns.iter().any(has_id) => self.has_number(origin),
                    _ => self.is_number(column, comparison),
                };
            // `ssn::bigint = number` compares numbers.
            let converts_number = self.casts_number(comparison)
                || self.converts_number(comparison)
                || id_expressions.iter().any(|text| self.casts_number(text))
                || comparison.contains("concat(")
                || (comparison.contains("::text")
                    && columns
                        .iter()
                        .any(|column| self.is_renamed_number(column, comparison)));
            converts_number
                && !self.has_id_text(comparison)
                && columns.iter().any(is_number)
                && !columns.iter().all(is_number)
                && !id_expressions.is_empty()
        })
    }

    /// Returns `columns`, and the expressions without padding from which subqueries can compute them.
    fn list_origins(&self, columns: &[&'a str]) -> Vec<&'a str> {
        let (mut origins, mut pending) = (Vec::new(), columns.to_vec());
        while let Some(expression) = pending.pop() {
            if !origins.contains(&expression) && !has_padding(expression) {
                origins.push(expression);
                let columns = list_expression_columns(expression);
                pending.extend(columns.flat_map(|column| self.list_producer_outputs(column)));
            }
        }
        origins
    }

    /// Returns the outputs of a subquery or a `WITH` query that can be its `column`: those that have a
    /// column of that name, or else all.
    fn list_producer_outputs(&self, column: &str) -> Vec<&'a str> {
        let mut outputs = Vec::new();
        for scan in self.plan.list_column_scans(column) {
            let producer = self.plan.find_producer(scan);
            let members = (producer.into_iter().flat_map(PlanNode::list_nodes))
                .filter(|node| node.parent_relationship == "Member");
            let nodes = members.chain(producer);
            outputs.extend(nodes.flat_map(PlanNode::get_output).map(String::as_str));
        }
        let has_name = |output: &&str| {
            list_expression_columns(output)
                .any(|input| get_column_name(input) == get_column_name(column))
        };
        if outputs.iter().any(has_name) {
            outputs.retain(has_name);
        }
        outputs
    }

    fn has_id_text(&self, expression: &str) -> bool {
        (TEXT_CONSTANT.find_iter(expression))
            .any(|constant| has_id_constant(constant.as_str(), self.borrower_id))
    }

    fn has_number(&self, comparison: &str) -> bool {
        list_expression_columns(comparison).any(|column| self.is_number(column, comparison))
    }

    fn is_number(&self, column: &str, comparison: &str) -> bool {
        self.has_number_name(column) || self.is_renamed_number(column, comparison)
    }

    fn has_number_name(&self, column: &str) -> bool {
        let name = get_column_name(column);
        let relations = self.plan.list_column_relations(column, self.relations);
        (relations.iter()).any(|relation| relation.number_columns.contains(name))
    }

    /// Returns whether the plan reads `column` directly from a table in which it is numeric.
    fn is_certain_number(&self, column: &str) -> bool {
        let scans = self.plan.list_column_scans(column);
        let is_numeric =
            |relation: &Relation| relation.number_columns.contains(get_column_name(column));
        !scans.is_empty()
            && (scans.iter()).all(|scan| scan.find_relation(self.relations).is_some_and(is_numeric))
    }

    /// Returns whether `$1` can be compared with the text of a subquery's numbers. Before PostgreSQL 17,
    /// a plan has only the subquery's name for such a comparison.
    fn has_number_subquery(&self) -> bool {
        let comparisons = list_comparisons(self.plan);
        (self.definitions.list_sources()).any(|source| ID_IN_SUBQUERY.is_match(source))
            && self.plan.list_nodes().iter().any(|node| {
                (comparisons.iter())
                    .any(|text| text.trim_start_matches("hashed ") == node.subplan_name)
                    && !node.is_input()
                    && (node.get_output().iter())
                        .any(|output| self.converts_number(output) && !has_padding(output))
            })
    }

    /// Returns whether a numeric column of `expression` is within a conversion to text, at any depth.
    fn converts_number(&self, expression: &str) -> bool {
        let (mut open_offsets, mut is_quoted, mut conversions) = (Vec::new(), false, Vec::new());
        for (offset, character) in expression.char_indices() {
            match character {
                '\'' => is_quoted = !is_quoted,
                '(' if !is_quoted => open_offsets.push(offset),
                ')' if !is_quoted => {
                    let start = open_offsets.pop().unwrap_or(0);
                    let is_cast = [")::text", ")::character", ")::bpchar"]
                        .iter()
                        .any(|cast| expression[offset..].starts_with(cast));
                    if is_cast || TEXT_FUNCTION.is_match(&expression[..start]) {
                        conversions.push(start..offset);
                    }
                }
                _ => {}
            }
        }
        let columns = Vec::from_iter(list_expression_columns(expression));
        EXPRESSION_TOKEN.find_iter(expression).any(|token| {
            // The operand of a comparison, as in `CASE WHEN balance > 0`, is not part of the text.
            let is_compared = [" = ", " <", " >", " IS "]
                .iter()
                .any(|operator| expression[token.end()..].starts_with(operator));
            columns.contains(&token.as_str())
                && !is_compared
                && conversions
                    .iter()
                    .any(|range| range.contains(&token.start()))
                && self.is_number(token.as_str(), expression)
        })
    }

    fn casts_number(&self, expression: &str) -> bool {
        (TEXT_CAST.captures_iter(expression))
            .any(|captures| self.has_number_name(captures.extract::<1>().1[0]))
    }

    /// Returns whether `column` belongs to a function or a subquery that can have made it of a number.
    /// A plan does not show which of a subquery's columns has which name. That matters little to an
    /// equality, which finds no other borrower by a shorter ID, as a search in a list would.
    fn is_renamed_number(&self, column: &str, comparison: &str) -> bool {
        let (nodes, alias) = (
            self.plan.list_nodes(),
            column.split('.').next().unwrap_or(column),
        );
        let Some(scan) = nodes.iter().find(|node| node.has_alias(alias)) else {
            return false;
        };
        let producer = self.plan.find_producer(scan);
        let outputs = (producer.iter().flat_map(|producer| producer.list_nodes()))
            .flat_map(|node| node.output.iter().chain([&node.function_call]));
        let expressions = Vec::from_iter(outputs.chain([&scan.function_call]));
        let inputs = Vec::from_iter(
            expressions
                .iter()
                .flat_map(|text| list_expression_columns(text)),
        );
        let is_equality = EQUALITY.is_match(comparison);
        let is_cast = comparison.contains(&format!("{column})::"));
        let is_number = |input: &&str| self.has_number_name(input);
        let is_unchanged = producer.is_some()
            && inputs
                .iter()
                .any(|input| get_column_name(input) == get_column_name(column));
        (is_equality && expressions.iter().any(|text| self.casts_number(text)))
            || (is_cast
                && !is_unchanged
                && inputs.iter().any(is_number)
                && (is_equality || inputs.iter().all(is_number)))
    }
}

/// Splits `id` before its first number, and removes that number's second digit, if the first is not zero.
fn shorten_number(id: &str) -> Option<(&str, String)> {
    let (prefix, number) = id.split_at(id.find(|c: char| c.is_ascii_digit())?);
    let (index, _) = number.match_indices(|c: char| c.is_ascii_digit()).nth(1)?;
    (!number.starts_with('0')).then(|| (prefix, [&number[..index], &number[index + 1..]].concat()))
}

fn list_comparisons(plan: &PlanNode) -> Vec<&str> {
    (plan.list_nodes().into_iter())
        .flat_map(PlanNode::list_conditions)
        .flat_map(split_comparisons)
        .collect()
}

/// Returns whether `comparison` has a constant with which `lpad`, `ltrim` or `to_char` adds or removes zeros.
fn has_padding(comparison: &str) -> bool {
    PADDING_FORMAT.is_match(comparison)
        || TEXT_CONSTANT.captures_iter(comparison).any(|captures| {
            captures[1].contains('0')
                && !captures[1].contains(|c: char| c.is_ascii_digit() && c != '0')
        })
}

fn list_plain_comparisons(node: &PlanNode) -> impl Iterator<Item = &str> {
    (node.list_conditions().flat_map(split_comparisons))
        .filter(|comparison| !has_padding(comparison))
}
