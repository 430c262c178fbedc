//! Looking inside the disks, to count the fsynced copies behind an acknowledgment.

use std::collections::BTreeSet;
use std::{rc::Rc, time::Duration};

use memchr::memmem::Finder;
use swarmpost_base::MessageId;
use swarmpost_disk::MemoryDisk;
use swarmpost_log::{Config, Log};
use swarmpost_map::NodeRole;

use crate::World;

/// Every storage node's disk at the moment when a member sent a reply. It travels beside the sealed frame.
#[derive(Clone)]
pub(crate) struct Witness {
    pub time: Duration,
    pub disks: Rc<[Vec<MemoryDisk>]>,
}

impl World {
    pub(crate) fn witness(&mut self) -> Witness {
        let storage = self.nodes.iter_mut().filter(|node| node.card.role == NodeRole::Storage);
        let disks = storage.map(|node| {
            let image = node.image.get_or_insert_with(|| node.data.copy());
            [image.clone()].into_iter().chain(node.spoiled_images.iter().cloned()).collect()
        });
        Witness { disks: disks.collect(), time: self.time() }
    }
}

impl Witness {
    /// How many nodes, up to `enough`, would have had all `pieces` of a message after a power cut.
    pub fn copies(&self, id: MessageId, pieces: usize, enough: usize) -> usize {
        let holds = |images: &&Vec<MemoryDisk>| images.iter().any(|image| pieces_held(image, id) >= pieces);
        self.disks.iter().filter(holds).take(enough).count()
    }
}

/// The bytes alone prove nothing, since they may be in a suffix that was cut, so the log is opened as a node would.
pub(crate) fn pieces_held(image: &MemoryDisk, id: MessageId) -> usize {
    let finder = Finder::new(&id.0);
    let mut folders = BTreeSet::new();
    image.any_durable(|path, bytes| {
        folders.extend(finder.find(bytes).and(path.rsplit_once('/')).map(|(folder, _)| folder.to_owned()));
        false
    });
    let count = |folder: String| {
        let disk = image.copy();
        disk.power_cut();
        let log = Log::open(disk.shared(), &folder, Config::default()).ok()??;
        let entries = (log.first_index()..=log.last_index()).filter_map(|index| log.entry(index).ok());
        Some(entries.filter(|entry| finder.find(&entry.data).is_some()).count())
    };
    folders.into_iter().filter_map(count).sum()
}
