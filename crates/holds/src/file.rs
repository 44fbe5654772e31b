//! An agent's file: checksummed, encrypted frames. It can be an older copy, so it proves nothing by itself.
//!
//! Invariant: every prefix of the frames is a state that the agent has had.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_storage::{FRAME_HEADER_BYTES, FrameError, split_frame, write_frame_header};
use bulwark_types::{hold_table::HoldCursor, ids::ShardId, keys::RootSecret};
use serde::{Deserialize, Serialize};

use crate::{
    cipher::{KeyNonce, decrypt_value, encrypt_value},
    claim::Claim,
    membership::Join,
};

const FRAME_SALT: u32 = 0;

/// The claims that have changed since the previous frame. The other fields replace that frame's.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Frame {
    pub claims: Vec<Arc<Claim>>,
    pub cursors: BTreeMap<ShardId, HoldCursor>,
    pub join: Option<Join>,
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
    let mut state = Frame::default();
    loop {
        let next = match split_frame(FRAME_SALT, content) {
            Ok((payload, rest)) => decrypt_value::<Frame>(secret, payload).zip(Some(rest)),
            Err(FrameError::Truncated) => return state,
            Err(FrameError::ChecksumMismatch) => None,
        };
        let Some((mut frame, rest)) = next else {
            tracing::warn!("the file of the holds is damaged or under another root secret");
            state.join = None;
            return state;
        };
        state.claims.append(&mut frame.claims);
        frame.claims = state.claims;
        (state, content) = (frame, rest);
    }
}
