//! Writes a link's frames to the first connection that has room, and asks for more while none has.
//!
//! Under random loss, CUBIC keeps the congestion window of one connection near 1.2 / sqrt(loss)
//! segments, whatever the path could carry, and data in one socket cannot move to another. So each
//! connection gets only what it can send within `POLL_INTERVAL`. On a near link, or with a large window,
//! that is everything, and no fragment, timer or stripe arises. See `journal/transport-mechanism.md`.

use std::{collections::VecDeque, convert::Infallible, io, time::Duration};

use tokio::time::{Instant, sleep};

use crate::{
    Channel,
    fragment::{FRAGMENT_OVERHEAD, Fragmenter},
    frame::HEADER_LENGTH,
    link::Link,
    session::{Session, pool::Pool},
    tls::record::{MAX_CONTENT_LENGTH, RECORD_OVERHEAD},
    writer::Writer,
};

/// No event reports a free congestion window, so frames that wait for one poll it.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Stripes open when frames have waited for a window for this long without a break.
const MAX_WAIT: Duration = Duration::from_millis(15);
/// Random loss keeps a window far below this. A connection that reaches it sends a longer message about
/// as soon as stripes would, and they would only lengthen the queue of a full link.
const LARGE_WINDOW_LENGTH: usize = 256 << 10;
/// A new connection's window. Less than half of it in the queue is not worth a handshake.
const INITIAL_WINDOW_LENGTH: usize = 14_000;
/// A near connection with a large window takes this many bytes before its state is read again.
const MAX_UNCHECKED_LENGTH: usize = 64 << 10;

/// Writes the link's frames until the session fails.
pub(crate) async fn run_sender(session: &Session, mut pool: Pool) -> io::Result<Infallible> {
    let (link, channel_name) = (&session.link, session.peer.channel.get_name());
    let sent_frames =
        metrics::counter!("bulwark_transport_sent_frames_total", "channel" => channel_name);
    let mut backlog = Backlog::default();
    // The wait for a window begins at a write, so it excludes this process's own wait for a CPU.
    let mut wait_start = Instant::now();
    let mut is_waiting = false;
    // What may still be written without reading the primary connection's state again.
    let mut unchecked_length = 0;
    loop {
        let is_empty = backlog.messages.is_empty();
        tokio::select! {
            biased;
            event = pool.wait_for_event() => pool.handle_event(event?).await?,
            () = link.wait_for_frames(), if is_empty => {
                backlog.take_batch(link);
                sent_frames.increment(backlog.messages.len() as u64);
            }
            // The first polls are earlier, since a wait on a near link ends soon.
            () = async { sleep(POLL_INTERVAL.min(wait_start.elapsed())).await }, if !is_empty => {}
        }
        let Some(message_length) = backlog.messages.front().map(Fragmenter::get_total_length)
        else {
            continue;
        };
        let primary = pool.get_primary();
        if backlog.get_length() < unchecked_length {
            unchecked_length -= backlog.get_length();
            backlog.write_to(primary, usize::MAX).await?;
            continue;
        }
        let state = primary.update_state()?;
        let is_near = state.min_rtt < POLL_INTERVAL;
        let is_primary_enough = state.reachable_window_length >= LARGE_WINDOW_LENGTH
            && (is_near || message_length >= LARGE_WINDOW_LENGTH);
        // Raft compares the recent segment counts of its links.
        unchecked_length =
            match is_primary_enough && is_near && session.peer.channel != Channel::Raft {
                true => MAX_UNCHECKED_LENGTH,
                false => 0,
            };
        if is_primary_enough {
            // A distant peer's socket gets only a part, so that the rest can move to stripes after a loss.
            let capacity = if is_near {
                usize::MAX
            } else {
                LARGE_WINDOW_LENGTH / 2
            };
            backlog.write_to(primary, capacity).await?;
        } else {
            backlog.fill_windows(&mut pool).await?;
        }
        let queued_length = backlog.get_length() + link.get_queued_cost();
        if !std::mem::replace(&mut is_waiting, queued_length > 0) {
            wait_start = Instant::now();
        } else if !is_primary_enough
            && !backlog.messages.is_empty()
            && wait_start.elapsed() >= MAX_WAIT
        {
            let window_length = state.window_length.max(INITIAL_WINDOW_LENGTH);
            (pool.request_stripes((queued_length + window_length / 2) / window_length)).await?;
            // Repeats the request later, and keeps the polls at their full interval.
            wait_start = Instant::now() - POLL_INTERVAL;
        }
    }
}

/// The messages that were taken from the link and are not yet written in full.
#[derive(Default)]
struct Backlog {
    messages: VecDeque<Fragmenter>,
    last_message_id: u64,
}

impl Backlog {
    fn get_length(&self) -> usize {
        self.messages
            .iter()
            .map(Fragmenter::get_remaining_length)
            .sum()
    }

    fn take_batch(&mut self, link: &Link) {
        link.take_batch(|frame| {
            self.last_message_id += 1;
            (self.messages).push_back(Fragmenter::new(frame, self.last_message_id));
        });
    }

    /// Fills the oldest connections first, so that few windows grow large and the last stripes fall
    /// idle. Those that are recovering from a loss come last. The primary one's state must be current.
    async fn fill_windows(&mut self, pool: &mut Pool) -> io::Result<()> {
        for is_recovering in [false, true] {
            for (position, writer) in pool.writers.values_mut().enumerate() {
                if self.messages.is_empty() {
                    return Ok(());
                }
                if position > 0 && !is_recovering {
                    writer.update_state()?;
                }
                if writer.state.is_recovering == is_recovering {
                    self.write_to(writer, 0).await?;
                }
            }
        }
        Ok(())
    }

    /// Gives `writer` what it can send within `POLL_INTERVAL`, or fills it up to `min_capacity` bytes.
    async fn write_to(&mut self, writer: &mut Writer, min_capacity: usize) -> io::Result<()> {
        let state = writer.state;
        let capacity = state.get_capacity(POLL_INTERVAL).max(min_capacity);
        let wire_length = capacity.saturating_sub(state.pending_length);
        // Filling each gap of a window would multiply the writes and the acknowledgements.
        if wire_length < self.get_length().min(state.window_length / 2) {
            return Ok(());
        }
        let record_overhead = wire_length.div_ceil(MAX_CONTENT_LENGTH) * RECORD_OVERHEAD;
        let mut free_length = wire_length.saturating_sub(record_overhead);
        let mut frames = Vec::new();
        while free_length > FRAGMENT_OVERHEAD
            && let Some(message) = self.messages.front_mut()
        {
            let (frame, is_last) = message.take_frame(free_length - FRAGMENT_OVERHEAD);
            free_length = free_length.saturating_sub(HEADER_LENGTH + frame.get_length());
            frames.push(frame);
            if is_last {
                self.messages.pop_front();
            }
        }
        writer.write_frames(&frames).await
    }
}
