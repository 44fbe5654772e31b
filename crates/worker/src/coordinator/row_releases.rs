//! The rows of one lease that the group gives back.
//!
//! Collecting a row again costs a unit of budget, unless its lease opened no verdict. So the coordinator
//! first has the members abandon the row.
//!
//! Invariant: a release claims that only if three holders of the blocks have abandoned the row without
//! ever producing a share of its validity. Every plan has one of them, so no member opens the validity,
//! and none sends a share of the verdict.

use std::time::Duration;

use bulwark_messages::{lease_api::RowRelease, ledger_api::ReleaseReason};
use bulwark_types::{GROUP_SIZE, batch::RowSet, ids::FencingToken};

use crate::{MemberSet, context::Context};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The members' answers are awaited until this time.
    Abandoning(Duration),
    Unreported,
    Reported,
}

struct Release {
    rows: RowSet,
    reason: ReleaseReason,
    stage: Stage,
}

#[derive(Default)]
pub(super) struct RowReleases {
    releases: Vec<Release>,
    /// By member.
    abandoned_rows: [RowSet; GROUP_SIZE],
    /// By member.
    unopened_rows: [RowSet; GROUP_SIZE],
}

impl RowReleases {
    pub(super) fn insert_rows(
        &mut self,
        rows: RowSet,
        reason: ReleaseReason,
        timeout_time: Duration,
    ) {
        let stage = Stage::Abandoning(timeout_time);
        self.releases.push(Release {
            rows,
            reason,
            stage,
        });
    }

    pub(super) fn record_answer(&mut self, member: u8, rows: RowSet, unopened_rows: RowSet) {
        let member = usize::from(member);
        self.abandoned_rows[member] = self.abandoned_rows[member] | rows;
        self.unopened_rows[member] = self.unopened_rows[member] | unopened_rows;
    }

    /// Stops waiting for the releases that all `live_members` have answered, or that have timed out.
    pub(super) fn check_answers(&mut self, context: &mut Context, live_members: MemberSet) {
        for release in &mut self.releases {
            let has_answered =
                |member| (release.rows - self.abandoned_rows[usize::from(member)]).is_empty();
            if let Stage::Abandoning(timeout_time) = release.stage
                && (live_members.iter().all(has_answered)
                    || context.clock.check_timer(timeout_time))
            {
                release.stage = Stage::Unreported;
            }
        }
    }

    pub(super) fn retain_rows(&mut self, live_rows: RowSet) {
        self.releases.retain_mut(|release| {
            release.rows = release.rows & live_rows;
            !release.rows.is_empty()
        });
    }

    pub(super) fn has_unreported_release(&self) -> bool {
        (self.releases.iter()).any(|release| release.stage == Stage::Unreported)
    }

    /// Returns the new releases, and the earlier ones if `repeats`.
    pub(super) fn take_releases(&mut self, token: FencingToken, repeats: bool) -> Vec<RowRelease> {
        let mut entries = Vec::new();
        for release in &mut self.releases {
            if release.stage != Stage::Unreported && !(repeats && release.stage == Stage::Reported)
            {
                continue;
            }
            release.stage = Stage::Reported;
            let proven_rows = RowSet::from_iter(release.rows.iter().filter(|&row_index| {
                let is_witness =
                    |member| self.unopened_rows[usize::from(member)].contains(row_index);
                MemberSet::ALL.filter(is_witness).is_quorum()
            }));
            for (rows, has_no_opened_verdict) in
                [(proven_rows, true), (release.rows - proven_rows, false)]
            {
                if !rows.is_empty() {
                    let reason = release.reason;
                    entries.push(RowRelease {
                        token,
                        rows,
                        reason,
                        has_no_opened_verdict,
                    });
                }
            }
        }
        entries
    }
}
