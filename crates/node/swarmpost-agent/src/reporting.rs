//! What a node tells the directory.

use swarmpost_base::{Extras, NodeId, Now};
use swarmpost_map::{Duty, NodeRole, WebKey};
use swarmpost_service::{Action, Role};
use swarmpost_wire::report::{
    Control, HANDING_OVER, Hindrances, NodeReport, Progress, RoleReport, UNREACHED,
};
use swarmpost_wire::testimony::{SIGNATURE, Testimony};

use crate::{Agent, progress, send};

impl<R: Role> Agent<R> {
    /// It is far smaller than a report, so it goes whenever it has changed.
    pub(crate) fn tell_progress(&mut self, even_if_unchanged: bool, out: &mut Vec<Action>) {
        let (Some(role), Some(to)) = (&self.role, self.liaison.leader()) else { return };
        let progress =
            Progress { history_start: self.network.map.about.last_restore(), shards: role.progress() };
        let epochs = role.unpublished_epochs(&self.network.map);
        if !progress.shards.is_empty() && (even_if_unchanged || progress != self.progress_told) {
            send(out, to, &Control::Progress(progress.clone()));
            send(out, to, &progress::reached_in(&progress, &epochs, &self.network));
            self.progress_told = progress;
            let expired = role.unpublished_expiry(&self.network.roster);
            if !expired.is_empty() {
                send(out, to, &Control::Expired(expired));
            }
        }
        if !epochs.is_empty() {
            send(out, to, &Control::Epochs(epochs));
        }
        let mut books = role.books();
        books.retain(|book| self.network.map.has_room_for(book, &self.network.roster));
        if !books.is_empty() {
            send(out, to, &Control::Books(books));
        }
    }

    /// Has `key` published, if this node is a guard.
    pub fn with_web_key(self, key: WebKey) -> Self {
        Self { web_key: Some(key), ..self }
    }

    fn unpublished_web_key(&self) -> Option<WebKey> {
        let me =
            self.me.filter(|&me| self.network.roster.duty(me).is_some_and(|duty| duty != Duty::Middle))?;
        self.web_key
            .filter(|&key| self.network.map.relays.get(&me).and_then(|relay| relay.web_key()) != Some(key))
    }

    pub(crate) fn report_if_due(&mut self, now: Now, out: &mut Vec<Action>) {
        if self.me.is_none() || !self.liaison.wants_a_look(now.moment) {
            return;
        }
        let RoleReport { ready, shards, metrics } = self.role_report(now);
        let is_overloaded = self.overload.look(now.moment, &metrics);
        let hands_over = self.role.as_ref().is_some_and(|role| role.is_handing_over());
        let hindrances =
            self.role.as_ref().map(|role| role.hindrances(now, &self.network, &shards)).unwrap_or_default();
        let to = self.liaison.look(
            now.moment,
            ([ready, hands_over], hindrances.clone()),
            &shards,
            &mut self.random,
        );
        self.tell_progress(to.is_some(), out);
        if let Some(to) = to {
            let report = NodeReport {
                version: self.network.version,
                release: env!("CARGO_PKG_VERSION").to_owned(),
                wall: now.wall,
                free_bytes: self.disks.data.free_bytes().unwrap_or(0),
                onion_key: Some(self.keyring.newest()),
                ready,
                shards,
                machine: self.machine.clone(),
            };
            if !self.directory_has_map
                && self.my_role == Some(NodeRole::Storage)
                && self.network.roster.names_a_loss()
            {
                // Only a node that has this version answers.
                send(out, to, &Control::Want(self.network.version - 1));
            }
            if is_overloaded {
                send(out, to, &Control::Overloaded);
            }
            self.unpublished_web_key().into_iter().for_each(|key| send(out, to, &Control::WebKey(key)));
            let claimed = self.role.as_ref().map(|role| role.claimed_losses(now)).unwrap_or_default();
            if !claimed.is_empty() {
                send(out, to, &Control::ClaimedLosses(claimed));
            }
            if hindrances != Hindrances::default() {
                send(out, to, &Control::Hindrances(hindrances));
            }
            send(out, to, &self.with_extras(report, hands_over));
            let round_trips = self.soundings.report(now.moment);
            if !round_trips.is_empty() {
                send(out, to, &Control::RoundTrips(round_trips));
            }
            let unlinked = self
                .me
                .map(|me| self.proofs.unlinked(now.moment, me, &self.network, self.gossip.connected()));
            if let Some(hops) = unlinked.filter(|hops| !hops.is_empty()) {
                send(out, to, &Control::Unlinked(hops));
            }
        }
    }

    fn with_extras(&self, mut report: NodeReport, hands_over: bool) -> Control {
        // The directory keeps them in this order.
        report.shards.sort_by_key(|copy| copy.shard);
        let mut extras =
            Extras::default().with(SIGNATURE, &Testimony::of(&report).sign(&self.key, &self.genesis.salt));
        if hands_over {
            extras.set(HANDING_OVER, &());
        }
        if self.is_middle() {
            let storage = self.network.roster.with_role(NodeRole::Storage).map(|(node, _)| node);
            let unreached = storage.filter(|&node| !self.gossip.is_connected(node)).collect();
            extras.set(UNREACHED, &(self.network.roster.nodes_admitted, unreached));
        }
        Control::Report(Box::new(report), extras)
    }

    fn is_middle(&self) -> bool {
        self.me.is_some_and(|me| self.network.roster.duty(me) == Some(Duty::Middle))
    }

    /// Whether the directory may be waiting to hear of this link, before it gives `peer` any mail.
    pub(crate) fn is_link_awaited(&self, peer: NodeId) -> bool {
        self.is_middle()
            && self.network.roster.founded
            && self.role_of(peer) == Some(NodeRole::Storage)
            && !self.network.map.swarms.values().any(|members| members.contains(&peer))
    }
}
