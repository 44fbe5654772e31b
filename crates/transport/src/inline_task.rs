//! A task that the thread which gives it work can poll at once.
//!
//! Waking several tasks of a multi-threaded runtime also wakes its other threads, which costs more than
//! writing a small frame. See `journal/transport-messages.md`.
//!
//! Invariant: the future is polled only with the waker of its own task, and only while that task runs.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
};

use futures::future::{BoxFuture, FutureExt, MaybeDone};
use parking_lot::Mutex;
use tokio::runtime::Handle;

struct Running {
    future: MaybeDone<BoxFuture<'static, io::Error>>,
    waker: Waker,
    runtime: Handle,
}

#[derive(Default)]
pub(crate) struct InlineTask(Mutex<Option<Running>>);

impl InlineTask {
    /// Runs `future` in the calling task. An earlier call must have ended or been dropped.
    pub(crate) async fn run(&self, future: BoxFuture<'static, io::Error>) -> io::Error {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let (future, runtime) = (MaybeDone::Future(future), Handle::current());
        *self.0.lock() = Some(Running {
            future,
            waker,
            runtime,
        });
        scopeguard::defer!(*self.0.lock() = None);
        poll_fn(|context| {
            let mut state = self.0.lock();
            let future = &mut state.as_mut().expect("only this call clears it").future;
            ready!(future.poll_unpin(context));
            Poll::Ready(Pin::new(future).take_output().expect("it is ready"))
        })
        .await
    }

    /// Polls the future on this thread. Returns false if there is none, or another thread polls it.
    pub(crate) fn try_poll(&self) -> bool {
        let mut state = self.0.try_lock();
        let Some(Some(Running {
            future,
            waker,
            runtime,
        })) = state.as_deref_mut()
        else {
            return false;
        };
        let _context = runtime.enter();
        if future
            .poll_unpin(&mut Context::from_waker(waker))
            .is_ready()
        {
            waker.wake_by_ref();
        }
        true
    }
}
