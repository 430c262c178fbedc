//! Where other nodes are: as the roster says, unless the operator has given newer addresses.

use std::io;

use bytes::Bytes;
use swarmpost_base::codec;
use swarmpost_map::{Contact, FORMAT, Network, NodeRecord, Renumbering};
use swarmpost_service::{Disks, Job};

const FILE: &str = "addresses";
const LISTS_MAX: usize = 8;

/// The operator's lists, each kept beside the keys until the roster has caught up with it.
pub(crate) struct Addresses(Vec<Renumbering>);

impl Addresses {
    pub fn load(disks: &Disks, is_the_operators: impl Fn(&Renumbering) -> bool) -> Self {
        let stored = disks.keys.read(FILE).ok().flatten().unwrap_or_default();
        let lists: Vec<_> = codec::decode_versioned(FORMAT, &stored).unwrap_or_default();
        Self(lists.into_iter().filter(is_the_operators).collect())
    }

    pub fn lists(&self) -> &[Renumbering] {
        &self.0
    }

    pub fn contact(&self, record: &NodeRecord) -> Contact {
        let newest = self.0.iter().filter_map(|list| list.newer_than(record)).max();
        Contact { address: newest.map_or(record.contact.address, |(_, address)| address), ..record.contact }
    }

    /// Returns whether the list is new here.
    pub fn take(&mut self, list: Renumbering) -> bool {
        let is_new = !self.0.contains(&list);
        if is_new {
            self.0.insert(0, list);
            self.0.truncate(LISTS_MAX);
        }
        is_new
    }

    pub fn forget_spent(&mut self, network: &Network) {
        self.0.retain(|list| list.is_news_to(network));
    }

    pub fn store(&self, disks: &Disks) -> Job {
        let (bytes, disk) = (codec::encode_versioned(FORMAT, &self.0), disks.keys.clone());
        Box::new(move || -> io::Result<Bytes> { disk.replace(FILE, &bytes).map(|()| Bytes::new()) })
    }
}
