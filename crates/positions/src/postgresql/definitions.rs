//! The stored definitions of the followed views and functions, with the catalog entries that they refer to.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;

use super::{
    catalog::{Dependency, format_array, format_oids},
    connection::Connection,
    node_tree::Node,
};

/// The fields of a node that have the OID of a function that it calls.
pub const FUNCTION_FIELDS: [&str; 4] = ["funcid", "opfuncid", "aggfnoid", "winfnoid"];
/// The fields of a node that have the type of its value.
pub const TYPE_FIELDS: [&str; 12] = [
    "vartype",
    "consttype",
    "paramtype",
    "resulttype",
    "funcresulttype",
    "opresulttype",
    "aggtype",
    "wintype",
    "casetype",
    "coalescetype",
    "row_typeid",
    "colTypes",
];

const TREE_QUERY: &str = "
    SELECT false, ev_class, ev_action::text FROM pg_rewrite WHERE ev_class = ANY ($1::oid[]) AND ev_type = '1'
    UNION ALL
    SELECT true, oid, prosqlbody::text FROM pg_proc WHERE oid = ANY ($2::oid[]) AND prosqlbody IS NOT NULL";
/// A virtual generated column is NULL in a trigger.
const COLUMN_QUERY: &str = "
    SELECT attrelid, attnum, quote_ident(attname), atttypid, attcollation FROM pg_attribute
    WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'";
const VIRTUAL_COLUMN_QUERY: &str = "
    SELECT attrelid, attnum, attname::text, adbin::text FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = ANY ($1::oid[]) AND attgenerated = 'v'";
const DEFAULT_ARGUMENT_QUERY: &str = "
    SELECT oid, pronargs::int, proargdefaults::text FROM pg_proc WHERE oid = ANY ($1::oid[]) AND proargdefaults IS NOT NULL";
const FUNCTION_QUERY: &str = "
    SELECT oid, format('%s.%s', pronamespace::regnamespace, proname), provolatile = 'i',
        ARRAY(SELECT lower(split_part(setting, '=', 1)) FROM unnest(proconfig) AS setting)
    FROM pg_proc WHERE oid = ANY ($1::oid[] || $2::oid[] || ARRAY(SELECT typinput::oid FROM pg_type WHERE oid = ANY ($3::oid[])))";
/// Includes the types of which those consist. A domain has the output function of its base type.
const TYPE_QUERY: &str = "
    WITH RECURSIVE types (id) AS (
        SELECT unnest($1::oid[])
        UNION
        SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid))
        FROM types JOIN pg_type ON oid = id)
    SELECT oid, typinput::oid, typoutput::text, typrelid
    FROM types JOIN pg_type ON oid = id";
const COLLATION_QUERY: &str = "SELECT oid FROM pg_collation WHERE NOT collisdeterministic";

pub struct StoredColumn {
    pub relation_oid: u32,
    pub number: i16,
    /// Quoted for SQL.
    pub name: String,
    pub type_oid: u32,
    pub collation_oid: u32,
}

pub struct Function {
    /// With its schema.
    pub name: String,
    pub is_immutable: bool,
    /// The names in its `SET` clauses, in lowercase.
    pub setting_names: Vec<String>,
}

/// A generated column whose expression runs when it is read.
pub struct VirtualColumn {
    pub relation_oid: u32,
    pub number: i16,
    pub name: String,
    pub expression: Node,
}

pub struct DataType {
    pub input_function_oid: u32,
    pub output_function: String,
    /// Of a row type, and otherwise 0.
    pub relation_oid: u32,
}

#[derive(Default)]
pub struct Definitions {
    /// By whether the object is a function, and by its OID.
    pub trees: HashMap<(bool, u32), Node>,
    /// By the function's OID, its number of arguments and the expressions of those that a call can omit.
    pub default_arguments: HashMap<u32, (usize, Node)>,
    pub columns: Vec<StoredColumn>,
    pub virtual_columns: Vec<VirtualColumn>,
    pub functions: HashMap<u32, Function>,
    pub types: HashMap<u32, DataType>,
    pub nondeterministic_collation_oids: Vec<u32>,
}

impl Definitions {
    pub async fn read(connection: &Connection, objects: &[&Dependency]) -> Result<Self> {
        let [relations, functions] = format_oids(objects);
        let root_oids = format_array(BTreeSet::from_iter(
            objects.iter().map(|object| object.root_oid),
        ));
        let mut definitions = Self::default();
        for row in connection
            .query_rows(TREE_QUERY, &[&relations, &functions])
            .await?
        {
            let tree = Node::parse(row.try_get(2)?)?;
            definitions
                .trees
                .insert((row.try_get(0)?, row.try_get(1)?), tree);
        }
        for row in connection.query_rows(COLUMN_QUERY, &[&root_oids]).await? {
            definitions.columns.push(StoredColumn {
                relation_oid: row.try_get(0)?,
                number: row.try_get(1)?,
                name: row.try_get(2)?,
                type_oid: row.try_get(3)?,
                collation_oid: row.try_get(4)?,
            });
        }
        for row in connection
            .query_rows(VIRTUAL_COLUMN_QUERY, &[&relations])
            .await?
        {
            definitions.virtual_columns.push(VirtualColumn {
                relation_oid: row.try_get(0)?,
                number: row.try_get(1)?,
                name: row.try_get(2)?,
                expression: Node::parse(row.try_get(3)?)?,
            });
        }
        for row in connection
            .query_rows(DEFAULT_ARGUMENT_QUERY, &[&functions])
            .await?
        {
            let argument_count = row.try_get::<_, i32>(1)?.try_into()?;
            let expressions = Node::parse(row.try_get(2)?)?;
            (definitions.default_arguments).insert(row.try_get(0)?, (argument_count, expressions));
        }
        let called_functions = definitions.format_oids(&FUNCTION_FIELDS);
        let types = definitions.format_oids(&TYPE_FIELDS);
        for row in connection
            .query_rows(FUNCTION_QUERY, &[&functions, &called_functions, &types])
            .await?
        {
            let function = Function {
                name: row.try_get(1)?,
                is_immutable: row.try_get(2)?,
                setting_names: row.try_get(3)?,
            };
            definitions.functions.insert(row.try_get(0)?, function);
        }
        for row in connection.query_rows(TYPE_QUERY, &[&types]).await? {
            let data_type = DataType {
                input_function_oid: row.try_get(1)?,
                output_function: row.try_get(2)?,
                relation_oid: row.try_get(3)?,
            };
            definitions.types.insert(row.try_get(0)?, data_type);
        }
        for row in connection.query_rows(COLLATION_QUERY, &[]).await? {
            definitions
                .nondeterministic_collation_oids
                .push(row.try_get(0)?);
        }
        Ok(definitions)
    }

    /// Returns the structures of every expression that can run when a relation is read.
    pub fn list_nodes(&self) -> impl Iterator<Item = &Node> {
        (self.trees.values())
            .chain(self.default_arguments.values().map(|(_, tree)| tree))
            .chain(self.virtual_columns.iter().map(|column| &column.expression))
            .flat_map(Node::list_structures)
    }

    /// Returns an SQL array of the OIDs in all fields with one of `field_names`.
    fn format_oids(&self, field_names: &[&str]) -> String {
        format_array(self.list_oids(field_names))
    }

    /// Returns the OIDs in all fields with one of `field_names`.
    pub fn list_oids(&self, field_names: &[&str]) -> BTreeSet<u32> {
        let oids = (self.list_nodes())
            .flat_map(|node| &node.fields)
            .filter(|(name, _)| field_names.contains(&name.as_str()))
            .flat_map(|(_, value)| value.items.iter().chain([value]))
            .filter_map(|value| value.text.parse::<u32>().ok());
        BTreeSet::from_iter(oids)
    }

    /// Returns the name of a function of `pg_catalog`.
    pub fn get_builtin_name(&self, function_oid: u32) -> Option<&str> {
        self.functions
            .get(&function_oid)?
            .name
            .strip_prefix("pg_catalog.")
    }
}
