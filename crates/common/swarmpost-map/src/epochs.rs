//! Where each shard's log may have been cut, so that a sender can tell whether it still has their mail.
//!
//! No node can tell a restore from a reboot. So a shard says what it had at each such start, and senders compare.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{ShardId, codec, limits::REPLY_FRAME_BYTES_MAX};

use crate::{Column, Date, Map, Network, Roster, lives};

/// In the map, by shard.
const EPOCHS: Column<Epochs> = Column::new(16);
/// In the roster, by shard: a sender has claimed a loss there.
const CLAIMED: Column<()> = Column::new(17);
/// In the map: the versions before and after each run that an accepted loss has skipped.
const SKIPPED: Column<Vec<(u64, u64)>> = Column::new(18);

/// A shard lists as many epochs as fit one reply.
const LIST_BYTES_MAX: usize = REPLY_FRAME_BYTES_MAX - 1100;
/// So many of the latest are in the map, and at most as many earlier losses.
pub(crate) const PUBLISHED_MAX: usize = 32;
const SKIPS_MAX: usize = 16;
/// Shards that start within this time of each other have been restored together.
const RESTORE_TIME: Duration = Duration::from_hours(1);

/// Random, since a restored shard would count the same numbers again. The default names the epoch of a shard's founding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochName(pub [u8; 4]);

/// A stretch of a shard's log in which no saved mail can have gone unnoticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredEpoch", into = "StoredEpoch")]
pub struct Epoch {
    /// Its name.
    pub name: EpochName,
    /// How much earlier mail it has.
    pub kept: Kept,
    /// [`Roster::time`] when it began. A restore takes that back, so all the epochs that one restore begins have the same.
    pub began: Date,
    /// Set if a loss became known in it.
    pub loss: Option<LossKind>,
    /// `None` if a release up to 0.6.0 began it.
    pub start: Option<Start>,
}

/// What tells the mail that an epoch has lost from that which had expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// When it began.
    pub at: Date,
    /// The retention then.
    pub retention_seconds: u32,
    /// The index through which the log before it is known to have expired, if that is past what it kept.
    pub expired: u64,
    /// Whether that is all that had expired, since the directory watched the shard until it was lost.
    pub is_expiry_known: bool,
    /// The index of the first lost mail that was stored again in it.
    pub first_back: Option<u64>,
}

impl Start {
    /// The age by which mail has certainly expired in a shard that runs. It is a day more than the default retention.
    pub(crate) fn life(&self) -> Duration {
        Duration::from_secs(lives::life_seconds(Duration::from_secs(self.retention_seconds.into())).into())
    }
}

/// Maps, logs, stores and backups all hold epochs. So the newer form takes a third tag where the older had an `Option`.
#[derive(Serialize, Deserialize)]
struct StoredEpoch(EpochName, Kept, Date, Rest);

#[derive(Serialize, Deserialize)]
enum Rest {
    Nothing,
    Loss(LossKind),
    Dated(Option<LossKind>, Start),
}

impl From<StoredEpoch> for Epoch {
    fn from(StoredEpoch(name, kept, began, rest): StoredEpoch) -> Self {
        let (loss, start) = match rest {
            Rest::Nothing => (None, None),
            Rest::Loss(loss) => (Some(loss), None),
            Rest::Dated(loss, start) => (loss, Some(start)),
        };
        Self { name, kept, began, loss, start }
    }
}

impl From<Epoch> for StoredEpoch {
    fn from(Epoch { name, kept, began, loss, start }: Epoch) -> Self {
        let undated = loss.map_or(Rest::Nothing, Rest::Loss);
        Self(name, kept, began, start.map_or(undated, |start| Rest::Dated(loss, start)))
    }
}

impl Epoch {
    /// When it began.
    pub fn date(&self) -> Date {
        self.start.map_or(self.began, |start| start.at)
    }

    /// Whether one start of the whole network may have begun both.
    pub fn is_near(&self, other: &Self) -> bool {
        self.began.since(other.began).max(other.began.since(self.began)) <= RESTORE_TIME
    }

    /// Whether its loss is a restore of every node, going by all shards' `published` epochs.
    pub fn is_of_every_swarm(&self, published: &[Epochs]) -> bool {
        let started_with_it = |epochs: &&Epochs| epochs.listed.iter().any(|epoch| epoch.is_near(self));
        match self.loss {
            Some(LossKind::Proven) => 2 * published.iter().filter(started_with_it).count() > published.len(),
            kind => kind == Some(LossKind::Restored),
        }
    }
}

/// The log index through which an epoch has all earlier mail, and the last term that it has of the epoch before.
///
/// The index is not enough. A log may end in a deposed leader's entries, where a later leader saved others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept(u64);

impl Kept {
    const INDEX_BITS: u32 = 40;

    /// `term` counts as [`SavedAt::term`] does. `None` stands for any.
    pub fn new(index: u64, term: Option<u8>) -> Self {
        Self(term.map_or(0, |term| u64::from(term) + 1) << Self::INDEX_BITS | index)
    }

    /// The index, unless the epoch vouches for nothing.
    pub fn through(self) -> Option<u64> {
        (self != Self::default()).then(|| self.index())
    }

    /// The index, or 0.
    pub fn index(self) -> u64 {
        self.0 % (1 << Self::INDEX_BITS)
    }

    fn term(self) -> u8 {
        (self.0 >> Self::INDEX_BITS).wrapping_sub(1) as u8
    }
}

/// How a loss became known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossKind {
    /// By `accept-loss`.
    Declared,
    /// By a sender's stub.
    Proven,
    /// By `new-history`, which concerns every shard.
    Restored,
}

/// Where and when a shard saved some mail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedAt {
    /// The shard's epoch.
    pub epoch: EpochName,
    /// The leader's term, counted from that in which the epoch began.
    pub term: u8,
    /// No entry of that mail has a higher log index.
    pub index: u64,
    /// When.
    pub time: Date,
}

/// One shard's epochs. That of its founding is never listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs {
    /// The one before those listed.
    before: EpochName,
    /// Oldest first.
    pub(crate) listed: Vec<Epoch>,
    /// For [`crate::Lives`]: mail that was this many seconds old had certainly expired.
    pub(crate) life_seconds: u32,
    /// The epochs that ended by then are too old to be named, and their mail is left to rest.
    pub(crate) forgotten: Option<Date>,
}

impl Epochs {
    /// How long an epoch is listed after the next has begun.
    pub const LISTED_FOR: Duration = Duration::from_hours(90 * 24);

    /// The name of the latest.
    pub fn current(&self) -> EpochName {
        self.listed.last().map_or(self.before, |epoch| epoch.name)
    }

    /// Those of all, oldest first.
    pub fn names(&self) -> Vec<EpochName> {
        std::iter::once(self.before).chain(self.listed.iter().map(|epoch| epoch.name)).collect()
    }

    /// Oldest first.
    pub fn listed(&self) -> &[Epoch] {
        &self.listed
    }

    /// The last in which a loss became known.
    pub fn last_loss(&self) -> Option<&Epoch> {
        self.listed.iter().rfind(|epoch| epoch.loss.is_some())
    }

    /// Those that followed `name`, if that is among these.
    pub fn after(&self, name: EpochName) -> Option<&[Epoch]> {
        let place = self.listed.iter().position(|epoch| epoch.name == name).map(|place| place + 1);
        Some(&self.listed[place.or((name == self.before).then_some(0))?..])
    }

    /// Whether these go on from `other`, by at least one epoch.
    pub fn is_later_than(&self, other: &Self) -> bool {
        self.after(other.current()).is_some_and(|later| !later.is_empty())
    }

    /// What the map has room for: the latest, and the earlier ones in which a loss became known.
    pub fn abridged(&self) -> Self {
        let (earlier, latest) = self.split();
        let losses = (0..earlier.len()).rev().filter(|&place| earlier[place].loss.is_some());
        let losses = Vec::from_iter(losses.take(PUBLISHED_MAX));
        let dropped = &earlier[..losses.last().copied().unwrap_or(earlier.len())];
        Self {
            before: dropped.last().map_or(self.before, |epoch| epoch.name),
            listed: losses.iter().rev().map(|&place| &earlier[place]).chain(latest).copied().collect(),
            ..*self
        }
    }

    /// These, brought up to `later`. `None` if that may be [abridged](Self::abridged), and lack some in between.
    pub fn followed_by(&self, later: &Self) -> Option<Self> {
        let latest = later.split().1;
        if latest.len() < PUBLISHED_MAX {
            return Some(later.clone());
        }
        let own_place = |epoch: &Epoch| self.listed.iter().position(|own| own.name == epoch.name);
        let (own, theirs) =
            latest.iter().zip(0..).find_map(|(epoch, place)| Some((own_place(epoch)?, place)))?;
        let mut all = Self { listed: self.listed[..own].to_vec(), life_seconds: later.life_seconds, ..*self };
        latest[theirs..].iter().for_each(|&epoch| all.push(epoch));
        Some(all)
    }

    /// As many as a sender needs who knows them up to `known`.
    pub fn for_sender_in(&self, known: EpochName) -> Self {
        if self.split().1.iter().any(|epoch| epoch.name == known) { self.abridged() } else { self.clone() }
    }

    fn split(&self) -> (&[Epoch], &[Epoch]) {
        self.listed.split_at(self.listed.len().saturating_sub(PUBLISHED_MAX))
    }

    /// Whether that mail shows a loss later than the last that is known.
    pub fn is_news_of_loss(&self, saved: SavedAt) -> bool {
        let told = self.last_loss();
        let untold = told.and_then(|told| self.after(told.name)).unwrap_or(&self.listed);
        match self.after(saved.epoch) {
            Some(later) => cut(later, saved).is_some_and(|cut| untold.contains(cut)),
            // Older mail may have gone in the loss that is known, or be of an epoch that is no longer listed.
            None => untold.first().is_some_and(|first| {
                first.began < saved.time || first.began == saved.time && self.before == EpochName::default()
            }),
        }
    }

    /// Adds an epoch, and forgets the oldest.
    pub fn begin(&mut self, epoch: Epoch, retention: Duration) {
        if !epoch.began.is_known() {
            self.life_seconds = lives::life_seconds(retention);
        }
        self.push(epoch);
    }

    fn push(&mut self, epoch: Epoch) {
        let listed_for = Self::LISTED_FOR.max(self.life_in(&epoch));
        self.listed.push(epoch);
        while let [first, second, ..] = self.listed[..] {
            // An undated epoch began before the first dated one. The roster's time goes on from before any reboot, so a
            // clock that is wrong after one makes nothing old.
            let ended =
                self.listed[1..].iter().map(Epoch::date).find(|it| it.is_known() == epoch.began.is_known());
            if epoch.began.min(epoch.date()).since(ended.unwrap_or(second.date())) > listed_for {
                self.forgotten = Some(first.date());
            } else if codec::encoded_len(self) <= LIST_BYTES_MAX {
                break;
            }
            self.before = first.name;
            self.listed.remove(0);
        }
    }

    /// Whether a true stub could now show a loss that nobody knows of, and fail to prove it.
    ///
    /// The shard's first key was then drawn at a cold start, which may have been from a backup by an earlier release.
    pub fn may_hide_a_loss(&self, now: Date) -> bool {
        self.before == EpochName::default()
            && self.last_loss().is_none()
            && self
                .listed
                .first()
                .is_some_and(|first| first.kept == Kept::default() && self.is_recent(first, now))
    }

    /// Whether mail that `epoch` has lost could still be waiting.
    fn is_recent(&self, epoch: &Epoch, now: Date) -> bool {
        now.since(epoch.date()) < self.life_in(epoch)
    }

    /// Notes that a sender has shown a loss.
    pub fn note_proof(&mut self) {
        self.listed.last_mut().into_iter().for_each(|epoch| epoch.loss = Some(LossKind::Proven));
    }
}

/// The first of the epochs after that of `saved` to lack it.
pub(crate) fn cut(later: &[Epoch], saved: SavedAt) -> Option<&Epoch> {
    let next = later.first().filter(|epoch| epoch.kept.term() < saved.term);
    next.or_else(|| later.iter().find(|epoch| epoch.kept.index() < saved.index))
}

impl Map {
    /// A shard's epochs, as its leader last told the directory.
    pub fn epochs(&self, shard: ShardId) -> Epochs {
        self.annex.get(EPOCHS, shard.0.into()).unwrap_or_default()
    }

    /// Publishes them.
    pub fn set_epochs(&mut self, shard: ShardId, epochs: &Epochs) {
        self.annex.set(EPOCHS, shard.0.into(), epochs);
    }

    /// Notes that no map has a version between these.
    pub fn note_skip(&mut self, after: u64, to: u64) {
        let mut all = self.annex.get(SKIPPED, 0).unwrap_or_default();
        all.push((after, to));
        all.drain(..all.len().saturating_sub(SKIPS_MAX));
        self.annex.set(SKIPPED, 0, &all);
    }

    /// Whether a map with this version must be one that a restore has lost.
    pub fn has_skipped(&self, version: u64) -> bool {
        self.annex
            .get(SKIPPED, 0)
            .unwrap_or_default()
            .iter()
            .any(|&(after, to)| after < version && version < to)
    }

    /// Whether a sender has proved a restore of every node to some shard, and one with these `epochs` has yet to tell of it.
    pub fn proves_restore_of(&self, epochs: &Epochs) -> bool {
        let published =
            Vec::from_iter((0..self.shards.len() as u32).map(|shard| self.epochs(ShardId(shard))));
        let losses = published.iter().filter_map(Epochs::last_loss);
        losses.filter(|loss| loss.loss == Some(LossKind::Proven)).any(|proven| {
            let untold = match epochs.last_loss() {
                None => &epochs.listed[..],
                // That may be its word on this very restore, which a reboot must not repeat.
                Some(told) if told.loss == Some(LossKind::Proven) && told.is_near(proven) => &[],
                Some(told) => {
                    epochs.after(told.name).filter(|_| told.began <= proven.began).unwrap_or_default()
                }
            };
            untold.iter().any(|own| own.is_near(proven)) && proven.is_of_every_swarm(&published)
        })
    }

    /// The shards whose last loss no operator has declared, if a sender proved it within a message's life of `now`.
    pub fn proven_losses(&self, now: Date) -> Vec<ShardId> {
        let is_proven = |epochs: &Epochs| {
            epochs
                .last_loss()
                .is_some_and(|epoch| epoch.loss == Some(LossKind::Proven) && epochs.is_recent(epoch, now))
        };
        let rows = self.annex.rows(EPOCHS).filter(|(_, epochs)| is_proven(epochs));
        rows.map(|(shard, _)| ShardId(shard as u32)).collect()
    }
}

impl Network {
    /// Whether some shard has had a loss, and would still take the mail of a member that returned.
    pub fn awaits_hand_over(&self) -> bool {
        self.map.annex.rows(EPOCHS).any(|(_, epochs)| epochs.awaits_hand_over(self.roster.time()))
    }

    /// The shards in which a sender has claimed a loss that can be neither proved nor ruled out.
    pub fn claimed_losses(&self) -> Vec<ShardId> {
        let claimed = self.roster.annex.rows(CLAIMED).map(|(shard, ())| ShardId(shard as u32));
        claimed.filter(|shard| self.map.epochs(*shard).may_hide_a_loss(self.roster.time())).collect()
    }
}

impl Roster {
    /// Notes that a sender has claimed a loss in `shard`.
    pub fn note_claimed_loss(&mut self, shard: ShardId) {
        self.annex.set(CLAIMED, shard.0.into(), &());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lives;

    const DAY: u32 = 24 * 3600;

    impl Epochs {
        fn lacks(&self, saved: SavedAt) -> bool {
            self.has_lost(saved, &Lives::default())
        }
    }

    /// Each is a name, the index that it kept, and its day.
    fn epochs(all: &[(u8, u64, u32)]) -> Epochs {
        let mut epochs = Epochs::default();
        all.iter().for_each(|&one| begin(&mut epochs, one));
        epochs
    }

    fn begin(epochs: &mut Epochs, (name, kept, day): (u8, u64, u32)) {
        let epoch = Epoch {
            name: EpochName([name; 4]),
            kept: Kept::new(kept, Some(3)),
            began: Date(day * DAY),
            loss: None,
            start: None,
        };
        epochs.begin(epoch, Duration::from_hours(14 * 24));
    }

    fn saved(name: u8, index: u64, day: u32) -> SavedAt {
        SavedAt { epoch: EpochName([name; 4]), term: 3, index, time: Date(day * DAY) }
    }

    #[test]
    fn mail_is_lost_if_a_later_epoch_cut_it_or_its_own_is_gone() {
        let epochs = epochs(&[(1, 50, 1), (2, 90, 2)]);
        assert!(![saved(0, 50, 0), saved(1, 90, 1), saved(2, 999, 2)].iter().any(|at| epochs.lacks(*at)));
        assert!([saved(0, 51, 0), saved(1, 91, 1), saved(7, 3, 1)].iter().all(|at| epochs.lacks(*at)));
        assert!(Epochs::default().lacks(saved(7, 3, 1)) && !Epochs::default().lacks(saved(0, 3, 1)));
    }

    #[test]
    fn mail_of_a_term_that_the_log_never_saw_is_lost_whatever_its_index() {
        assert!(epochs(&[(1, 50, 1)]).lacks(SavedAt { term: 4, ..saved(0, 49, 0) }));
    }

    #[test]
    fn mail_that_had_expired_before_the_cut_stays_gone_however_late_its_sender_looks() {
        let burnt = epochs(&[(5, 0, 30), (6, 70, 60)]);
        for name in [0, 7] {
            assert!(!burnt.lacks(saved(name, 9, 14)) && burnt.lacks(saved(name, 9, 16)));
        }
    }

    #[test]
    fn years_of_reboots_lose_nothing_and_prove_nothing() {
        let all = Vec::from_iter((1..200).map(|n| (n, u64::from(n) * 10, u32::from(n) * 5)));
        let epochs = epochs(&all);
        assert_eq!(epochs.listed().len(), 20);
        for n in 0..200 {
            let at = saved(n, u64::from(n) * 10 + 10, u32::from(n) * 5 + 5);
            assert!(!epochs.lacks(at) && !epochs.is_news_of_loss(at), "{n}");
        }
    }

    #[test]
    fn an_epoch_that_was_crowded_out_causes_a_resend_but_no_alarm() {
        let epochs = epochs(&Vec::from_iter((1..50).map(|n| (n, 10, 0)))).abridged();
        assert!(epochs.lacks(saved(2, 5, 0)) && !epochs.is_news_of_loss(saved(2, 5, 0)));
    }

    #[test]
    fn whoever_follows_the_map_knows_every_epoch_and_whoever_was_away_knows_to_ask() {
        let (mut shard, mut follower) = (epochs(&[(1, 5, 0)]), Epochs::default());
        shard.note_proof();
        let away = shard.clone();
        for n in 2..200 {
            begin(&mut shard, (n, 10, n.into()));
            follower = follower.followed_by(&shard.abridged()).unwrap();
            assert_eq!(follower, shard);
            assert_eq!(shard.abridged().last_loss(), shard.last_loss());
            assert_eq!(away.followed_by(&shard.abridged()), (n <= 32).then(|| shard.clone()));
        }
    }

    #[test]
    fn a_shorter_retention_makes_no_mail_older_by_a_step_of_the_former() {
        let (hour, mut epochs) = (Date(3600), Epochs::default());
        let lives = Lives(vec![(hour, lives::life_seconds(Duration::from_hours(14 * 24)))]);
        let loss =
            |began| Epoch { name: EpochName([1; 4]), kept: Kept::default(), began, loss: None, start: None };
        epochs.begin(loss(hour), Duration::from_secs(600));
        assert!(epochs.has_lost(saved(0, 5, 0), &lives));
        assert!(!epochs.was_waiting(saved(0, 5, 0), &loss(Date(3600 + 700)), &lives));
    }

    #[test]
    fn the_longest_list_fits_a_reply() {
        let (kept, began) = (Kept::new(1 << 39, Some(u8::MAX)), Date(u32::MAX));
        let start = Start { at: began, retention_seconds: u32::MAX, expired: 1 << 39, ..Start::default() };
        let (mut all, loss) = (Epochs::default(), Some(LossKind::Proven));
        for _ in 0..1000 {
            all.push(Epoch { name: EpochName([1; 4]), kept, began, loss, start: Some(start) });
            assert!(all.note_back((1 << 39) + 1) && codec::encoded_len(&all) + 1024 < REPLY_FRAME_BYTES_MAX);
        }
        assert!(all.listed.len() > 300);
    }

    #[test]
    fn a_claim_counts_only_while_a_first_key_from_a_cold_start_may_hide_the_loss() {
        assert!(
            !Epochs::default().may_hide_a_loss(Date(0)) && !epochs(&[(1, 0, 0)]).may_hide_a_loss(Date(0))
        );
        let mut keyless = epochs(&[(1, 0, 0), (2, 50, 1)]);
        keyless.listed[0].kept = Kept::default();
        assert!(keyless.may_hide_a_loss(Date(14 * DAY)) && !keyless.may_hide_a_loss(Date(16 * DAY)));
        keyless.note_proof();
        assert!(!keyless.may_hide_a_loss(Date(DAY)));
    }

    #[test]
    fn a_restore_that_another_shard_proves_is_told_once_though_its_backup_followed_a_recovery() {
        for recovery in [LossKind::Declared, LossKind::Restored] {
            let mut own = epochs(&[(1, 50, 3)]);
            own.listed[0].loss = Some(recovery);
            let (recovered, mut map) = (own.clone(), Map::default());
            begin(&mut own, (2, 50, 3));
            let mut told = own.clone();
            told.note_proof();
            map.shards =
                vec![
                    crate::Placement { swarm: swarmpost_base::SwarmId(1), leader: swarmpost_base::NodeId(1) };
                    2
                ];
            map.set_epochs(ShardId(0), &own);
            map.set_epochs(ShardId(1), &told);
            assert!(map.proves_restore_of(&own) && !map.proves_restore_of(&recovered));
            begin(&mut told, (3, 50, 3));
            assert!(!map.proves_restore_of(&told));
        }
    }

    #[test]
    fn a_known_loss_is_no_news_after_a_reboot() {
        let mut epochs = epochs(&[(1, 50, 1)]);
        assert!(epochs.is_news_of_loss(saved(0, 60, 1)) && epochs.is_news_of_loss(saved(7, 60, 1)));
        epochs.note_proof();
        begin(&mut epochs, (2, 90, 3));
        assert!(!epochs.is_news_of_loss(saved(0, 95, 1)) && !epochs.is_news_of_loss(saved(7, 60, 2)));
        assert!(epochs.is_news_of_loss(saved(1, 95, 3)));
    }
}
