//! A view that reads the clock, a session or a catalog changes without firing a trigger.
//!
//! Invariant: a followed relation is a function of its tables' rows and of what the fingerprint covers.
//! Every node and function must be known to be so; an unknown one refuses the relation.

use anyhow::{Context, Result, bail, ensure};

use super::{
    catalog::Dependency,
    definitions::{Definitions, FUNCTION_FIELDS},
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
/// `SVFOP_CURRENT_DATE`.
const CURRENT_DATE_OPERATION: u32 = 0;

/// Fails unless all `dependencies` are deterministic within a day. Returns whether one reads `current_date`.
pub fn check_determinism(definitions: &Definitions, dependencies: &[Dependency]) -> Result<bool> {
    let mut reads_date = false;
    for object in dependencies {
        let tree = definitions
            .trees
            .get(&(object.kind.is_function(), object.oid));
        for node in tree.into_iter().flat_map(Node::list_structures) {
            check_node(definitions, dependencies, node).with_context(|| object.to_string())?;
            reads_date |= node.kind == "SQLVALUEFUNCTION";
        }
    }
    Ok(reads_date)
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
