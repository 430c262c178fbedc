//! A directory node's record of how far each shard has got. A swarm that comes back on old disks cannot know that.
//!
//! It changes with every message, so it is kept outside the directory's log. Each node stores all that it has heard.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem, time::Duration};

use bytes::Bytes;
use swarmpost_base::{Moment, NetworkId, NodeId, ShardId, WallTime, codec};
use swarmpost_disk::Disk;
use swarmpost_log::{if_readable, with_checksum, without_checksum};
use swarmpost_map::{EpochName, Epochs, History, Network, NodeRole};
use swarmpost_service::{Action, Disks, JobId, Running};
use swarmpost_wire::report::{Control, Progress, Reached};

use crate::witnessing::{Witnessing, all_shards};
use crate::{NEVER, send};

const FILE: &str = "progress";
const VERSION: u8 = 4;
/// Releases 0.5.0 and 0.6.0 did not note the file's birth.
const BIRTHLESS_VERSION: u8 = 3;
/// Release 0.4.0 kept no epochs.
const NAMELESS_VERSION: u8 = 2;
/// Builds between 0.3.0 and 0.4.0 kept no times.
const TIMELESS_VERSION: u8 = 1;
const BIRTHS_LEVEL: u32 = 8;
const WRITE_GAP: Duration = Duration::from_secs(1);
const GROWTH_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct ProgressRecord {
    known: Progress,
    /// When each shard's record last advanced.
    heard_at: BTreeMap<ShardId, WallTime>,
    /// The epoch of each shard's record, if that has been told since its term began.
    epochs: BTreeMap<ShardId, EpochName>,
    /// What has come from storage nodes since the last flush, for the other directory nodes.
    news: Progress,
    pub witnessing: Witnessing,
    is_stale: bool,
    /// Whether the other directory nodes have yet to hear that it witnesses more.
    is_untold: bool,
    writing: Option<JobId>,
    next_write: Moment,
    /// No time in `heard_at` is later, once it has been looked through.
    last_heard_at: Option<WallTime>,
    /// Whether the disk has yet to give the file up. Nothing may be written over it until then.
    is_unread: bool,
    reading: Option<Running<io::Result<Stored>>>,
}

/// The file as it was found, or nothing.
#[derive(Default)]
struct Stored {
    bytes: Vec<u8>,
    birth: Option<u64>,
}

impl Stored {
    fn read(disk: &(dyn Disk + 'static)) -> io::Result<Self> {
        let Some(bytes) = disk.read(FILE)? else { return Ok(Self::default()) };
        Ok(Self { bytes, birth: Some(disk.birth(FILE)?) })
    }
}

impl ProgressRecord {
    pub fn load(disks: &Disks, network: &Network) -> Self {
        let unread = |_| Self { is_unread: true, ..Self::default() };
        Stored::read(&*disks.data).map_or_else(unread, |stored| Self::of(&stored, network))
    }

    /// A file that is damaged says nothing. The other nodes have it too.
    fn of(stored: &Stored, network: &Network) -> Self {
        let own = without_checksum(&stored.bytes)
            .and_then(Self::decode)
            .filter(|(id, ..)| *id == network.map.network_id());
        let (_, birth, mut record) = own.unwrap_or_default();
        // An earlier release's files cannot be told from copies, and its first releases kept no such file.
        let is_older =
            network.roster.policy.feature_level < BIRTHS_LEVEL || birth.is_none() && !record.is_empty();
        if birth.is_none() && is_older {
            (record.witnessing, record.is_stale) =
                (Witnessing::of(all_shards(network).collect()), !network.map.shards.is_empty());
        } else if birth.is_some() && birth != stored.birth {
            tracing::warn!("the data folder is a copy, so this node vouches for no swarm that has rebooted");
            record.witnessing = Witnessing::default();
        }
        record
    }

    /// Adds the file's record to what has been heard since the start.
    fn merge(&mut self, stored: Self) {
        if self.is_empty() {
            self.known.history_start = stored.known.history_start;
        }
        let is_comparable = self.known.history_start == stored.known.history_start;
        for (shard, reached) in stored.known.shards.into_iter().filter(|_| is_comparable) {
            if self.known.shards.get(&shard) < Some(&reached) {
                self.known.shards.insert(shard, reached);
                self.epochs.remove(&shard);
                self.epochs.extend(stored.epochs.get_key_value(&shard));
                self.heard_at.extend(stored.heard_at.get_key_value(&shard));
            }
        }
        self.witnessing.shards.extend(stored.witnessing.shards);
        (self.is_unread, self.is_stale, self.is_untold, self.last_heard_at) = (false, true, true, None);
    }

    /// Tries the file that the disk would not give at the start. Returns when to come back.
    fn read_late(
        &mut self,
        now: Moment,
        disks: &Disks,
        last_job: &mut JobId,
        out: &mut Vec<Action>,
    ) -> Moment {
        if self.reading.is_none() && now >= self.next_write {
            let disk = disks.data.clone();
            let read = move || Ok(if_readable(&disk, "", || Stored::read(&*disk))?.unwrap_or_default());
            self.reading = Some(Running::start(last_job, out, read));
            self.next_write = now + WRITE_GAP;
        }
        if self.reading.is_some() { NEVER } else { self.next_write }
    }

    fn decode(bytes: &[u8]) -> Option<(NetworkId, Option<u64>, Self)> {
        let (mut record, id, birth) = (Self::default(), &mut NetworkId::default(), &mut None);
        let Self { known, heard_at, epochs, witnessing, .. } = &mut record;
        match *bytes.first()? {
            TIMELESS_VERSION => (*id, *known) = codec::decode_versioned(TIMELESS_VERSION, bytes).ok()?,
            NAMELESS_VERSION => {
                (*id, *known, *heard_at) = codec::decode_versioned(NAMELESS_VERSION, bytes).ok()?
            }
            BIRTHLESS_VERSION => {
                (*id, *known, *heard_at, *epochs) = codec::decode_versioned(BIRTHLESS_VERSION, bytes).ok()?
            }
            _ => {
                (*birth, (*id, *known, *heard_at, *epochs, witnessing.shards)) =
                    codec::decode_versioned(VERSION, bytes).ok()?
            }
        }
        Some((*id, *birth, record))
    }

    /// Whether `later` gives up a shard's history that went on after that. The directory has been restored since, and the shard
    /// has saved what that map would throw away. A history's number is the time at which it began.
    ///
    /// A clock may have been fast. But a restored shard begins an epoch, so an epoch that `later` lists came before its loss.
    pub fn has_outlived(&self, held: &Network, later: &Network) -> bool {
        let went_on = |(shard, reached): (&ShardId, &Reached)| {
            let history = |network: &Network| {
                network.roster.shards.get(shard.0 as usize).map_or(0, |plan| plan.history)
            };
            let heard =
                self.heard_at.get(shard).map_or(0, |wall| History::log_number(History::start_at(*wall)));
            let is_listed =
                self.epochs.get(shard).is_some_and(|name| later.map.epochs(*shard).after(*name).is_some());
            !is_listed
                && history(held) == reached.history
                && (reached.history + 1..heard).contains(&history(later))
        };
        later.map.about.last_restore() == self.known.history_start && self.known.shards.iter().any(went_on)
    }

    pub fn is_empty(&self) -> bool {
        self.known.shards.is_empty()
    }

    /// All of it, for another directory node.
    pub fn all(&self, network: &Network) -> Vec<Control> {
        let mut frames = self.frames(self.known.clone());
        frames.push(Control::Witnessed(self.witnessing.told(network)));
        frames
    }

    fn frames(&self, progress: Progress) -> Vec<Control> {
        if progress.shards.is_empty() {
            return Vec::new();
        }
        let named =
            |(shard, reached): (&ShardId, &Reached)| Some((*shard, (*reached, *self.epochs.get(shard)?)));
        let names: BTreeMap<_, _> = progress.shards.iter().filter_map(named).collect();
        let names = (!names.is_empty()).then_some(Control::ReachedIn(names));
        let times =
            progress.shards.keys().filter_map(|shard| Some((*shard, *self.heard_at.get(shard)?))).collect();
        [Control::Record(progress, times)].into_iter().chain(names).collect()
    }

    /// Of the shards that `node` may have a copy of, and all those for which this record is no evidence.
    pub fn of_member(&mut self, network: &Network, node: NodeId) -> (Progress, BTreeSet<ShardId>) {
        let mut progress = self.known.clone();
        progress.shards.retain(|shard, _| {
            network
                .roster
                .shards
                .get(shard.0 as usize)
                .is_some_and(|plan| plan.members().any(|member| member == node))
        });
        self.witnessing.review(network);
        (progress, all_shards(network).filter(|shard| !self.witnessing.shards.contains(shard)).collect())
    }

    /// What another directory node passes on may be from a backup, so only its `times` say when that was.
    pub fn hear(
        &mut self,
        now: WallTime,
        network: &Network,
        from: NodeId,
        Progress { history_start, shards }: Progress,
        times: &BTreeMap<ShardId, WallTime>,
    ) {
        if history_start != network.map.about.last_restore() {
            return;
        }
        for kept in
            [&mut self.known, &mut self.news].into_iter().filter(|kept| kept.history_start != history_start)
        {
            *kept = Progress { history_start, shards: BTreeMap::new() };
        }
        let is_relayed = is_directory(network, from);
        for (shard, reached) in shards {
            if !is_believed(network, from, shard, reached) {
                continue;
            }
            if !is_relayed {
                self.witnessing.see(shard);
            }
            if self.known.shards.get(&shard) < Some(&reached) {
                let last = self.known.shards.insert(shard, reached);
                if last.is_none_or(|last| (last.history, last.term) != (reached.history, reached.term)) {
                    self.epochs.remove(&shard);
                }
                let time = if is_relayed { times.get(&shard).map(|time| now.min(*time)) } else { Some(now) };
                self.heard_at.extend(time.max(self.heard_at.get(&shard).copied()).map(|time| (shard, time)));
                self.news.shards.extend((!is_relayed).then_some((shard, reached)));
                self.is_stale = true;
            }
        }
    }

    pub fn hear_epochs(
        &mut self,
        network: &Network,
        from: NodeId,
        names: BTreeMap<ShardId, (Reached, EpochName)>,
    ) {
        for (shard, (reached, name)) in names {
            if is_believed(network, from, shard, reached)
                && self.known.shards.get(&shard) == Some(&reached)
                && self.epochs.insert(shard, name) != Some(name)
            {
                self.news.shards.extend((!is_directory(network, from)).then_some((shard, reached)));
                self.is_stale = true;
            }
        }
    }

    /// Times that have yet to come were read from a clock that has been put right since.
    pub fn forget_wrong_times(&mut self, now: WallTime) {
        if self.last_heard_at.is_none_or(|last| last > now) {
            let known = self.heard_at.len();
            self.heard_at.retain(|_, heard_at| *heard_at <= now);
            self.is_stale |= self.heard_at.len() < known;
        }
        self.last_heard_at = Some(now);
    }

    pub fn owns(&self, job: JobId) -> bool {
        self.writing == Some(job)
    }

    pub fn written(&mut self, result: io::Result<Bytes>) {
        self.writing = None;
        self.is_stale |= result.is_err();
    }

    pub fn flush(
        &mut self,
        now: Moment,
        (me, network): (Option<NodeId>, &Network),
        disks: &Disks,
        last_job: &mut JobId,
        out: &mut Vec<Action>,
    ) -> Moment {
        if !me.is_some_and(|me| is_directory(network, me)) {
            return NEVER;
        }
        if let Some(result) = self.reading.as_mut().and_then(Running::take) {
            self.reading = None;
            result.into_iter().for_each(|stored| self.merge(Self::of(&stored, network)));
        }
        self.witnessing.review(network);
        if self.witnessing.take_growth() {
            // A power cut must not find a founding, or the operator's word, unstored for long.
            (self.is_stale, self.is_untold, self.next_write) =
                (true, true, self.next_write.min(now + GROWTH_GAP));
        }
        if self.is_untold && now >= self.next_write {
            self.is_untold = false;
            let others = network.roster.with_role(NodeRole::Directory).filter(|(node, _)| Some(*node) != me);
            let frames = self.all(network);
            others.for_each(|(node, _)| frames.iter().for_each(|frame| send(out, node, frame)));
        }
        if !self.news.shards.is_empty() {
            let news = Progress { shards: mem::take(&mut self.news.shards), ..self.news };
            for frame in self.frames(news) {
                network
                    .signing_nodes()
                    .filter(|node| Some(*node) != me)
                    .for_each(|node| send(out, node, &frame));
            }
        }
        if self.is_unread {
            return self.read_late(now, disks, last_job, out);
        }
        if !self.is_stale || self.writing.is_some() {
            return NEVER;
        }
        if now < self.next_write {
            return self.next_write;
        }
        let content = codec::encode(&(
            network.map.network_id(),
            &self.known,
            &self.heard_at,
            &self.epochs,
            &self.witnessing.shards,
        ));
        let bytes =
            move |birth| with_checksum([codec::encode_versioned(VERSION, &Some(birth)), content].concat());
        let disk = disks.data.clone();
        last_job.0 += 1;
        out.push(Action::Job(
            *last_job,
            Box::new(move || disk.replace_with_birth(FILE, bytes).map(|()| Bytes::new())),
        ));
        (self.writing, self.is_stale, self.next_write) = (Some(*last_job), false, now + WRITE_GAP);
        NEVER
    }
}

/// What a storage node sends after its `progress`. `unpublished` are the epochs that its map lacks.
pub(crate) fn reached_in(
    progress: &Progress,
    unpublished: &BTreeMap<ShardId, Epochs>,
    network: &Network,
) -> Control {
    let name =
        |shard| unpublished.get(&shard).map_or_else(|| network.map.epochs(shard).current(), Epochs::current);
    let named = progress.shards.iter().map(|(&shard, &reached)| (shard, (reached, name(shard))));
    Control::ReachedIn(named.collect())
}

fn is_directory(network: &Network, node: NodeId) -> bool {
    network.roster.nodes.get(&node).is_some_and(|record| record.role == NodeRole::Directory)
}

fn is_believed(network: &Network, from: NodeId, shard: ShardId, reached: Reached) -> bool {
    network.roster.shards.get(shard.0 as usize).is_some_and(|plan| {
        is_directory(network, from)
            || plan.history == reached.history && plan.members().any(|node| node == from)
    })
}

#[test]
fn a_record_without_epochs_is_read_whole() {
    let shards = BTreeMap::from([(ShardId(3), Reached { history: 0, term: 7, index: 90 })]);
    let (known, times) = (Progress { history_start: 5, shards }, BTreeMap::from([(ShardId(3), WallTime(9))]));
    let bytes = codec::encode_versioned(NAMELESS_VERSION, &(NetworkId::default(), &known, &times));
    let (.., record) = ProgressRecord::decode(&bytes).unwrap();
    assert_eq!((record.known, record.heard_at), (known, times));
}

#[test]
fn a_record_without_times_is_read_whole() {
    let shards = BTreeMap::from([(ShardId(3), Reached { history: 0, term: 7, index: 90 })]);
    let (id, known) = (NetworkId::default(), Progress { history_start: 5, shards });
    let (.., record) =
        ProgressRecord::decode(&codec::encode_versioned(TIMELESS_VERSION, &(id, &known))).unwrap();
    assert_eq!(record.known, known);
}

#[test]
fn a_time_from_a_clock_that_was_fast_is_forgotten() {
    let heard_at = BTreeMap::from([(ShardId(0), WallTime(1000)), (ShardId(1), WallTime(9000))]);
    let mut record = ProgressRecord { heard_at, ..ProgressRecord::default() };
    [9500, 2000, 9600].into_iter().for_each(|now| record.forget_wrong_times(WallTime(now)));
    assert!(record.is_stale && record.heard_at.keys().eq([&ShardId(0)]));
}
