//! A shard of five replicas, driven through its request API.

mod recovery;
mod requests;
mod support;
