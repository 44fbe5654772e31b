//! A contributor with a real journal, a scripted ledger and paused time.

#![allow(clippy::unwrap_used)]

mod budget;
mod grid;
mod joint;
mod rows;
mod siblings;
mod support;
