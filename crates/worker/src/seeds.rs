//! Drives the exchange of a member's seed tables.

use std::time::Duration;

use bulwark_sealing::{SeedExchange, SeedMessage, compute_table_id};

use crate::{MemberSet, Message, Output, context::Context, liveness::Liveness};

pub(crate) struct Seeds {
    pub(crate) exchange: SeedExchange,
    next_request_time: Duration,
    live_members: MemberSet,
}

impl Seeds {
    pub(crate) fn new(exchange: SeedExchange) -> Self {
        Self {
            exchange,
            next_request_time: Duration::ZERO,
            live_members: MemberSet::default(),
        }
    }

    /// Returns whether this member lacks a table that a live member announces, and can get it: from three
    /// holders, or from all members. Otherwise the group reports no table, and new jobs need none.
    pub(crate) fn is_table_missing(&self, context: &Context, liveness: &Liveness) -> bool {
        if self.exchange.has_current_table() {
            return false;
        }
        let live_members = liveness.get_live_members();
        let holders = live_members.filter(|member| {
            (liveness.get_heartbeat(member).state.seed_table_id)
                .is_some_and(|id| id == compute_table_id(&context.topology, context.id.group))
        });
        holders.is_quorum() || (!holders.is_empty() && live_members == MemberSet::ALL)
    }

    /// Asks the `live_members` for the seeds that they have not confirmed, and a member that has just appeared at once.
    pub(crate) fn send_requests(&mut self, context: &mut Context, live_members: MemberSet) {
        if std::mem::replace(&mut self.live_members, live_members) != live_members {
            self.next_request_time = Duration::ZERO;
        }
        let mut requests = self.exchange.list_requests();
        requests.retain(|request| live_members.contains(request.0));
        let interval = context.config.slow_heartbeat_interval;
        if !requests.is_empty()
            && (context.clock).check_interval(&mut self.next_request_time, interval)
        {
            for (member, request) in requests {
                context.send_to_member(member, Message::Seeds(request));
            }
        }
    }

    /// Stores a table as soon as it is complete, and so before a heartbeat announces it.
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        member: u8,
        message: SeedMessage,
    ) {
        let had_table = self.exchange.has_current_table();
        let was_disputed = self.exchange.is_table_disputed();
        if let Some(response) = (self.exchange).handle_message(member, message, &mut context.rng) {
            context.send_to_member(member, Message::Seeds(response));
        }
        if self.exchange.is_table_disputed() && !was_disputed {
            tracing::warn!(
                member,
                "the member has other master seeds, so the seed table is withdrawn"
            );
        }
        if self.exchange.has_current_table() && !had_table {
            let file = self.exchange.encode_file(&mut context.rng);
            context.outputs.push_back(Output::StoreSeedTables(file));
        }
    }
}
