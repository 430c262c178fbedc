//! The commands that come before there is a core: joining a network, restoring an identity, and being linked to one.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Random, WallTime};
use swarmpost_envelope::Identity;
use swarmpost_mail::social::{Grant, InputError};
use swarmpost_mail::{Result, Store, Tx};
use swarmpost_map::Invite;

use crate::requests::{from_text, parse_invite};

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
    /// Takes the identity that another device has handed over.
    Link {
        /// From the network's operator, or from that device.
        invite: String,
        /// From [`crate::requests::GetGrant`].
        grant: String,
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
    /// What it came with, if it is from another device.
    pub grant: Option<Grant>,
}

impl Founding {
    /// Reads the invite, and makes or restores the identity.
    pub fn check(&self, random: &mut Random) -> Result<Founder> {
        let (Self::Join { invite } | Self::Restore { invite, .. } | Self::Link { invite, .. }) = self;
        let mut grant = None::<Grant>;
        let identity = match self {
            Self::Join { .. } => Identity::of_new_account(random),
            Self::Link { grant: text, .. } => grant.insert(from_text(text)?).identity.clone(),
            Self::Restore { phrase, .. } => {
                Identity::from_phrase(phrase).map_err(|error| InputError::Unreadable(error.to_string()))?
            }
        };
        Ok(Founder {
            identity,
            invite: parse_invite(invite)?,
            is_restored: !matches!(self, Self::Join { .. }),
            grant,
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
        match &self.grant {
            Some(grant) => tx.devices().note_linked(grant),
            None if self.is_restored => tx.leave_invite_unused().and_then(|()| tx.groups().note_restored()),
            None => tx.enrol(&self.invite),
        }
    }
}
