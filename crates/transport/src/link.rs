//! The bounded send queue of one channel to one peer, and the calls that await its responses.

use std::{
    collections::{HashMap, VecDeque},
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering},
    },
    task::{Poll, ready},
    time::Duration,
};

use bulwark_types::wire::MIN_WIRE_VERSION;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{Instant, timeout_at},
};

use crate::{
    CallError, Channel, SendError,
    frame::{Frame, FrameKind},
    inline_task::InlineTask,
};

/// Most calls in flight on one link.
pub const MAX_CALL_COUNT: usize = 16_384;
/// A queue holds this many frames of the largest size.
const QUEUE_CAPACITY_FACTOR: usize = 4;
/// A batch ends at this many bytes, so that the frames behind it can still be cancelled.
const BATCH_LENGTH: usize = 256 << 10;
/// Messages that waited this long for a connection are dropped.
const MAX_MESSAGE_AGE: Duration = Duration::from_secs(2);

type CallResult = Result<Bytes, CallError>;

struct PendingCall {
    sender: oneshot::Sender<CallResult>,
    is_sent: bool,
}

#[derive(Default)]
struct State {
    queue: VecDeque<(Frame, Instant)>,
    queued_cost: usize,
    calls: HashMap<u32, PendingCall>,
    next_call_id: u32,
    is_closed: bool,
    /// Whether a frame has passed since the last idle check.
    is_active: bool,
    /// The time from which the link has a connection even while it is idle.
    open_time: Option<Instant>,
    /// When a session last took frames.
    write_time: Option<Instant>,
}

pub(crate) struct Link {
    channel: Channel,
    max_length: usize,
    /// That of the link's session, or 0 between sessions.
    wire_version: AtomicU8,
    state: Mutex<State>,
    has_frames: Notify,
    /// See [`Channel::is_written_inline`].
    pub(crate) inline_sender: Option<InlineTask>,
    /// Whether the last connection attempt succeeded, or `None` until the first has ended.
    last_attempt_result: watch::Sender<Option<bool>>,
    /// Whether the connection is stalled, or the last attempt to open one has failed.
    is_failing: watch::Sender<bool>,
}

impl Link {
    /// Creates a link for payloads of at most `max_length` bytes.
    pub(crate) fn new(channel: Channel, max_length: usize) -> Arc<Self> {
        Arc::new(Self {
            channel,
            max_length,
            wire_version: 0.into(),
            state: Mutex::default(),
            has_frames: Notify::new(),
            inline_sender: channel.is_written_inline().then(InlineTask::default),
            last_attempt_result: watch::Sender::new(None),
            is_failing: watch::Sender::new(false),
        })
    }

    /// Returns the oldest version between sessions, since the peer may be downgraded.
    pub(crate) fn get_wire_version(&self) -> u8 {
        MIN_WIRE_VERSION.max(self.wire_version.load(Ordering::Relaxed))
    }

    pub(crate) fn has_session(&self) -> bool {
        self.wire_version.load(Ordering::Relaxed) != 0
    }

    pub(crate) fn set_wire_version(&self, version: Option<u8>) {
        self.wire_version
            .store(version.unwrap_or(0), Ordering::Relaxed);
    }

    pub(crate) fn push_frame(&self, frame: Frame) -> Result<(), SendError> {
        let mut state = self.state.lock();
        self.push_locked(&mut state, frame)?;
        self.start_sender(state);
        Ok(())
    }

    /// Runs or wakes the sender, if the queue was empty before its last frame.
    fn start_sender(&self, state: MutexGuard<State>) {
        let is_first_frame = state.queue.len() == 1;
        drop(state);
        if is_first_frame
            && !self
                .inline_sender
                .as_ref()
                .is_some_and(InlineTask::try_poll)
        {
            self.has_frames.notify_one();
        }
    }

    fn push_locked(&self, state: &mut State, frame: Frame) -> Result<(), SendError> {
        if frame.get_length() > self.max_length {
            return Err(SendError::TooLarge {
                length: frame.get_length(),
                limit: self.max_length,
            });
        }
        if state.is_closed {
            return Err(SendError::Unreachable);
        }
        if state.queued_cost + frame.get_memory_cost() > QUEUE_CAPACITY_FACTOR * self.max_length {
            return Err(SendError::QueueFull);
        }
        state.queued_cost += frame.get_memory_cost();
        state.queue.push_back((frame, Instant::now()));
        Ok(())
    }

    pub(crate) fn start_call(
        self: Arc<Self>,
        [prefix, payload]: [Bytes; 2],
    ) -> Result<Call, SendError> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if state.calls.len() >= MAX_CALL_COUNT {
            return Err(SendError::QueueFull);
        }
        let call_id = state.next_call_id;
        state.next_call_id = call_id.wrapping_add(1);
        let frame = Frame {
            prefix,
            ..Frame::new(FrameKind::Request, call_id, payload)
        };
        self.push_locked(&mut state, frame)?;
        state.calls.insert(
            call_id,
            PendingCall {
                sender,
                is_sent: false,
            },
        );
        self.start_sender(state);
        Ok(Call {
            link: self,
            call_id,
            receiver,
        })
    }

    /// Checks the queue at each poll, since `inline_sender` is polled without a notification.
    pub(crate) async fn wait_for_frames(&self) {
        let mut notification = pin!(self.has_frames.notified());
        poll_fn(|context| {
            while self.state.lock().queue.is_empty() {
                ready!(notification.as_mut().poll(context));
                notification.set(self.has_frames.notified());
            }
            Poll::Ready(())
        })
        .await;
    }

    /// Waits for frames, or until `retry_time` if the link is kept open.
    pub(crate) async fn wait_for_demand(&self, retry_time: Instant) {
        while self.state.lock().queue.is_empty() {
            let (open_time, frames) = (self.state.lock().open_time, self.has_frames.notified());
            let Some(open_time) = open_time else {
                frames.await;
                continue;
            };
            if timeout_at(retry_time.max(open_time), frames).await.is_err() {
                return;
            }
        }
    }

    /// Keeps the link open from `open_time` on, or from that of an earlier call.
    pub(crate) fn keep_open(&self, open_time: Instant) {
        self.state.lock().open_time.get_or_insert(open_time);
        self.has_frames.notify_one();
    }

    pub(crate) fn is_kept_open(&self) -> bool {
        self.state.lock().open_time.is_some()
    }

    pub(crate) fn record_attempt(&self, is_successful: bool) {
        self.last_attempt_result.send_replace(Some(is_successful));
        self.set_failing(!is_successful);
    }

    pub(crate) fn has_last_attempt_succeeded(&self) -> bool {
        *self.last_attempt_result.borrow() == Some(true)
    }

    pub(crate) async fn wait_for_first_attempt(&self) {
        let mut receiver = self.last_attempt_result.subscribe();
        drop(receiver.wait_for(Option::is_some).await);
    }

    pub(crate) fn is_failing(&self) -> bool {
        *self.is_failing.borrow()
    }

    pub(crate) fn set_failing(&self, is_failing: bool) {
        self.is_failing.send_replace(is_failing);
    }

    /// The link is watched while the receiver exists.
    pub(crate) fn watch_failures(&self) -> watch::Receiver<bool> {
        self.is_failing.subscribe()
    }

    /// Rounds have no other path, and no heartbeat shows the state of their connection.
    pub(crate) fn is_watched(&self) -> bool {
        self.channel == Channel::WorkerRounds || self.is_failing.receiver_count() > 0
    }

    /// Returns the time since a session last took frames.
    pub(crate) fn measure_write_age(&self) -> Duration {
        (self.state.lock().write_time).map_or(Duration::MAX, |time| time.elapsed())
    }

    pub(crate) fn get_queued_cost(&self) -> usize {
        self.state.lock().queued_cost
    }

    /// Passes the next frames to `take_frame`, without the requests of cancelled calls.
    pub(crate) fn take_batch(&self, mut take_frame: impl FnMut(Frame)) {
        let mut state = self.state.lock();
        state.write_time = Some(Instant::now());
        let mut batch_cost = 0;
        while batch_cost < BATCH_LENGTH
            && let Some((frame, _)) = state.queue.pop_front()
        {
            state.queued_cost -= frame.get_memory_cost();
            if frame.kind == FrameKind::Request {
                let Some(call) = state.calls.get_mut(&frame.call_id) else {
                    continue;
                };
                call.is_sent = true;
            }
            batch_cost += frame.get_memory_cost();
            state.is_active |= frame.kind != FrameKind::Probe;
            take_frame(frame);
        }
    }

    pub(crate) fn finish_call(&self, call_id: u32, result: CallResult) {
        let call = self.state.lock().calls.remove(&call_id);
        if let Some(call) = call {
            let _ = call.sender.send(result);
        }
    }

    pub(crate) fn mark_active(&self) {
        self.state.lock().is_active = true;
    }

    /// Returns whether the connection may close: no call is open, and no frame has passed since the
    /// previous check.
    pub(crate) fn check_idle(&self) -> bool {
        let mut state = self.state.lock();
        !std::mem::take(&mut state.is_active) && state.calls.is_empty() && state.open_time.is_none()
    }

    pub(crate) fn drop_stale_messages(&self) {
        let mut state = self.state.lock();
        state.queue.retain(|(frame, queued_at)| {
            frame.kind != FrameKind::Message || queued_at.elapsed() < MAX_MESSAGE_AGE
        });
        state.queued_cost = state
            .queue
            .iter()
            .map(|(frame, _)| frame.get_memory_cost())
            .sum();
    }

    /// Ends the calls whose requests left on a connection that is now closed.
    pub(crate) fn fail_sent_calls(&self) {
        for (_, call) in self.state.lock().calls.extract_if(|_, call| call.is_sent) {
            let _ = call.sender.send(Err(CallError::Disconnected));
        }
    }

    /// Drops every queued frame and ends every call.
    pub(crate) fn fail_all(&self) {
        let mut state = self.state.lock();
        state.queue.clear();
        state.queued_cost = 0;
        for (_, call) in state.calls.drain() {
            let error = if call.is_sent {
                CallError::Disconnected
            } else {
                SendError::Unreachable.into()
            };
            let _ = call.sender.send(Err(error));
        }
    }

    /// Like [`Self::fail_all`], and refuses all later frames.
    pub(crate) fn close(&self) {
        self.state.lock().is_closed = true;
        self.fail_all();
    }
}

/// A queued or sent request. Dropping it cancels the request unless that has already left.
pub(crate) struct Call {
    link: Arc<Link>,
    call_id: u32,
    receiver: oneshot::Receiver<CallResult>,
}

impl Call {
    /// Waits for the response until `deadline`. Cancel-safe.
    pub(crate) async fn wait_until(&mut self, deadline: Instant) -> CallResult {
        match timeout_at(deadline, &mut self.receiver).await {
            Ok(result) => result.unwrap_or(Err(CallError::Disconnected)),
            Err(_) => self.cancel(),
        }
    }

    /// Returns whether the request has left, and has no result yet.
    pub(crate) fn is_in_flight(&self) -> bool {
        (self.link.state.lock().calls.get(&self.call_id)).is_some_and(|call| call.is_sent)
    }

    /// Ends the call now, with its result if that has just arrived.
    pub(crate) fn cancel(&mut self) -> CallResult {
        match self.link.state.lock().calls.remove(&self.call_id) {
            Some(call) if call.is_sent => Err(CallError::TimedOut),
            Some(_) => Err(SendError::Unreachable.into()),
            None => self.receiver.try_recv().unwrap_or(Err(CallError::TimedOut)),
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.link.state.lock().calls.remove(&self.call_id);
    }
}
