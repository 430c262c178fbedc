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
            .filter(|((to, _), stub)| {
                *to == mailbox.id && epochs.has_lost(stub.saved, &self.network().map.lives())
            })
            .map(|((_, id), _)| *id)
            .collect()
    }

    /// Every message that was ever called saved must turn up, though nobody sends it again.
    pub(crate) fn await_all_that_has_a_stub(&mut self, mailbox: &Mailbox) {
        self.keep_trying("set-aside mail to be handed over", |world| {
            world.read_everywhere(mailbox);
            let mut missing =
                world.ledger.mailboxes[&mailbox.id].missing(world.time(), world.ledger.retention);
            missing
                .find(|id| world.stub(mailbox, *id).is_some())
                .map_or(Ok(()), |id| Err(format!("{id:?} is lost")))
        })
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
            hidden.map_or(Ok(()), |id| {
                Err(format!(
                    "custody: {id:?} is lost, and {:?} does not show it by {:?}",
                    world.stub(mailbox, id),
                    world.network.map.epochs(world.shard_of(mailbox))
                ))
            })
        })
    }
}
