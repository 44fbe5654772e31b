//! The scheduling policy of a worker.
//!
//! Under the default policy, a worker that wakes for a packet preempts the thread that delivers the next
//! ones. Under `SCHED_BATCH` it keeps its share of the CPU, but waits for that thread, and then reads many
//! packets at once. See `journal/transport-messages.md`.

use std::{ffi::c_int, io};

/// Sets `SCHED_BATCH` for this thread and those that it starts later, unless the launcher has chosen a policy.
pub(crate) fn set_batch_policy() -> io::Result<()> {
    match get_policy() {
        libc::SCHED_OTHER => set_policy(libc::SCHED_BATCH),
        _ => Ok(()),
    }
}

#[allow(unsafe_code, reason = "rustix does not wrap sched_getscheduler")]
fn get_policy() -> c_int {
    // SAFETY: the call accesses no memory of this process.
    unsafe { libc::sched_getscheduler(0) }
}

#[allow(unsafe_code, reason = "rustix does not wrap sched_setscheduler")]
fn set_policy(policy: c_int) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the kernel only reads `parameters`.
    match unsafe { libc::sched_setscheduler(0, policy, &parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn only_the_default_policy_is_replaced_and_new_threads_inherit_it() {
        use libc::{SCHED_BATCH, SCHED_IDLE, SCHED_OTHER};
        for (initial, expected) in [(SCHED_OTHER, SCHED_BATCH), (SCHED_IDLE, SCHED_IDLE)] {
            let thread = thread::spawn(move || {
                set_policy(initial).unwrap();
                set_batch_policy().unwrap();
                thread::spawn(get_policy).join().unwrap()
            });
            assert_eq!(thread.join().unwrap(), expected);
        }
    }
}
