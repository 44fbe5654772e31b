//! Whether a process can do its work, and why not.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

/// What `/readyz` reports. A process starts as not ready.
#[derive(Debug, Clone, Default)]
pub struct Readiness(Arc<Mutex<ReadinessState>>);

#[derive(Debug, Default)]
struct ReadinessState {
    is_ready: bool,
    unready_cause: Option<&'static str>,
    /// The cause of each component's failure.
    faults: BTreeMap<&'static str, String>,
}

impl Readiness {
    /// Sets whether the process can do its work.
    pub fn set_ready(&self, is_ready: bool) {
        if std::mem::replace(&mut self.0.lock().is_ready, is_ready) != is_ready {
            tracing::info!(is_ready, "readiness changed");
        }
    }

    /// Like [`Self::set_ready`], with the line `COMPONENT: CAUSE` that says what the process waits for.
    pub fn set_unready_cause(&self, cause: Option<&'static str>) {
        self.0.lock().unready_cause = cause;
        self.set_ready(cause.is_none());
    }

    /// Sets or clears the `cause` for which `component` fails. A process with a fault is not ready.
    pub fn set_fault(&self, component: &'static str, cause: Option<String>) {
        let faults = &mut self.0.lock().faults;
        match cause {
            Some(cause) if faults.get(component) != Some(&cause) => {
                tracing::error!(component, cause, "a component fails");
                faults.insert(component, cause);
            }
            None if faults.remove(component).is_some() => {
                tracing::info!(component, "a component recovered");
            }
            _ => {}
        }
    }

    /// Returns whether the process can do its work.
    pub fn is_ready(&self) -> bool {
        let state = self.0.lock();
        state.is_ready && state.faults.is_empty()
    }

    /// Returns the body of a failing `/readyz`. Its first line is `not ready: degraded` if only faults
    /// keep the process from being ready. Each further line is `COMPONENT: CAUSE`.
    pub(crate) fn describe_failure(&self, is_stopping: bool) -> String {
        let state = self.0.lock();
        let is_degraded = state.is_ready && !is_stopping;
        let summary = if is_degraded {
            "not ready: degraded"
        } else {
            "not ready"
        };
        let lines = std::iter::once(summary).chain(state.unready_cause);
        let header: String = lines.flat_map(|line| [line, "\n"]).collect();
        (state.faults.iter()).fold(header, |body, (component, cause)| {
            format!("{body}{component}: {}\n", cause.replace('\n', " "))
        })
    }
}
