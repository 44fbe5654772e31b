//! The journal as a library, on real files.

#![allow(clippy::unwrap_used)]

mod audit;
mod budget;
mod damage;
mod import;
mod model;
mod siblings;
mod support;
