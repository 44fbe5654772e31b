//! Reads the functions and views that the query names, since a plan omits the calls that the planner evaluates.

use std::{borrow::Cow, collections::BTreeSet, sync::LazyLock};

use anyhow::{Context, Result};
use regex::Regex;
use serde::Deserialize;
use tokio_postgres::types::Type;

use super::{
    super::{parameters::remove_comments, transaction::Transaction},
    PlanNode, UNION, list_constants,
};

/// Lists the aggregates and the bank's functions among `$1`, and its relations among `$2`. Only a
/// locked view has a source, since any other is not the one that the name means. The catalog
/// functions return NULL for an object that was dropped after the statement's snapshot.
const DEFINITIONS_QUERY: &str = "
    SELECT coalesce(json_agg(definitions), '[]') FROM (
        SELECT proname AS name, proretset AS returns_set, provolatile = 'i' AS is_immutable,
            pronamespace::regnamespace::text AS schema,
            coalesce(pg_function_is_visible(pg_proc.oid), false) AS is_visible,
            EXISTS (
                SELECT FROM pg_proc AS other
                WHERE other.proname = pg_proc.proname AND other.pronamespace = 'pg_catalog'::regnamespace
            ) AS has_built_in_name,
            prosecdef OR concat(proconfig, prosrc) ~* 'search_path|set .*schema' AS can_change_search_path,
            CASE WHEN prokind = 'a' THEN 'aggregate' WHEN lanname IN ('c', 'internal') THEN 'compiled'
                WHEN lanname IN ('sql', 'plpgsql') THEN 'sql' ELSE 'script' END AS kind,
            CASE WHEN lanname NOT IN ('sql', 'plpgsql') THEN ''
                WHEN prosrc = '' THEN coalesce(pg_get_functiondef(pg_proc.oid), '') ELSE prosrc END AS source
        FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
        WHERE proname = ANY($1::name[]) AND (prokind = 'a' OR pronamespace <> 'pg_catalog'::regnamespace)
        UNION ALL
        SELECT relname, false, false, relnamespace::regnamespace::text,
            coalesce(pg_table_is_visible(oid), false), false, false, 'relation',
            CASE WHEN relkind = 'v' AND oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())
                THEN pg_get_viewdef(oid) ELSE '' END
        FROM pg_class WHERE relname = ANY($2::name[]) AND relkind IN ('r', 'p', 'm', 'f', 'v')
            AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
    ) AS definitions";

const IDENTIFIER: &str = r#"(?:"[^"]+"|[\w$]+)"#;

static CALL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(&format!(r"({IDENTIFIER})\s*\(")).expect("the pattern is valid"));

/// Matches up to a `FROM` that separates two operands, as in `extract(year FROM maturity)`.
static OPERAND_FROM: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?ix) \b (?: (?:extract|overlay|substring|trim) \s* \( (?:[^()']|'[^']*')*?
        | is \s+ (?:not\s+)? distinct \s+ ) \bfrom\b";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A plan has such a constant in other units than its source, as `'700 days'` for `'100 weeks'`.
static INTERVAL_CONSTANT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"'[^']*'::interval\b").expect("the pattern is valid"));

static FROM_CLAUSE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?is)\b(?:from|table)\b.*").expect("the pattern is valid"));

/// Matches up to each position of a [`FROM_CLAUSE`] at which a relation can be named.
static FROM_ITEM_START: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)(?:\b(?:from|join|table|only)\b|,)[\s(]*").expect("the pattern is valid")
});

static QUALIFIED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(&format!(r"^(?:{IDENTIFIER}\s*\.\s*)*({IDENTIFIER})")).expect("the pattern is valid")
});

/// PL/pgSQL's keyword for a statement that is built at run time.
static EXECUTE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)\bexecute\b").expect("the pattern is valid"));

/// The keywords other than `UNION` with which a query returns equal rows once.
static MERGING_KEYWORD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)\b(?:distinct|except|group|intersect)\b").expect("the pattern is valid")
});

static QUOTED_TEXT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"'[^']*'|"[^"]*""#).expect("the pattern is valid"));

/// A backslash or a dollar quote, after which a quote need not delimit a string.
static QUOTE_ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\\|\$\w*\$").expect("the pattern is valid"));

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Relation,
    Aggregate,
    /// A function in C, as those of extensions are.
    Compiled,
    /// A function in SQL or PL/pgSQL.
    Sql,
    /// A function in any other language.
    Script,
}

#[derive(Deserialize)]
struct Definition {
    name: String,
    kind: Kind,
    returns_set: bool,
    /// The server does not enforce it.
    is_immutable: bool,
    schema: String,
    /// Whether the name without the schema can mean this definition.
    is_visible: bool,
    has_built_in_name: bool,
    /// `SECURITY DEFINER` changes the schema `$user`.
    can_change_search_path: bool,
    source: String,
}

/// The names that may be those of functions and relations.
#[derive(Default)]
struct References {
    functions: BTreeSet<String>,
    relations: BTreeSet<String>,
}

impl References {
    fn parse_source(source: &str) -> Self {
        let parse_name = |captures: regex::Captures| match captures[1].strip_prefix('"') {
            Some(quoted) => quoted.trim_end_matches('"').to_owned(),
            None => captures[1].to_ascii_lowercase(),
        };
        let text = OPERAND_FROM.replace_all(source, " ");
        let clause = FROM_CLAUSE.find(&text).map_or("", |found| found.as_str());
        Self {
            functions: CALL.captures_iter(source).map(parse_name).collect(),
            relations: (FROM_ITEM_START.find_iter(clause))
                .filter_map(|start| QUALIFIED_NAME.captures(&clause[start.end()..]))
                .map(parse_name)
                .collect(),
        }
    }

    fn contains(&self, definition: &Definition) -> bool {
        match definition.kind {
            Kind::Relation => self.relations.contains(&definition.name),
            _ => self.functions.contains(&definition.name),
        }
    }

    /// Adds the names of `other`, and returns those that are new.
    fn merge_names(&mut self, mut other: Self) -> Self {
        (other.functions).retain(|name| self.functions.insert(name.clone()));
        (other.relations).retain(|name| self.relations.insert(name.clone()));
        other
    }
}

/// The query, and all that it or its plans name, directly or not.
pub(super) struct Definitions {
    query: String,
    definitions: Vec<Definition>,
}

impl Definitions {
    pub(super) async fn fetch(
        transaction: &Transaction,
        query: &str,
        plans: &[PlanNode],
    ) -> Result<Self> {
        let query = remove_comments(query);
        let mut references = References::parse_source(&query);
        (references.functions).extend(list_planned_calls(plans).map(str::to_owned));
        let (mut requested, mut definitions) = (References::default(), Vec::new());
        loop {
            let new = requested.merge_names(std::mem::take(&mut references));
            if new.functions.is_empty() && new.relations.is_empty() {
                return Ok(Self { query, definitions });
            }
            let parameters = [new.functions, new.relations]
                .map(|names| (Vec::from_iter(names), Type::TEXT_ARRAY));
            let rows = transaction
                .run_statement(DEFINITIONS_QUERY, &parameters)
                .await;
            let rows = rows.context("cannot list the functions and views of the query")?;
            let json = rows
                .first()
                .context("the server returned no row")?
                .try_get(0)?;
            // A parser's error could quote a function's source.
            let found = serde_json::from_value::<Vec<Definition>>(json).ok();
            for mut definition in found.context("cannot parse the list of functions and views")? {
                definition.source = remove_comments(&definition.source);
                references.merge_names(References::parse_source(&definition.source));
                definitions.push(definition);
            }
        }
    }

    /// Returns the text of the query, and of its views and functions.
    pub(super) fn list_sources(&self) -> impl Iterator<Item = &str> {
        let sources = self.definitions.iter().map(|found| found.source.as_str());
        sources.chain([self.query.as_str()])
    }

    /// Returns the sources with empty strings and quoted names. One with a [`QUOTE_ESCAPE`] is unchanged.
    fn list_unquoted_sources(&self) -> impl Iterator<Item = Cow<'_, str>> {
        (self.list_sources()).map(|source| match QUOTE_ESCAPE.is_match(source) {
            true => Cow::Borrowed(source),
            false => QUOTED_TEXT.replace_all(source, "''"),
        })
    }

    /// Returns whether a source has a `UNION` without `ALL`.
    pub(super) fn has_distinct_union(&self) -> bool {
        (self.list_unquoted_sources())
            .any(|source| (UNION.captures_iter(&source)).any(|captures| captures.get(1).is_none()))
    }

    /// Returns whether a source can have a clause that returns equal rows once.
    pub(super) fn has_merging_clause(&self) -> bool {
        self.has_distinct_union()
            || (self.list_unquoted_sources()).any(|source| MERGING_KEYWORD.is_match(&source))
    }

    /// Returns whether a plan's `expression` has a constant that no source has. The planner has then
    /// computed it, as from `md5($1)`.
    pub(super) fn has_computed_constant(&self, expression: &str) -> bool {
        list_constants(&INTERVAL_CONSTANT.replace_all(expression, ""))
            .flat_map(|constant| constant.split(|c: char| !c.is_alphanumeric()))
            .map(|word| word.trim_start_matches('0'))
            .any(|word| !self.list_sources().any(|source| source.contains(word)))
    }

    /// Returns whether another source than its own names `definition` with its schema.
    fn has_qualified_reference(&self, definition: &Definition) -> bool {
        let normalize = |text: &str| {
            text.replace(|c: char| c == '"' || c.is_whitespace(), "")
                .to_lowercase()
        };
        let name = normalize(&format!("{}.{}", definition.schema, definition.name));
        (self.list_sources())
            .any(|source| source != definition.source && normalize(source).contains(&name))
    }

    /// Returns whether a source's name can mean `relation`, and not only one in another schema.
    fn can_resolve_to(&self, relation: &Definition) -> bool {
        relation.is_visible
            || self.has_qualified_reference(relation)
            || (self.definitions.iter()).any(|found| found.can_change_search_path)
    }

    pub(super) fn is_aggregate(&self, name: &str) -> bool {
        (self.definitions.iter()).any(|found| found.kind == Kind::Aggregate && found.name == name)
    }

    /// Returns the name of a function that can read the bank's tables in a way that `plans` do not show.
    pub(super) fn find_opaque_function(&self, plans: &[PlanNode]) -> Option<&str> {
        let nodes = plans.iter().flat_map(PlanNode::list_nodes);
        let output_names = BTreeSet::from_iter(nodes.flat_map(PlanNode::list_functions));
        let planned_names = BTreeSet::from_iter(list_planned_calls(plans));
        let is_opaque = |function: &&Definition| {
            let is_qualified = self.has_qualified_reference(function);
            if !(is_qualified || function.is_visible) {
                return false;
            }
            let is_scalar_constant = function.is_immutable && !function.returns_set;
            // A plan does not show which of the overloads of a built-in function it calls.
            let can_give_amounts = output_names.contains(&*function.name)
                && (is_qualified || !function.has_built_in_name)
                && (function.returns_set
                    || (!function.is_immutable
                        && matches!(function.kind, Kind::Sql | Kind::Script)));
            // Any other function that no plan calls was inlined, or belongs to an unused column of a view.
            let is_called = planned_names.contains(&*function.name) || is_scalar_constant;
            can_give_amounts
                || (is_called && self.can_read_relation(function, &mut BTreeSet::new()))
        };
        let mut functions = (self.definitions.iter()).filter(|found| found.kind != Kind::Relation);
        functions.find(is_opaque).map(|function| &*function.name)
    }

    /// `visited` has the indexes of the definitions that need no further search.
    fn can_read_relation(&self, definition: &Definition, visited: &mut BTreeSet<usize>) -> bool {
        let references = References::parse_source(&definition.source);
        definition.kind == Kind::Script
            || (definition.kind == Kind::Relation && self.can_resolve_to(definition))
            || EXECUTE.is_match(&definition.source)
            || self.definitions.iter().enumerate().any(|(index, other)| {
                references.contains(other)
                    && visited.insert(index)
                    && self.can_read_relation(other, visited)
            })
    }
}

fn list_planned_calls(plans: &[PlanNode]) -> impl Iterator<Item = &str> {
    (plans.iter().flat_map(PlanNode::list_nodes))
        .flat_map(|node| node.list_functions().chain(node.list_condition_functions()))
}
