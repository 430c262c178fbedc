//! Names, addresses and contacts.

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_mail::social::Conversation;
use swarmpost_mail::{Result, Tx};

use crate::request::{commands, queries};

/// A person or a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Who {
    /// A name or an address, as a person would type it.
    Named(String),
    /// A conversation that the caller has been shown.
    Key(PublicKey),
}

impl Who {
    /// Refuses the name of a stranger's group that the worker has not joined.
    pub(super) fn resolve(&self, tx: &Tx) -> Result<PublicKey> {
        match self {
            Self::Named(name) => tx.resolve(name),
            Self::Key(key) => Ok(*key),
        }
    }

    /// Refuses such a group by its key too, so that nothing is posted there unasked.
    pub(super) fn recipient(&self, tx: &Tx) -> Result<PublicKey> {
        if let Self::Key(key) = self {
            tx.name_of(&Address(*key))?.map(|name| tx.resolve(&name)).transpose()?;
        }
        self.resolve(tx)
    }

    pub(super) fn look_up(&self, tx: &Tx) -> Result<PublicKey> {
        match self {
            Self::Named(name) => tx.look_up_current(name),
            Self::Key(key) => Ok(*key),
        }
    }
}

/// Somebody, as this device knows them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Person {
    /// Their key.
    pub key: Address,
    /// Their address, as it is shown.
    pub address: String,
    /// Their name, if they are a contact or a colleague.
    pub name: Option<String>,
}

impl Person {
    pub(super) fn of(tx: &Tx, key: Address) -> Result<Self> {
        Ok(Self { key, address: tx.address_text(&key)?, name: tx.name_of(&key)? })
    }
}

queries!(
    /// What others need in order to write to this worker.
    fn OwnAddress(tx: &Tx) -> Result<String> {
        tx.own_address_text()
    }

    /// The seconds after which a conversation's new messages disappear.
    fn GetTimer(tx: &Tx, conversation: PublicKey) -> Result<Option<u32>> {
        tx.timer(&conversation)
    }

    /// Whether the other person may still be writing under an earlier one.
    fn IsTimerUnconfirmed(tx: &Tx, conversation: PublicKey) -> Result<bool> {
        tx.is_timer_unconfirmed(&conversation)
    }

    /// The conversation that a name or an address stands for.
    fn LookUp(tx: &Tx, name: String) -> Result<PublicKey> {
        tx.look_up(&name)
    }

    /// The same, for changing or deleting it. A name that may have moved since a backup is refused.
    fn LookUpCurrent(tx: &Tx, name: String) -> Result<PublicKey> {
        tx.look_up_current(&name)
    }

    /// Whether [`ReadListFirst`] has had its answer.
    fn IsListRead(tx: &Tx) -> Result<bool> {
        Ok(!tx.groups().is_list_in_doubt()?)
    }

    /// Whether the worker's list has been read since an upgrade from a release in which names could move.
    fn AreNamesSettled(tx: &Tx) -> Result<bool> {
        tx.are_names_settled()
    }

    /// The person that a name or an address stands for. An address of another network is refused.
    fn FindPerson(tx: &Tx, person: String) -> Result<Person> {
        Person::of(tx, tx.resolve_person(&person)?)
    }

    /// What a list of members calls each of these addresses, if anything.
    fn NamePeople(tx: &Tx, addresses: Vec<String>) -> Result<Vec<Option<String>>> {
        addresses.iter().map(|address| tx.name_even_revoked(&tx.resolve_person(address)?)).collect()
    }

    /// The person with this key.
    fn GetPerson(tx: &Tx, key: Address) -> Result<Person> {
        Person::of(tx, key)
    }

    /// Every contact and group, and `all` other people or the latest 1,000. The latest comes first.
    fn Conversations(tx: &Tx, all: bool) -> Result<Vec<Conversation>> {
        if all { tx.all_conversations() } else { tx.conversations() }
    }
);

commands!(
    /// Has the worker's list read before a timer or a block, which must outrank what their other devices have decided,
    /// whichever clock dated that. Answers whether there is anything to wait for.
    fn ReadListFirst(tx: &Tx) -> Result<bool> {
        let is_needed = tx.has_other_devices()? || !tx.are_names_settled()?;
        if is_needed { tx.groups().read_list_again().map(|()| true) } else { Ok(false) }
    }

    /// Names a person, or renames them.
    fn AddContact(tx: &Tx, name: String, person: String) -> Result<Address> {
        tx.resolve_person(&person).and_then(|key| tx.add_contact(&name, &key).map(|()| key))
    }

    /// Lists a colleague among the conversations, before anything has been said.
    fn OpenConversation(tx: &Tx, person: String) -> Result<Address> {
        tx.resolve_person(&person).and_then(|key| tx.note_written_to(&key).map(|()| key))
    }

    /// Forgets a person's name, and keeps their messages.
    fn RemoveContact(tx: &Tx, person: String) -> Result<Address> {
        tx.resolve_person(&person).and_then(|key| tx.remove_contact(&key).map(|()| key))
    }

    /// Sets [`GetTimer`] for everybody in a conversation. With 0, messages stay.
    fn SetTimer(tx: &Tx, conversation: PublicKey, seconds: u32) -> Result<()> {
        tx.set_timer(&conversation, seconds)
    }

    /// Passes over what a person sends from now on, or stops doing so.
    fn SetBlocked(tx: &Tx, person: String, blocked: bool) -> Result<Address> {
        tx.resolve_person(&person).and_then(|key| tx.set_blocked(&key, blocked).map(|()| key))
    }
);
