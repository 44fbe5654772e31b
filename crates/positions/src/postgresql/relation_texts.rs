//! Builds a subquery that has the views' own text, so that a part of it can be replaced.

use std::{collections::BTreeSet, sync::LazyLock};

use anyhow::Result;
use regex::{Captures, Regex};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    catalog::{Dependency, format_oids},
    connection::Connection,
    timing::READ_TIMEOUT,
};

/// Delimits the bodies of the installed functions, which include such text.
pub const DOLLAR_QUOTE: &str = "$bulwark$";
/// A string literal, a parenthesis, or a name with its qualifiers.
pub static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"'[^']*'|[()]|(?:(?:"[^"]*")+|[\w$]+)(?:\.(?:(?:"[^"]*")+|[\w$]+))*"#)
        .expect("the pattern is valid")
});

#[derive(Clone)]
pub struct RelationText {
    pub oid: u32,
    pub qualified_name: String,
    pub name: String,
    /// `None` for a table.
    pub query: Option<String>,
}

/// Needs a transaction.
pub async fn read_relation_texts(
    connection: &Connection,
    objects: &[&Dependency],
) -> Result<Vec<RelationText>> {
    // With this search_path, the server writes each name with its schema.
    let [oids, _] = format_oids(objects);
    let statements = format!(
        "SAVEPOINT views; SET LOCAL search_path = pg_catalog, pg_temp;
         SELECT oid, oid::regclass, quote_ident(relname), pg_get_viewdef(oid) FROM pg_class WHERE oid = ANY ('{oids}') ORDER BY oid::regclass::text;
         ROLLBACK TO views"
    );
    let mut relations = Vec::new();
    for row in connection.run_statements(&statements, READ_TIMEOUT).await? {
        let [oid, qualified_name, name] = [0, 1, 2].map(|index| row.get(index).unwrap_or_default());
        relations.push(RelationText {
            oid: oid.parse()?,
            qualified_name: qualified_name.into(),
            name: name.into(),
            query: row.get(3).map(|text| text.trim_end_matches(';').into()),
        });
    }
    Ok(relations)
}

/// Returns those of `views` that have one of `oids`, or read such a view.
pub fn list_readers(mut views: Vec<RelationText>, mut oids: BTreeSet<u32>) -> Vec<RelationText> {
    let is_reader = |view: &RelationText, other: &RelationText| {
        (TOKEN.find_iter(view.query.as_deref().unwrap_or_default()))
            .any(|token| token.as_str() == other.qualified_name)
    };
    let mut pending = Vec::from_iter(views.iter().filter(|view| oids.contains(&view.oid)));
    while let Some(other) = pending.pop() {
        pending
            .extend((views.iter()).filter(|view| is_reader(view, other) && oids.insert(view.oid)));
    }
    views.retain(|view| oids.contains(&view.oid));
    views
}

/// Returns a hash of a query that stays the same if a later server omits the qualifiers of columns, as version 16 does.
pub fn compute_text_hash(query: &str) -> String {
    let pattern = Regex::new(r#"(?:"[^"]*"|[a-z_][\w$]*)\.|["\s]"#).expect("the pattern is valid");
    format!(
        "{:016x}",
        xxh3_64(pattern.replace_all(query, "").as_bytes())
    )
}

/// Returns a subquery for `qualified_name` in which a `WITH` query replaces each of `relations`: a view's `query`, or
/// the result of `format_table_query`.
pub fn format_subquery(
    relations: &[RelationText],
    qualified_name: &str,
    format_table_query: impl Fn(&RelationText) -> String,
) -> String {
    let [clause, name] = format_with_clause(relations, qualified_name, format_table_query);
    format!("({clause} TABLE {name})")
}

/// Returns the `WITH` clause of [`format_subquery`], and the name that `qualified_name` has under it.
pub fn format_with_clause(
    relations: &[RelationText],
    qualified_name: &str,
    format_table_query: impl Fn(&RelationText) -> String,
) -> [String; 2] {
    // Each query has a name of its own, since two relations, or one and a view's `WITH` query, can share one.
    let format_name = |index: usize| format!("\"bulwark relation {index}\"");
    let find_index =
        |name: &str| (relations.iter()).position(|relation| relation.qualified_name == name);
    let rename_relations = |text: &str| {
        let starts = list_from_item_starts(text);
        let rename_relation = |captures: &Captures| {
            let token = captures.get_match();
            let after = &text[token.end()..];
            // A column, a type or a function can have the relation's name.
            let index = find_index(token.as_str())
                .filter(|_| starts.contains(&token.start()) && !after.starts_with('('));
            // The server writes keywords in uppercase.
            let has_alias = matches!(after.as_bytes(), [b' ', b'a'..=b'z' | b'_' | b'"', ..]);
            match index {
                None => token.as_str().to_owned(),
                Some(index) if has_alias => format_name(index),
                Some(index) => format!("{} {}", format_name(index), relations[index].name),
            }
        };
        TOKEN.replace_all(text, rename_relation).into_owned()
    };
    let queries = relations.iter().enumerate().map(|(index, relation)| {
        let query = (relation.query.as_deref())
            .map_or_else(|| format_table_query(relation), rename_relations);
        format!("{} AS NOT MATERIALIZED ({query})", format_name(index))
    });
    // With `RECURSIVE`, the queries can be in any order.
    let queries = Vec::from_iter(queries).join(", ");
    let name = find_index(qualified_name).map_or(qualified_name.to_owned(), format_name);
    [format!("WITH RECURSIVE {queries}"), name]
}

/// The last clause of a query that has begun within one pair of parentheses.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Clause {
    Select,
    From,
    Other,
}

/// Returns the offsets at which an item of a `FROM` clause starts in the result of `pg_get_viewdef`. That has each join
/// condition, and each expression with the keyword `FROM`, in parentheses.
fn list_from_item_starts(text: &str) -> BTreeSet<usize> {
    let (mut starts, mut outer_clauses) = (BTreeSet::new(), Vec::new());
    let (mut clause, mut previous, mut end) = (Clause::Other, "", 0);
    for token in TOKEN.find_iter(text) {
        let is_start = clause == Clause::From
            && (matches!(previous, "FROM" | "JOIN" | "ONLY" | "(")
                || text[end..token.start()].contains(','));
        if is_start {
            starts.insert(token.start());
        }
        clause = match token.as_str() {
            "(" => {
                outer_clauses.push(clause);
                if is_start {
                    Clause::From
                } else {
                    Clause::Other
                }
            }
            ")" => outer_clauses.pop().unwrap_or(Clause::Other),
            "SELECT" => Clause::Select,
            "FROM" if clause == Clause::Select => Clause::From,
            "WHERE" | "GROUP" | "ORDER" | "WINDOW" | "VALUES" | "UNION" | "EXCEPT"
            | "INTERSECT"
                if clause == Clause::From =>
            {
                Clause::Other
            }
            _ => clause,
        };
        (previous, end) = (token.as_str(), token.end());
    }
    starts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_relations_start_an_item_of_a_from_clause() {
        let text = "SELECT a.c, EXTRACT(year FROM a.c), (SELECT a.c FROM a.r1) FROM ((a.r2 a(x, y) JOIN ONLY a.r3 ON ((a.c = f(a.c, a.c))))
            LEFT JOIN (WITH w AS (SELECT a.c FROM a.r4), v AS (VALUES (a.c), (a.c)) SELECT a.c, a.c FROM w, a.r5) s USING (c)), a.r6,
            LATERAL unnest(a.c) WITH ORDINALITY u(c, n), a.r7, (VALUES (a.c), (a.c)) v WHERE (a.c IS DISTINCT FROM a.c) GROUP BY a.c, a.c
            UNION SELECT a.c FROM a.r8 ORDER BY a.c, a.c";
        let names = (list_from_item_starts(text).into_iter())
            .filter_map(|start| text[start..].strip_prefix("a.")?.get(..2));
        assert_eq!(Vec::from_iter(names).join(" "), "r1 r2 r3 r4 r5 r6 r7 r8");
    }

    #[test]
    fn hash_of_a_view_survives_an_upgrade_of_the_server() {
        let hash = compute_text_hash(
            r#"SELECT loans.id, "Fees".fee FROM public.loans WHERE (loans.rate > 1.5)"#,
        );
        assert_eq!(
            hash,
            compute_text_hash("SELECT id,\n  fee FROM public.loans WHERE (rate > 1.5)")
        );
        assert_ne!(
            hash,
            compute_text_hash("SELECT id, fee FROM public.loans WHERE (rate > 2.5)")
        );
    }
}
