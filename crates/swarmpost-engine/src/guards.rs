//! The few relays that learn a worker's address. They are chosen at random, kept for good, and never used as middles.

use rand::seq::SliceRandom;
use swarmpost_base::{NodeId, Random};
use swarmpost_map::Map;

use swarmpost_mail::{Error, Result, Tx};

const GUARDS: &str = "guards";
const FORMER_GUARDS: &str = "former guards";
const FORMER_GUARDS_MAX: usize = 32;
const GUARDS_MAX: usize = 3;

pub(crate) struct Guards {
    /// The last one to have worked is first.
    nodes: Vec<NodeId>,
    /// Replaced guards, newest first. They too know the worker's address.
    former: Vec<NodeId>,
    unsaved: bool,
}

impl Guards {
    pub(crate) fn load(tx: &Tx) -> Result<Self> {
        let list = |name| match tx.setting(name) {
            Err(Error::Damaged(_)) => Ok(Vec::new()),
            nodes => nodes.map(Option::unwrap_or_default),
        };
        Ok(Self { nodes: list(GUARDS)?, former: list(FORMER_GUARDS)?, unsaved: false })
    }

    pub(crate) fn save(&mut self, tx: &Tx) -> Result<()> {
        if std::mem::take(&mut self.unsaved) {
            tx.set_setting(GUARDS, &self.nodes)?;
            tx.set_setting(FORMER_GUARDS, &self.former)?;
        }
        Ok(())
    }

    pub(crate) fn former(&self) -> &[NodeId] {
        &self.former
    }

    fn trim(&mut self, map: &Map) {
        let dropped = self.nodes.split_off(wanted(map).min(self.nodes.len()));
        self.former.retain(|node| !dropped.contains(node) && map.relays.contains_key(node));
        self.former.splice(0..0, dropped);
        self.former.truncate(FORMER_GUARDS_MAX);
    }

    pub(crate) fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// Replaces guards that have left the network. New ones are on hosts of their own, where there are enough.
    pub(crate) fn refresh(&mut self, map: &Map, random: &mut Random) {
        let before = self.nodes.clone();
        self.nodes.retain(|node| map.relays.contains_key(node));
        self.trim(map);
        if self.nodes.len() < wanted(map) {
            let mut others: Vec<_> =
                map.relays.keys().copied().filter(|node| !self.nodes.contains(node)).collect();
            others.shuffle(random);
            while self.nodes.len() < wanted(map) && !others.is_empty() {
                let apart = |node: &NodeId| {
                    self.nodes.iter().all(|guard| map.relays[guard].host != map.relays[node].host)
                };
                let place = others.iter().position(apart).unwrap_or(0);
                self.nodes.push(others.swap_remove(place));
            }
        }
        self.unsaved |= self.nodes != before;
    }

    /// Puts a relay that works first. If it is new, it takes the place of `blamed`, or else of the one that has not worked for longest.
    pub(crate) fn promote(&mut self, node: NodeId, blamed: Option<NodeId>, map: &Map) {
        if self.nodes.first() != Some(&node) {
            self.nodes.retain(|&other| other != node);
            self.nodes.sort_by_key(|&other| Some(other) == blamed);
            self.nodes.insert(0, node);
            self.trim(map);
            self.unsaved = true;
        }
    }
}

/// At least half of the relays are left to be middles.
fn wanted(map: &Map) -> usize {
    (map.relays.len() / 2).clamp(1, GUARDS_MAX)
}
