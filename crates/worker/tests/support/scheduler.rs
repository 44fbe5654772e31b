//! Delivers events in virtual time, in the order in which the real runtime handles them.

use std::{collections::BTreeSet, time::Duration};

use bulwark_messages::ledger_api::{GroupRequest, GroupResponse};
use bulwark_types::{
    batch::BatchInput,
    ids::{Digest, NodeId, WorkerId},
    wire,
};
use bulwark_worker::{LedgerCall, Now, Output, Worker};
use bytes::Bytes;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};

use super::{Node, World, get_rounds, ledger::LEADER};

/// Makes each worker a one-core machine. Its computation takes the CPU time that it really takes.
#[derive(Clone, Copy)]
pub struct CostModel {
    /// What a write costs its sender, and again its recipient. A write has all messages to one peer and channel.
    pub write_cost: Duration,
    /// Likewise for one byte.
    pub byte_nanoseconds: f64,
}

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub computation: Duration,
    pub communication: Duration,
    pub write_count: u64,
    pub byte_count: u64,
}

enum Payload {
    Message {
        sender: WorkerId,
        bytes: Bytes,
        is_bulk: bool,
    },
    MemberMessage(NodeId, Bytes),
    FetchedInput(Digest, Option<BatchInput>),
    /// Carries the caller's boot count, since a connection ends with its process.
    Response(u32, LedgerCall, GroupResponse),
}

pub(super) struct Input {
    payload: Payload,
    cost: Duration,
}

pub(super) enum Event {
    Input(WorkerId, Input),
    Request(WorkerId, LedgerCall, GroupRequest),
    Fetch(WorkerId, Digest),
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

impl Node {
    fn get_wake_time(&self) -> Option<Duration> {
        let timeout = self.worker.as_ref()?.get_next_timeout();
        let time = if self.inputs.is_empty() && self.bulk_inputs.is_empty() {
            timeout
        } else {
            Duration::ZERO
        };
        Some(time.max(self.pause_end_time).max(self.busy_end_time))
    }
}

impl Input {
    fn deliver(self, worker: &mut Worker, now: Now) {
        match self.payload {
            Payload::Message { sender, bytes, .. } => {
                worker.handle_message(now, sender, wire::decode(&bytes).unwrap())
            }
            Payload::MemberMessage(sender, bytes) => {
                worker.handle_member_message(now, sender, wire::decode(&bytes).unwrap())
            }
            Payload::FetchedInput(digest, input) => worker.handle_fetched_input(now, digest, input),
            Payload::Response(_, call, response) => {
                worker.handle_ledger_response(now, call, response)
            }
        }
    }
}

impl World {
    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.ledger.handle_time(self.now);
            if self.collects_again {
                self.collect_saved_jobs();
            }
            self.send_member_messages();
            for (id, call, response) in std::mem::take(&mut self.ledger.responses) {
                let bytes = wire::encode(&response);
                let response = wire::decode(&bytes).unwrap();
                let payload = Payload::Response(self.nodes[&id].boot_count, call, response);
                self.schedule_event(
                    self.now,
                    Event::Input(
                        id,
                        Input {
                            payload,
                            cost: self.compute_cost(true, 0),
                        },
                    ),
                );
            }
            let wake_times = self
                .nodes
                .iter()
                .filter_map(|(&id, node)| Some((node.get_wake_time()?, id)));
            let (wake_time, id) = wake_times.min().unwrap();
            let event_time = self
                .events
                .first_key_value()
                .map_or(Duration::MAX, |(key, _)| key.0);
            self.now = self.now.max(wake_time.min(event_time).min(end_time));
            if event_time <= self.now {
                let (_, event) = self.events.pop_first().unwrap();
                self.deliver_event(event);
            } else if wake_time <= self.now {
                self.wake_worker(id);
            }
        }
    }

    fn send_member_messages(&mut self) {
        for (sender, recipient, message) in std::mem::take(&mut self.ledger.member_messages) {
            if (self.member_filter)(sender, recipient, &message) {
                let bytes = wire::encode(&message);
                let cost = self.compute_cost(true, bytes.len());
                let payload = Payload::MemberMessage(sender, bytes);
                let event = Event::Input(recipient, Input { payload, cost });
                match sender {
                    LEADER => self.schedule_event(self.now, event),
                    // An input precedes its vote, and so its lease.
                    _ => self.insert_event(self.now + *self.delay.start(), event),
                }
            }
        }
    }

    fn compute_cost(&self, is_new_write: bool, byte_count: usize) -> Duration {
        self.cost_model.map_or(Duration::ZERO, |model| {
            model.write_cost * u32::from(is_new_write)
                + Duration::from_nanos((model.byte_nanoseconds * byte_count as f64) as u64)
        })
    }

    fn schedule_event(&mut self, departure_time: Duration, event: Event) {
        let time = departure_time + self.rng.random_range(self.delay.clone());
        self.insert_event(time, event);
    }

    fn insert_event(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn deliver_event(&mut self, event: Event) {
        match event {
            Event::Request(id, ..) | Event::Fetch(id, _)
                if self.nodes[&id].is_cut_off_from_ledger => {}
            Event::Request(id, _, request) if !(self.request_filter)(id, &request) => {}
            Event::Fetch(id, digest) => {
                self.fetch_count += 1;
                if !self.are_agents_silent {
                    let payload =
                        Payload::FetchedInput(digest, self.agent_inputs.get(&digest).cloned());
                    let (cost, time) =
                        (self.compute_cost(true, 0), self.now + *self.delay.end() * 2);
                    self.schedule_event(time, Event::Input(id, Input { payload, cost }));
                }
            }
            Event::Request(id, call, request) => {
                self.ledger.handle_request(self.now, id, call, request)
            }
            Event::Input(id, input) => {
                let node = self.get_node(id);
                match input.payload {
                    _ if node.worker.is_none() => {}
                    Payload::Response(boot_count, ..)
                        if boot_count != node.boot_count || node.is_cut_off_from_ledger => {}
                    Payload::MemberMessage(LEADER, _) if node.is_cut_off_from_ledger => {}
                    Payload::Message { is_bulk: true, .. } => node.bulk_inputs.push_back(input),
                    _ => node.inputs.push(input),
                }
            }
        }
    }

    /// Handles all online inputs and the timer, or else one preprocessing message.
    fn wake_worker(&mut self, id: WorkerId) {
        let now = self.now;
        let node = self.get_node(id);
        let is_due = node
            .worker
            .as_ref()
            .is_some_and(|worker| worker.get_next_timeout() <= now);
        let mut inputs = std::mem::take(&mut node.inputs);
        if inputs.is_empty() && !is_due {
            inputs.extend(node.bulk_inputs.pop_front());
        }
        let cost: Duration = inputs.iter().map(|input| input.cost).sum();
        let cost = cost.mul_f64(1.0 + node.extra_cost);
        node.usage.communication += cost;
        node.busy_end_time = now + cost;
        self.call_worker(id, |worker, now| {
            inputs
                .into_iter()
                .for_each(|input| input.deliver(worker, now));
            if is_due {
                worker.handle_timeout(now);
            }
        });
    }

    pub fn call_worker(&mut self, id: WorkerId, call: impl FnOnce(&mut Worker, Now)) {
        let (now, has_costs) = (self.get_now(id), self.cost_model.is_some());
        let node = self.get_node(id);
        let Some(worker) = &mut node.worker else {
            return;
        };
        let start_time = has_costs.then(read_cpu_time);
        call(worker, now);
        let outputs: Vec<_> = std::iter::from_fn(|| worker.poll_output()).collect();
        let computation = start_time.map_or(Duration::ZERO, |time| read_cpu_time() - time);
        node.usage.computation += computation;
        node.busy_end_time = node.busy_end_time.max(now.monotonic) + computation;
        let mut connections = BTreeSet::new();
        for output in outputs {
            match output {
                Output::Send(recipient, message) => {
                    (self.observer).check_message(
                        id,
                        recipient,
                        &message,
                        &self.ledger.admitted_rows,
                    );
                    let bytes = wire::encode(&message);
                    let is_bulk = message.is_bulk();
                    let cost = self.charge_write(
                        id,
                        connections.insert(Some((recipient, is_bulk))),
                        bytes.len(),
                    );
                    if (self.filter)(id, recipient, &message) {
                        let input = Input {
                            payload: Payload::Message {
                                sender: id,
                                bytes,
                                is_bulk,
                            },
                            cost,
                        };
                        let mut departure_time =
                            self.nodes[&id].busy_end_time + self.nodes[&id].send_delay;
                        if get_rounds(&message).is_some() {
                            departure_time += self.round_delay;
                        }
                        if is_bulk
                            && let Some((duration, idle_time)) =
                                self.congested_links.get_mut(&(id, recipient))
                        {
                            departure_time = departure_time.max(*idle_time) + *duration;
                            *idle_time = departure_time;
                        }
                        self.schedule_event(departure_time, Event::Input(recipient, input));
                    }
                }
                Output::CallLedger(call, request) => {
                    self.charge_write(id, connections.insert(None), 0);
                    self.schedule_event(
                        self.nodes[&id].busy_end_time + self.nodes[&id].ledger_delay,
                        Event::Request(id, call, request),
                    );
                }
                Output::FetchInput { digest, .. } => {
                    self.schedule_event(self.nodes[&id].busy_end_time, Event::Fetch(id, digest))
                }
                Output::StoreKey(file) => self.get_node(id).key_file = Some(file),
                Output::StoreRegisteredKey(key) => self.get_node(id).registered_key = Some(key),
                Output::StoreSeedTables(file) => self.get_node(id).seed_file = Some(file),
            }
        }
    }

    fn charge_write(&mut self, id: WorkerId, is_new_write: bool, byte_count: usize) -> Duration {
        let cost = self.compute_cost(is_new_write, byte_count);
        let node = self.get_node(id);
        let own_cost = cost.mul_f64(1.0 + node.extra_cost);
        node.busy_end_time += own_cost;
        node.usage.communication += own_cost;
        node.usage.write_count += u64::from(is_new_write);
        node.usage.byte_count += byte_count as u64;
        cost
    }
}
