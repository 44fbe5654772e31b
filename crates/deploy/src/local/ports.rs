//! Reserves loopback ports against other clusters on this machine.
//!
//! Ports are taken in blocks. A cluster owns a block while it listens on the block's first port,
//! so the kernel arbitrates between clusters, and a killed process's ports stay reserved.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, TcpListener},
    ops::Range,
};

use bulwark_protocol::ids::NodeId;
use rand::seq::SliceRandom;

use crate::{DeployError, ProcessPlan};

const BLOCK_SIZE: u16 = 64;
/// Ports 10,240 to 32,767: below the range from which the kernel picks source ports.
const BLOCK_RANGE: Range<u16> = 160..512;

/// The port blocks of one cluster.
#[derive(Default)]
pub(super) struct PortReservation {
    guards: Vec<TcpListener>,
    unused_ports: Range<u16>,
}

fn bind_port(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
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

    /// Plans `name` on consecutive ports: peers, admin and, for an agent, the HTTP API.
    pub(super) fn plan_process(&mut self, name: NodeId) -> Result<ProcessPlan, DeployError> {
        let port_count = if matches!(name, NodeId::Bank(_)) {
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
        let mut blocks = Vec::from_iter(BLOCK_RANGE);
        blocks.shuffle(&mut rand::rng());
        for first_port in blocks.into_iter().map(|block| block * BLOCK_SIZE) {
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
