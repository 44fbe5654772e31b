//! The stored definitions of the followed views and functions, with the catalog entries that they refer to.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;

use super::{
    catalog::{Dependency, format_array},
    connection::Connection,
    node_tree::Node,
};

/// The fields of a node that have the OID of a function that it calls.
pub const FUNCTION_FIELDS: [&str; 4] = ["funcid", "opfuncid", "aggfnoid", "winfnoid"];
const TYPE_FIELDS: [&str; 6] = [
    "vartype",
    "consttype",
    "resulttype",
    "funcresulttype",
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
const FUNCTION_QUERY: &str = "
    SELECT oid, format('%s.%s', pronamespace::regnamespace, proname), provolatile = 'i' FROM pg_proc
    WHERE oid = ANY ($1::oid[] || ARRAY(SELECT typinput::oid FROM pg_type WHERE oid = ANY ($2::oid[])))";
/// Includes the types of which those consist. A domain has the output function of its base type.
const TYPE_QUERY: &str = "
    WITH RECURSIVE types (id) AS (
        SELECT unnest($1::oid[])
        UNION
        SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid))
        FROM types JOIN pg_type ON oid = id)
    SELECT oid, typinput::oid, typoutput::text, CASE typtype WHEN 'e' THEN oid WHEN 'c' THEN typrelid END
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
}

pub struct DataType {
    pub input_function_oid: u32,
    pub output_function: String,
}

#[derive(Default)]
pub struct Definitions {
    /// By whether the object is a function, and by its OID.
    pub trees: HashMap<(bool, u32), Node>,
    pub columns: Vec<StoredColumn>,
    pub functions: HashMap<u32, Function>,
    pub types: HashMap<u32, DataType>,
    /// The enum types, and the relations of the composite types. DDL on them changes the text of stored values.
    pub alterable_type_oids: BTreeSet<u32>,
    pub nondeterministic_collation_oids: Vec<u32>,
}

impl Definitions {
    pub async fn read(connection: &Connection, objects: &[&Dependency]) -> Result<Self> {
        let [relations, functions] = [false, true].map(|is_function| {
            let selected = objects
                .iter()
                .filter(|object| object.kind.is_function() == is_function);
            format_array(selected.map(|object| object.root_oid))
        });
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
        for row in connection.query_rows(COLUMN_QUERY, &[&relations]).await? {
            definitions.columns.push(StoredColumn {
                relation_oid: row.try_get(0)?,
                number: row.try_get(1)?,
                name: row.try_get(2)?,
                type_oid: row.try_get(3)?,
                collation_oid: row.try_get(4)?,
            });
        }
        let functions = definitions.format_oids(&FUNCTION_FIELDS);
        let types = definitions.format_oids(&TYPE_FIELDS);
        for row in connection
            .query_rows(FUNCTION_QUERY, &[&functions, &types])
            .await?
        {
            let function = Function {
                name: row.try_get(1)?,
                is_immutable: row.try_get(2)?,
            };
            definitions.functions.insert(row.try_get(0)?, function);
        }
        for row in connection.query_rows(TYPE_QUERY, &[&types]).await? {
            let data_type = DataType {
                input_function_oid: row.try_get(1)?,
                output_function: row.try_get(2)?,
            };
            definitions.types.insert(row.try_get(0)?, data_type);
            definitions
                .alterable_type_oids
                .extend(row.try_get::<_, Option<u32>>(3)?);
        }
        for row in connection.query_rows(COLLATION_QUERY, &[]).await? {
            definitions
                .nondeterministic_collation_oids
                .push(row.try_get(0)?);
        }
        Ok(definitions)
    }

    /// Returns an SQL array of the OIDs in all fields with one of `field_names`.
    fn format_oids(&self, field_names: &[&str]) -> String {
        let oids = (self.trees.values().flat_map(Node::list_structures))
            .flat_map(|node| &node.fields)
            .filter(|(name, _)| field_names.contains(&name.as_str()))
            .flat_map(|(_, value)| value.items.iter().chain([value]))
            .filter_map(|value| value.text.parse::<u32>().ok());
        format_array(BTreeSet::from_iter(oids))
    }

    /// Returns the name of a function of `pg_catalog`.
    pub fn get_builtin_name(&self, function_oid: u32) -> Option<&str> {
        self.functions
            .get(&function_oid)?
            .name
            .strip_prefix("pg_catalog.")
    }
}
