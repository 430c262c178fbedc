//! The stubs that single requests have been given, and whether the map's epochs tell the truth about them.

use swarmpost_base::{Extras, MessageId};
use swarmpost_wire::custody::{CHECKED, Checked, Stub};

use crate::{Mailbox, World};

/// What [`World::ask`] adds, so that every acknowledgment has a stub.
pub(crate) fn asking_for_a_stub() -> Extras {
    Extras::default().with(CHECKED, &Checked::default())
}

impl World {
    /// The stub that came with the last word that `id` is saved.
    pub fn stub(&self, mailbox: &Mailbox, id: MessageId) -> Option<Stub> {
        self.ledger.stubs.get(&(mailbox.id, id)).copied()
    }

    /// The messages that the newest map would have their senders send again.
    pub fn called_lost(&self, mailbox: &Mailbox) -> Vec<MessageId> {
        let epochs = self.network.map.epochs(self.shard_of(mailbox));
        let stubs = self.ledger.stubs.iter();
        stubs
            .filter(|((to, _), stub)| *to == mailbox.id && epochs.has_lost(stub.saved))
            .map(|((_, id), _)| *id)
            .collect()
    }

    /// Once a mailbox has been read through: the map must come to show all that it has lost, and nothing if it has had no loss.
    pub(crate) fn check_stubs(&mut self, mailbox: &Mailbox) {
        self.keep_trying("the map to tell senders the truth", |world| {
            let (called_lost, account) = (world.called_lost(mailbox), &world.ledger.mailboxes[&mailbox.id]);
            if let Some(id) = called_lost.first().filter(|_| !account.has_had_loss) {
                return Err(format!("custody: {id:?} is called lost, with no loss"));
            }
            let is_hidden = |id: &MessageId| world.stub(mailbox, *id).is_some() && !called_lost.contains(id);
            let hidden = account.missing(world.time(), world.ledger.retention).find(is_hidden);
            hidden.map_or(Ok(()), |id| Err(format!("custody: {id:?} is lost, and its stub does not show it")))
        })
    }
}
