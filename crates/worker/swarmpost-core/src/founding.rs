//! The two commands that come before there is a core: joining a network, and restoring an identity.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Random, WallTime};
use swarmpost_envelope::Identity;
use swarmpost_mail::social::InputError;
use swarmpost_mail::{Result, Store, Tx};
use swarmpost_map::Invite;

use crate::requests::parse_invite;

/// A command that makes a device. It has the form of a [`crate::Call`], and needs no network.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "name", content = "with")]
pub enum Founding {
    /// Makes a new identity. With a personal invite it asks to enrol too.
    Join {
        /// From the network's operator.
        invite: String,
    },
    /// Brings one back.
    Restore {
        /// From the network's operator.
        invite: String,
        /// Its recovery phrase.
        phrase: String,
    },
}

/// A [`Founding`] that has been checked.
pub struct Founder {
    /// The host keeps this, as by [`Identity::to_key_file`], once the store is made.
    pub identity: Identity,
    /// Its network.
    pub invite: Invite,
    /// Whether the identity may have been used before.
    pub is_restored: bool,
}

impl Founding {
    /// Reads the invite, and makes or restores the identity.
    pub fn check(&self, random: &mut Random) -> Result<Founder> {
        let (Self::Join { invite } | Self::Restore { invite, .. }) = self;
        let identity = match self {
            Self::Join { .. } => Identity::of_new_account(random),
            Self::Restore { phrase, .. } => {
                Identity::from_phrase(phrase).map_err(|error| InputError::Unreadable(error.to_string()))?
            }
        };
        Ok(Founder {
            identity,
            invite: parse_invite(invite)?,
            is_restored: matches!(self, Self::Restore { .. }),
        })
    }
}

impl Founder {
    /// Makes the device's store in an empty database, in one transaction. It changes no database that has one.
    pub fn make_store(&self, connection: Connection, wall: WallTime, random: &mut Random) -> Result<Store> {
        let store = Store::around(connection, self.identity.clone(), random)?;
        store.write(wall, |tx| self.fill(tx))?;
        Ok(store)
    }

    /// The same, for a host that has begun the transaction.
    pub fn fill(&self, tx: &Tx) -> Result<()> {
        tx.create().and_then(|()| tx.set_invite(&self.invite))?;
        if self.is_restored { tx.groups().note_restored() } else { tx.enrol(&self.invite) }
    }
}
