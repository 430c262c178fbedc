//! Readers' streams: who is served next, who waits for what, and who is sent away.

mod cache;
mod collecting;
mod disk;
mod fork;
mod jobs;
mod marking;
mod pages;
mod pause;
mod reader;
mod source;
mod stream;
mod task;
mod uplink;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::{iter::successors, mem, time::Duration};

use swarmpost_base::{MailboxId, Moment, NodeId, ShardId};
use swarmpost_onion::UncheckedRequest;
use swarmpost_replica::{Freshness, Topics, next_tick};
use swarmpost_service::Context;
use swarmpost_wire::mail::{Refusal, Reply};
use swarmpost_wire::peer::CircuitId;

use self::cache::Cache;
use self::disk::DiskQueue;
use self::pause::Pause;
use self::reader::Reader;
use self::stream::{Stream, unavailable};
use self::task::Next;
use self::uplink::Uplink;
use crate::circuit::{self, Circuit, CircuitKey};
use crate::command::{Command, topic};
use crate::metrics::Totals;
use crate::placement;
use crate::shard::Shard;
use crate::shards::Shards;

/// Past this, the oldest subscription gives way. Its reader comes back, so all take turns, and none keeps a place for good.
const STREAMS_MAX: usize = 32_768;
/// Streams that are out of credit, each with up to 48 KiB unsent. Past this, the one that has waited longest is reset.
const BLOCKED_MAX: usize = 2048;
/// Readers who wait for a proof have no receipt, and are all answered together when it comes. Past this, others are better
/// off in the queue. That costs them nothing, since any proof that is asked for meanwhile will do.
const UNPROVED_MAX: usize = 192;
const RETRY_AFTER_MS: u32 = 1000;
/// What one flush spends on readers, so that sends and heartbeats are never far behind.
const FLUSH_BYTES: usize = 512 * 1024;
/// What pushes leave of that to other readers, whom a busy group must not stop.
const UNPUSHED_BYTES_MIN: usize = FLUSH_BYTES / 8;
/// A turn is charged this much beside its bytes.
const TURN_BYTES: usize = 2048;
/// How long subscriptions last once a review has found their shard stale, which is within 2.25 s of a cut. It is enough for
/// an election, or to recover from a stall, and leaves a reader 2 s of the promised 5 to get its mail elsewhere.
const STALE_SUBSCRIPTION_MAX: Duration = Duration::from_millis(750);

/// A middle pings a member that carries its subscriptions after 2 s of silence. Speaking first, to all middles in one tick,
/// takes half the frames, and wakes this node for none.
const SIGN_OF_LIFE_GAP: Duration = Duration::from_millis(1625);

#[derive(Default)]
pub struct Reads {
    streams: BTreeMap<CircuitKey, Stream>,
    audiences: BTreeMap<ShardId, Audience>,
    /// The streams that follow their mailboxes, by when they began.
    following: BTreeSet<(Moment, CircuitKey)>,
    /// Subscriptions that may have something to say, in turn. They pass a crowd that is catching up.
    pushes: VecDeque<CircuitKey>,
    /// Other such streams.
    ready: VecDeque<CircuitKey>,
    /// Each middle whose link is clogged, with the streams whose turn has come meanwhile.
    clogged: BTreeMap<NodeId, Vec<CircuitKey>>,
    uplink: Uplink,
    /// The streams whose turn has come while that was full.
    awaiting_uplink: Vec<CircuitKey>,
    blocked: BTreeSet<(Moment, CircuitKey)>,
    cache: Cache,
    disk: DiskQueue,
    /// Whether the last flush ran out before it had given out every turn at the disk.
    has_disk_turns: bool,
    /// Subscriptions that the shard's leader has yet to hear of.
    newly_followed: Vec<(ShardId, Topics)>,
    next_review: Moment,
    /// Whether a crowd waits to be started.
    pub is_crowded: bool,
    pause: Pause,
    /// When the middles were last given a sign of life. `None` while nobody follows.
    shown_alive_at: Option<Moment>,
}

/// The newest read index and headcount: when each was asked for, and whether it has been applied.
type Proofs = [Option<(Moment, bool)>; 2];

/// The readers that wait on one shard.
#[derive(Default)]
struct Audience {
    followers: BTreeSet<(MailboxId, CircuitKey)>,
    /// May name streams that have since ended.
    awaiting_freshness: Vec<CircuitKey>,
    /// As they stood when those began to wait.
    awaited: Option<Proofs>,
    stale_since: Option<Moment>,
}

impl Audience {
    fn follows(&self, mailbox: MailboxId) -> bool {
        let mut from = self.followers.range((mailbox, (NodeId(0), CircuitId(0)))..);
        from.next().is_some_and(|(followed, _)| *followed == mailbox)
    }

    /// It takes one step for each mailbox, however many follow it.
    fn topics(&self) -> Topics {
        let after = |&(mailbox, _): &_| (mailbox, (NodeId(u32::MAX), CircuitId(u64::MAX)));
        let next = |follower: &&_| self.followers.range((Excluded(after(*follower)), Unbounded)).next();
        successors(self.followers.first(), next).fold(Topics::NONE, |all, (mailbox, _)| all | topic(mailbox))
    }
}

impl Reads {
    pub fn len(&self) -> usize {
        self.streams.len()
    }

    pub fn subscriptions(&self) -> usize {
        self.audiences.values().map(|audience| audience.followers.len()).sum()
    }

    /// Whether the last review found a shard whose readers lack a read index.
    pub fn is_stale(&self) -> bool {
        self.audiences.values().any(|audience| audience.stale_since.is_some())
    }

    /// Until when no read should start, so that the subscriptions get their proof.
    pub fn pause_ends_at(&self) -> Moment {
        if self.pause.is_on { self.next_review } else { Moment::default() }
    }

    pub fn start(
        &mut self,
        cx: &mut Context<'_>,
        totals: &mut Totals,
        circuit: Circuit,
        (shard, unchecked): (ShardId, UncheckedRequest),
    ) {
        let key = circuit.key;
        totals.reads_started += 1;
        totals.read_wait += cx.now.moment - circuit.arrived;
        self.remove(key);
        if self.streams.len() >= STREAMS_MAX {
            let busy = Reply::Declined(Refusal::Busy { retry_after_ms: RETRY_AFTER_MS });
            let Some(oldest) = self.following.first().copied().and_then(|(_, oldest)| self.take(oldest))
            else {
                totals.count_reply(&busy);
                return circuit.answer(cx, &busy);
            };
            oldest.end(cx, totals, &busy);
        }
        let (mailbox, reader) = (unchecked.request.mailbox, Reader::new(unchecked));
        if reader.follows() {
            self.audiences.entry(shard).or_default().followers.insert((mailbox, key));
            self.newly_followed.push((shard, topic(&mailbox)));
        }
        let stream = Stream::new(cx, circuit, shard, mailbox, reader);
        if stream.reader.as_ref().is_some_and(Reader::follows) {
            self.following.insert((stream.asked_at, key));
        }
        self.streams.insert(key, stream);
        self.wake(key);
    }

    pub fn credit(&mut self, key: CircuitKey, bytes: u32) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        stream.circuit.writer.add_credit(bytes);
        if let Some(since) = stream.blocked_since.take() {
            self.blocked.remove(&(since, key));
            self.wake(key);
        }
    }

    pub fn remove(&mut self, key: CircuitKey) {
        self.take(key);
    }

    fn take(&mut self, key: CircuitKey) -> Option<Stream> {
        let stream = self.streams.remove(&key)?;
        self.following.remove(&(stream.asked_at, key));
        if let Some(since) = stream.blocked_since {
            self.blocked.remove(&(since, key));
        }
        if let Some(audience) = self.audiences.get_mut(&stream.shard) {
            audience.followers.remove(&(stream.mailbox, key));
        }
        Some(stream)
    }

    pub fn set_clogged(&mut self, middle: NodeId, is_clogged: bool) {
        match is_clogged {
            true => _ = self.clogged.entry(middle).or_default(),
            false => self.ready.extend(self.clogged.remove(&middle).into_iter().flatten()),
        }
    }

    /// Whether as many replies are in the uplink, or will be after the next proof, as may be.
    pub fn is_uplink_full(&self) -> bool {
        let unproved: usize = self.audiences.values().map(|audience| audience.awaiting_freshness.len()).sum();
        self.uplink.is_full() || unproved >= UNPROVED_MAX
    }

    /// Sets a stream aside if its replies would stand in a queue. One that has yet to answer goes on, or its reader would
    /// ask again.
    fn holds(&mut self, key: CircuitKey) -> bool {
        let for_uplink = self.uplink.is_full().then_some(&mut self.awaiting_uplink);
        let held = self.clogged.get_mut(&key.0).or(for_uplink);
        let Some((held, stream)) = held.zip(self.streams.get_mut(&key)) else { return false };
        let is_held = stream.has_answered && !stream.is_subscribed();
        if is_held {
            (stream.ready, stream.awaits_disk, stream.awaiting_freshness_since) = (true, false, None);
            held.push(key);
        }
        is_held
    }

    pub fn peer_down(&mut self, middle: NodeId) {
        self.clogged.remove(&middle);
        let through = self.streams.range((middle, CircuitId(0))..=(middle, CircuitId(u64::MAX)));
        for key in through.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.remove(key);
        }
    }

    /// Wakes those who follow `recipients`, and those who wait for a read index if there is news of one.
    pub fn shard_changed(&mut self, shards: &Shards, shard: ShardId, recipients: &BTreeSet<MailboxId>) {
        let Some(audience) = self.audiences.get_mut(&shard) else { return };
        let mut woken = Vec::new();
        if audience.awaited != read_index_state(shards, shard) {
            woken = mem::take(&mut audience.awaiting_freshness);
        }
        for &mailbox in recipients.iter().filter(|_| !audience.followers.is_empty()) {
            let from = audience.followers.range((mailbox, (NodeId(0), CircuitId(0)))..);
            woken.extend(from.take_while(|(followed, _)| *followed == mailbox).map(|&(_, key)| key));
        }
        woken.into_iter().for_each(|key| self.wake(key));
    }

    fn wake(&mut self, key: CircuitKey) {
        if let Some(stream) = self.streams.get_mut(&key)
            && !stream.awaits_disk
            && !mem::replace(&mut stream.ready, true)
        {
            if stream.is_subscribed() { &mut self.pushes } else { &mut self.ready }.push_back(key);
        }
    }

    /// Returns how many bytes were written. A stream keeps its turn at the disk until it has a reply, or others could
    /// push what was read for it out of the cache each time.
    fn collect_jobs(&mut self, cx: &mut Context<'_>, shards: &mut Shards, totals: &mut Totals) -> usize {
        let (now, mut bytes) = (cx.now.moment, 0);
        for (key, shard, found) in self.disk.take_finished() {
            let is_sound = found.keep(now, shard, shards, &mut self.cache);
            let Some(stream) = self.streams.get_mut(&key) else { continue };
            if !is_sound && stream.reader.is_some() {
                stream.write_last(totals, &Reply::Declined(Refusal::Damaged));
            }
            bytes += self.take_turn(cx, shards, totals, key, true);
        }
        bytes
    }

    /// Gives streams their turns, until the flush's share is spent.
    pub fn serve(&mut self, cx: &mut Context<'_>, shards: &mut Shards, totals: &mut Totals) {
        self.newly_followed.drain(..).for_each(|(shard, topic)| shards.replicas.follow(cx.now, shard, topic));
        if cx.now.moment >= self.next_review {
            self.review(cx, shards, totals);
        }
        let mut spent = self.collect_jobs(cx, shards, totals).min(FLUSH_BYTES / 2);
        while spent < FLUSH_BYTES
            && let Some(key) = self.pushes.pop_front()
        {
            spent += TURN_BYTES + self.take_turn(cx, shards, totals, key, false);
        }
        spent = spent.min(FLUSH_BYTES - UNPUSHED_BYTES_MIN);
        while spent < FLUSH_BYTES
            && let Some(key) = self.ready.pop_front()
        {
            if !self.holds(key) {
                spent += TURN_BYTES + self.take_turn(cx, shards, totals, key, false);
            }
        }
        // These have a share of their own, or streams that memory can serve would keep them from the disk.
        let (is_syncing, mut spent) = (shards.replicas.is_syncing(), 0);
        while spent < FLUSH_BYTES
            && let Some(key) = self.disk.next(is_syncing)
        {
            if !self.holds(key) {
                spent += TURN_BYTES + self.take_turn(cx, shards, totals, key, true);
            }
        }
        self.review_uplink(cx, shards);
        self.has_disk_turns = self.disk.is_wanted() && self.disk.has_room(is_syncing);
        while self.blocked.len() > BLOCKED_MAX
            && let Some((_, key)) = self.blocked.pop_first()
        {
            totals.slow_readers_reset += 1;
            self.remove(key);
            circuit::reset(cx, key);
        }
    }

    fn review_uplink(&mut self, cx: &Context<'_>, shards: &mut Shards) {
        self.uplink.review(cx.now.moment, |since, shard| {
            shards.held.get(&shard).and_then(Shard::serving).is_some_and(|ledger| {
                shards.replicas.freshness_since(cx.now, shard, ledger.applied(), since, |_| false)
                    == Freshness::Checking
            })
        });
        if !self.uplink.is_full() {
            self.ready.extend(self.awaiting_uplink.drain(..));
        }
    }

    /// Writes as much as the stream has credit for. Returns how many bytes that was.
    fn take_turn(
        &mut self,
        cx: &mut Context<'_>,
        shards: &mut Shards,
        totals: &mut Totals,
        key: CircuitKey,
        may_read: bool,
    ) -> usize {
        let Some(stream) = self.streams.get_mut(&key) else { return 0 };
        (stream.ready, stream.awaits_disk) = (false, false);
        let (mut bytes, mut branch) = (0, None);
        while stream.reader.is_some() && stream.circuit.writer.has_room() {
            let next = stream.next(cx, shards, &mut self.cache, may_read && bytes == 0);
            branch = branch.or_else(|| stream.branch(cx));
            match next {
                Next::More(reply) => bytes += stream.write(totals, &reply),
                Next::EndOfFrame(reply) => {
                    bytes += stream.write(totals, &reply);
                    stream.transmit(cx);
                }
                Next::Last(reply) => bytes += stream.write_last(totals, &reply),
                Next::AwaitMail => break,
                Next::AwaitDisk(lane) => {
                    self.disk.wait(lane, stream.mailbox, key);
                    stream.await_disk();
                    break;
                }
                Next::Read(read) => {
                    self.disk.start(cx, key, stream.shard, read);
                    stream.await_disk();
                    break;
                }
                Next::AwaitFreshness => {
                    stream.awaiting_freshness_since.get_or_insert(cx.now.moment);
                    let audience = self.audiences.entry(stream.shard).or_default();
                    audience.awaited = read_index_state(shards, stream.shard);
                    audience.awaiting_freshness.push(key);
                    break;
                }
            }
        }
        bytes += stream.pad();
        self.uplink.note_written(cx.now.moment, stream.shard, bytes);
        self.transmit(cx, key);
        if let Some(branch) = branch {
            let key = branch.circuit.key;
            self.remove(key);
            self.streams.insert(key, branch);
            self.wake(key);
        }
        bytes
    }

    fn transmit(&mut self, cx: &mut Context<'_>, key: CircuitKey) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        stream.transmit(cx);
        if stream.circuit.writer.is_done() {
            self.remove(key);
        } else if !stream.circuit.writer.has_room() && stream.blocked_since.is_none() {
            stream.blocked_since = Some(cx.now.moment);
            self.blocked.insert((cx.now.moment, key));
        }
    }

    /// Keeps followed shards fresh, closes subscriptions where that fails, and lets waiting readers time out.
    fn review(&mut self, cx: &mut Context<'_>, shards: &mut Shards, totals: &mut Totals) {
        let now = cx.now.moment;
        self.next_review = next_tick(now);
        self.audiences
            .retain(|_, audience| !audience.followers.is_empty() || !audience.awaiting_freshness.is_empty());
        self.show_life(cx);
        let (mut woken, mut closed, mut is_proof_late) = (Vec::new(), Vec::new(), false);
        for (&shard, audience) in &mut self.audiences {
            woken.append(&mut audience.awaiting_freshness);
            shards.replicas.follow(cx.now, shard, audience.topics());
            let applied = shards.held.get(&shard).and_then(Shard::serving).map(|ledger| ledger.applied());
            let is_wanted = |entry: &[u8]| Command::concerns(entry, |mailbox| audience.follows(mailbox));
            let mut freshness_since = |since| {
                applied
                    .map(|applied| shards.replicas.freshness_since(cx.now, shard, applied, since, is_wanted))
            };
            if self.is_crowded && !audience.followers.is_empty() {
                is_proof_late |= pause::is_proof_late(now, &mut freshness_since);
            }
            match freshness_since(Moment::default()) {
                Some(Freshness::Fresh) => audience.stale_since = None,
                Some(_) if now - *audience.stale_since.get_or_insert(now) < STALE_SUBSCRIPTION_MAX => {}
                _ => closed.extend(audience.followers.iter().map(|&(_, key)| key)),
            }
        }
        self.pause.review(now, is_proof_late);
        woken.into_iter().for_each(|key| self.wake(key));
        for key in closed {
            let Some(stream) = self.streams.get_mut(&key) else { continue };
            if stream.is_subscribed() {
                stream.write_last(totals, &Reply::Declined(unavailable(cx, shards, stream.shard)));
                self.transmit(cx, key);
            }
        }
    }

    /// A middle drops a receipt that follows a reply, so the worker sees nothing of it.
    fn show_life(&mut self, cx: &mut Context<'_>) {
        let now = cx.now.moment;
        if self.following.is_empty() {
            self.shown_alive_at = None;
        } else if now - *self.shown_alive_at.get_or_insert(now) >= SIGN_OF_LIFE_GAP {
            self.shown_alive_at = Some(now);
            let next =
                |from| self.streams.range((from, Unbounded)).find(|(_, stream)| stream.is_subscribed());
            successors(next(Unbounded), |&(&(middle, _), _)| next(Excluded((middle, CircuitId(u64::MAX)))))
                .for_each(|(&key, _)| circuit::queued(cx, key));
        }
    }

    /// Sends every reader to another member.
    pub fn abandon(&mut self, cx: &mut Context<'_>, totals: &mut Totals) {
        for stream in mem::take(self).streams.into_values() {
            let elsewhere = Reply::Declined(placement::elsewhere(cx, stream.shard));
            stream.end(cx, totals, &elsewhere);
        }
    }

    pub fn wake_at(&self, now: Moment) -> Option<Moment> {
        if self.pushes.is_empty() && self.ready.is_empty() && !self.has_disk_turns {
            (!self.audiences.is_empty()).then_some(self.next_review)
        } else {
            Some(now)
        }
    }
}

/// Changes whenever a reader that waits for freshness could stop waiting. A busy shard changes far more often.
fn read_index_state(shards: &Shards, shard: ShardId) -> Option<Proofs> {
    let applied = shards.held.get(&shard)?.serving()?.applied();
    let proofs = [shards.replicas.read_index(shard), shards.replicas.headcount_proof(shard)];
    Some(proofs.map(|proof| proof.map(|proof| (proof.asked_at, applied >= proof.index))))
}
