//! One onion of a job.
//!
//! A relay could deliver a head by any route that it has been given, until that route has been used. So an attempt has
//! certainly stored nothing only once each of its routes has brought a member's answer which says so.

use swarmpost_base::MailboxId;
use swarmpost_map::EpochName;
use swarmpost_wire::link::StreamId;
use swarmpost_wire::mail::{NotSaved, Reply};

use crate::network::{Network, Sealed};
use crate::retry::Failure;
use swarmpost_mail::{Parcel, Verdict};
use swarmpost_mail::{Result, Tx};

pub(super) struct Attempt {
    pub stream: StreamId,
    pub parcels: Vec<Parcel>,
    /// Where the request goes. A queue of posts keeps its name when its group moves.
    pub mailbox: MailboxId,
    /// The epoch that its heads require.
    pub checked: Option<EpochName>,
    pub probe: bool,
    /// Whether it is a probe that only looks for a member that is up. Unless it fails, it counts as no try of the mail.
    pub is_opener: bool,
    pub late: bool,
    /// For heads that can still be called refused: the onion, with the routes that no member has answered.
    pub onion: Option<Box<Sealed>>,
    /// Whether the guard has pushed it back.
    pub is_pushed_back: bool,
    /// How many items at the start of the onion its first route has saved. They are no longer among the parcels.
    pub saved_before: usize,
}

pub(super) fn checked(tx: &Tx, network: &Network, mailbox: &MailboxId) -> Result<Option<EpochName>> {
    network.map().map().map(|map| tx.custody(map).checked(mailbox)).transpose()
}

impl Attempt {
    pub(super) fn is_outdated(&self, tx: &Tx, network: &Network) -> Result<bool> {
        Ok(self.checked.is_some() && self.checked != checked(tx, network, &self.mailbox)?)
    }

    pub(super) fn is_question(&self) -> bool {
        self.parcels.iter().any(|parcel| parcel.is_question)
    }

    /// Whether it asks after so many heads.
    pub(super) fn asks(&self, heads: usize) -> bool {
        self.is_question() && self.parcels.len() == heads
    }

    /// Which parcels a reply shows to be saved, and what went wrong for the others.
    pub(super) fn interpret(&self, reply: Reply) -> (Vec<bool>, Option<Failure>) {
        match reply {
            Reply::Sent { saved, rest } if !self.probe => {
                let failure = match rest {
                    Some(NotSaved::Refused(refusal)) => Failure::Declined(refusal),
                    Some(NotSaved::Unknown) | None => Failure::Unsettled,
                };
                (vec![true; saved.into()], Some(failure))
            }
            Reply::Probed(saved) if self.probe => (saved, None),
            Reply::Probed(_) if self.parcels.iter().all(Parcel::is_dummy) => {
                (vec![true; self.parcels.len()], None)
            }
            Reply::Declined(refusal) => (Vec::new(), Some(Failure::Declined(refusal))),
            _ => (Vec::new(), Some(Failure::Unsettled)),
        }
    }

    pub(super) fn abandon(self, tx: &Tx, network: &mut Network) -> Result<()> {
        network.close(self.stream);
        if self.probe { Ok(()) } else { tx.outgoing().close_attempt(&self.parcels, Verdict::Unknown) }
    }
}
