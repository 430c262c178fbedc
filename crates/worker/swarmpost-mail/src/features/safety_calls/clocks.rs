//! Which of two orders stands, when the worker gave them on two devices in ignorance of each other: the later by the
//! network's clock.
//!
//! Versions come from devices' clocks. So a device that has peers asks for the network's time when it gives an order, and
//! words that would lose only to a wrong clock are posted again above their rival.

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};

use super::versions::{Step, Version};
use super::{CALLS, Call, CallId, Label, SafetyCalls, words_of};
use crate::people::decisions::{corrected, differ};
use crate::table::{Kind, Table};
use crate::{Entry, Result};

/// By group: the last that this device gave.
const GIVEN: Table<GivenHere> = Table::new(Kind::OrderGivenHere);

#[derive(Serialize, Deserialize)]
struct GivenHere {
    group: PublicKey,
    call: CallId,
    version: Version,
    /// The highest version that it was known to replace.
    over: Version,
    /// By this device's clock, until it is dated.
    at: WallTime,
    dated_at: Option<WallTime>,
    /// Whether its group's posts have been read to their end since.
    is_read: bool,
}

/// Words of the worker's that this device did not know of when it gave its own.
struct Rival<'a> {
    call: &'a Call,
    version: Version,
    /// Unless it is not on this device.
    post: Option<Entry>,
}

impl Rival<'_> {
    /// When another device's post was saved.
    fn saved_at(&self) -> Option<WallTime> {
        self.post.as_ref().filter(|post| !post.outgoing)?.saved_at
    }

    /// When its device says that it gave these words, unless that is after they were saved. It may only repeat one of
    /// the `others`, which then says.
    fn claimed_at(&self, others: &[Self]) -> Option<WallTime> {
        let claim = |it: &Self| {
            // A version may only follow a fast clock's, and a post may be only a reminder.
            let at = it.version.time().min(it.post.as_ref()?.stamp.written_at);
            (!is_ahead(at, it.saved_at()?)).then_some(at)
        };
        self.same_among(others).filter_map(claim).min()
    }

    /// When its words were first saved. Whatever its device's clock, they were given no later.
    fn first_saved_at(&self, others: &[Self]) -> Option<WallTime> {
        self.same_among(others).filter_map(Self::saved_at).min()
    }

    fn same_among<'a>(&'a self, all: &'a [Self]) -> impl Iterator<Item = &'a Self> {
        all.iter().filter(move |it| it.call.id == self.call.id && it.words() == self.words())
    }

    fn words(&self) -> Option<&str> {
        self.post.as_ref().map(|post| words_of(&post.message.text))
    }
}

fn is_ahead(claimed: WallTime, saved: WallTime) -> bool {
    claimed > saved && differ(claimed, saved)
}

impl SafetyCalls<'_> {
    /// Hears that the worker is giving an order, or closing one.
    pub(super) fn note_given(self, group: PublicKey, call: CallId, version: Version) -> Result<()> {
        let tx = self.0;
        if !tx.has_other_devices()? {
            return GIVEN.remove(tx, &group.0);
        }
        let over = match GIVEN.get(tx, &group.0)? {
            Some(before) if !before.is_read => before.over,
            _ => self.last_version(&group)?,
        };
        tx.changes.borrow_mut().groups = true;
        let given = GivenHere { group, call, version, over, at: tx.wall(), dated_at: None, is_read: false };
        GIVEN.put(tx, &group.0, &given)
    }

    pub(crate) fn has_undated_orders(self) -> Result<bool> {
        Ok(GIVEN.all(self.0)?.iter().any(|given| given.dated_at.is_none()))
    }

    /// Hears the network's time, or that it is not to be had.
    pub(crate) fn date_orders(self, now: Option<WallTime>) -> Result<()> {
        let tx = self.0;
        for given in GIVEN.all(tx)?.into_iter().filter(|given| given.dated_at.is_none()) {
            match now {
                Some(now) => self.weigh_given(GivenHere {
                    at: corrected(given.at, tx.wall(), now),
                    dated_at: Some(now),
                    ..given
                })?,
                None => GIVEN.remove(tx, &given.group.0)?,
            }
        }
        Ok(())
    }

    /// Hears that a group's posts have been read to their end.
    pub(crate) fn note_group_read(self, group: &PublicKey) -> Result<()> {
        GIVEN
            .get(self.0, &group.0)?
            .map_or(Ok(()), |given| self.weigh_given(GivenHere { is_read: true, ..given }))
    }

    /// Keeps it for rivals that have yet to come, unless that settles the matter.
    fn weigh_given(self, own: GivenHere) -> Result<()> {
        let (tx, me) = (self.0, self.0.identity().address());
        GIVEN.put(tx, &own.group.0, &own)?;
        let Some(dated_at) = own.dated_at.filter(|_| own.is_read) else { return Ok(()) };
        let mut calls = CALLS.all(tx)?;
        calls.retain(|call| {
            (call.caller, call.group) == (me, own.group)
                && call.posts.last().is_some_and(|it| it.0 > own.over)
        });
        let (mut mine, mut rivals) = (None, Vec::new());
        for call in &calls {
            for wording in self
                .order(call)?
                .0
                .into_iter()
                .filter(|it| it.version > own.over && !it.version.is_closed_words())
            {
                let rival = Rival { call, version: wording.version, post: wording.post };
                if rival.version == own.version {
                    mine = Some(rival);
                } else if call.id == own.call
                    || rival.version.replaces_calls() && own.version.replaces_calls()
                {
                    rivals.push(rival);
                }
            }
        }
        let Some(mine) = mine else { return GIVEN.remove(tx, &own.group.0) };
        rivals.sort_by_key(|rival| rival.version);
        let is_misdated = differ(own.at, own.version.time());
        // One that was saved after this device connected may have been given in knowledge of its own.
        let wins_by_its_clock = |rival: &Rival| {
            rival.saved_at().is_some_and(|saved_at| {
                (is_misdated || is_ahead(rival.version.time(), saved_at))
                    && saved_at < dated_at
                    && rival.first_saved_at(&rivals) < Some(own.at)
            })
        };
        let (below, above) = rivals.split_at(rivals.partition_point(|rival| rival.version < own.version));
        let later = match below.iter().rfind(|rival| rival.saved_at().is_some()) {
            _ if !above.is_empty() => above.iter().all(wins_by_its_clock).then_some(&mine),
            Some(rival) if is_misdated && rival.claimed_at(&rivals) > Some(own.at) => Some(rival),
            _ => return Ok(()),
        };
        GIVEN.remove(tx, &own.group.0)?;
        later.map_or(Ok(()), |later| tx.unless_rejected(|| self.put_on_top(later)).map(drop))
    }

    fn put_on_top(self, Rival { call, version, post }: &Rival) -> Result<()> {
        let Some(post) = post else { return Ok(()) };
        if self.why_void(post)?.is_some() {
            return Ok(());
        }
        let step = if version.replaces_calls() { Step::Correction } else { Step::Closing };
        let label = Label::later(call, &self.order(call)?, self.next_version(&call.group, step)?);
        self.repeat_what_is_here(&call.group, label, post)
    }
}
