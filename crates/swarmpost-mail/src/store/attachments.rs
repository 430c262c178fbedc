//! Parts on their way in. Each is stored as it arrives, so a cut link repeats only the frame that was in flight.

use swarmpost_base::{MailboxId, MessageId};

use super::messages::{Phase, Record};
use crate::{Error, Result, Row, Tx};

/// What one message still lacks.
pub struct Lack {
    pub mailbox: MailboxId,
    pub id: MessageId,
    /// Each missing part, with its stored size.
    pub parts: Vec<(u16, usize)>,
}

impl Tx<'_> {
    /// Fetches an attachment that low-data mode has held back.
    pub fn request_attachment(&self, row: Row) -> Result<()> {
        self.record(row)?;
        self.changes.borrow_mut().downloads = true;
        self.execute("UPDATE downloads SET wanted = 1 WHERE row = ?", [row.0]).map(drop)
    }

    /// The first wanted downloads after a row.
    pub fn wanted_downloads(&self, after: Row, limit: u32) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM downloads WHERE wanted AND row > ? ORDER BY row LIMIT ?";
        Ok(self.column(sql, (after.0, limit))?.into_iter().map(Row).collect())
    }

    pub fn is_wanted(&self, row: Row) -> Result<bool> {
        self.value("SELECT EXISTS (SELECT 1 FROM downloads WHERE row = ? AND wanted)", [row.0])
    }

    /// What a download lacks, or `None` if its head was damaged on this device and it has been given up.
    pub fn lack(&self, row: Row) -> Result<Option<Lack>> {
        let (record, manifest) = match self.record(row).map(|record| (record.opened.manifest, record)) {
            Ok((Some(manifest), record)) => (record, manifest),
            Ok(_) | Err(Error::Damaged(_) | Error::NoMessage) => return self.lose(row).map(|()| None),
            Err(error) => return Err(error),
        };
        let held: Vec<u16> = self.column("SELECT part FROM parts WHERE row = ? ORDER BY part", [row.0])?;
        let missing = (0..manifest.parts()).filter(|index| held.binary_search(index).is_err());
        let parts = missing.map(|index| (index, manifest.sealed_part_bytes(index))).collect();
        Ok(Some(Lack { mailbox: record.mailbox, id: record.id, parts }))
    }

    /// What has arrived of a part that is not yet whole.
    pub fn scrap(&self, row: Row, index: u16) -> Result<Vec<u8>> {
        let sql = "SELECT body FROM scraps WHERE row = ? AND part = ?";
        Ok(self.column(sql, (row.0, index))?.pop().unwrap_or_default())
    }

    pub fn store_scrap(&self, row: Row, index: u16, body: &[u8]) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO scraps SELECT row, ?, ? FROM downloads WHERE row = ?";
        self.execute(sql, (index, body, row.0)).map(drop)
    }

    /// Stores one part, and delivers the message with its last. A part that is gone or wrong loses the message,
    /// unless it was `resumed` from a scrap, which may be what is wrong: then it is fetched again.
    pub fn store_part(&self, row: Row, index: u16, body: Option<&[u8]>, resumed: bool) -> Result<()> {
        self.execute("DELETE FROM scraps WHERE row = ? AND part = ?", (row.0, index))?;
        if !self.value::<bool>("SELECT EXISTS (SELECT 1 FROM downloads WHERE row = ?)", [row.0])? {
            return Ok(());
        }
        let record = self.record(row)?;
        let checked = record
            .opened
            .manifest
            .zip(body)
            .filter(|(manifest, body)| manifest.open_part(index, body).is_ok());
        let Some((manifest, body)) = checked else {
            self.changes.borrow_mut().downloads = true;
            return if resumed { Ok(()) } else { self.lose(row) };
        };
        if self.execute("INSERT OR IGNORE INTO parts VALUES (?, ?, ?)", (row.0, index, body))? > 0 {
            self.execute(
                "UPDATE downloads SET bytes_left = bytes_left - ? WHERE row = ?",
                (body.len() as i64, row.0),
            )?;
        }
        if self.parts_held(row)? == manifest.parts() { self.finish_download(row, &record) } else { Ok(()) }
    }

    fn finish_download(&self, row: Row, record: &Record) -> Result<()> {
        let Some(manifest) = record.opened.manifest else { return Ok(()) };
        // One part at a time, so that memory does not grow with the attachment. Only long text is kept, to check it.
        let (mut hasher, mut text) = (blake3::Hasher::new(), Vec::new());
        for index in 0..manifest.parts() {
            let Ok(plaintext) = manifest.open_part(index, &self.part(row, index)?) else {
                // It was right when it arrived, so the device damaged it: fetch it again.
                self.changes.borrow_mut().downloads = true;
                return self
                    .execute("DELETE FROM parts WHERE row = ? AND part = ?", (row.0, index))
                    .map(drop);
            };
            hasher.update(&plaintext);
            text.extend_from_slice(
                &plaintext[..plaintext.len().min(manifest.text_bytes as usize - text.len())],
            );
        }
        let digest: [u8; 32] = hasher.finalize().into();
        if digest != manifest.digest || str::from_utf8(&text).is_err() {
            return self.lose(row);
        }
        self.execute("DELETE FROM downloads WHERE row = ?", [row.0])?;
        self.deliver(row, record, digest)
    }

    pub(super) fn lose(&self, row: Row) -> Result<()> {
        self.drop_parts(row)?;
        self.set_phase(row, Phase::Failed)
    }

    /// Removes a message's parts, and ends their download.
    pub(super) fn drop_parts(&self, row: Row) -> Result<()> {
        self.changes.borrow_mut().downloads |=
            self.execute("DELETE FROM downloads WHERE row = ?", [row.0])? > 0;
        self.execute("DELETE FROM parts WHERE row = ?", [row.0])?;
        self.execute("DELETE FROM scraps WHERE row = ?", [row.0]).map(drop)
    }
}
