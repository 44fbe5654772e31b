//! Tells a queue at one agent from a delay of its own, by the times of its votes on positions.
//!
//! A pause, a slow disk and a slow link each start with a silence, and the agent is never further behind than that
//! silence was long. An agent with a queue falls behind while it keeps voting.

use std::collections::VecDeque;

use bulwark_types::time::Timestamp;

use crate::timing::{LATE_RESPONSE_MS, LATENCY_LIFETIME_MS, LATENCY_SAMPLE_COUNT, SILENCE_MS};

#[derive(Default)]
pub(crate) struct Backlog {
    /// When each open call was sent, in ascending order.
    call_times: VecDeque<Timestamp>,
    pub voted_at: Timestamp,
    pub mean_latency_ms: Option<f64>,
    /// The longest silence between two votes, and at most the latency of any vote since.
    pub own_delay_ms: u64,
    /// How far the agent was behind after its last vote.
    pub length_ms: u64,
    min_latency_ms: Option<u64>,
    /// The last vote after which it was [`SILENCE_MS`] further behind than its fastest vote, with prompt heartbeats.
    queued_at: Option<Timestamp>,
}

impl Backlog {
    pub fn start_call(&mut self, now: Timestamp) {
        self.call_times.push_back(now);
    }

    pub fn end_call(&mut self, sent_at: Timestamp) {
        let index = self.call_times.partition_point(|&time| time < sent_at);
        self.call_times.remove(index);
    }

    /// Ends the call from `sent_at`. `is_prompt` tells that the heartbeats have shown no delay meanwhile.
    pub fn record_vote(&mut self, sent_at: Timestamp, is_prompt: bool, now: Timestamp) {
        self.end_call(sent_at);
        let (latency_ms, silence_ms) = (now.get_ms_since(sent_at), now.get_ms_since(self.voted_at));
        let mean_ms = self.get_recent_latency_ms(now).unwrap_or(latency_ms as f64);
        let mean_ms = mean_ms + (latency_ms as f64 - mean_ms) / LATENCY_SAMPLE_COUNT;
        (self.voted_at, self.mean_latency_ms) = (now, Some(mean_ms));
        self.own_delay_ms = self.own_delay_ms.max(silence_ms).min(latency_ms);
        // A call that is far older than those that get votes is lost, and no backlog.
        let age_ms = (self.call_times.front()).map_or(0, |&time| now.get_ms_since(time));
        self.length_ms = age_ms.min(latency_ms.max(mean_ms as u64));
        let min_ms = self.min_latency_ms.unwrap_or(u64::MAX).min(latency_ms);
        self.min_latency_ms = Some(min_ms);
        if is_prompt && self.length_ms > min_ms + SILENCE_MS {
            self.queued_at = Some(now);
        }
    }

    /// Returns whether the agent has had a queue within `LATE_RESPONSE_MS`.
    pub fn has_recent_queue(&self, now: Timestamp) -> bool {
        (self.queued_at).is_some_and(|time| now < time.add_ms(LATE_RESPONSE_MS))
    }

    /// Returns the mean latency, unless the agent has not voted for `LATENCY_LIFETIME_MS`.
    pub fn get_recent_latency_ms(&self, now: Timestamp) -> Option<f64> {
        (self.mean_latency_ms).filter(|_| now < self.voted_at.add_ms(LATENCY_LIFETIME_MS))
    }
}
