//! The calls that every node answers, and those that it makes to nodes that have gone astray.

use std::collections::BTreeSet;

use bytes::Bytes;
use swarmpost_base::{Moment, Now, PublicKey};
use swarmpost_map::{Contact, NodeRole, NodeState, Renumbering};
use swarmpost_service::{Action, CallId, Context, Event, Role};
use swarmpost_wire::report::{Call, Confirmation, Description, Enrolment, decode_call, encode_call};

use crate::Agent;

impl<R: Role> Agent<R> {
    pub(crate) fn operator(&self) -> PublicKey {
        self.network.operator().unwrap_or(self.genesis.operator)
    }

    pub(crate) fn called(
        &mut self,
        now: Now,
        call: CallId,
        caller: PublicKey,
        request: Bytes,
        out: &mut Vec<Action>,
    ) {
        let version = self.network.version;
        let answer = match decode_call(&request) {
            Ok(Call::Have { version: theirs, address }) => {
                if theirs > version {
                    self.introductions.call_back(now.moment, Contact { key: caller, address }, version, out);
                }
                Bytes::new()
            }
            Ok(Call::Describe) => {
                encode_call(&(caller == self.operator() || Some(caller) == self.network.roster.monitor).then(
                    || Description {
                        network_file: self.genesis.to_toml(),
                        update: self.network.update_for_node(0),
                    },
                ))
            }
            Ok(Call::Renumber(list)) => match self.renumber(now, list, Some(call), out) {
                true => return,
                false => encode_call(&Err::<(), _>("the list is not signed by this network's operator")),
            },
            // One that has lost its map does not know where shards are.
            Ok(Call::Confirm(theirs)) => match self.network.node_with(caller) {
                Some(node) if !self.network.map.shards.is_empty() => {
                    let (progress, unwitnessed) = self.progress.of_member(&self.network, node);
                    encode_call(&Confirmation {
                        update: (theirs < version).then(|| self.network.update_for_node(theirs)),
                        progress,
                        unwitnessed,
                        lost: self.role.as_ref().map(R::told_lost).unwrap_or_default(),
                    })
                }
                _ => Bytes::new(),
            },
            Ok(Call::SignersLost(newest)) if caller == self.operator() => {
                encode_call(&(newest == version && self.take_operators_word(now.moment)))
            }
            Ok(Call::MembersLost(newest, mut nodes)) if caller == self.operator() => {
                nodes.retain(|node| Some(*node) != self.me && self.gossip.connected().all(|up| up != *node));
                let tell = |role: &mut Option<R>, cx: &mut Context<'_>| {
                    role.as_mut().map(|role| role.hear_lost(cx, nodes))
                };
                encode_call(&(newest == version && self.with_role(now, out, tell).flatten().is_some()))
            }
            _ if self.my_role == Some(NodeRole::Directory) && self.role.is_some() => {
                return self.pass_to_role(now, Event::Called { call, caller, request }, out);
            }
            Ok(Call::Enrol(theirs)) if theirs < version && self.network.node_with(caller).is_some() => {
                encode_call(&Enrolment::Update(self.network.update_for_node(theirs)))
            }
            // An empty answer sends the caller on at once.
            _ => Bytes::new(),
        };
        out.push(Action::Answer(call, answer));
    }

    /// Takes `list` if it is the operator's, and answers `call` once it is stored.
    pub(crate) fn renumber(
        &mut self,
        now: Now,
        list: Renumbering,
        call: Option<CallId>,
        out: &mut Vec<Action>,
    ) -> bool {
        if !list.is_by(self.operator(), &self.genesis.salt) {
            return false;
        }
        let is_new = self.addresses.take(list);
        if is_new || call.is_some() {
            self.store_addresses(call, out);
        }
        if is_new {
            tracing::info!("taking new addresses from the operator");
            (self.network_is_new, self.adopted) = (true, 0);
            self.adopt_network(now, out);
            self.gossip.connected().for_each(|peer| self.pass_addresses_on(peer, out));
        }
        true
    }

    pub(crate) fn store_addresses(&mut self, call: Option<CallId>, out: &mut Vec<Action>) {
        self.last_job.0 += 1;
        self.storing_addresses.insert(self.last_job, call);
        out.push(Action::Job(self.last_job, self.addresses.store(&self.disks)));
    }

    /// What this node says of itself to one that may be behind.
    pub(crate) fn have(&self) -> Option<Call> {
        let address = self.peers.as_ref()?.admitted.get(&self.me?)?.address;
        Some(Call::Have { version: self.network.version, address })
    }

    /// Each node looks for the silent peers of its own role, and the directory also for those who have no peers: the new and the lost.
    pub(crate) fn look_for_strays(&mut self, now: Moment, out: &mut Vec<Action>) -> Moment {
        let (Some(peers), Some(have)) = (self.peers.clone(), self.have()) else { return crate::NEVER };
        if now >= self.introductions.due(now) {
            let (map, nodes) = (&self.network.map, &self.network.roster.nodes);
            let mut sought: BTreeSet<_> = peers.warm.iter().copied().collect();
            match self.my_role {
                Some(NodeRole::Relay) => sought.retain(|node| map.relays.contains_key(node)),
                Some(NodeRole::Directory) => sought.extend(nodes.iter().filter_map(|(node, record)| {
                    let is_new = record.role != NodeRole::Directory && !map.onion_keys.contains_key(node);
                    (is_new || record.state == NodeState::Lost).then_some(*node)
                })),
                _ => {}
            }
            self.gossip.connected().chain(self.me).for_each(|peer| _ = sought.remove(&peer));
            let missing: Vec<_> =
                sought.iter().filter_map(|node| Some((*node, *peers.admitted.get(node)?))).collect();
            self.introductions.round(now, &missing, &have, out);
        }
        self.introductions.due(now)
    }
}
