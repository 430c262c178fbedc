//! What the device knows about each person and group.

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::account::{Claim, Use};
use swarmpost_store::{Among, Listed, To};

use crate::social::InputError;
use crate::{Result, Tx};

/// The sealed column of `conversations`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct About {
    /// A person with a name is a contact. A group always has one.
    pub name: Option<String>,
    pub blocked: bool,
    /// For a group, also whether the worker has joined or changed it.
    pub written_to: bool,
    pub group: Option<Group>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Group {
    /// The admin who brought the worker in.
    pub admin: Address,
    pub nonce: [u8; 16],
    pub membership: Membership,
    pub member_count: u32,
}

/// Where this device stands with a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    /// It reads and may post.
    Active,
    /// Its owner left.
    Left,
    /// An admin removed its owner.
    Removed,
    /// Its last admin ended the group.
    Closed,
    /// Its owner was added when the device was at a limit, and has yet to join.
    Invited,
}

impl Tx<'_> {
    /// Names a person, or renames them.
    pub fn add_contact(&self, name: &str, address: &Address) -> Result<()> {
        self.rivals_for(name, &address.0)?;
        self.check_other(address)?;
        self.end_names_of(address)?;
        let name = Some(self.free_name(name, &address.0, Use::Contact)?);
        let was_contact = self.is_contact(address)?;
        self.put_about(&address.0, &About { name, ..self.person(&address.0)? })?;
        if was_contact || !self.is_contact(address)? { Ok(()) } else { self.groups().trust(address) }
    }

    /// Forgets a person's name. Their messages stay, and new ones are requests again.
    pub fn remove_contact(&self, address: &Address) -> Result<()> {
        let about = self.person(&address.0)?;
        if about.name.is_none() {
            return Err(InputError::NotAContact.into());
        }
        self.end_names_of(address)?;
        self.put_about(&address.0, &About { name: None, written_to: false, ..about })
    }

    /// From now on, the worker's devices pass over what a person sends, in groups too; or stops doing so. They are not told.
    pub fn set_blocked(&self, address: &Address, blocked: bool) -> Result<()> {
        if blocked {
            self.check_other(address)?;
        } else {
            // It shows whether another device lifted the block earlier.
            self.groups().read_list_again()?;
        }
        self.apply_block(&address.0, blocked).and_then(|()| self.decide_block(address.0, blocked))
    }

    pub(crate) fn apply_block(&self, person: &PublicKey, blocked: bool) -> Result<()> {
        self.put_about(person, &About { blocked, ..self.person(person)? })?;
        self.review_files_from(person)
    }

    fn check_other(&self, address: &Address) -> Result<()> {
        if *address == self.identity().address() { Err(InputError::OwnAddress.into()) } else { Ok(()) }
    }

    /// Two devices may each have given a person one.
    fn end_names_of(&self, person: &Address) -> Result<()> {
        if self.person(&person.0)?.name.is_none() {
            return Ok(());
        }
        let account = self.account()?;
        let mut names = account.claims().filter(|claim| claim.owner == person.0).filter_map(Claim::text);
        names.try_for_each(|name| self.decide_name(name, &person.0, Use::Ended))
    }

    pub(crate) fn every_about(&self) -> Result<Vec<(PublicKey, About)>> {
        Ok(self.db.conversations().list(Among::All)?)
    }

    /// Somebody whom the worker has written to is no stranger.
    pub fn note_written_to(&self, person: &Address) -> Result<()> {
        match self.about(&person.0)?.unwrap_or_default() {
            about if about.written_to || about.group.is_some() => Ok(()),
            about => self.put_about(&person.0, &About { written_to: true, ..about }),
        }
    }

    /// Whether anybody is blocked.
    pub fn has_blocks(&self) -> Result<bool> {
        Ok(self.every_about()?.iter().any(|(_, about)| about.blocked))
    }

    pub(crate) fn is_blocked(&self, person: &PublicKey) -> Result<bool> {
        Ok(self.about(person)?.is_some_and(|about| about.blocked))
    }

    /// After a repair: mail is listed only under a conversation, so people whose name was lost get one without.
    pub(crate) fn list_nameless_people(&self) -> Result<()> {
        for (row, written_to) in self.db.conversations().unlisted()? {
            let Listed { conversation, record, .. } = self.listed(row)?;
            if matches!(record.to, Some(To::Person)) || record.to.is_none() && record.from == conversation {
                self.put_about(&conversation, &About { written_to, ..About::default() })?;
            }
        }
        Ok(())
    }

    pub(crate) fn about(&self, key: &PublicKey) -> Result<Option<About>> {
        Ok(self.db.conversations().get(key)?)
    }

    pub(crate) fn put_about(&self, key: &PublicKey, about: &About) -> Result<()> {
        Ok(self.db.conversations().put(key, about.name.as_deref().map(|name| self.name_hash(name)), about)?)
    }

    /// Whether a conversation was started by a stranger, and the worker has not taken it up.
    pub(crate) fn is_request(&self, key: &PublicKey, about: &About) -> Result<bool> {
        Ok(match about.group {
            _ if *key == self.identity().address().0 => false,
            None if self.staff().has_revoked(&Address(*key))? => true,
            _ if about.written_to => false,
            Some(group) => {
                !self.is_contact(&group.admin)?
                    || self.groups().is_nameless(key)?
                    || self.groups().is_invitation_doubted(key)?
            }
            None => about.name.is_none() && !self.staff().vouches_for(&Address(*key))?,
        })
    }

    /// At most `count` of the people whose mail is neither a request nor blocked. Those who wrote last are first.
    pub(crate) fn acquaintances(&self, count: usize) -> Result<Vec<Address>> {
        let mut people = Vec::new();
        for (key, about) in self.db.conversations().list::<About>(Among::All)? {
            if self.is_acquaintance(&key, &about)? {
                people.push((self.db.display().last(&key)?, Address(key)));
            }
        }
        people.sort_by_key(|(last, _)| std::cmp::Reverse(*last));
        Ok(people.into_iter().take(count).map(|(_, person)| person).collect())
    }

    /// Whether there is anybody whose mail is neither a request nor blocked.
    pub fn knows_anybody(&self) -> Result<bool> {
        for among in [Among::Named, Among::All] {
            for (key, about) in self.db.conversations().list(among)? {
                if self.is_acquaintance(&key, &about)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn is_acquaintance(&self, key: &PublicKey, about: &About) -> Result<bool> {
        Ok(about.group.is_none() && !about.blocked && !self.is_request(key, about)?)
    }

    /// Whether the worker or their organisation has named a person, or they are that person. Answering a stranger does not vouch for their groups.
    pub(crate) fn is_contact(&self, person: &Address) -> Result<bool> {
        let (about, staff) = (self.about(&person.0)?.unwrap_or_default(), self.staff());
        let is_named =
            if about.name.is_some() { !staff.has_revoked(person)? } else { staff.vouches_for(person)? };
        Ok(*person == self.identity().address() || is_named && about.group.is_none() && !about.blocked)
    }

    pub(crate) fn person(&self, key: &PublicKey) -> Result<About> {
        let about = self.about(key)?.unwrap_or_default();
        if about.group.is_some() { Err(InputError::NotAPerson.into()) } else { Ok(about) }
    }
}
