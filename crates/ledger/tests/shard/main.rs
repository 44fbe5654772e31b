//! A shard of five replicas, driven through its request API.

mod absences;
mod batch_leases;
mod books;
mod contributions;
mod durability;
mod health;
mod lease_polls;
mod outbox;
mod policies;
mod recovery;
mod relay;
mod requests;
mod settings;
mod slots;
mod statements;
mod support;
mod witness;
