//! Pictures that can be seen while their parts are on their way. A sketch is read from what has come of the first part.

use bytes::Bytes;
use swarmpost_envelope::Sketch;
use swarmpost_store::Record;

use crate::letters::stored;
use crate::{Event, Result, Row, Tx};

impl Tx<'_> {
    /// What [`swarmpost_envelope::unpack_sketch`] makes a JPEG of 640 pixels of, once that much of a picture is here.
    pub fn sketch(&self, row: Row) -> Result<Option<Bytes>> {
        let Some((_, sketch)) = self.announced_sketch(row)? else { return Ok(None) };
        Ok(sketch.open(&self.start_of_parts(row)?))
    }

    pub(crate) fn announced_sketch(&self, row: Row) -> Result<Option<(Record, Sketch)>> {
        Ok(self.intact(row)?.and_then(|record| stored::sketch(&record).map(|sketch| (record, sketch))))
    }

    /// What is here of a message's first part.
    pub(crate) fn start_of_parts(&self, row: Row) -> Result<Bytes> {
        let files = self.db.files();
        Ok(match files.indexes_held(row)?.first() {
            Some(0) => files.part(row, 0)?,
            _ => files.partial(row, 0)?.into(),
        })
    }

    /// Before `body` is stored as some or all of a part: tells if that makes a picture legible.
    pub(crate) fn note_sketch_in(&self, row: Row, index: u16, body: &[u8]) -> Result<()> {
        if index == 0
            && let Some((Record { mailbox, id, .. }, sketch)) = self.announced_sketch(row)?
            && sketch.open(body).is_some()
            && sketch.open(&self.start_of_parts(row)?).is_none()
        {
            self.emit(Event::Legible { row, mailbox, id });
        }
        Ok(())
    }
}
