//! Whether a process can do its work, and why not.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use parking_lot::Mutex;

/// What `/readyz` reports. A process starts as not ready.
#[derive(Debug, Clone, Default)]
pub struct Readiness(Arc<Mutex<ReadinessState>>);

#[derive(Debug, Default)]
struct ReadinessState {
    is_ready: bool,
    unready_cause: Option<&'static str>,
    expires_at: Option<Instant>,
    /// The cause of each component's failure.
    faults: BTreeMap<&'static str, String>,
}

/// Sets the fault of one component.
#[derive(Debug, Clone)]
pub struct FaultReport {
    readiness: Readiness,
    component: &'static str,
}

impl FaultReport {
    /// Like [`Readiness::set_fault`].
    pub fn set_cause(&self, cause: Option<String>) {
        self.readiness.set_fault(self.component, cause);
    }
}

impl ReadinessState {
    fn is_expired(&self) -> bool {
        self.expires_at.is_some_and(|time| time <= Instant::now())
    }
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

    /// Makes the process not ready from `expires_at` on, so that it reports no outdated state after a pause.
    pub fn set_expiry(&self, expires_at: Instant) {
        self.0.lock().expires_at = Some(expires_at);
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

    /// Returns the means to report the faults of `component` alone.
    pub fn build_report(&self, component: &'static str) -> FaultReport {
        let readiness = self.clone();
        FaultReport {
            readiness,
            component,
        }
    }

    /// Returns whether any component fails.
    pub fn has_fault(&self) -> bool {
        !self.0.lock().faults.is_empty()
    }

    /// Returns whether the process can do its work.
    pub fn is_ready(&self) -> bool {
        let state = self.0.lock();
        state.is_ready && !state.is_expired() && state.faults.is_empty()
    }

    /// Returns the body of a failing `/readyz`. Its first line is `not ready: degraded` if only faults
    /// keep the process from being ready. Each further line is `COMPONENT: CAUSE`.
    pub fn describe_failure(&self, is_stopping: bool) -> String {
        let state = self.0.lock();
        let is_expired = state.is_expired();
        let is_degraded = state.is_ready && !is_expired && !is_stopping;
        let summary = if is_degraded {
            "not ready: degraded"
        } else {
            "not ready"
        };
        let lines = std::iter::once(summary)
            .chain(state.unready_cause)
            .chain(is_expired.then_some("process: it has not checked its state since a pause"));
        let header: String = lines.flat_map(|line| [line, "\n"]).collect();
        (state.faults.iter()).fold(header, |body, (component, cause)| {
            format!("{body}{component}: {}\n", cause.replace('\n', " "))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn expired_readiness_counts_only_after_its_renewal() {
        let readiness = Readiness::default();
        readiness.set_ready(true);
        readiness.set_expiry(Instant::now());
        assert!(!readiness.is_ready());
        readiness.set_expiry(Instant::now() + Duration::from_secs(3600));
        assert!(readiness.is_ready());
    }
}
