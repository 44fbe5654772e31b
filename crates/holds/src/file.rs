//! An agent's file: checksummed, encrypted frames. It can be an older copy, so it proves nothing by itself.
//!
//! Invariant: each frame names its predecessor, so every accepted prefix is a state that the agent has had.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bulwark_storage::{FRAME_HEADER_BYTES, FrameError, split_frame, write_frame_header};
use bulwark_types::{
    expiry_clock::ExpiryClock, hold_table::HoldCursor, ids::ShardId, keys::RootSecret,
    time::Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{
    ages::{AgeReport, BootTime},
    cipher::{KeyNonce, decrypt_value, encrypt_value},
    claim::{Claim, ClaimId},
    claim_store::ClaimStore,
    expiry::ExpiryClocks,
    format_v1::ClaimV1,
    membership::{CompleteFences, Join},
};

/// In the agent's data directory.
pub const FILE_NAME: &str = "holds";
const FRAME_SALT: u32 = 0;

/// The claims that have changed since the previous frame. The other fields replace that frame's.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Frame {
    pub claims: Vec<Arc<Claim>>,
    /// Only in the first frame. The claims of later removals are still in the file.
    pub removed_closure_ids: Option<BTreeSet<ClaimId>>,
    pub latest_booking: Timestamp,
    pub cursors: BTreeMap<ShardId, HoldCursor>,
    pub join: Option<Join>,
    pub fences: CompleteFences,
    pub shard_clocks: BTreeMap<ShardId, ExpiryClock>,
    pub ages: AgeReport,
    pub ages_read_at: BootTime,
    /// The nonce of the previous frame, or `None` for the first.
    pub previous_nonce: Option<KeyNonce>,
}

impl Frame {
    pub fn build_store(&self) -> ClaimStore {
        let mut store = ClaimStore::default();
        store.removed_closure_ids = self.removed_closure_ids.clone().unwrap_or_default();
        (self.claims.iter()).for_each(|claim| _ = store.merge_claim(claim));
        store
    }
}

/// A frame of format version 1.
#[derive(Deserialize)]
struct FrameV1 {
    claims: Vec<ClaimV1>,
    _cursors: BTreeMap<ShardId, HoldCursor>,
    join: Option<Join>,
}

impl From<FrameV1> for Frame {
    /// Omits the cursors, since such a file can have lost its first frames without a trace.
    fn from(frame: FrameV1) -> Self {
        Self {
            claims: Vec::from_iter(frame.claims.into_iter().map(|claim| Arc::new(claim.into()))),
            join: frame.join,
            ..Self::default()
        }
    }
}

/// One write of the file. Its content is encoded by the thread that writes it.
pub struct FileWrite {
    /// Whether the content atomically replaces the file. Otherwise it is appended.
    pub is_replacement: bool,
    pub(crate) frame: Frame,
    pub(crate) secret: Arc<RootSecret>,
    pub(crate) nonce: KeyNonce,
}

impl FileWrite {
    /// Returns the bytes to write.
    pub fn encode_content(self) -> Vec<u8> {
        let mut content = vec![0; FRAME_HEADER_BYTES];
        content.extend(encrypt_value(&self.secret, self.nonce, &self.frame));
        write_frame_header(FRAME_SALT, &mut content);
        content
    }
}

/// Returns all frames of `content` as one. After damage it has no join, so the agent must catch up.
pub(crate) fn decode_file(secret: &RootSecret, mut content: &[u8]) -> Frame {
    let (mut state, mut last_nonce, mut is_contiguous) = (Frame::default(), None, true);
    loop {
        let next = match split_frame(FRAME_SALT, content) {
            Ok((payload, rest)) => decrypt_value::<Frame, FrameV1>(secret, payload)
                .map(|frame| (frame, payload.first_chunk().copied(), rest)),
            Err(FrameError::Truncated) if is_contiguous => return state,
            Err(_) => None,
        };
        let Some((mut frame, nonce, rest)) = next else {
            tracing::warn!("the file of the holds is damaged or under another root secret");
            return Frame {
                claims: state.claims,
                removed_closure_ids: state.removed_closure_ids,
                latest_booking: state.latest_booking,
                shard_clocks: state.shard_clocks,
                ages: state.ages,
                ages_read_at: state.ages_read_at,
                ..Frame::default()
            };
        };
        is_contiguous &= frame
            .previous_nonce
            .is_none_or(|nonce| Some(nonce) == last_nonce);
        state.claims.append(&mut frame.claims);
        frame.claims = state.claims;
        frame.removed_closure_ids = frame.removed_closure_ids.or(state.removed_closure_ids);
        (state, last_nonce, content) = (frame, nonce, rest);
    }
}

/// Returns how many holds of the file with `content` count at `time`, or `None` if it is empty or damaged.
pub fn count_file_holds(secret: &RootSecret, content: &[u8], time: Timestamp) -> Option<usize> {
    let file = decode_file(secret, content);
    let clocks = ExpiryClocks::from_time(time);
    (file.join.is_some()).then(|| file.build_store().list_holds("", clocks).count())
}
