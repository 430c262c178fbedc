//! Updates to the newest signed version, each cut once however many nodes need it.

use std::collections::BTreeMap;

use bytes::Bytes;
use swarmpost_base::NodeId;
use swarmpost_map::Network;
use swarmpost_service::Context;
use swarmpost_wire::peer::PeerFrame;
use swarmpost_wire::report::Control;

use crate::state::GENESIS_VERSION;

const KEPT_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Updates {
    to_version: u64,
    /// Each update, bare and framed, by the version that it starts from.
    cut: BTreeMap<u64, (Bytes, PeerFrame)>,
}

impl Updates {
    /// The update from `version`, if there is anything newer that is signed.
    pub fn since(&mut self, network: &Network, version: u64) -> Option<Bytes> {
        self.both(network, version).map(|(update, _)| update.clone())
    }

    /// Sends `node` whatever is newer than `version_sent`.
    pub fn push(&mut self, cx: &mut Context<'_>, node: NodeId, version_sent: &mut u64) {
        if let Some((_, frame)) = self.both(cx.network, *version_sent) {
            cx.send(node, frame.clone());
            *version_sent = cx.network.version;
        }
    }

    fn both(&mut self, network: &Network, version: u64) -> Option<&(Bytes, PeerFrame)> {
        if network.version <= version.max(GENESIS_VERSION) {
            return None;
        }
        if self.to_version != network.version || self.cut.len() >= KEPT_MAX {
            *self = Self { to_version: network.version, cut: BTreeMap::new() };
        }
        Some(self.cut.entry(version).or_insert_with(|| {
            let update = network.update_for_node(version);
            (update.clone(), Control::Update(update).frame())
        }))
    }
}
