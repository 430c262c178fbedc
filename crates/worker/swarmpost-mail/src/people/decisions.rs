//! Which of two decisions stands, when each was made in ignorance of the other: the later by the network's clock.
//!
//! Facts merge by versions, which come from devices' clocks. So the next read of the list also asks for the time, and
//! a decision that would lose only to a wrong clock is made again above its rival. See `journal/decisions/groups/wrong-clocks.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_group::account::{AccountState, Decision, Decisions, Fact, Subject};

use crate::table::{Kind, Table};
use crate::{Result, Tx};

/// By [`Subject::hash`]: those that wait for the network's time.
const UNDATED: Table<Decided> = Table::new(Kind::UndatedDecision);
/// Likewise: the last for each timer, once it has that. A rival can still come in a colleague's letter.
const TIMERS: Table<Decided> = Table::new(Kind::TimerDecision);
/// A clock that seems to be out by less is believed, since the time can be so long on its way.
const ERROR_MAX: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Decided {
    fact: Fact,
    /// The version that it was known to replace.
    over: u64,
    at: WallTime,
}

pub(crate) fn differ(one: WallTime, other: WallTime) -> bool {
    (one - other).max(other - one) > ERROR_MAX
}

fn version(fact: &Fact) -> (u64, WallTime) {
    fact.version().unwrap_or_default()
}

/// The time of a decision that was made `at` this time by a clock that says `own` when the network's says `now`.
pub(crate) fn corrected(at: WallTime, own: WallTime, now: WallTime) -> WallTime {
    match differ(own, now) {
        false if at <= own => at,
        true if at <= own => WallTime(now.0.saturating_sub(own.0 - at.0)),
        // The clock has been set back since, and may have been right before.
        _ => at.min(now),
    }
}

impl Tx<'_> {
    /// Shares a decision that the worker has just made.
    pub(crate) fn decide(&self, fact: Fact) -> Result<()> {
        let (subject, at) = (fact.subject(), self.wall());
        // Until the list has it, the decision before has the same rivals.
        let over = self.fact(&subject)?.map_or(0, |old| version(&old).0);
        let over = match UNDATED.get(self, &subject.hash())? {
            Some(before) if version(&before.fact).0 == over => before.over,
            _ => over,
        };
        TIMERS.remove(self, &subject.hash())?;
        UNDATED.put(self, &subject.hash(), &Decided { fact: fact.clone(), over, at })?;
        self.share([fact])
    }

    pub(crate) fn has_undated_decisions(&self) -> Result<bool> {
        Ok(!UNDATED.is_empty(self)? || self.safety_calls().has_undated_orders()?)
    }

    /// Whether the list must be read for them before it is written. A device that has a peer which it does not know
    /// of finds its write refused, and reads the list then.
    pub(crate) fn must_date_decisions(&self) -> Result<bool> {
        Ok(self.has_undated_decisions()?
            && (self.has_other_devices()?
                || UNDATED.all(self)?.iter().any(|it| !matches!(it.fact, Fact::Name(_)))))
    }

    /// Hears that the list has taken a write. If that needed no date, no other device can have decided otherwise.
    pub(crate) fn note_decisions_listed(&self) -> Result<()> {
        if self.must_date_decisions()? { Ok(()) } else { UNDATED.clear(self) }
    }

    /// Hears the network's time, with what the swarm's list says. That has been merged in.
    pub(crate) fn date_decisions(&self, now: WallTime, listed: &AccountState) -> Result<()> {
        for own in UNDATED.all(self)? {
            let own = Decided { at: corrected(own.at, self.wall(), now), ..own };
            let subject = own.fact.subject();
            self.share_date(&own.fact, own.at)?;
            let rival = self.fact(&subject)?.filter(|it| *it != own.fact).or(listed.get(&subject).cloned());
            self.weigh(own, rival, listed.get(&Subject::Dated(subject.hash())))?;
        }
        UNDATED.clear(self)
    }

    /// Hears that a letter may have changed a timer.
    pub(crate) fn weigh_timer(&self, subject: &Subject) -> Result<()> {
        let Some(own) = TIMERS.get(self, &subject.hash())? else { return Ok(()) };
        match self.fact(subject)? {
            Some(rival) if self.first_saved(&rival)?.is_some() => self.weigh(own, Some(rival), None),
            _ => Ok(()),
        }
    }

    /// Has the later of the two stand. The list may have a `date` for the rival.
    fn weigh(&self, mut own: Decided, rival: Option<Fact>, date: Option<&Fact>) -> Result<()> {
        let subject = own.fact.subject();
        if let Some(rival) = rival.filter(|rival| *rival != own.fact && version(rival).0 > own.over) {
            let (by_version, saved) = (own.fact.merged(&rival), self.first_saved(&rival)?);
            // A colleague's letter shows only the latest time at which they can have set it.
            let at = saved.map_or_else(|| self.date_of(&rival, date), |saved| Ok(saved + ERROR_MAX))?;
            let is_misdated = differ(own.at, version(&own.fact).1) || differ(at, version(&rival).1);
            let (later, at) = if at > own.at { (rival, at) } else { (own.fact.clone(), own.at) };
            if is_misdated && later != by_version && (saved.is_none() || later == own.fact) {
                own.fact = self.decide_again(later, version(&by_version).0.saturating_add(1))?;
                own.at = at;
                self.share_date(&own.fact, at)?;
            } else if by_version != own.fact {
                return TIMERS.remove(self, &subject.hash());
            }
        }
        own.over = version(&own.fact).0;
        if matches!(subject, Subject::Timer(_)) { TIMERS.put(self, &subject.hash(), &own) } else { Ok(()) }
    }

    /// When another of the worker's devices made a decision.
    fn date_of(&self, fact: &Fact, listed: Option<&Fact>) -> Result<WallTime> {
        let ((number, claimed), known) = (version(fact), self.fact(&Subject::Dated(fact.subject().hash()))?);
        let date = listed.into_iter().chain(&known).find_map(|date| match *date {
            Fact::Dated { version, at, .. } => (version == number).then_some(at),
            _ => None,
        });
        Ok(date.unwrap_or(claimed))
    }

    /// If it is a timer that came by mail: when the first letter with it was saved.
    fn first_saved(&self, fact: &Fact) -> Result<Option<WallTime>> {
        let Fact::Timer(of, own) = fact else { return Ok(None) };
        Ok(match self.fact(&Subject::TimerSetters(*of))? {
            Some(Fact::TimerSetters { timer, since, .. }) if timer == *own => Some(since),
            _ => None,
        })
    }

    fn share_date(&self, fact: &Fact, at: WallTime) -> Result<()> {
        let (version, claimed) = version(fact);
        self.share(differ(at, claimed).then(|| Fact::Dated { of: fact.subject().hash(), version, at }))
    }

    fn decide_again(&self, old: Fact, number: u64) -> Result<Fact> {
        let mut facts = match old {
            Fact::Block { person, version, .. } => self.places_again(person, version, number)?,
            _ => Vec::new(),
        };
        let new = old.with_version(number);
        facts.push(new.clone());
        self.groups().take_news(&self.merge_facts(facts)?)?;
        if let Fact::Timer(of, timer) = &new {
            self.timers().set_again(of, *timer)?;
        }
        self.groups().list_has_news().map(|()| new)
    }

    /// A block that is made or lifted again takes effect where it first did.
    fn places_again(&self, whom: PublicKey, old: u64, version: u64) -> Result<Vec<Fact>> {
        let again = |fact: &Fact| match *fact {
            Fact::Blocks { person, mailbox, ref decisions } if person == whom => {
                let last = decisions.0.iter().rfind(|it| it.version == old)?;
                let decisions = Decisions([Decision { version, ..*last }].into());
                Some(Fact::Blocks { person, mailbox, decisions })
            }
            _ => None,
        };
        Ok(self.account()?.facts().filter_map(again).collect())
    }
}
