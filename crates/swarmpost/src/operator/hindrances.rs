//! What keeps readers from shards that take mail.

use std::collections::BTreeSet;

use swarmpost_base::ShardId;
use swarmpost_directory::admin::{Request, Response, Status};
use tokio::time::timeout;

use super::findings::{Findings, Verdict};
use super::session::Session;

#[derive(Default)]
pub struct Hindrances {
    awaiting_locks: BTreeSet<ShardId>,
    pub unmended: BTreeSet<ShardId>,
}

impl Hindrances {
    /// A directory of an earlier release knows of none.
    pub async fn ask(session: &mut Session, status: &Status) -> Self {
        if !status.leaderless
            && let Ok(Ok(Response::Hindrances { awaiting_locks, unmended })) =
                timeout(session.timeout / 4, session.operator.ask(&Request::Hindrances)).await
        {
            return Self { awaiting_locks, unmended };
        }
        Self::default()
    }

    pub fn add_to(&self, findings: &mut Findings) {
        let lead = "mailboxes cannot be read until their sign-outs are back after a loss. Start each directory node that is down, \
                    or declare it lost, and upgrade any that is too old. Start each swarm that is down, or accept its loss. Waiting";
        findings.add_list(
            Verdict::Degraded,
            "awaits_locks",
            lead,
            self.awaiting_locks.iter().map(ShardId::to_string),
        );
        let lead = "an entry is damaged in every running copy; start any member that is off, or else use `swarmpost network accept-loss`";
        findings.add_list(Verdict::Degraded, "damaged", lead, self.unmended.iter().map(ShardId::to_string));
        findings.0.sort_by_key(|finding| finding.verdict);
    }
}
