//! Taking up a new map, finding this node's place in it, and starting its role.

use std::{io, sync::Arc};

use swarmpost_base::{NodeId, Now};
use swarmpost_map::{NodeRole, UpdateError};
use swarmpost_service::{Action, Event, Exit, Role};

use crate::{Agent, peers};

impl<R: Role> Agent<R> {
    pub(crate) fn update(
        &mut self,
        now: Now,
        update: &[u8],
        from_directory: bool,
        out: &mut Vec<Action>,
    ) -> Result<(), UpdateError> {
        let former = self.network.version;
        let held = (!from_directory && !self.progress.is_empty()).then(|| self.network.clone());
        let mut is_outlived = false;
        let is_newer = self.genesis.advance(&mut self.network, update, |next| {
            is_outlived = held.is_some_and(|held| self.progress.has_outlived(&held, next));
            !is_outlived
        })?;
        if is_newer {
            self.cache.note_change(former, &self.network, self.me);
            self.network_is_new = true;
            self.set_directory_has_map(from_directory);
            self.adopt_network(now, out);
        } else if is_outlived {
            tracing::debug!("ignoring a map from a future that a restore gave up");
        } else {
            self.set_directory_has_map(self.directory_has_map || from_directory);
        }
        Ok(())
    }

    pub(crate) fn set_directory_has_map(&mut self, has_map: bool) {
        self.directory_has_map = has_map;
        self.role.iter_mut().for_each(|role| role.map_is_secondhand(!has_map));
    }

    pub(crate) fn adopt_network(&mut self, now: Now, out: &mut Vec<Action>) {
        if !std::mem::take(&mut self.network_is_new) {
            return;
        }
        let former = std::mem::replace(&mut self.adopted, self.network.version);
        let is_as_it_was = |me: NodeId| {
            let news = self.network.news_since(former);
            news.is_some_and(|news| !news.is_lasting && !news.has_other_hops && !news.members.contains(&me))
        };
        if !self.me.is_some_and(is_as_it_was) && !self.find_place(now, out) {
            self.adopted = 0;
            return;
        }
        self.with_role(now, out, |role, cx| role.as_mut().map(|role| role.network_changed(cx)));
        self.pass_confirmation_on();
        self.start_role_if_due(now, out);
    }

    /// Works out who this node is and whom it talks to. It says whether the node is on the roster.
    fn find_place(&mut self, now: Now, out: &mut Vec<Action>) -> bool {
        let Some(me) = self.network.node_with(self.key.public()) else {
            if self.me.is_some() {
                self.leave(now, Exit::Retired, out);
            }
            return false;
        };
        if self.me.is_some_and(|former| former != me) {
            self.end_former_role(me, out);
        }
        (self.me, self.my_role) = (Some(me), self.role_of(me));
        self.addresses.forget_spent(&self.network);
        let peers = Arc::new(peers::table(&self.network, &self.addresses, me));
        if self.peers.as_ref() != Some(&peers) {
            out.push(Action::Peers(peers.clone()));
            self.peers = Some(peers);
        }
        self.liaison.learn(now.moment, &self.network, &self.addresses);
        self.soundings.learn(now.moment, &self.network, me);
        true
    }

    /// A network that was restored gives numbers out again. A role votes under its number and writes it into its logs, so
    /// it ends as if it were killed. A relay keeps no number, and keeps its workers' links.
    fn end_former_role(&mut self, me: NodeId, out: &mut Vec<Action>) {
        tracing::warn!(node = %me, "this node has been admitted again under another number");
        if [self.my_role, self.role_of(me)] != [Some(NodeRole::Relay); 2] {
            (self.role, self.renumbered_in) = (None, self.network.version);
            out.extend(self.leaving.clone().map(Action::Exit));
        }
    }

    /// Relays wait for the founding to end, so that no mail exists while shards can still be created.
    fn has_work(&self, me: NodeId) -> bool {
        match self.network.roster.nodes[&me].role {
            NodeRole::Storage => !self.network.map.shards.is_empty(),
            NodeRole::Relay => self.network.roster.founded,
            NodeRole::Directory => true,
        }
    }

    pub(crate) fn start_role_if_due(&mut self, now: Now, out: &mut Vec<Action>) {
        // A start from an older map would take the new role's logs for another node's.
        let is_clear = self.role_jobs.is_empty() && self.cache.stored >= self.renumbered_in;
        let is_on_roster = |me: &NodeId| self.network.roster.nodes.contains_key(me);
        if self.role.is_some()
            || self.leaving.is_some()
            || !is_clear
            || !self.me.filter(is_on_roster).is_some_and(|me| self.has_work(me))
        {
            return;
        }
        let build = self.build.clone();
        let connected: Vec<_> = self.gossip.connected().collect();
        let started = self.with_role(now, out, |slot, cx| {
            let role = slot.insert(build(cx)?);
            tracing::info!(node = %cx.me, version = cx.network.version, "on the roster");
            role.network_changed(cx);
            connected.into_iter().for_each(|peer| role.handle(cx, Event::PeerUp(peer)));
            io::Result::Ok(())
        });
        if let Some(Err(error)) = started {
            self.leave(now, Exit::Failed(error.to_string()), out);
        }
        self.set_directory_has_map(self.directory_has_map);
        self.confirmations.forget_answers();
        self.pass_confirmation_on();
        self.liaison.report_now(now.moment);
    }
}
