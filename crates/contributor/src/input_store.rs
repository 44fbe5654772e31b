//! The inputs that an agent has sent, for a member that has not received one.
//!
//! Each shard has its own bound, so that one shard's load evicts no input of another.

use std::collections::{BTreeMap, VecDeque};

use bulwark_types::{
    batch::{BatchInput, HashedInput},
    ids::{Digest, ShardId},
};
use tokio::time::Instant;

/// Over 3 s of the applications of 6,000 checks per second.
const MAX_SHARD_BYTES: usize = 32 << 20;

#[derive(Default)]
struct ShardInputs {
    /// With their expiry times, from the oldest.
    inputs: VecDeque<(HashedInput, Instant)>,
    byte_count: usize,
}

#[derive(Default)]
pub struct InputStore(BTreeMap<ShardId, ShardInputs>);

impl InputStore {
    pub fn add_input(
        &mut self,
        shard: ShardId,
        input: HashedInput,
        now: Instant,
        expires_at: Instant,
    ) {
        let ShardInputs { inputs, byte_count } = self.0.entry(shard).or_default();
        *byte_count += input.get_input().0.len();
        inputs.push_back((input, expires_at));
        while let Some((input, _)) = inputs
            .pop_front_if(|(_, expires_at)| *byte_count > MAX_SHARD_BYTES || *expires_at < now)
        {
            *byte_count -= input.get_input().0.len();
        }
    }

    /// Searches from the newest, since a member asks soon or never.
    pub fn find_input(&self, shard: ShardId, digest: Digest) -> Option<BatchInput> {
        let mut inputs = self.0.get(&shard)?.inputs.iter();
        let (input, _) = inputs.rfind(|(input, _)| input.get_digest() == digest)?;
        Some(input.get_input().clone())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn input_stays_until_it_expires_or_its_own_shard_is_full() {
        let (mut store, start) = (InputStore::default(), Instant::now());
        let mut add_input = |shard, byte, length, seconds| {
            let input = HashedInput::new(BatchInput(vec![byte; length].into()));
            let now = start + Duration::from_secs(seconds);
            store.add_input(
                ShardId(shard),
                input.clone(),
                now,
                now + Duration::from_secs(3),
            );
            (ShardId(shard), input.get_digest())
        };
        let keys = [
            add_input(0, 0, 10, 0),
            add_input(0, 1, 10, 1),
            add_input(0, 2, 10, 4),
            add_input(1, 3, 10, 4),
            add_input(1, 4, MAX_SHARD_BYTES, 4),
        ];
        let results = keys.map(|(shard, digest)| store.find_input(shard, digest).is_some());
        assert_eq!(results, [false, true, true, false, true]);
        assert_eq!(store.find_input(ShardId(1), keys[1].1), None);
    }
}
