//! Reserves loopback ports against other clusters on this machine.
//!
//! Ports are taken in blocks. A cluster owns a block while it listens on the block's first port,
//! so the kernel arbitrates between clusters, and a killed process's ports stay reserved.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, TcpListener},
    ops::{Range, RangeInclusive},
    path::Path,
};

use bulwark_types::ids::NodeId;
use rand::seq::SliceRandom;

use crate::{DeployError, ProcessPlan, error::WithPath, files};

const BLOCK_SIZE: u16 = 64;
/// Ports 10,240 to 65,471.
const BLOCK_RANGE: Range<u16> = 160..1023;
const EPHEMERAL_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// The port blocks of one cluster.
#[derive(Default)]
pub(super) struct PortReservation {
    guards: Vec<TcpListener>,
    unused_ports: Range<u16>,
}

fn bind_port(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

/// Returns the range from which the kernel picks the source ports of outgoing connections.
fn read_ephemeral_range() -> Result<RangeInclusive<u16>, DeployError> {
    let path = Path::new(EPHEMERAL_RANGE_FILE);
    let text = files::read_text(path)?;
    match Vec::from_iter(text.split_whitespace().map(str::parse))[..] {
        [Ok(first_port), Ok(last_port)] => Ok(first_port..=last_port),
        _ => Err("expected two port numbers").with_path(path),
    }
}

/// Returns the first port of every block in random order, with the blocks that overlap
/// `ephemeral_range` last: an outgoing connection can take such a port before its process listens.
fn order_blocks(ephemeral_range: &RangeInclusive<u16>) -> Vec<u16> {
    let mut first_ports = Vec::from_iter(BLOCK_RANGE.map(|block| block * BLOCK_SIZE));
    first_ports.shuffle(&mut rand::rng());
    first_ports.sort_by_key(|&port| {
        port <= *ephemeral_range.end() && port + BLOCK_SIZE > *ephemeral_range.start()
    });
    first_ports
}

impl PortReservation {
    /// Reserves the blocks that contain `ports`, or returns `None` if another cluster owns one.
    pub(super) fn reclaim(ports: impl Iterator<Item = u16>) -> Option<Self> {
        let blocks = BTreeSet::from_iter(ports.map(|port| port / BLOCK_SIZE));
        let guards = blocks.iter().map(|block| bind_port(block * BLOCK_SIZE));
        Some(Self {
            guards: guards.collect::<Option<_>>()?,
            unused_ports: 0..0,
        })
    }

    /// Returns the listener that reserves the block of `port`. No process accepts on it.
    pub(super) fn find_guard(&self, port: u16) -> Option<&TcpListener> {
        let first_port = port - port % BLOCK_SIZE;
        (self.guards.iter()).find(|guard| {
            guard
                .local_addr()
                .is_ok_and(|address| address.port() == first_port)
        })
    }

    /// Plans `name` on consecutive ports: peers, admin and, for an agent, the HTTP API.
    pub(super) fn plan_process(&mut self, name: NodeId) -> Result<ProcessPlan, DeployError> {
        let port_count = if matches!(name, NodeId::Agent(_)) {
            3
        } else {
            2
        };
        if self.unused_ports.len() < usize::from(port_count) {
            self.reserve_block()?;
        }
        let port = self.unused_ports.start;
        self.unused_ports.start += port_count;
        Ok(ProcessPlan::new(
            name,
            format!("{}:{port}", Ipv4Addr::LOCALHOST),
        ))
    }

    fn reserve_block(&mut self) -> Result<(), DeployError> {
        for first_port in order_blocks(&read_ephemeral_range()?) {
            let ports = first_port + 1..first_port + BLOCK_SIZE;
            if let Some(guard) = bind_port(first_port)
                && ports.clone().all(|port| bind_port(port).is_some())
            {
                self.guards.push(guard);
                self.unused_ports = ports;
                return Ok(());
            }
        }
        Err(DeployError::Invalid(format!(
            "too few free loopback ports from {} to {}",
            BLOCK_RANGE.start * BLOCK_SIZE,
            BLOCK_RANGE.end * BLOCK_SIZE - 1
        )))
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::{ids::BankId, topology::split_address};

    use super::*;

    #[test]
    fn blocks_outside_the_ephemeral_range_come_first() {
        for (ephemeral_range, outside_count) in [
            (32_768..=60_999, 421),
            (16_384..=32_767, 607),
            (1024..=65_535, 0),
        ] {
            let is_outside = |&first_port: &u16| {
                (first_port..first_port + BLOCK_SIZE).all(|port| !ephemeral_range.contains(&port))
            };
            assert_eq!(
                order_blocks(&ephemeral_range)
                    .into_iter()
                    .take_while(is_outside)
                    .count(),
                outside_count
            );
        }
    }

    #[test]
    fn concurrent_reservations_share_no_port() {
        let reserve_ports = || {
            let mut reservation = PortReservation::default();
            let plans = (0..200).map(|bank| {
                reservation
                    .plan_process(NodeId::Agent(BankId(bank).into()))
                    .unwrap()
            });
            let ports = Vec::from_iter(plans.map(|plan| split_address(&plan.address).unwrap().1));
            (reservation, ports)
        };
        let threads = [(); 4].map(|()| std::thread::spawn(reserve_ports));
        let results = threads.map(|thread| thread.join().unwrap());
        let ports = results
            .iter()
            .flat_map(|(_, ports)| ports)
            .flat_map(|&port| port..port + 3);
        assert_eq!(BTreeSet::from_iter(ports).len(), 4 * 200 * 3);
        assert!(PortReservation::reclaim(results[0].1.iter().copied()).is_none());
    }
}
