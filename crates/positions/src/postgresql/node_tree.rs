//! Parses a `pg_node_tree`: the resolved form in which PostgreSQL stores, and from which it runs, a view or an SQL body.
//!
//! Its fields differ between versions, so a missing field is an error and never a default.

use std::{iter::Peekable, str::FromStr};

use anyhow::{Context, Result, ensure};
use regex::Regex;

/// Bounds the recursion of the parser and of its users, who need [`super::catalog_thread`]. With its default
/// `max_stack_depth`, the server stores no deeper tree.
pub const MAX_DEPTH: usize = 1 << 16;

/// A structure such as `{VAR :varno 1}`, a list such as `(o 23 25)`, or a scalar. NULL is an empty list.
#[derive(Default)]
pub struct Node {
    /// Empty unless it is a structure.
    pub kind: String,
    pub fields: Vec<(String, Node)>,
    /// The elements of a list, or the tokens after a scalar, such as a constant's bytes.
    pub items: Vec<Node>,
    /// Empty unless it is a scalar. It keeps its backslashes.
    pub text: String,
}

impl Node {
    pub fn parse(text: &str) -> Result<Self> {
        let pattern =
            Regex::new(r"(?s)[(){}]|(?:\\.|[^ \n\t(){}\\])+").expect("the pattern is valid");
        let tokens = pattern.find_iter(text).map(|token| token.as_str());
        parse_node(&mut tokens.peekable(), 0)
    }

    pub fn get_field(&self, name: &str) -> Result<&Self> {
        let field = self.fields.iter().find(|field| field.0 == name);
        field.map(|field| &field.1).with_context(|| {
            format!(
                "the node {:?} of this PostgreSQL version has no field {name}",
                self.kind
            )
        })
    }

    pub fn get_list(&self, name: &str) -> Result<&[Self]> {
        Ok(&self.get_field(name)?.items)
    }

    pub fn parse_field<T: FromStr>(&self, name: &str) -> Result<T> {
        (self.get_field(name)?.text.parse().ok())
            .with_context(|| format!("the field {name} of the node {} is invalid", self.kind))
    }

    /// Returns whether it is NULL, false or 0.
    pub fn is_unset(&self) -> bool {
        self.kind.is_empty() && self.items.is_empty() && matches!(&*self.text, "" | "false" | "0")
    }

    pub fn list_children(&self) -> impl Iterator<Item = &Self> {
        self.fields.iter().map(|field| &field.1).chain(&self.items)
    }

    /// Returns the structures at every depth, including this one.
    pub fn list_structures(&self) -> impl Iterator<Item = &Self> {
        let mut stack = vec![self];
        let pop_node = move || {
            stack
                .pop()
                .inspect(|node| stack.extend(node.list_children()))
        };
        std::iter::from_fn(pop_node).filter(|node| !node.kind.is_empty())
    }
}

fn parse_node<'a>(
    tokens: &mut Peekable<impl Iterator<Item = &'a str>>,
    depth: usize,
) -> Result<Node> {
    const TRUNCATED: &str = "a stored definition is truncated";
    ensure!(
        depth < MAX_DEPTH,
        "a definition has over {MAX_DEPTH} levels of nesting"
    );
    let mut node = Node::default();
    match tokens.next().context(TRUNCATED)? {
        "<>" => {}
        "(" => {
            while tokens.next_if_eq(&")").is_none() {
                node.items.push(parse_node(tokens, depth + 1)?);
            }
        }
        "{" => {
            node.kind = tokens.next().context(TRUNCATED)?.into();
            while tokens.next_if_eq(&"}").is_none() {
                let name = tokens.next().context(TRUNCATED)?.trim_start_matches(':');
                // The first token is the value even if it starts with a colon, as an alias can.
                let mut value = parse_node(tokens, depth + 1)?;
                while tokens
                    .peek()
                    .is_some_and(|token| !token.starts_with([':', '}']))
                {
                    value.items.push(parse_node(tokens, depth + 1)?);
                }
                node.fields.push((name.into(), value));
            }
        }
        text => node.text = text.into(),
    }
    Ok(node)
}

#[cfg(test)]
mod tests {
    use super::{super::catalog_thread::run_on_catalog_thread, *};

    #[test]
    fn alias_is_never_read_as_syntax() {
        for alias in [":resno", r"\}\ :resno\ 9\ \{VAR", r"\<>", r"a\\"] {
            let node = Node::parse(&format!("{{ENTRY :resname {alias} :resno 2}}")).unwrap();
            assert_eq!(node.get_field("resname").unwrap().text, alias);
            assert_eq!(node.parse_field::<u32>("resno").unwrap(), 2);
            assert_eq!(node.list_structures().count(), 1);
        }
    }

    #[tokio::test]
    async fn truncated_or_deep_tree_is_an_error() {
        let deep = "(".repeat(MAX_DEPTH + 1) + &")".repeat(MAX_DEPTH + 1);
        for text in ["", "({VAR :varno 1}", "{VAR :varno", &deep] {
            let text = text.to_owned();
            let parse = async move || Ok(Node::parse(&text).is_err());
            assert!(run_on_catalog_thread(parse).await.unwrap());
        }
    }
}
