//! What the device knows about each person and group, and the names that stand for them.

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::{Address, AddressError};

use super::InputError;
use crate::{Error, Result, Tx};

/// The longest name of a contact or group.
pub const NAME_CHARACTERS_MAX: usize = 48;

/// The sealed column of `conversations`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct About {
    /// A person with a name is a contact. A group always has one.
    pub name: Option<String>,
    pub blocked: bool,
    pub written_to: bool,
    pub group: Option<Group>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Group {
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
    /// The admin removed its owner.
    Removed,
    /// The admin ended the group.
    Closed,
}

impl Tx<'_> {
    /// The conversation that a contact's name, a group's name or an address stands for.
    pub fn resolve(&self, text: &str) -> Result<PublicKey> {
        match (text.parse::<Address>(), self.named(text)?) {
            (Ok(address), _) => Ok(address.0),
            (_, Some(key)) => Ok(key),
            (Err(AddressError::NotAnAddress), None) => Err(InputError::UnknownName(text.to_owned()).into()),
            (Err(error), None) => Err(InputError::Address(error).into()),
        }
    }

    /// Like [`Tx::resolve`], where a group will not do.
    pub fn resolve_person(&self, text: &str) -> Result<Address> {
        let key = self.resolve(text)?;
        self.person(&key).map(|_| Address(key))
    }

    /// Names a person, or renames them.
    pub fn add_contact(&self, name: &str, address: &Address) -> Result<()> {
        let name = Some(self.free_name(name, &address.0)?);
        self.put_about(&address.0, &About { name, ..self.person(&address.0)? })
    }

    /// Forgets a person's name. Their messages stay, and new ones are requests again.
    pub fn remove_contact(&self, address: &Address) -> Result<()> {
        self.put_about(&address.0, &About { name: None, written_to: false, ..self.person(&address.0)? })
    }

    /// From now on, passes over what a person sends, in groups too; or stops doing so. They are not told.
    pub fn set_blocked(&self, address: &Address, blocked: bool) -> Result<()> {
        self.put_about(&address.0, &About { blocked, ..self.person(&address.0)? })
    }

    pub(super) fn about(&self, key: &PublicKey) -> Result<Option<About>> {
        let sealed = self.column("SELECT sealed FROM conversations WHERE key = ?", [key.0])?.pop();
        sealed.map(|sealed| self.unseal(sealed)).transpose()
    }

    pub(super) fn put_about(&self, key: &PublicKey, about: &About) -> Result<()> {
        self.execute(
            "INSERT INTO conversations (key, name, sealed) VALUES (?1, ?2, ?3)
             ON CONFLICT (key) DO UPDATE SET name = ?2, sealed = ?3",
            (key.0, about.name.as_deref().map(|name| self.name_hash(name)), self.seal(about)),
        )
        .map(drop)
    }

    /// Whether a conversation was started by a stranger, and the worker has not taken it up.
    pub(super) fn is_request(&self, key: &PublicKey, about: &About) -> Result<bool> {
        Ok(match about.group {
            _ if about.written_to || *key == self.identity().address().0 => false,
            Some(group) => self.is_stranger(&group.admin)?,
            None => about.name.is_none(),
        })
    }

    pub(super) fn is_stranger(&self, person: &Address) -> Result<bool> {
        let known = self.about(&person.0)?.is_some_and(|about| about.name.is_some() || about.written_to);
        Ok(!known && *person != self.identity().address())
    }

    /// `name`, tidied, if it is a good one that only `owner` has or nobody does.
    pub(super) fn free_name(&self, name: &str, owner: &PublicKey) -> Result<String> {
        let name = name.trim();
        let fits = (1..=NAME_CHARACTERS_MAX).contains(&name.chars().count());
        if !fits || name.contains(char::is_control) || name.parse::<Address>().is_ok() {
            return Err(InputError::BadName.into());
        }
        match self.named(name)? {
            Some(key) if key != *owner => Err(InputError::NameTaken(name.to_owned()).into()),
            _ => Ok(name.to_owned()),
        }
    }

    /// A name like the one that somebody else gave their group, which takes over none that is in use.
    pub(super) fn name_like(&self, suggestion: &str) -> Result<String> {
        let name: String = suggestion.chars().filter(|c| !c.is_control()).take(NAME_CHARACTERS_MAX).collect();
        let stem = if name.trim().is_empty() { "group" } else { name.trim() };
        let (mut name, mut number) = (stem.to_owned(), 1);
        while self.named(&name)?.is_some() {
            number += 1;
            name = format!("{stem}-{number}");
        }
        Ok(name)
    }

    fn person(&self, key: &PublicKey) -> Result<About> {
        let about = self.about(key)?.unwrap_or_default();
        if about.group.is_some() { Err(InputError::NotAPerson.into()) } else { Ok(about) }
    }

    fn named(&self, name: &str) -> Result<Option<PublicKey>> {
        let sql = "SELECT key FROM conversations WHERE name = ?";
        match self.column(sql, [self.name_hash(name)])?.pop().map(PublicKey) {
            // The key comes from an index. With a bit flipped there, mail would be saved for nobody.
            Some(key) if self.about(&key)?.is_none() => {
                Err(Error::Damaged("a name has lost its address".into()))
            }
            key => Ok(key),
        }
    }

    fn name_hash(&self, name: &str) -> [u8; 32] {
        self.identity().derive_secret("swarmpost 1 name", name.trim().to_lowercase().as_bytes())
    }
}
