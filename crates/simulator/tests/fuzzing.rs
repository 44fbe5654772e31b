//! Seeded fuzzing: no input makes a decoder or a handler panic, loop or allocate without bound.

use bulwark_ledger::command::Command;
use bulwark_messages::{
    agent_api::AgentRequest,
    batch_api::{CollectionRequest, CollectionResponse, MemberMessage},
    ledger_api::{BankRequest, LedgerRequest, LedgerResponse},
};
use bulwark_simulation_runtime::{Random, corrupt_bytes};
use bulwark_simulator::{build_sample_check, fuzz_seed};
use bulwark_transport::frame::{Frame, FrameKind};
use bulwark_types::{ids::BankId, wire};
use bulwark_worker::Message;
use futures::FutureExt;

const MAX_FRAME_LENGTH: usize = 1 << 20;
/// Serde reserves at most 1 MiB for a sequence before it has read the elements, at each nesting level.
const MAX_DECODER_BYTES: u64 = 4 << 20;

/// Returns which decoders accept `bytes`.
fn run_decoders(bytes: &[u8]) -> [bool; 9] {
    let frame = Frame::read(&mut &*bytes, MAX_FRAME_LENGTH).now_or_never();
    [
        frame.expect("a slice is always ready").is_ok(),
        wire::decode::<Message>(bytes).is_ok(),
        wire::decode::<LedgerRequest>(bytes).is_ok(),
        wire::decode::<LedgerResponse>(bytes).is_ok(),
        wire::decode::<AgentRequest>(bytes).is_ok(),
        wire::decode::<CollectionRequest>(bytes).is_ok(),
        wire::decode::<CollectionResponse>(bytes).is_ok(),
        wire::decode::<MemberMessage>(bytes).is_ok(),
        Command::decode(bytes).is_ok(),
    ]
}

/// Inputs that a decoder accepts join the corpus, so that later ones reach deeper.
#[test]
fn decoders_allocate_little_for_any_input() {
    let random = Random::new(1);
    let check = build_sample_check();
    let frame = Frame::new(FrameKind::Message, 0, wire::encode(&check));
    let mut corpus = vec![
        [&frame.encode_header()[..], &frame.payload].concat(),
        wire::encode(&LedgerRequest::Bank(
            Default::default(),
            BankRequest::SubmitCheck(check),
        ))
        .into(),
        Command::AcknowledgeCallbacks {
            bank: BankId(0),
            sequences: vec![1],
        }
        .encode()
        .into(),
    ];
    corpus.extend((1..200).map(|length| vec![0; length]));
    let mut accepted_counts = [0; 9];
    for _ in 0..300_000 {
        let bytes = corrupt_bytes(
            &random,
            &corpus[random.draw_in(0..=corpus.len() as u64 - 1) as usize],
        );
        let allocations = allocation_counter::measure(|| {
            for (count, is_accepted) in accepted_counts.iter_mut().zip(run_decoders(&bytes)) {
                *count += usize::from(is_accepted);
                if is_accepted && *count <= 100 {
                    corpus.push(bytes.clone());
                }
            }
        });
        assert!(
            allocations.bytes_max < MAX_DECODER_BYTES,
            "{allocations:?} for {bytes:?}"
        );
    }
    assert!(!accepted_counts.contains(&0), "{accepted_counts:?}");
}

#[test]
fn handlers_survive_corrupted_messages() {
    for seed in 0..8 {
        let allocations =
            allocation_counter::measure(|| assert!(fuzz_seed(seed) > 100, "seed {seed}"));
        assert!(
            allocations.bytes_max < 1 << 30,
            "seed {seed}: {allocations:?}"
        );
    }
}
