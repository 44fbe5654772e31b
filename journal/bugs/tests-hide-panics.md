# A test could pass where a release aborts

**Found by** a model's review of the design.

**Symptom.** Test builds unwound a panic in a spawned task, the client retried, and no test read the logs. A release build aborts.

**Cause.** Only the release profile had `panic = "abort"`, which Cargo ignores for tests.

**Fix.** `bulwark node` installs a hook that logs the panic and aborts, in every profile. The fixtures of the Rust and Python cluster tests fail if any log has such a line; `bench` and the promise check already report a process that exits.

**Test.** `panic_of_any_thread_is_logged_and_aborts_the_process`.
