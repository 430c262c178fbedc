//! Joins letters to what is built on them. A new feature adds itself to the list here.

use swarmpost_base::{MailboxId, PublicKey, ShardId};
use swarmpost_envelope::Address;
use swarmpost_map::{Epochs, Map};
use swarmpost_store::{Keys, Mailbox, Record};
use swarmpost_wire::custody::Stub;
use swarmpost_wire::mail::{Page, Room};

use crate::letters::hooks::Feature;
use crate::letters::stored;
use crate::letters::take::{Letter, Via};
use crate::{Result, Row, Tx, features, social};

impl Tx<'_> {
    /// In the order in which they are told. Trust comes before the features that ask for its verdict.
    pub(crate) fn features(&self) -> &'static [&'static dyn Feature] {
        &[
            &Outcomes,
            &Groups,
            &Trust,
            &features::timers::Hooks,
            &RollCalls,
            &features::revisions::Hooks,
            &features::receipts::Hooks,
            &features::devices::Hooks,
            &People,
        ]
    }
}

struct Trust;

impl Feature for Trust {
    fn taken(&self, tx: &Tx, row: Row, Letter { record, .. }: &Letter, _: Via) -> Result<()> {
        if record.to.is_some() {
            return Ok(());
        }
        // A repair would forget what is kept under a row that is about to go.
        let (author, row) = (Address(record.from), stored::rules(record).is_kept.then_some(row));
        for key in &record.endorsers {
            tx.staff().note_endorsed_letter(author, record.id, row, Some(*key))?;
        }
        tx.staff().note_endorsed_letter(author, record.id, row, tx.locks().claimant(record)?)?;
        tx.staff().note_letter(record, record.endorsers.first().copied())
    }
}

struct RollCalls;

impl Feature for RollCalls {
    /// Another store brings its calls by themselves, with their answers.
    fn taken(&self, tx: &Tx, _: Row, letter: &Letter, via: Via) -> Result<()> {
        let Some(head) = via.head().filter(|_| stored::rules(&letter.record).is_shown) else { return Ok(()) };
        tx.safety_calls().note_post(&letter.conversation, &letter.record, Some(head))
    }

    fn written(&self, tx: &Tx, _: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        tx.safety_calls().note_post(conversation, record, None)
    }

    fn deleting(&self, tx: &Tx, row: Row, _: &PublicKey, record: &Record) -> Result<()> {
        tx.safety_calls().note_deleting(row, record)
    }

    fn emptied(&self, tx: &Tx, conversation: &PublicKey) -> Result<()> {
        tx.safety_calls().forget_all_in(conversation)
    }

    fn page_came(&self, tx: &Tx, mailbox: &Mailbox, page: &Page) -> Result<()> {
        if mailbox.name != tx.identity().mailbox() {
            return Ok(());
        }
        // The last page may have come ahead of the others. Only an end says that there is more room than before.
        tx.note_room(page.room.max(tx.room()?))?;
        if page.room == Room::Exhausted { tx.safety_calls().note_no_room() } else { Ok(()) }
    }

    fn reached_end(&self, tx: &Tx, mailbox: &Mailbox, page: &Page) -> Result<()> {
        self.page_came(tx, mailbox, page)?;
        match mailbox.keys {
            Keys::Group(group) => tx.safety_calls().note_group_read(&group),
            _ => tx.safety_calls().review_answers_if_alone(None),
        }
    }

    fn map_checked(&self, tx: &Tx, map: &Map) -> Result<()> {
        tx.safety_calls().review_answers_if_alone(Some(map))
    }
}

struct People;

impl Feature for People {
    fn addressing(&self, tx: &Tx, person: &Address) -> Result<()> {
        tx.note_written_to(person)
    }

    /// Another device may have sent this note to oneself before.
    fn written(&self, tx: &Tx, row: Row, _: &PublicKey, _: &Record) -> Result<()> {
        tx.other_half(row)?.map_or(Ok(()), |received| tx.mark_one_read(received))
    }

    fn emptied(&self, tx: &Tx, conversation: &PublicKey) -> Result<()> {
        social::forget_if_unknown(tx, conversation)
    }

    fn renumbered(&self, tx: &Tx, mailbox: &MailboxId) -> Result<()> {
        tx.forget_blocked_mail(mailbox)
    }

    fn map_checked(&self, tx: &Tx, map: &Map) -> Result<()> {
        tx.locks().follow_map(map)
    }
}

struct Outcomes;

impl Feature for Outcomes {
    fn erasing(&self, tx: &Tx, row: Row) -> Result<()> {
        tx.keep_outcome(row)
    }
}

struct Groups;

impl Feature for Groups {
    fn page_came(&self, tx: &Tx, mailbox: &Mailbox, page: &Page) -> Result<()> {
        tx.groups().note_handed_over(mailbox, page)
    }

    fn reached_end(&self, tx: &Tx, mailbox: &Mailbox, page: &Page) -> Result<()> {
        tx.groups().hear_mark(&mailbox.keys, page.loss)?;
        tx.unless_rejected(|| tx.groups().reached_end(mailbox)).map(drop)
    }

    fn missed(&self, tx: &Tx, mailbox: &MailboxId) -> Result<()> {
        tx.unless_rejected(|| tx.groups().missed(mailbox)).map(drop)
    }

    fn mail_lost(&self, tx: &Tx, mailbox: &Mailbox, has_gone_back: bool) -> Result<()> {
        if has_gone_back {
            tx.groups().hear_of_lost_cursor(&mailbox.keys)?;
        }
        tx.groups().hear_of_loss(&mailbox.name)
    }

    fn map_checked(&self, tx: &Tx, map: &Map) -> Result<()> {
        let mut shards = tx.groups().unproved_stubs()?.into_keys();
        shards.try_for_each(|shard| tx.groups().review_unproved(shard, &map.epochs(shard)))
    }

    fn map_lost(&self, tx: &Tx) -> Result<()> {
        tx.groups().hear_of_lost_map()
    }

    fn shard_saved(&self, tx: &Tx, map: &Map, shard: ShardId) -> Result<()> {
        tx.groups().hear_of_saved_mail(map, shard)
    }

    fn shard_checked(
        &self,
        tx: &Tx,
        map: &Map,
        shard: ShardId,
        epochs: &Epochs,
        lost: &[Stub],
    ) -> Result<()> {
        tx.groups().carry_unproved(shard, epochs, &map.lives())?;
        tx.groups().hear_of_lost_mail(map, shard, epochs, lost)?;
        tx.groups().review_unproved(shard, epochs)
    }

    fn shard_answered(&self, tx: &Tx, shard: ShardId, epochs: &Epochs) -> Result<()> {
        tx.groups().review_unproved(shard, epochs)
    }
}
