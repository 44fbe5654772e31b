//! A view that reads the clock, a session or a catalog changes without firing a trigger.
//!
//! Invariant: a followed relation is a function of its tables' rows and of what the fingerprint covers.
//! Every object, expression, type and setting must be known to be so; an unknown one refuses the relation.

use anyhow::{Context, Result, bail, ensure};

use super::{
    catalog::{Dependency, UsedColumn, format_array, format_oids},
    connection::Connection,
    definitions::{Definitions, FUNCTION_FIELDS, VirtualColumn},
    layout::Layout,
    node_tree::Node,
};

/// Each depends only on its children and on the function that it names.
const DETERMINISTIC_NODES: &str = "AGGREF ALIAS ARRAYCOERCEEXPR ARRAYEXPR BOOLEANTEST BOOLEXPR CASEEXPR CASETESTEXPR CASEWHEN \
    COALESCEEXPR COERCETODOMAIN COLLATEEXPR COMMONTABLEEXPR CONST CONVERTROWTYPEEXPR DISTINCTEXPR FIELDSELECT FROMEXPR FUNCEXPR \
    GROUPINGFUNC GROUPINGSET JOINEXPR MINMAXEXPR NAMEDARGEXPR NULLIFEXPR NULLTEST OPEXPR PARAM QUERY RANGETBLFUNCTION RANGETBLREF \
    RELABELTYPE ROWEXPR RTEPERMISSIONINFO SCALARARRAYOPEXPR SETOPERATIONSTMT SORTGROUPCLAUSE SUBLINK SUBSCRIPTINGREF TARGETENTRY \
    WINDOWCLAUSE WINDOWFUNC";
/// These are `STABLE` only because of the settings and the enum labels that the fingerprint covers.
const SETTING_DEPENDENT_FUNCTIONS: &str = "anytextcat array_to_string cash_in concat concat_ws date date_part date_trunc enum_in \
    extract format money numeric textanycat timestamp timestamptz timestamptz_mi_interval timestamptz_pl_interval to_char to_date \
    to_json to_jsonb to_number to_timestamp";
/// No result of an SQL body depends on these, nor on a planner's setting whose name starts with `enable_`.
const NEUTRAL_SETTINGS: &str =
    "jit max_parallel_workers_per_gather plan_cache_mode random_page_cost search_path work_mem";
/// A function's own value of one of these is in the fingerprint. So is the date, but only in the agent's time zone.
const FORMAT_SETTINGS: &str =
    "datestyle extra_float_digits intervalstyle lc_monetary lc_numeric lc_time";
/// `SVFOP_CURRENT_DATE`.
const CURRENT_DATE_OPERATION: u32 = 0;

/// Returns the virtual columns that the relation can read: by one of `used_columns`, or as part of a row.
pub fn list_used_virtual_columns<'a>(
    layout: &'a Layout,
    used_columns: &[UsedColumn],
) -> Vec<&'a VirtualColumn> {
    let definitions = &layout.definitions;
    let is_used = |column: &VirtualColumn, root_oid: u32| {
        root_oid == layout.relation.oid
            || (definitions.types.values()).any(|data_type| data_type.relation_oid == root_oid)
            || (used_columns.iter())
                .any(|used| used.table_oid == root_oid && used.name == column.name)
    };
    (definitions.virtual_columns.iter())
        .filter(|column| {
            (layout.dependencies.iter())
                .any(|table| table.oid == column.relation_oid && is_used(column, table.root_oid))
        })
        .collect()
}

/// Fails unless the relation is deterministic within a day. Returns whether it reads `current_date`.
pub async fn check_determinism(
    connection: &Connection,
    layout: &Layout,
    virtual_columns: &[&VirtualColumn],
) -> Result<bool> {
    let (definitions, dependencies) = (&layout.definitions, &layout.dependencies);
    let mut expressions = Vec::new();
    for object in dependencies {
        let key = (object.kind.is_function(), object.oid);
        expressions.extend(
            definitions
                .trees
                .get(&key)
                .map(|tree| (object.to_string(), tree)),
        );
        if let Some(tree) = find_used_defaults(definitions, object) {
            expressions.push((format!("a default argument of {object}"), tree));
        }
    }
    for column in virtual_columns {
        expressions.push((
            format!("the generated column {}", column.name),
            &column.expression,
        ));
    }
    let mut reads_date = false;
    for (name, tree) in expressions {
        for node in tree.list_structures() {
            check_node(definitions, dependencies, node).with_context(|| name.clone())?;
            reads_date |= node.kind == "SQLVALUEFUNCTION";
        }
    }
    for function in dependencies
        .iter()
        .filter(|object| object.kind.is_function())
    {
        check_attributes(definitions, function, reads_date)
            .with_context(|| function.to_string())?;
    }
    let [relations, functions] = format_oids(&Vec::from_iter(dependencies));
    let types = format_array(definitions.types.keys());
    let query = include_str!("sql/unrecognized_objects.sql");
    if let [object, ..] = &connection
        .query_rows(query, &[&relations, &functions, &types])
        .await?[..]
    {
        bail!(
            "it depends on the {}, whose changes the agent cannot see",
            object.try_get::<_, &str>(0)?
        );
    }
    Ok(reads_date)
}

/// Returns the default arguments of `object` if a call omits one. The caller's definition does not have them.
fn find_used_defaults<'a>(definitions: &'a Definitions, object: &Dependency) -> Option<&'a Node> {
    let (argument_count, tree) = definitions.default_arguments.get(&object.oid)?;
    let omits_argument = |node: &Node| {
        (FUNCTION_FIELDS.iter()).any(|name| node.parse_field(name).ok() == Some(object.oid))
            && node.get_list("args").map_or(0, <[_]>::len) < *argument_count
    };
    (object.kind.is_function() && definitions.list_nodes().any(omits_argument)).then_some(tree)
}

/// Checks the `SET` clauses and the volatility that `object` declares.
fn check_attributes(
    definitions: &Definitions,
    object: &Dependency,
    reads_date: bool,
) -> Result<()> {
    let function = (definitions.functions.get(&object.oid)).context("it is an unknown function")?;
    for name in &function.setting_names {
        let mut known_names = NEUTRAL_SETTINGS
            .split(' ')
            .chain(FORMAT_SETTINGS.split(' '));
        ensure!(
            known_names.any(|known| known == name)
                || name.starts_with("enable_")
                || (name == "timezone" && !reads_date),
            "it sets {name}; remove that clause, and if necessary set the value for the agent's role"
        );
    }
    // A connection keeps the result of an immutable call in its plans.
    let is_variable = |node: &Node| {
        let calls_stable_body = |name: &&str| {
            node.parse_field(name).is_ok_and(|oid| {
                definitions.trees.contains_key(&(true, oid))
                    && (definitions.functions.get(&oid)).is_none_or(|callee| !callee.is_immutable)
            })
        };
        node.kind == "SQLVALUEFUNCTION"
            || matches!(node.parse_field::<u32>("relid"), Ok(1..))
            || FUNCTION_FIELDS.iter().any(calls_stable_body)
    };
    let mut nodes =
        (definitions.trees.get(&(true, object.oid)).into_iter()).flat_map(Node::list_structures);
    ensure!(
        !(function.is_immutable && nodes.any(is_variable)),
        "it is declared IMMUTABLE, but reads a table, the date or a function that is not; declare it STABLE"
    );
    Ok(())
}

fn check_node(definitions: &Definitions, dependencies: &[Dependency], node: &Node) -> Result<()> {
    match node.kind.as_str() {
        "SQLVALUEFUNCTION" => ensure!(
            node.parse_field::<u32>("op")? == CURRENT_DATE_OPERATION,
            "it reads the time or the session"
        ),
        "VAR" => ensure!(
            node.parse_field::<i16>("varattno")? >= 0,
            "it reads a system column"
        ),
        // The text 'today' is a valid date.
        "COERCEVIAIO" => {
            let data_type = (definitions.types.get(&node.parse_field("resulttype")?))
                .context("it has a cast to an unknown type")?;
            check_function(definitions, data_type.input_function_oid)?;
        }
        "RANGETBLENTRY" => {
            if let Ok(oid @ 1..) = node.parse_field::<u32>("relid") {
                ensure!(
                    (dependencies.iter())
                        .any(|object| object.oid == oid && !object.kind.is_function()),
                    "it reads a system catalog or a sequence"
                );
            }
        }
        kind if DETERMINISTIC_NODES.split(' ').any(|known| known == kind) => {}
        kind => bail!("it has the unsupported construct {kind}"),
    }
    (node.fields.iter())
        .filter(|(name, _)| FUNCTION_FIELDS.contains(&name.as_str()))
        .try_for_each(|(name, _)| check_function(definitions, node.parse_field(name)?))
}

/// A function with an SQL body is a dependency, so its body is checked, whatever volatility it declares.
fn check_function(definitions: &Definitions, oid: u32) -> Result<()> {
    let function = definitions
        .functions
        .get(&oid)
        .context("it calls an unknown function")?;
    ensure!(
        function.is_immutable
            || definitions.trees.contains_key(&(true, oid))
            || definitions
                .get_builtin_name(oid)
                .is_some_and(depends_only_on_settings),
        "it calls {}, which is not immutable",
        function.name
    );
    Ok(())
}

fn depends_only_on_settings(name: &str) -> bool {
    SETTING_DEPENDENT_FUNCTIONS
        .split(' ')
        .any(|known| known == name)
        || matches!(
            Vec::from_iter(name.split('_'))[..],
            [
                "date" | "timestamp" | "timestamptz",
                "eq" | "ne" | "lt" | "le" | "gt" | "ge",
                _
            ]
        )
}
