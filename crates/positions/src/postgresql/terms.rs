//! The expressions of one table's row that a trigger can compute exactly as a view does.
//!
//! Invariant: a term is NULL if one of its columns is, and two terms of one key type are compared by the same `=`.

use postgres_protocol::escape::escape_literal;

use super::{definitions::Definitions, node_tree::Node};

const TEXT_TYPE_OID: u32 = 25;
const VARLENA_HEADER_BYTE_COUNT: usize = 4;

/// A column, a cast of a term, or a concatenation of terms and literals.
#[derive(Clone)]
pub struct Term {
    /// Identifies one use of a table in a definition.
    pub scan_index: usize,
    pub expression: String,
    /// The columns that `expression` reads, quoted for SQL.
    pub column_names: Vec<String>,
    /// The SQL type in which it is compared, if its equality is known.
    pub key_type: Option<&'static str>,
}

/// Where a value comes from: one entry for each `UNION` branch, which is `None` unless the value is a term there.
#[derive(Clone)]
pub struct Origin(pub Vec<Option<Term>>);

impl Default for Origin {
    fn default() -> Self {
        Self(vec![None])
    }
}

impl Origin {
    pub fn list_terms(&self) -> impl Iterator<Item = &Term> {
        self.0.iter().flatten()
    }

    fn map_terms(self, convert: impl Fn(Term) -> Option<Term>) -> Self {
        Self(self.0.into_iter().map(|term| convert(term?)).collect())
    }

    /// Keeps the terms for which the cast loses no information.
    pub fn cast_to(self, key_type: Option<&'static str>) -> Self {
        self.map_terms(|term| match (term.key_type?, key_type?) {
            (source, target) if source == target => Some(term),
            ("bigint", target @ "numeric") | (_, target @ "text") => Some(Term {
                expression: format!("({})::{target}", term.expression),
                key_type,
                ..term
            }),
            _ => None,
        })
    }

    /// `format_expression` gets the expression of each term's text, and adds a literal to it.
    pub fn add_literal(self, format_expression: impl Fn(&str) -> String) -> Self {
        self.cast_to(Some("text")).map_terms(|term| {
            Some(Term {
                expression: format_expression(&term.expression),
                ..term
            })
        })
    }

    pub fn concatenate_with(self, right: Self) -> Self {
        let right = right.cast_to(Some("text"));
        self.cast_to(Some("text")).map_terms(|left| {
            let right = right
                .list_terms()
                .find(|term| term.scan_index == left.scan_index)?;
            Some(Term {
                expression: format!("({} || {})", left.expression, right.expression),
                column_names: [&left.column_names[..], &right.column_names].concat(),
                ..left
            })
        })
    }

    /// Returns whether equal values have equal texts, unlike 1.0 and 1.00, so that any row represents its group.
    pub fn is_groupable(&self) -> bool {
        self.list_terms()
            .all(|term| term.key_type.is_some_and(|name| name != "numeric"))
    }
}

pub fn get_key_type(
    definitions: &Definitions,
    type_oid: u32,
    collation_oid: u32,
) -> Option<&'static str> {
    if definitions
        .nondeterministic_collation_oids
        .contains(&collation_oid)
    {
        return None;
    }
    match definitions.types.get(&type_oid)?.output_function.as_str() {
        "int2out" | "int4out" | "int8out" => Some("bigint"),
        "numeric_out" => Some("numeric"),
        "textout" | "varcharout" => Some("text"),
        "bpcharout" => Some("bpchar"),
        "uuid_out" => Some("uuid"),
        "date_out" => Some("date"),
        _ => None,
    }
}

/// Returns the key type whose `=` the built-in function `name` implements.
pub fn get_equality_type(name: &str) -> Option<&'static str> {
    match name {
        "int2eq" | "int4eq" | "int8eq" | "int24eq" | "int42eq" | "int28eq" | "int82eq"
        | "int48eq" | "int84eq" => Some("bigint"),
        "numeric_eq" => Some("numeric"),
        "texteq" => Some("text"),
        "bpchareq" => Some("bpchar"),
        "uuid_eq" => Some("uuid"),
        "date_eq" => Some("date"),
        _ => None,
    }
}

/// Returns the SQL of a text constant in printable ASCII, which is the same in every server encoding.
pub fn format_literal(node: &Node) -> Option<String> {
    (node.kind == "CONST" && node.parse_field::<u32>("consttype").ok()? == TEXT_TYPE_OID)
        .then_some(())?;
    let [_opening_bracket, bytes @ .., _closing_bracket] = node.get_list("constvalue").ok()? else {
        return None;
    };
    let parse_character = |byte: &Node| match byte.text.parse() {
        Ok(code @ b' '..=b'~') => Some(char::from(code)),
        _ => None,
    };
    let characters = bytes
        .get(VARLENA_HEADER_BYTE_COUNT..)?
        .iter()
        .map(parse_character);
    Some(escape_literal(&characters.collect::<Option<String>>()?))
}
