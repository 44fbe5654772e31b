//! The requirements that the scheduler misses, with the default seed unless they name another, each with a bound on its size. Their tests are
//! expected failures, and enforce all their other requirements. `journal/admission-latency-and-queue.md` has the causes.

#[rustfmt::skip]
pub const KNOWN_MISSES: &[(&str, f64)] = &[
    ("AgentCpu, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 920.0),
    ("AgentCpu, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1400.0),
    ("AgentCpu, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1400.0),
    ("LeaderLink, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 870.0),
    ("LeaderLink, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1300.0),
    ("SharedHost, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1200.0),
    ("SharedHost, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1300.0),
    ("SubmitterLink, 2 x: percent unused", 80.0),
    ("SubmitterLink, 4 x: percent unused", 87.0),
    ("Workers, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 850.0),
    ("Workers, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1400.0),
    ("Workers, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1500.0),
    ("Workers, 35 ms, 4 x 233/s from 5000 ms, timeout 3000 ms: p99 of refusals", 1400.0),
    ("burst with an fsync of 340 ms: percent late", 27.0),
    ("cold, lost packet: percent refused or late", 3.0),
    ("cold, very slow disks: percent refused or late", 2.0),
    ("fsync rises to 550 ms: percent late", 65.0),
    ("review, AgentCpu, 20 ms, 350/s: percent unused", 31.0),
    ("review, AgentCpu, 20 ms, 70/s: percent unused", 32.0),
    ("review, LeaderLink, 20 ms, 350/s: percent unused", 34.0),
    ("review, LeaderLink, 20 ms, 70/s: percent unused", 29.0),
    ("review, SharedHost, 20 ms, 350/s: percent unused", 35.0),
    ("review, SharedHost, 20 ms, 70/s: percent unused", 27.0),
    ("seed 314, loss of capacity: percent late", 3.0),
    ("seed 403, failover: percent refused or late", 2.2),
    ("short timeouts beside 800/s: percent refused or late", 20.0),
    ("very slow votes: percent refused or late", 7.0),
];
