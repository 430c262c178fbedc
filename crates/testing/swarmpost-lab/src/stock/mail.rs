//! Old mail as a function of the seed, so that whoever checks it needs no record of it.

use std::time::Duration;

use bytes::Bytes;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{RngExt, seq::IndexedRandom};
use swarmpost_base::limits::{HEAD_BYTES_MAX, PART_BYTES_MAX, PART_GRACE};
use swarmpost_base::{MailboxId, MessageId, Random, ShardId, SigningKey, WallTime, padding::stored_len};
use swarmpost_map::Map;
use swarmpost_member::{Command, Mail, Parts, ShardTime};
use swarmpost_wire::mail::{Item, ItemKind, Tag};

use crate::plan::{Seed, zipf_weight};
use crate::run::Context;
use crate::scenario::WeightedSize;

/// What the head of a file holds besides its parts.
const FILE_HEAD_BYTES: usize = 1024;
/// A leader stamps mail this many times in a retention.
const STAMPS: u32 = 1024;

/// All of a run's old mail. Every shard has as many bytes.
pub struct Stock {
    seed: Seed,
    /// Each shard's mailboxes, the busiest first.
    owners: Vec<Vec<SigningKey>>,
    sizes: Vec<WeightedSize>,
    skew: f64,
    shard_bytes: u64,
    pub retention: Duration,
    start: WallTime,
}

/// One message, without its bodies.
#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub owner: &'a SigningKey,
    pub mailbox: MailboxId,
    pub id: MessageId,
    /// How long before the run's start it was stored.
    pub age: Duration,
    /// The number of its head, and of the mailbox's last part before its own.
    pub numbers: (u64, u64),
    bytes: usize,
    tag: Tag,
}

impl Stock {
    /// `None` if the scenario has none.
    pub fn new(context: &Context, map: &Map) -> Option<Self> {
        let (plan, shards) = (&context.plan, map.shards.len());
        let spec = plan.scenario.stock?;
        let mut owners = vec![Vec::new(); shards];
        for place in 0.. {
            if place >= spec.mailboxes && !owners.iter().any(Vec::is_empty) {
                break;
            }
            let key = plan.seed.key("stock's owner", place);
            owners[map.shard_of(&MailboxId(key.public())).0 as usize].push(key);
        }
        Some(Self {
            seed: plan.seed,
            owners,
            sizes: plan.scenario.traffic.sizes.clone(),
            skew: plan.scenario.traffic.recipient_zipf,
            shard_bytes: (spec.gigabytes * 1e9) as u64 / shards as u64,
            retention: context.genesis.policy.retention,
            start: WallTime((context.brief.start * 1000.0) as u64),
        })
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.owners.len() as u32).map(ShardId)
    }

    pub fn owns(&self, shard: ShardId, mailbox: &MailboxId) -> bool {
        self.owners[shard.0 as usize].iter().any(|key| key.public() == mailbox.0)
    }

    /// The age of the oldest mail, whose parts are about to expire.
    fn span(&self) -> Duration {
        self.retention + PART_GRACE.min(self.retention / 14)
    }

    /// A shard's messages, the oldest first.
    pub fn messages(&self, shard: ShardId) -> impl Iterator<Item = Message<'_>> {
        let (owners, mut random) =
            (&self.owners[shard.0 as usize], self.seed.random("stock", shard.0 as usize));
        let weights = (0..owners.len()).map(|rank| zipf_weight(rank, self.skew));
        let popularity = WeightedIndex::new(weights).expect("every shard has an owner");
        let (mut last_numbers, mut left) = (vec![(0, 0); owners.len()], self.shard_bytes);
        std::iter::from_fn(move || {
            let (place, bytes) = (popularity.sample(&mut random), self.draw_size(&mut random));
            let age = self.span().mul_f64(left as f64 / self.shard_bytes as f64);
            let (head, part) = &mut last_numbers[place];
            let saved_at = WallTime(self.start.0 - age.as_millis() as u64);
            let message = Message {
                owner: &owners[place],
                mailbox: MailboxId(owners[place].public()),
                id: MessageId(random.random()),
                age,
                numbers: (*head + 1, *part),
                bytes,
                tag: Tag::dated(saved_at, random.random()),
            };
            left = left.checked_sub(message.lengths().sum::<usize>() as u64)?;
            (*head, *part) = (*head + 1, *part + u64::from(message.parts()));
            Some(message)
        })
    }

    fn draw_size(&self, random: &mut Random) -> usize {
        self.sizes
            .choose_weighted(random, |size| size.weight)
            .expect("the weights were checked")
            .bytes
            .draw(random)
    }

    /// The log entries that a leader would have written for them, from `first_index` on.
    pub fn entries(&self, shard: ShardId, first_index: u64) -> impl Iterator<Item = Bytes> {
        let gap = self.retention / STAMPS;
        // Shards must not all expire mail at the same moments.
        let mut stamp_due = gap.mul_f64(self.seed.random("stock's stamps", shard.0 as usize).random());
        let (mut index, mut messages) = (first_index, self.messages(shard).peekable());
        let next = std::iter::from_fn(move || {
            let message = messages.next()?;
            let mut entries = message.entries(index);
            let next_time = self.span() - messages.peek().map_or(Duration::ZERO, |next| next.age);
            if next_time >= stamp_due.min(self.span()) {
                let through = index + entries.len() as u64 - 1;
                entries.push(Command::Stamp { through, at: ShardTime(0) + next_time }.encode());
                stamp_due = next_time + gap;
            }
            index += entries.len() as u64;
            Some(entries)
        });
        next.flatten()
    }
}

impl Message<'_> {
    pub fn parts(&self) -> u16 {
        if stored_len(self.bytes) <= HEAD_BYTES_MAX { 0 } else { self.bytes.div_ceil(PART_BYTES_MAX) as u16 }
    }

    /// Of its parts, and then of its head.
    fn lengths(&self) -> impl Iterator<Item = usize> {
        let part = |index| (self.bytes - usize::from(index) * PART_BYTES_MAX).min(PART_BYTES_MAX);
        let head = if self.parts() == 0 { self.bytes } else { FILE_HEAD_BYTES };
        (0..self.parts()).map(part).chain([head]).map(stored_len)
    }

    /// Its parts, and then its head.
    pub fn items(&self) -> Vec<Item> {
        let (parts, mut bodies) = (self.parts(), blake3::Hasher::new().update(&self.id.0).finalize_xof());
        let kinds = (0..parts).map(|index| ItemKind::Part { index }).chain([ItemKind::Head { parts }]);
        let item = |(kind, length)| {
            let mut body = vec![0; length];
            bodies.fill(&mut body);
            Item { id: self.id, kind, body: body.into() }
        };
        kinds.zip(self.lengths()).map(item).collect()
    }

    /// Its log entries, if the first has this index.
    pub fn entries(&self, first_index: u64) -> Vec<Bytes> {
        let (items, (head, before)) = (self.items(), self.numbers);
        let parts = (self.parts() > 0).then(|| Parts {
            first_index,
            first_number: before + 1,
            last_number: before + u64::from(self.parts()),
            bytes: self.lengths().take(self.parts().into()).sum::<usize>() as u32,
        });
        let entry = |Item { id, kind, body }: &Item| {
            let (number, parts) = match *kind {
                ItemKind::Part { index } => (before + 1 + u64::from(index), None),
                _ => (head, parts),
            };
            let (mailbox, tag) = (self.mailbox, self.tag);
            Command::Mail(Mail { mailbox, number, tag, record: 0, id: *id, kind: *kind, parts, body })
                .encode()
        };
        items.iter().map(entry).collect()
    }

    /// The cursor just after its head.
    pub fn cursor(&self) -> swarmpost_wire::mail::Cursor {
        swarmpost_wire::mail::Cursor { number: self.numbers.0, tag: self.tag }
    }
}

#[cfg(test)]
impl Stock {
    /// One shard with texts and files.
    pub fn small() -> Self {
        let size = |low, high| WeightedSize {
            bytes: crate::scenario::Size { low, high },
            weight: 1.0,
            body: Default::default(),
            urgent: 0.0,
        };
        Self {
            seed: Seed(1),
            owners: vec![Vec::from_iter((0..3).map(|place| Seed(1).key("owner", place)))],
            sizes: vec![size(40, 400), size(20_000, 70_000)],
            skew: 0.6,
            shard_bytes: 4_000_000,
            retention: Duration::from_hours(14 * 24),
            start: WallTime(1_800_000_000_000),
        }
    }
}
