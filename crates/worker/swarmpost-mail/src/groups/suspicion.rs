//! A loss that this device has seen and that has begun no era, as after a restore that nobody declared.
//!
//! A removal may have gone with it. So the device holds its own posts until the group is in another era, or each admin
//! has answered its request to vouch. `journal/decisions/storage/unproved-losses.md` weighs that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey, ShardId, WallTime};
use swarmpost_envelope::Address;
use swarmpost_group::LISTED_MAX;
use swarmpost_group::tracker::{Word, is_time_to_repeat};
use swarmpost_map::Map;
use swarmpost_store::{Keys, Setting};
use swarmpost_wire::mail::Era;

use super::notices::Notice;
use super::{Groups, Kept};
use crate::Result;
use crate::social::is_request;

/// Only a group that has had a loss has one.
const WATCHES: Setting<BTreeMap<PublicKey, Watch>> = Setting::new("losses in groups");
/// Oldest first.
const ASKS: Setting<Vec<Ask>> = Setting::new("requests to vouch");
/// Anyone can send them. One that is pushed out comes again in a week.
const ASKS_MAX: usize = 1024;
const ERAS_MAX: usize = 32;

/// What a swarm can be seen to have lost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Evidence {
    Record,
    Cursor,
    Stub,
    Map,
}

#[derive(Serialize, Deserialize)]
struct Watch {
    mailbox: MailboxId,
    /// In the order in which the device first heard of them.
    eras: Vec<Era>,
    /// What the device has not seen whole since the last loss that it knows of. Finding that lost is no news.
    explained: BTreeSet<Evidence>,
    suspicion: Option<Suspicion>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Suspicion {
    /// It holds posts only in this era.
    era: Era,
    /// An answer repeats it, and so is from after the loss.
    token: MessageId,
    asked: BTreeMap<Address, WallTime>,
    answered: BTreeSet<Address>,
}

/// A member's request to this worker, as an admin.
#[derive(Serialize, Deserialize)]
struct Ask {
    group: PublicKey,
    from: Address,
    era: Era,
    token: MessageId,
    /// Whether the worker has vouched since it came.
    is_granted: bool,
}

impl Watch {
    fn has_left(&self, era: Era) -> bool {
        self.eras.contains(&era) && self.eras.last() != Some(&era)
    }

    fn explain_all(&mut self) {
        self.explained = [Evidence::Record, Evidence::Cursor, Evidence::Stub].into();
    }
}

impl Groups<'_> {
    /// Hears that a group's swarm lacks something which the device has seen there.
    pub(super) fn suspect(self, kept: &Kept, evidence: Evidence) -> Result<()> {
        if !kept.tracker.can_get_keys() || kept.tracker.is_founding() {
            return Ok(());
        }
        self.change_watch(kept, |watch| {
            if !watch.explained.contains(&evidence) {
                watch.suspicion = Some(self.new_suspicion(kept.tracker.era()));
                watch.explain_all();
            }
        })
    }

    /// Hears that the network has lost the device's map. A group that is held already need not ask again.
    pub(crate) fn hear_of_lost_map(self) -> Result<()> {
        for kept in self.all()? {
            if !self.is_suspected(&kept)? {
                self.suspect(&kept, Evidence::Map)?;
            }
        }
        Ok(())
    }

    /// Hears that a mailbox's cursor is not of its present history.
    pub(crate) fn hear_of_lost_cursor(self, keys: &Keys) -> Result<()> {
        let Keys::Group(key) = keys else { return Ok(()) };
        self.get(key)?.map_or(Ok(()), |kept| self.suspect(&kept, Evidence::Cursor))
    }

    /// Hears that the device and the group's swarm agree about one thing.
    pub(super) fn hear_whole(self, key: &PublicKey, evidence: Evidence) -> Result<()> {
        let mut all = self.watches()?;
        let is_new = all.get_mut(key).is_some_and(|watch| watch.explained.remove(&evidence));
        if is_new { self.0.set_setting(WATCHES, &all) } else { Ok(()) }
    }

    /// Hears that `shard` has saved some mail, and had every earlier stub checked.
    pub(crate) fn hear_of_saved_mail(self, map: &Map, shard: ShardId) -> Result<()> {
        let mut there =
            self.watches()?.into_iter().filter(|(_, watch)| map.shard_of(&watch.mailbox) == shard);
        there.try_for_each(|(key, _)| self.hear_whole(&key, Evidence::Stub))
    }

    /// Hears that a group is about to enter `era`. One that it has left comes back only by a restore.
    pub(super) fn watch_era(self, kept: &Kept, era: Era) -> Result<()> {
        self.change_watch(kept, |watch| {
            if watch.has_left(era) {
                watch.suspicion = Some(self.new_suspicion(era));
            } else if !watch.eras.contains(&era) {
                watch.eras.drain(..watch.eras.len().saturating_sub(ERAS_MAX - 1));
                watch.eras.push(era);
            }
            watch.explain_all();
        })
    }

    /// Hears of an era that the group's record names. Held posts get no refusal that would tell of it.
    pub(super) fn hear_named_era(self, kept: &Kept, era: Era) -> Result<()> {
        let is_new = self.watches()?.get(&kept.key()).is_some_and(|watch| !watch.eras.contains(&era));
        if is_new && self.is_suspected(kept)? {
            self.hear_refusal(&kept.key(), era).map(drop)
        } else {
            Ok(())
        }
    }

    /// Whether a group's posts are held for such a loss.
    pub(super) fn is_suspected(self, kept: &Kept) -> Result<bool> {
        let suspicion = self.watches()?.remove(&kept.key()).and_then(|watch| watch.suspicion);
        Ok(suspicion.is_some_and(|suspicion| suspicion.era == kept.tracker.era()))
    }

    /// Lets a group's posts go.
    pub(super) fn end_suspicion(self, kept: &Kept) -> Result<()> {
        self.go_on_unproved(&kept.key())?;
        if self.is_suspected(kept)? {
            self.change_watch(kept, |watch| watch.suspicion = None)?;
            self.0.retry_refused()?;
        }
        Ok(())
    }

    /// Asks and answers what is due, in the groups whose records have been fetched and put back.
    pub(super) fn tend_suspicions(self, all: &mut [Kept]) -> Result<()> {
        let (watches, has_asks) = (self.watches()?, self.asks()?.iter().any(|ask| ask.is_granted));
        let unproved = self.held_unproved()?;
        for kept in all.iter_mut().filter(|kept| kept.tracker.can_get_keys() && !kept.tracker.is_busy()) {
            let suspicion = watches.get(&kept.key()).and_then(|watch| watch.suspicion.clone());
            // The worker may have been out when a proof was refused, and be back since.
            let is_unproved = unproved.contains(&kept.key()) && !kept.tracker.awaits_admins();
            let suspicion = (suspicion.filter(|suspicion| suspicion.era == kept.tracker.era()))
                .or_else(|| is_unproved.then(|| self.new_suspicion(kept.tracker.era())));
            if let Some(suspicion) = suspicion {
                self.ask_admins(kept, suspicion)?;
            }
            if has_asks && kept.tracker.has_nothing_to_put_back() {
                self.answer_asks(kept)?;
            }
            // Either may have had the record doubted.
            if let Some(stored) = (has_asks || is_unproved || !watches.is_empty())
                .then(|| self.get(&kept.key()))
                .transpose()?
                .flatten()
            {
                *kept = stored;
            }
        }
        Ok(())
    }

    pub(super) fn hear_ask(self, from: Address, group: PublicKey, era: Era, token: MessageId) -> Result<()> {
        let mut asks = self.asks()?;
        if asks.iter().all(|ask| ask.token != token) {
            asks.drain(..asks.len().saturating_sub(ASKS_MAX - 1));
            asks.push(Ask { group, from, era, token, is_granted: false });
            self.0.set_setting(ASKS, &asks)?;
        }
        self.doubt(&group).map(drop)
    }

    /// Hears that an admin has vouched in answer to `tokens`. The record is fetched before any post goes.
    pub(super) fn hear_answer(self, from: Address, key: &PublicKey, tokens: &[MessageId]) -> Result<()> {
        if from == self.0.identity().address() {
            let mut asks = self.asks()?;
            asks.retain(|ask| !tokens.contains(&ask.token));
            self.0.set_setting(ASKS, &asks)?;
        }
        let suspicion = self.watches()?.remove(key).and_then(|watch| watch.suspicion);
        let suspicion = suspicion.filter(|suspicion| tokens.contains(&suspicion.token));
        let Some((kept, mut suspicion)) = self.get(key)?.zip(suspicion) else { return Ok(()) };
        suspicion.answered.insert(from);
        self.change_watch(&kept, |watch| watch.suspicion = Some(suspicion))?;
        self.doubt(key).map(drop)
    }

    /// How the worker's word stands with the members who have asked for it.
    pub(super) fn word_for_members(self, kept: &Kept) -> Result<Word> {
        let mut asks = self.asks()?;
        asks.retain(|ask| ask.group == kept.key());
        let is_admin = kept.tracker.is_in() && kept.tracker.view.as_ref().is_some_and(|view| view.is_admin);
        if asks.is_empty() || !is_admin {
            return Ok(Word::NotNeeded);
        }
        let (watch, authors) = (self.watches()?.remove(&kept.key()), self.authors(&kept.tracker)?);
        // Whoever asked in an earlier era will hear of this one.
        let is_past =
            |era| era != kept.tracker.era() && watch.as_ref().is_some_and(|it| it.eras.contains(&era));
        asks.retain(|ask| !is_past(ask.era) && authors.as_ref().is_none_or(|all| all.has_now(&ask.from)));
        Ok(match asks.iter().all(|ask| ask.is_granted) {
            _ if asks.is_empty() => Word::NotNeeded,
            true => Word::Waiting,
            false => Word::Asked,
        })
    }

    /// Gives that word to all who have asked so far, once the record has been fetched again.
    pub(super) fn grant_asks(self, key: &PublicKey) -> Result<()> {
        let mut asks = self.asks()?;
        asks.iter_mut().filter(|ask| ask.group == *key).for_each(|ask| ask.is_granted = true);
        self.0.set_setting(ASKS, &asks)?;
        self.doubt(key).map(drop)
    }

    fn ask_admins(self, kept: &Kept, mut suspicion: Suspicion) -> Result<()> {
        let Some(view) = kept.tracker.view.as_ref().filter(|view| view.may_post()) else { return Ok(()) };
        let (group, now, me) = (kept.key(), self.0.wall(), self.0.identity().address());
        let admins = view.state.admins.iter().map(|admin| admin.address);
        let mut awaited = Vec::from_iter(admins.filter(|admin| !suspicion.answered.contains(admin)));
        if awaited.is_empty() {
            return self.end_suspicion(kept);
        }
        awaited.retain(|admin| suspicion.asked.get(admin).is_none_or(|then| is_time_to_repeat(*then, now)));
        // Every reader of a large group may have seen the loss, so only those ask who have a post.
        let is_needed =
            view.state.count as usize <= LISTED_MAX || self.0.outgoing().has_mail(&MailboxId(group))?;
        // A request would show a stranger that the worker is online.
        if awaited.is_empty() || !is_needed || is_request(self.0, &group)? {
            return Ok(());
        }
        let (era, token) = (suspicion.era, suspicion.token);
        for admin in awaited {
            suspicion.asked.insert(admin, now);
            match admin == me {
                true => self.hear_ask(me, group, era, token)?,
                false => self.notify(&group, admin, Notice::AskToVouch { group, era, token })?,
            }
        }
        self.change_watch(kept, |watch| watch.suspicion = Some(suspicion))
    }

    fn answer_asks(self, kept: &Kept) -> Result<()> {
        let (group, me) = (kept.key(), self.0.identity().address());
        let (mut due, mut rest): (Vec<_>, Vec<_>) =
            self.asks()?.into_iter().partition(|ask| ask.group == group && ask.is_granted);
        if due.is_empty() {
            return Ok(());
        }
        // Somebody who is out gets no answer, and may yet be added again.
        let authors = self.authors(&kept.tracker)?;
        let of_outsiders =
            due.extract_if(.., |ask| authors.as_ref().is_some_and(|all| !all.has_now(&ask.from)));
        rest.extend(of_outsiders.map(|ask| Ask { is_granted: false, ..ask }));
        self.0.set_setting(ASKS, &rest)?;
        for ask in due.iter().filter(|ask| ask.from != me) {
            self.notify(&group, ask.from, Notice::Vouched { group, tokens: vec![ask.token] })?;
        }
        // The worker's other devices have had the same requests.
        let tokens = Vec::from_iter(due.iter().map(|ask| ask.token));
        for tokens in tokens.chunks(LISTED_MAX) {
            self.notify(&group, me, Notice::Vouched { group, tokens: tokens.to_vec() })?;
        }
        self.hear_answer(me, &group, &tokens)
    }

    fn new_suspicion(self, era: Era) -> Suspicion {
        Suspicion { era, token: self.0.random_id(), asked: BTreeMap::new(), answered: BTreeSet::new() }
    }

    fn change_watch(self, kept: &Kept, change: impl FnOnce(&mut Watch)) -> Result<()> {
        let (mut all, mailbox) = (self.watches()?, kept.tracker.entry.charter.mailbox);
        let eras = vec![kept.tracker.era()];
        change(all.entry(kept.key()).or_insert(Watch {
            mailbox,
            eras,
            explained: BTreeSet::new(),
            suspicion: None,
        }));
        let mut changes = self.0.changes.borrow_mut();
        changes.outbox.push(MailboxId(kept.key()));
        changes.groups = true;
        drop(changes);
        self.0.set_setting(WATCHES, &all)
    }

    fn watches(self) -> Result<BTreeMap<PublicKey, Watch>> {
        Ok(self.0.setting(WATCHES)?.unwrap_or_default())
    }

    fn asks(self) -> Result<Vec<Ask>> {
        Ok(self.0.setting(ASKS)?.unwrap_or_default())
    }
}
