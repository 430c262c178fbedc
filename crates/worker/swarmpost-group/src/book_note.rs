//! A member who enrols after joining names their organisation's book by a **book note** on the record. The swarm refuses
//! every post whose author has not seen it, so all read that book first, though no admin has connected.

use swarmpost_base::MailboxId;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::RecordId;

use crate::Group;

const PURPOSE: &str = "swarmpost 6 group book";
/// Enough for a sign-out note, or a bare leave note.
const ROOM_BYTES: usize = 256;

impl Group {
    /// The record by which a member names `book`, if this one needs that and has room to spare. One that 0.5.0 made gets
    /// none, since that admin would take it away, and posts would then wait as after an unheeded sign-out.
    pub(crate) fn with_book(&self, book: MailboxId) -> Option<Held> {
        let (_, named) = self.followed().filter(|_| !self.is_admin() && self.takes_notes())?;
        if named.into_iter().chain(self.noted_books()).any(|known| known == book) {
            return None;
        }
        let next = self.with_note(self.key.1.seal(&(PURPOSE, self.held.id()), &book))?;
        next.record()?.with_leave_note(vec![0; ROOM_BYTES].into()).map(|_| next)
    }

    pub(crate) fn open_book(&self, parent: RecordId, note: &[u8]) -> Option<MailboxId> {
        self.key.1.open(&(PURPOSE, parent), note)
    }

    pub(crate) fn noted_books(&self) -> impl Iterator<Item = MailboxId> {
        self.notes.iter().filter_map(|note| note.book)
    }
}
