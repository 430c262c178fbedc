//! Looking inside the disks, to count the fsynced copies behind an acknowledgment.

use std::collections::BTreeMap;
use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use bytes::Bytes;
use memchr::memmem::Finder;
use swarmpost_base::{MailboxId, MessageId, NodeId, ShardId};
use swarmpost_disk::MemoryDisk;
use swarmpost_log::{Config, Log};
use swarmpost_map::{Network, NodeRole};

use crate::World;

/// What was acknowledged a moment ago is among this many newest entries, so those are searched on every node first.
const RECENT_ENTRIES: usize = 512;

/// Every storage node's disk at the moment when a member sent a reply. It travels beside the sealed frame.
#[derive(Clone)]
pub(crate) struct Witness {
    pub time: Duration,
    pub network: Arc<Network>,
    pub disks: Rc<[Vec<Rc<Image>>]>,
    /// How many more were bad in a way that hides what they have fsynced. Each is taken at its word.
    pub undermined: usize,
    /// The shards of which the member that replied still had a history that the operator has given up.
    pub given_up: Vec<ShardId>,
}

/// A disk as a power cut would have left it.
pub(crate) struct Image {
    disk: MemoryDisk,
    logs: RefCell<BTreeMap<ShardId, Option<Opened>>>,
}

/// A log, with the entries read so far, newest first.
type Opened = (Log, Vec<Bytes>);

impl World {
    /// Takes every node at its word from now on. Looking into disks of hundreds of megabytes is most of what they cost.
    pub fn trust_disks(&mut self) {
        self.trusts_disks = true;
    }

    pub(crate) fn witness(&mut self, member: NodeId) -> Witness {
        // A clone's disk counts with its original's, as one copy.
        let mut disks = BTreeMap::<_, Vec<_>>::new();
        let machines = self.nodes.iter_mut().chain(&mut self.clones.machines);
        let mut undermined = 0;
        for node in machines.filter(|node| node.card.role == NodeRole::Storage) {
            if node.undermined.is_some() || self.trusts_disks {
                undermined += 1;
                continue;
            }
            let image = node.image.get_or_insert_with(|| Image::of(&node.data));
            let mended = (!node.flips.is_empty()).then(|| Image::without_flips(&node.data, &node.flips));
            let images = [image.clone()].into_iter().chain(mended).chain(node.spoiled_images.iter().cloned());
            disks.entry(node.id).or_default().extend(images);
        }
        let is_old = |shard: &ShardId| self.copy(member, *shard).is_some_and(|copy| copy.history == 0);
        let given_up = self.accepted_losses.iter().copied().filter(is_old).collect();
        Witness {
            given_up,
            undermined,
            disks: disks.into_values().collect(),
            network: self.network.clone(),
            time: self.time(),
        }
    }
}

impl Witness {
    /// Whether a page is from before an accepted loss. A member may serve what it holds until it hears, but not the end.
    pub fn is_from_before_loss(&self, mailbox: &MailboxId, claims_end: bool) -> bool {
        !claims_end && self.given_up.contains(&self.network.map.shard_of(mailbox))
    }

    /// How many nodes, up to `enough`, would have had all `pieces` of a message after a power cut.
    pub fn copies(&self, mailbox: &MailboxId, id: MessageId, pieces: usize, enough: usize) -> usize {
        let shard = self.network.map.shard_of(mailbox);
        let within = |depth| {
            let holds =
                |images: &&Vec<Rc<Image>>| images.iter().any(|image| image.holds(shard, id, pieces, depth));
            enough.min(self.undermined + self.disks.iter().filter(holds).take(enough).count())
        };
        if within(RECENT_ENTRIES) == enough { enough } else { within(usize::MAX) }
    }
}

impl Image {
    pub fn of(disk: &MemoryDisk) -> Rc<Self> {
        let disk = disk.copy();
        disk.power_cut();
        // What an injected fault has made unreadable was fsynced all the same.
        disk.mend_sectors();
        Rc::new(Self { disk, logs: RefCell::default() })
    }

    /// A flipped bit can cost a log later batches too, though they were fsynced. That is a bad disk, not a missing copy.
    fn without_flips(disk: &MemoryDisk, flips: &[(String, u64)]) -> Rc<Self> {
        let image = Self::of(disk);
        for (path, offset) in flips.iter().filter(|(path, _)| image.disk.any_durable(|file, _| file == path))
        {
            image.disk.flip_bit(path, *offset);
        }
        image
    }

    /// Whether `pieces` of the newest `depth` entries name `id`. Finding the bytes in a file would prove nothing, since
    /// they may be in a suffix that was cut, so the log is opened as a node would open it.
    pub fn holds(&self, shard: ShardId, id: MessageId, pieces: usize, depth: usize) -> bool {
        self.naming(shard, id, pieces, depth).len() == pieces
    }

    /// The newest `count` of those entries, or as many as there are.
    pub fn naming(&self, shard: ShardId, id: MessageId, count: usize, depth: usize) -> Vec<Bytes> {
        let mut logs = self.logs.borrow_mut();
        let open =
            || Log::open(self.disk.shared(), &format!("groups/{}", shard.0), Config::default()).ok()?;
        let Some((log, entries)) = logs.entry(shard).or_insert_with(|| Some((open()?, Vec::new()))) else {
            return Vec::new();
        };
        let finder = Finder::new(&id.0);
        let newest_first = (log.first_index()..=log.last_index()).rev().take(depth).enumerate();
        let naming = newest_first.filter_map(|(place, index)| {
            if place == entries.len() {
                entries.push(log.entry(index).map(|entry| entry.data).unwrap_or_default());
            }
            finder.find(&entries[place]).map(|_| entries[place].clone())
        });
        naming.take(count).collect()
    }
}
