//! Max-min fair shares of the admitted rate.

use std::collections::BTreeMap;

use bulwark_protocol::{ids::BankId, time::Timestamp};

/// The time constant of the rates.
const WINDOW_MS: f64 = 2000.0;
const UPDATE_INTERVAL_MS: u64 = 20;

/// Exponentially decayed block counts.
#[derive(Default, Clone, Copy)]
struct Demand {
    offered: f64,
    admitted: f64,
}

#[derive(Default)]
pub(super) struct FairShares {
    demands: BTreeMap<BankId, Demand>,
    updated_at: Timestamp,
    leased: f64,
    /// Capping every bank's offered count at this value gives the shard's throughput.
    share: f64,
    /// The highest admitted count of a bank that offers at least `share`.
    max_heavy_admitted: f64,
}

impl FairShares {
    pub fn record_lease(&mut self, block_count: u64, now: Timestamp) {
        self.update_share(now);
        self.leased += block_count as f64;
    }

    pub fn record_request(
        &mut self,
        bank: BankId,
        block_count: u64,
        is_admitted: bool,
        now: Timestamp,
    ) {
        self.update_share(now);
        let demand = self.demands.entry(bank).or_default();
        demand.offered += block_count as f64;
        if is_admitted {
            demand.admitted += block_count as f64;
        }
    }

    /// Returns `None` if `bank` asks for less than the fair share, which is the largest demand while
    /// nothing is refused. Otherwise returns its admitted rate over the highest among such heavy banks.
    pub fn compare_with_share(&mut self, bank: BankId, now: Timestamp) -> Option<f64> {
        self.update_share(now);
        let demand = self.demands.get(&bank)?;
        // The maximum is up to `UPDATE_INTERVAL_MS` old, in which a new burst multiplies `admitted`.
        self.is_heavy(demand)
            .then(|| demand.admitted / self.max_heavy_admitted.max(demand.admitted).max(1.0))
    }

    fn is_heavy(&self, demand: &Demand) -> bool {
        demand.offered >= 0.999 * self.share
    }

    fn update_share(&mut self, now: Timestamp) {
        let elapsed_ms = now.get_ms_since(self.updated_at);
        if elapsed_ms < UPDATE_INTERVAL_MS {
            return;
        }
        self.updated_at = now;
        let decay = (-(elapsed_ms as f64) / WINDOW_MS).exp();
        self.leased *= decay;
        let mut admitted_total = 0.0;
        let mut offered_counts = Vec::with_capacity(self.demands.len());
        for demand in self.demands.values_mut() {
            demand.offered *= decay;
            demand.admitted *= decay;
            admitted_total += demand.admitted;
            offered_counts.push(demand.offered);
        }
        // While a queue drains, the shard leases more than it admits.
        let mut remaining = self.leased.max(admitted_total);
        offered_counts.sort_unstable_by(f64::total_cmp);
        for (index, &offered) in offered_counts.iter().enumerate() {
            self.share = offered.min(remaining / (offered_counts.len() - index) as f64);
            remaining -= self.share;
        }
        let heavy_demands = self.demands.values().filter(|demand| self.is_heavy(demand));
        self.max_heavy_admitted = heavy_demands.fold(0.0, |max, demand| demand.admitted.max(max));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_burst_does_not_exceed_the_highest_rate() {
        let (mut shares, now) = (FairShares::default(), Timestamp(1000));
        for _ in 0..20 {
            shares.record_request(BankId(0), 100, true, now);
        }
        assert_eq!(shares.compare_with_share(BankId(0), now), Some(1.0));
    }
}
