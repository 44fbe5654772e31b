//! Derives, from the definitions alone, which loans a changed row can alter.
//!
//! Invariant: a loan's rows depend only on the table rows from which a key leads to its `loan_id`. A key's joins run
//! when the log is read. If a row on that path has changed too, the changed row nearest to the loan still leads to it.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use serde::Serialize;

use super::{catalog::Dependency, definitions::Definitions, lineage::Lineage, terms::Term};

/// A path from a row of a table to the loans that it can alter.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Key {
    /// Of the changed row. Without `joins`, the only one is the `loan_id`.
    pub expressions: Vec<String>,
    joins: Vec<Join>,
    /// Those that `expressions` read, quoted for SQL.
    #[serde(skip)]
    pub column_names: Vec<String>,
}

/// Finds the rows of `table` whose `inputs` equal the previous step's values, and returns their `outputs`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Join {
    table: String,
    inputs: Vec<String>,
    input_types: Vec<&'static str>,
    outputs: Vec<String>,
}

impl Key {
    /// Returns the SQL of the text that a trigger logs. It is NULL only for a NULL `loan_id`.
    pub fn format_logged_value(&self) -> String {
        let texts = self
            .expressions
            .iter()
            .map(|expression| format!("{expression}::text"));
        let texts = Vec::from_iter(texts).join(", ");
        match self.joins.is_empty() {
            true => texts,
            false => format!("ARRAY[{texts}]::text"),
        }
    }

    /// Returns a query for the loans of the logged values in the array `$1`, unless each is a `loan_id`.
    pub fn format_loan_query(&self) -> Option<String> {
        let values = (1..)
            .zip(&self.joins.first()?.input_types)
            .map(|(number, name)| format!("(key::text[])[{number}]::{name}"));
        let query = format!(
            "SELECT {} FROM unnest($1) AS key",
            Vec::from_iter(values).join(", ")
        );
        Some(self.joins.iter().fold(query, |query, join| {
            let (outputs, inputs) = (join.outputs.join(", "), join.inputs.join(", "));
            format!(
                "SELECT {outputs} FROM {} WHERE ({inputs}) IN ({query})",
                join.table
            )
        }))
    }

    /// Returns the key of a row whose `target` terms equal the `source` terms of a row of `table`, which has this key.
    fn prepend_join(&self, target: &[Term], source: &[Term], table: &Dependency) -> Self {
        let list_expressions =
            |terms: &[Term]| terms.iter().map(|term| term.expression.clone()).collect();
        let join = Join {
            table: table.quote_name(),
            inputs: list_expressions(source),
            input_types: source.iter().filter_map(|term| term.key_type).collect(),
            outputs: self.expressions.clone(),
        };
        Self {
            expressions: list_expressions(target),
            joins: [vec![join], self.joins.clone()].concat(),
            column_names: target
                .iter()
                .flat_map(|term| term.column_names.clone())
                .collect(),
        }
    }
}

/// Returns the SQL condition that a row leads to the loan with the ID `loan_id` by one of its table's `keys`.
/// Returns `None` unless all start with a join of the same expressions, since no index would serve the condition.
pub fn format_row_filter(keys: &BTreeSet<Key>, loan_id: &str) -> Option<String> {
    let expressions = &keys.first()?.expressions;
    let format_query = |key: &Key| {
        (!key.joins.is_empty() && key.expressions == *expressions).then(|| {
            key.joins
                .iter()
                .rfold(format!("SELECT {loan_id}"), |query, join| {
                    let (inputs, outputs) = (join.inputs.join(", "), join.outputs.join(", "));
                    format!(
                        "SELECT {inputs} FROM {} AS joined WHERE ({outputs}) IN ({query})",
                        join.table
                    )
                })
        })
    };
    let queries = keys.iter().map(format_query).collect::<Option<Vec<_>>>()?;
    Some(format!(
        "({}) IN ({})",
        expressions.join(", "),
        queries.join(" UNION ALL ")
    ))
}

/// Returns, by OID, the keys of each table all of whose scans lead to the `loan_id` of one of `relation_oids`.
pub fn derive_keys(
    definitions: &Definitions,
    objects: &[&Dependency],
    relation_oids: &[u32],
) -> Result<HashMap<u32, BTreeSet<Key>>> {
    let mut lineage = Lineage::new(definitions);
    let mut scan_keys = HashMap::new();
    for &oid in relation_oids {
        for term in lineage.add_loan_relation(oid)?.list_terms() {
            // A deletion from a nullable scan can leave a row without a `loan_id`.
            if !lineage.nullable_scans.contains(&term.scan_index) {
                let key = Key {
                    expressions: vec![term.expression.clone()],
                    joins: Vec::new(),
                    column_names: term.column_names.clone(),
                };
                scan_keys.insert(term.scan_index, vec![key]);
            }
        }
    }
    for (_, body) in definitions
        .trees
        .iter()
        .filter(|((is_function, _), _)| *is_function)
    {
        lineage.add_function_body(body)?;
    }
    while let Some((scan_index, keys)) = find_joined_scan(&lineage, objects, &scan_keys) {
        scan_keys.insert(scan_index, keys);
    }
    let mut table_keys = HashMap::<_, BTreeSet<_>>::new();
    for (&scan_index, keys) in &scan_keys {
        table_keys
            .entry(lineage.table_oids[scan_index])
            .or_default()
            .extend(keys.iter().cloned());
    }
    for (scan_index, oid) in lineage.table_oids.iter().enumerate() {
        if !scan_keys.contains_key(&scan_index) {
            table_keys.remove(oid);
        }
    }
    Ok(table_keys)
}

/// Returns a scan without keys that is joined to scans with keys, and the keys that follow for it.
fn find_joined_scan(
    lineage: &Lineage,
    objects: &[&Dependency],
    scan_keys: &HashMap<usize, Vec<Key>>,
) -> Option<(usize, Vec<Key>)> {
    (lineage.equijoins.iter())
        .filter(|equijoin| !scan_keys.contains_key(&equijoin.target[0].scan_index))
        .find_map(|equijoin| {
            let mut keys = Vec::new();
            for source in &equijoin.sources {
                let source_keys = scan_keys.get(&source[0].scan_index)?;
                let oid = lineage.table_oids[source[0].scan_index];
                let table = objects
                    .iter()
                    .find(|object| object.oid == oid && !object.kind.is_function())?;
                keys.extend(
                    source_keys
                        .iter()
                        .map(|key| key.prepend_join(&equijoin.target, source, table)),
                );
            }
            Some((equijoin.target[0].scan_index, keys))
        })
}
