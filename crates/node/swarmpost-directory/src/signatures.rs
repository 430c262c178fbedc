//! The signatures that the leader collects from directory nodes.

use std::{collections::BTreeMap, time::Duration};

use swarmpost_base::{Moment, NodeId};
use swarmpost_map::{Endorsement, Handover, Network};

use crate::state::State;

/// A node offers its signatures this often, for as long as any are wanted.
pub(crate) const OFFER_GAP: Duration = Duration::from_millis(250);
/// One that has made no offer for this long is not counted on to sign.
const OFFER_LIFE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Signatures(BTreeMap<NodeId, Offer>);

/// What one node last signed. A node that is not yet a signer offers no signatures.
pub(crate) struct Offer {
    pub made: Moment,
    pub version: u64,
    pub map: Option<Endorsement>,
    pub handover: Option<Endorsement>,
}

impl Signatures {
    pub fn collect(&mut self, from: NodeId, offer: Offer) {
        self.0.insert(from, offer);
    }

    pub fn has_signed(&self, node: NodeId, version: u64) -> bool {
        self.0.get(&node).is_some_and(|offer| offer.version == version && offer.map.is_some())
    }

    /// The committed version, signed, once a majority has.
    pub fn signed(&self, state: &State) -> Option<Network> {
        let endorsements: Vec<_> = self.on(state).filter_map(|(_, offer)| offer.map).collect();
        let majority = state.network.signers().majority();
        (endorsements.len() >= majority).then(|| state.network.signed(endorsements))?
    }

    /// The handover to the next signers, once today's have endorsed it and a majority of the next are at hand.
    ///
    /// Only they can sign the version that brings them in, and no other version can follow until they have.
    pub fn handover(&self, now: Moment, state: &State) -> Option<Handover> {
        let next = state.ledger.next_signers.clone()?;
        let is_next = |node| {
            state.network.roster.nodes.get(node).is_some_and(|record| next.keys.contains(&record.contact.key))
        };
        let at_hand =
            self.on(state).filter(|(node, offer)| now - offer.made < OFFER_LIFE && is_next(*node)).count();
        let mut endorsements: Vec<_> = self.on(state).filter_map(|(_, offer)| offer.handover).collect();
        endorsements.sort_by_key(|endorsement| endorsement.signer);
        endorsements.dedup_by_key(|endorsement| endorsement.signer);
        let handover = Handover { next, endorsements };
        (at_hand >= handover.next.majority() && state.network.signers().hands_over_by(&handover))
            .then_some(handover)
    }

    fn on(&self, state: &State) -> impl Iterator<Item = (&NodeId, &Offer)> {
        self.0.iter().filter(|(_, offer)| offer.version == state.network.version)
    }
}
