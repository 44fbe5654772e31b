//! Writes a link's frames to its connection, and on a WAN also to extra connections (*stripes*).
//!
//! Under random loss, CUBIC keeps the congestion window of one connection near 1.2 / sqrt(loss)
//! segments, whatever the path could carry. The sender therefore gives each connection only what its
//! window lets leave at once, and opens stripes while messages wait. See `journal/transport-loss.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    io, iter,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use metrics::{Counter, counter};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    Channel,
    fragment::{FRAGMENT_OVERHEAD, Fragmenter},
    frame::{Frame, FrameKind, HEADER_LENGTH},
    inbound::Server,
    link::{BATCH_LENGTH, Link},
    pacer::{self, Pacer},
    pool_size::{Demand, PoolSize},
    tls::{Peer, StripeId},
    writer::Writer,
};

/// How often a connection that is not striped reads its TCP state.
const STATE_INTERVAL: Duration = Duration::from_millis(100);
/// No event reports a free congestion window, so waiting data polls this often in a round trip.
const POLLS_PER_RTT: u32 = 4;
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A stripe that the pool size excludes stays open this long, in case the size grows again.
const CLOSE_DELAY: Duration = Duration::from_secs(3);
/// The pause after a stripe could not be opened.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const TLS_RECORD_LENGTH: usize = 16 << 10;
const TLS_RECORD_OVERHEAD: usize = 22;

/// The connections that carry one link's frames. The stripes close when this is dropped.
pub(crate) struct Sender<'a> {
    server: &'a Arc<Server>,
    link: &'a Link,
    peer: Peer,
    /// The link's own connection, which has stripe index 0.
    primary: Writer,
    stripes: BTreeMap<u8, Writer>,
    connecting_stripes: JoinSet<io::Result<(u8, Writer)>>,
    /// Messages taken from `link` that wait for a congestion window.
    backlog: VecDeque<Fragmenter>,
    /// When the oldest message of `backlog` was queued.
    backlog_time: Instant,
    next_message_id: u64,
    pacer: Pacer,
    pool_size: PoolSize,
    next_state_time: Instant,
    next_growth_time: Instant,
    next_close_time: Instant,
    sent_frames: Counter,
}

impl<'a> Sender<'a> {
    pub(crate) fn new(
        server: &'a Arc<Server>,
        link: &'a Link,
        peer: Peer,
        primary: Writer,
    ) -> Self {
        let now = Instant::now();
        Self {
            server,
            link,
            peer,
            primary,
            stripes: BTreeMap::new(),
            connecting_stripes: JoinSet::new(),
            backlog: VecDeque::new(),
            backlog_time: now,
            // Random, so that the peer never joins fragments of two connections' messages.
            next_message_id: rand::random(),
            pacer: Pacer::new(now),
            pool_size: PoolSize::new(now, peer.channel),
            next_state_time: now,
            next_growth_time: now,
            next_close_time: now,
            sent_frames: counter!("bulwark_transport_sent_frames_total", "channel" => peer.channel.get_name()),
        }
    }

    /// Writes the link's frames until the primary connection fails.
    pub(crate) async fn run(mut self) -> io::Result<Infallible> {
        let mut timer = pin!(sleep_until(Instant::now()));
        let mut batch = Vec::new();
        loop {
            let wake_time = self.get_wake_time();
            // A timer that fires too early costs less than moving it for every message.
            if let Some(time) = wake_time
                && (timer.is_elapsed() || time < timer.deadline())
            {
                timer.as_mut().reset(time);
            }
            tokio::select! {
                biased;
                Some(result) = self.connecting_stripes.join_next() => self.add_stripe(result?),
                () = self.link.wait_for_frames(), if self.backlog.is_empty() => self.take_frames(&mut batch).await?,
                () = &mut timer, if wake_time.is_some() => {}
            }
            if !self.backlog.is_empty() {
                self.write_backlog().await?;
            }
            self.probe_tails().await?;
        }
    }

    fn list_writers(&self) -> impl Iterator<Item = &Writer> {
        iter::once(&self.primary).chain(self.stripes.values())
    }

    fn get_wake_time(&self) -> Option<Instant> {
        let poll_interval = MAX_POLL_INTERVAL.min(self.primary.state.rtt / POLLS_PER_RTT);
        let poll_time = (!self.backlog.is_empty()).then(|| Instant::now() + poll_interval);
        self.list_writers()
            .filter_map(|writer| writer.probe_time)
            .chain(poll_time)
            .min()
    }

    /// Moves the link's next messages and requests to `backlog` if they are to be striped, and writes all else.
    async fn take_frames(&mut self, batch: &mut Vec<Frame>) -> io::Result<()> {
        let now = Instant::now();
        self.backlog_time = self.link.take_batch(batch).unwrap_or(now);
        self.sent_frames.increment(batch.len() as u64);
        if now >= self.next_state_time {
            self.next_state_time = now + STATE_INTERVAL;
            self.primary.update_state()?;
            if self.primary.state.is_wan() {
                self.server.record_wan_connection();
            }
        }
        if self.peer.channel.get_max_connection_count() > 1
            && (self.primary.state.is_wan() || !self.stripes.is_empty())
        {
            for frame in batch.extract_if(.., |frame| {
                matches!(frame.kind, FrameKind::Message | FrameKind::Request)
            }) {
                self.next_message_id = self.next_message_id.wrapping_add(1);
                self.backlog
                    .push_back(Fragmenter::new(frame, self.next_message_id));
            }
        }
        if !batch.is_empty() {
            self.primary.write_frames(batch).await?;
            batch.clear();
        }
        Ok(())
    }

    /// Fills the free congestion windows in the order of the stripe index, so that few windows grow
    /// large and the last stripes fall idle. Connections that are recovering from a loss come last.
    async fn write_backlog(&mut self) -> io::Result<()> {
        let now = Instant::now();
        self.primary.update_state()?;
        self.stripes
            .retain(|_, stripe| stripe.update_state().is_ok() && stripe.state.is_established);
        let queued_length = self.get_queued_length();
        let mut allowance = self.update_allowance(now, queued_length);
        let mut writers: Vec<_> = iter::once((&0, &mut self.primary))
            .chain(&mut self.stripes)
            .take(self.pool_size.get_count())
            .collect();
        writers.sort_by_key(|(_, writer)| writer.state.is_recovering);
        for (&index, writer) in writers {
            let length = writer.state.free_length.min(allowance).min(BATCH_LENGTH);
            allowance -= length;
            let frames = take_fragments(&mut self.backlog, length);
            // The next `update_state` removes a stripe that has failed.
            if !frames.is_empty()
                && let Err(error) = writer.write_frames(&frames).await
                && index == 0
            {
                return Err(error);
            }
        }
        let remaining_length = self.get_queued_length();
        self.pacer.record_send(
            queued_length.saturating_sub(remaining_length),
            remaining_length,
        );
        self.resize_pool(now, allowance > 0);
        Ok(())
    }

    fn get_queued_length(&self) -> usize {
        let backlog_length: usize = self
            .backlog
            .iter()
            .map(Fragmenter::get_remaining_length)
            .sum();
        backlog_length + self.link.get_queued_cost()
    }

    /// Returns how many bytes may leave now, on all connections together.
    fn update_allowance(&mut self, now: Instant, queued_length: usize) -> usize {
        if self.peer.channel != Channel::WorkerBulk {
            return usize::MAX;
        }
        self.pacer.update_allowance(now, queued_length)
    }

    fn estimate_demand(&self, now: Instant, is_window_limited: bool) -> Demand {
        let state = self.primary.state;
        let wait = now - self.backlog_time;
        let (wait, target_wait, can_grow) = match self.peer.channel {
            // Slow start doubles the window sooner than a stripe opens.
            Channel::WorkerBulk => (
                wait.saturating_sub(pacer::DRAIN_TIME),
                state.rtt * 2,
                !state.is_in_slow_start,
            ),
            _ => (wait, state.rtt / 2, true),
        };
        let is_pool_open = self.list_writers().count() >= self.pool_size.get_count();
        if !is_window_limited || wait <= target_wait / 2 {
            Demand::Low
        } else if can_grow && is_pool_open && wait > target_wait && !self.backlog.is_empty() {
            Demand::Unmet
        } else {
            Demand::Met
        }
    }

    fn resize_pool(&mut self, now: Instant, is_window_limited: bool) {
        // An idle connection's estimate is old. The minimum discounts delayed acknowledgements.
        let busy_states = (self.list_writers().map(|writer| writer.state))
            .filter(|state| state.unacknowledged_length > 0);
        let rtt = busy_states.map(|state| state.rtt).min();
        let demand = self.estimate_demand(now, is_window_limited);
        let state = self.primary.state;
        (self.pool_size).record_segment_counts(state.sent_segment_count, state.lost_segment_count);
        (self.pool_size).update_count(
            now,
            rtt.unwrap_or(state.rtt),
            state.window_segment_count,
            demand,
        );
        let stripe_count = self.pool_size.get_count() - 1;
        if self.stripes.len() <= stripe_count {
            self.next_close_time = now + CLOSE_DELAY;
            self.open_stripes(now, stripe_count - self.stripes.len());
        } else if now >= self.next_close_time {
            self.stripes.pop_last();
        }
    }

    fn open_stripes(&mut self, now: Instant, count: usize) {
        if !self.connecting_stripes.is_empty() || now < self.next_growth_time {
            return;
        }
        let Peer {
            node,
            channel,
            stripe,
            ..
        } = self.peer;
        let free_indexes = (1..channel.get_max_connection_count())
            .filter(|index| !self.stripes.contains_key(index));
        for index in free_indexes.take(count) {
            let server = self.server.clone();
            self.connecting_stripes.spawn(async move {
                let (stream, peer) = server
                    .connect(node, channel, StripeId { index, ..stripe })
                    .await?;
                Ok((index, Writer::split_stream(stream, peer, &server).1))
            });
        }
    }

    fn add_stripe(&mut self, result: io::Result<(u8, Writer)>) {
        match result {
            Ok((index, writer)) => drop(self.stripes.insert(index, writer)),
            Err(error) => {
                tracing::debug!(peer = %self.peer.node, %error, "cannot open a stripe");
                self.next_growth_time = Instant::now() + RETRY_INTERVAL;
            }
        }
    }

    async fn probe_tails(&mut self) -> io::Result<()> {
        let now = Instant::now();
        for stripe in self.stripes.values_mut() {
            // The next `update_state` removes a stripe that has failed.
            let _ = stripe.probe_tail(now).await;
        }
        self.primary.probe_tail(now).await
    }
}

/// Takes the frames from `backlog` that fit in `wire_length` bytes of TLS records.
fn take_fragments(backlog: &mut VecDeque<Fragmenter>, wire_length: usize) -> Vec<Frame> {
    let record_overhead = wire_length.div_ceil(TLS_RECORD_LENGTH) * TLS_RECORD_OVERHEAD;
    let mut free_length = wire_length.saturating_sub(record_overhead);
    let mut frames = Vec::new();
    while free_length > FRAGMENT_OVERHEAD
        && let Some(message) = backlog.front_mut()
    {
        let (frame, is_last) = message.take_frame(free_length - FRAGMENT_OVERHEAD);
        free_length = free_length.saturating_sub(HEADER_LENGTH + frame.get_length());
        frames.push(frame);
        if is_last {
            backlog.pop_front();
        }
    }
    frames
}
