//! Turning what a home of 0.4.0 or before knows of names, contacts and blocks into the account's facts.

use swarmpost_base::{PublicKey, WallTime};
use swarmpost_group::account::{Claim, Fact, Subject, Use};
use swarmpost_store::Setting;
use swarmpost_wire::record::RecordId;

use super::Groups;
use super::list::{ListState, Search};
use crate::Result;
use crate::people::contacts::About;

/// What the device calls something outweighs its old list, and a name that two devices use differently ends on neither.
const ENDED_VERSION: u64 = 1;
const IN_USE_VERSION: u64 = 2;

impl Groups<'_> {
    /// Hears that the store is new, and so has nothing to carry over.
    pub(crate) fn start_account(self) -> Result<()> {
        self.change_list(|_| {})
    }

    pub(crate) fn adopt_account(self) -> Result<()> {
        self.adopt_facts()?;
        // Another device may have been upgraded first.
        let listed = self.list()?.state(&self.list_record()?);
        listed.entries().try_for_each(|entry| self.take_entry(entry))?;
        self.follow_account(&listed)
    }

    /// A repair comes this way too. Whatever the account has a fact about already is left alone.
    pub(super) fn adopt_facts(self) -> Result<()> {
        let tx = self.0;
        if !self.has_account()? {
            self.adopt_list_state()?;
        }
        let (known, held) = (tx.account()?, self.list_record()?);
        let list = self.list()?;
        self.merge_list(&list, &held)?;
        let (listed, reserved) = (list.state(&held), tx.take_released_reservations()?);
        tx.share(reserved.iter().filter_map(|(name, owner)| Fact::of_reserved(*name, *owner)))?;
        for (key, about) in tx.every_about()? {
            tx.share(about.blocked.then_some(Fact::Block { person: key, version: 0, is_blocked: true }))?;
            let Some(name) = &about.name else { continue };
            let subject = Subject::Name(tx.name_hash(name), key);
            let is_decided =
                matches!(listed.get(&subject), Some(Fact::Name(claim)) if claim.version > IN_USE_VERSION);
            if known.get(&subject).is_none() && !is_decided {
                self.adopt_name(key, &about, name, reserved.get(&tx.name_hash(name)) == Some(&key))?;
            }
        }
        Ok(())
    }

    fn adopt_name(self, owner: PublicKey, about: &About, name: &str, is_chosen: bool) -> Result<()> {
        let (tx, claims) = (self.0, self.0.claims(name)?);
        let used = match about.group {
            None => Use::Contact,
            _ if is_chosen => Use::Chosen,
            Some(_) if tx.is_request(&owner, about)? || self.is_list_unread()? => {
                return if claims.is_open_to(&owner) { Ok(()) } else { tx.step_aside(&owner, name) };
            }
            _ if claims.0.iter().all(|claim| claim.owner == owner) => Use::Given,
            _ => Use::Chosen,
        };
        let rivals = claims.0.iter().filter(|claim| claim.owner != owner && claim.used != Use::Ended);
        let ended = rivals.map(|claim| Claim { version: ENDED_VERSION, used: Use::Ended, ..*claim });
        let own =
            Claim { name: tx.name_hash(name), owner, version: IN_USE_VERSION, used: used(name.to_owned()) };
        tx.share(ended.chain([own]).map(Fact::Name))
    }

    fn adopt_list_state(self) -> Result<()> {
        let tx = self.0;
        let flag = |name| tx.setting(Setting::new(name)).map(|flag| flag == Some(true));
        let (doubts, doubts_answered, is_behind, renewed_at): (u32, u32, bool, Option<WallTime>) =
            tx.db.setting(Setting::new("list of groups"))?.unwrap_or_default();
        let is_unread = doubts > 0 && doubts_answered == 0 && renewed_at.is_none();
        let is_searching = is_unread || flag("restored, and yet to ask of a loss")?;
        let adopted = ListState {
            doubts: doubts.wrapping_add(is_searching.into()),
            doubts_answered,
            is_behind,
            has_news: renewed_at.is_some(),
            renewed_at,
            search: if is_searching { Search::List } else { Search::Over },
            shard_has_lost: flag("the list's shard has had a loss")?,
            untold: [flag("restored, and yet to sync")?, flag("restored, and yet to fetch")?],
        };
        self.change_list(|state| *state = adopted)?;
        let made_here: Vec<RecordId> =
            tx.setting(Setting::new("records of the list that were made here"))?.unwrap_or_default();
        let is_anothers =
            self.list_record()?.record().is_some_and(|record| !made_here.contains(&record.id()));
        tx.share(is_anothers.then_some(Fact::RELEASED_DEVICES))
    }
}
