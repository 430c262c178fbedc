//! Brings each shard's epochs to the stubs: from the map, from replies, and by asking when the map is in doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{Extras, MailboxId, MessageId, Moment, PublicKey, ShardId};
use swarmpost_mail::{Result, Tx};
use swarmpost_map::{EpochName, Map};
use swarmpost_wire::custody::{EPOCH_NAMES, EPOCHS, EXPIRED, STUB, Stub};
use swarmpost_wire::link::{LinkId, Priority};
use swarmpost_wire::mail::{self, ItemId, Op, Refusal, Reply};

use crate::exchange::{Exchange, Heard};
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{Owner, Report, Request};
use crate::retry::{Failure, Retry};

const PROBES_OPEN_MAX: usize = 8;
/// A device that was online as an epoch began gives the directory this long to publish it.
const PUBLISHING_TIME: Duration = Duration::from_secs(15);
/// The longest that a sync waits for a newer map. A guard sends a large one only after the first mail.
const MAP_WAIT_MAX: Duration = Duration::from_secs(20);

/// What a reply says of custody.
pub(crate) struct Word {
    mailbox: MailboxId,
    /// The epoch that the request named.
    named: Option<EpochName>,
    pub extras: Extras,
    /// On a page or a record: the shard's.
    pub epoch: Option<EpochName>,
    /// That of the member's map, or 0 if the reply does not say.
    map_version: u64,
}

impl Word {
    pub(crate) fn of(Request { mailbox, checked, reader, .. }: &Request) -> Self {
        // A reply that fills its frame has no padding to name them in.
        let epoch = reader.epoch().map(EpochName).or_else(|| reader.extras().get(EPOCH_NAMES)?.pop());
        let map_version = reader.map_version();
        Self { mailbox: *mailbox, named: *checked, extras: reader.extras().clone(), epoch, map_version }
    }

    /// That of a reply on a branch, whose trunk has said all else.
    pub(crate) fn on_branch(mailbox: MailboxId, extras: Extras) -> Self {
        Self { mailbox, named: None, extras, epoch: None, map_version: 0 }
    }

    /// For all that the reply calls saved.
    pub(crate) fn stub(&self) -> Option<Stub> {
        self.extras.get(STUB)
    }
}

#[derive(Default)]
pub(crate) struct Custodian {
    /// The version of the map that the stubs were last checked against.
    followed: Option<u64>,
    /// The read link, and whether it has yet to bring a page or a map.
    link: Option<(LinkId, bool)>,
    /// Set if its first page showed that there is a newer map, which may tell of a loss.
    awaits_map_until: Option<Moment>,
    /// The epoch on the last page of the worker's own mailbox, if there has been a page.
    own_epoch: Option<EpochName>,
    /// When to see whether the map has that epoch.
    compare_at: Option<Moment>,
    probes: BTreeMap<ShardId, Exchange>,
    /// How far each shard last said that its mail has expired.
    expired: BTreeMap<ShardId, u64>,
    /// Whether other shards may be in doubt than those with probes.
    is_stale: bool,
    /// Rises whenever [`Custodian::is_flushed`] may have changed.
    pub revision: u64,
}

impl Custodian {
    /// Whether no map is awaited, and every shard in doubt has answered, or keeps failing to.
    pub(crate) fn is_flushed(&self) -> bool {
        self.awaits_map_until.is_none() && self.probes.values().all(|probe| probe.retry.is_persistent())
    }

    pub(crate) fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        self.probes.values_mut().map(|probe| &mut probe.retry)
    }

    pub(crate) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.probes.values().filter_map(Exchange::due_at).chain(self.compare_at).chain(self.awaits_map_until)
    }

    /// Hears that other shards may be in doubt.
    pub(crate) fn wake(&mut self) {
        self.is_stale = true;
    }

    /// Forgets all that may be ahead of the store.
    pub(crate) fn forget(&mut self) {
        *self = Self { revision: self.revision + 1, ..Self::default() };
    }

    /// Comes before any reply is heard, since a reply's word is the later.
    pub(crate) fn follow_map(&mut self, tx: &Tx, network: &Network) -> Result<()> {
        self.link = network.link().map(|link| (link, self.link != Some((link, false))));
        if let Some(map) = network.map().map().filter(|map| !map.shards.is_empty())
            && (self.followed != Some(map.version) || tx.has_unchecked_stubs()?)
        {
            if self.followed.replace(map.version).is_some() {
                self.take_new_link();
            }
            if self.awaits_map_until.take().is_some() {
                self.compare_at = self.compare_at.and(Some(Moment::default()));
            }
            self.is_stale = true;
            tx.groups().follow_map(map)?;
            tx.custody(map).follow_map()?;
        }
        Ok(())
    }

    fn take_new_link(&mut self) -> bool {
        self.link.as_mut().is_some_and(|(_, is_new)| std::mem::take(is_new))
    }

    /// Is shown every report before its owner is.
    pub(crate) fn overhear(
        &mut self,
        tx: &Tx,
        network: &Network,
        now: Moment,
        owner: Owner,
        report: &Report,
    ) -> Result<()> {
        let (Some(map), Some(word)) = (network.map().map(), report.word()) else { return Ok(()) };
        let held = network.map().version();
        if (1..held).contains(&word.map_version)
            && let Some(epoch) = word.epoch.or_else(|| Some(word.extras.get(EPOCHS)?.current()))
        {
            tx.custody(map).hear_from_behind(&word.mailbox, epoch)?;
        }
        if let Some((stub, through)) = word.stub().zip(word.extras.get(EXPIRED))
            && self.expired.insert(map.shard_of(&word.mailbox), through) != Some(through)
        {
            tx.custody(map).hear_expired(&word.mailbox, stub.saved.epoch, through)?;
        }
        if let Some((named, epochs)) = word.named.zip(word.extras.get(EPOCHS)) {
            self.is_stale = true;
            tx.custody(map).hear(&word.mailbox, named, epochs, word.map_version < held)?;
        }
        if owner == Owner::Reader(tx.identity().mailbox()) {
            let is_new_link = self.take_new_link();
            if is_new_link && word.map_version > held {
                self.awaits_map_until = Some(now + MAP_WAIT_MAX);
            }
            let before = self.own_epoch;
            self.own_epoch = word.epoch.or(before).or(Some(EpochName::default()));
            if word.epoch.is_some() && self.own_epoch != before {
                let may_be_published =
                    word.map_version > held || word.map_version == held && before.is_some() && !is_new_link;
                self.compare_at = Some(if may_be_published { now + PUBLISHING_TIME } else { now });
            }
        }
        Ok(())
    }

    pub(crate) fn hear(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        shard: ShardId,
        report: Report,
    ) -> Result<()> {
        let Some(probe) = self.probes.get_mut(&shard) else { return Ok(()) };
        let mut is_answered = false;
        let failure = probe.hear(network, now, report, |reply| {
            is_answered = matches!(reply, Reply::Probed(_));
            Ok(if is_answered { Heard::Last } else { Heard::Wrong })
        })?;
        self.revision += 1;
        if (is_answered || failure == Some(Failure::Declined(Refusal::OtherEpoch)))
            && let Some((map, probe)) = network.map().map().zip(self.probes.remove(&shard))
        {
            self.is_stale = true;
            tx.custody(map).answered(shard, &probe.extras)?;
        }
        Ok(())
    }

    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        let Some(map) = network.map().map().cloned() else { return Ok(()) };
        let custody = tx.custody(&map);
        self.revision += u64::from(self.awaits_map_until.take_if(|at| *at <= now).is_some());
        if let Some((_, epoch)) = self.compare_at.take_if(|at| *at <= now).zip(self.own_epoch) {
            self.is_stale = true;
            custody.hear_own_epoch(epoch)?;
        }
        if std::mem::take(&mut self.is_stale) {
            for shard in custody.doubted()? {
                self.probes.entry(shard).or_default();
                self.revision += 1;
            }
        }
        let mut room = PROBES_OPEN_MAX - self.probes.values().filter(|probe| probe.is_open()).count();
        for (&shard, probe) in &mut self.probes {
            if room > 0 && probe.is_due(now) {
                probe.extras = custody.question(shard)?;
                let (owner, request) = (Owner::Custodian(shard), probe_of(tx, &map, shard));
                let ask = Ask {
                    owner,
                    request,
                    key: None,
                    priority: Priority::Text,
                    aim: Aim::Leader,
                    spare: true,
                };
                probe.ask(network, now, ask);
                room -= usize::from(probe.is_open());
            }
        }
        Ok(())
    }
}

/// It names a mailbox that nobody has, so it shows the swarm nothing of whom the worker writes to.
fn probe_of(tx: &Tx, map: &Map, shard: ShardId) -> mail::Request {
    tx.random(|random| {
        let op = Op::Probe(vec![ItemId { id: MessageId(random.random()), part: None }]);
        let mut drawn = std::iter::repeat_with(|| MailboxId(PublicKey(random.random())));
        let mailbox = drawn.find(|mailbox| map.shard_of(mailbox) == shard).expect("the draws do not end");
        mail::Request { mailbox, op }
    })
}
