//! Where other nodes are: as the roster says, unless the operator has given newer addresses.

use std::io;

use bytes::Bytes;
use swarmpost_base::codec;
use swarmpost_map::{Contact, FORMAT, Network, NodeRecord, Renumbering};
use swarmpost_service::{Disks, Job};

const FILE: &str = "addresses";
const LISTS_MAX: usize = 8;

/// The operator's lists, each kept beside the keys until the roster has caught up with it.
pub(crate) struct Addresses {
    lists: Vec<Renumbering>,
    /// The version that caught up with a list which is still on disk.
    spent_in: Option<u64>,
}

impl Addresses {
    pub fn load(disks: &Disks, is_the_operators: impl Fn(&Renumbering) -> bool) -> Self {
        let stored = disks.keys.read(FILE).ok().flatten().unwrap_or_default();
        let lists: Vec<_> = codec::decode_versioned(FORMAT, &stored).unwrap_or_default();
        Self { lists: lists.into_iter().filter(is_the_operators).collect(), spent_in: None }
    }

    pub fn lists(&self) -> &[Renumbering] {
        &self.lists
    }

    pub fn contact(&self, record: &NodeRecord) -> Contact {
        let newest = self.lists.iter().filter_map(|list| list.newer_than(record)).max();
        Contact { address: newest.map_or(record.contact.address, |(_, address)| address), ..record.contact }
    }

    /// Returns whether the list is new here.
    pub fn take(&mut self, list: Renumbering) -> bool {
        let is_new = !self.lists.contains(&list);
        if is_new {
            self.lists.insert(0, list);
            self.lists.truncate(LISTS_MAX);
        }
        is_new
    }

    pub fn forget_spent(&mut self, network: &Network) {
        if self.lists.extract_if(.., |list| !list.is_news_to(network)).count() > 0 {
            self.spent_in = Some(network.version);
        }
    }

    /// Whether to store the lists again, now that version `cached` is on disk. A restore would make a spent one count again.
    pub fn take_spent(&mut self, cached: u64) -> bool {
        self.spent_in.take_if(|version| *version <= cached).is_some()
    }

    pub fn store(&self, disks: &Disks) -> Job {
        let (bytes, disk) = (codec::encode_versioned(FORMAT, &self.lists), disks.keys.clone());
        Box::new(move || -> io::Result<Bytes> { disk.replace(FILE, &bytes).map(|()| Bytes::new()) })
    }
}
