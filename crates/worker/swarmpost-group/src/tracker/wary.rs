//! What a tracker refuses to follow or to do: a former admin's fork, and a stranger's bidding.

use rand::CryptoRng;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::Shelves;

use super::{Archive, Context, Standing, Tracker, Trouble, Upload};
use crate::{Group, Secret, Wish};

impl Tracker {
    /// Keeps to the record that is held, since a former admin may have made the swarm's, which lacks the shelves `lost`.
    /// An admin of both overrules it.
    pub(super) fn resist(&mut self, cx: &mut Context<impl CryptoRng>, fork: Option<Group>, lost: Shelves) {
        (self.trouble, self.upload) = (Some(Trouble::FormerAdmin), None);
        let own = self.group(cx.archive, cx.me).filter(Group::is_admin);
        let Some((own, fork)) = own.zip(fork.filter(Group::is_admin)) else { return };
        if fork.held.lacking().0 & fork.shelves().0 & !lost.0 != 0 {
            self.wanted_whole = Some(fork.shelves());
        } else if let Some((next, reader)) = own.overrule(&fork, cx.me.address(), self.oldest, cx.random) {
            let (record, base, reader) = (next.id(), fork.held.id().number, Secret(*reader.seed()));
            let (lacking, carried) = (Shelves::default(), Some(Vec::new()));
            self.upload = Some(Upload { record, base, lacking, piece: 0, reader, carried });
            cx.archive.attempt = Some(next);
        } else {
            return;
        }
        self.doubt();
    }

    /// Takes the swarm's record as it stands, though a former admin may have made it.
    pub fn accept_fork(&mut self, archive: &mut Archive) {
        if self.trouble == Some(Trouble::FormerAdmin) && self.upload.is_none() {
            (archive.held, self.trouble) = (Held::default(), None);
            self.wanted_whole = self.view.as_ref().map(|view| view.known.shelves);
            self.doubt();
        }
    }

    /// Puts off an admin's chores, which others can call for, until the record is next opened or a change is queued.
    pub fn put_off_chores(&mut self, archive: &Archive) {
        self.forget_told();
        self.forget_invited();
        let is_asked = matches!(self.standing, Standing::Leaving | Standing::Left)
            || archive.wishes().any(|wish| !matches!(wish, Wish::Release(..)));
        if let Some(view) = self.view.as_mut().filter(|_| !is_asked) {
            (self.intents, view.state.needs_renewal) = (0, false);
        }
    }

    /// Stops asking anything. A member waits for [`Tracker::join`], and a leaver is done.
    pub fn set_aside(&mut self) {
        self.standing = match self.standing {
            Standing::Member => Standing::Invited,
            Standing::Leaving | Standing::Left => Standing::Gone,
            other => other,
        };
        (self.doubts_answered, self.wanted_whole, self.upload, self.trouble) =
            (self.doubts, None, None, None);
        (self.intents, self.awaits_turn) = (0, false);
        if self.standing == Standing::Invited {
            self.doubt();
        }
    }
}
