//! Parts on their way in. Each is stored as it arrives, so a cut link repeats only the frame that was in flight.

use swarmpost_base::{MailboxId, MessageId, WallTime};
use swarmpost_envelope::{Manifest, Message};
use swarmpost_store::{Listed, Loss, Phase, Record, Setting};

use crate::letters::stored;
use crate::{Error, Result, Row, Tx};

/// The files that a person has asked for, the last first.
const REQUESTED: Setting<Vec<Row>> = Setting::new("requested files");
const REQUESTED_MAX: usize = 16;
/// A file up to this size is tried at once, which holds the store for 0.2 s at most. Others go to [`crate::Trials`].
const TRIED_BYTES_MAX: u32 = 1 << 20;

/// A file whose parts are to be fetched.
#[derive(Clone, Copy)]
pub struct WantedFile {
    /// Its message.
    pub row: Row,
    /// Where its parts are.
    pub mailbox: MailboxId,
    /// What they come to, without those that are here.
    pub bytes_left: u64,
    /// Whether a person has asked for it.
    pub is_requested: bool,
}

/// What one message still lacks.
pub struct MissingParts {
    /// The message.
    pub row: Row,
    /// See [`Downloading::item`].
    pub id: MessageId,
    /// Each missing part, with its stored size.
    pub parts: Vec<(u16, usize)>,
}

/// What the engine needs in order to fetch parts.
pub struct Downloading<'a>(&'a Tx<'a>);

impl Downloading<'_> {
    /// Whether nothing is left to fetch but what is held.
    pub fn is_done(&self) -> Result<bool> {
        Ok(!self.0.db.files().is_any_wanted()?)
    }

    /// The files with parts to fetch, oldest first.
    pub fn wanted(&self) -> Result<Vec<WantedFile>> {
        let requested = self.requested()?;
        let file = |(row, mailbox, bytes_left)| WantedFile {
            row,
            mailbox,
            bytes_left,
            is_requested: requested.contains(&row),
        };
        Ok(self.0.db.files().wanted()?.into_iter().map(file).collect())
    }

    /// Whether a mailbox's backlog is still coming, and may name more.
    pub fn expects_more(&self, mailbox: &MailboxId) -> Result<bool> {
        Ok(self.0.db.ahead().has_pages(mailbox)?)
    }

    /// It only sets an order, so it is not worth an error.
    fn requested(&self) -> Result<Vec<Row>> {
        match self.0.setting(REQUESTED) {
            Err(Error::Damaged(_)) => Ok(Vec::new()),
            rows => Ok(rows?.unwrap_or_default()),
        }
    }

    /// Has a file fetched before the others.
    pub(crate) fn hurry(&self, row: Row) -> Result<()> {
        let earlier = self.requested()?.into_iter().filter(|other| *other != row);
        let rows = [row].into_iter().chain(earlier).take(REQUESTED_MAX);
        self.0.set_setting(REQUESTED, &rows.collect())
    }

    fn is_wanted(&self, row: Row) -> Result<bool> {
        Ok(self.0.db.files().download(row)?.is_some_and(|download| download.wanted))
    }

    /// The ID of a message's parts in the swarm. It changes if a further delivery brings them.
    pub fn item(&self, row: Row) -> Result<Option<MessageId>> {
        Ok(self.0.db.deliveries().item(row)?)
    }

    /// What a message lacks, if that is wanted.
    pub fn missing(&self, row: Row) -> Result<Option<MissingParts>> {
        let Some((manifest, id)) = self.may_go_on(row)?.zip(self.item(row)?) else { return Ok(None) };
        let held = self.0.db.files().indexes_held(row)?;
        if held.len() == manifest.parts().into() {
            let is_settled = self.0.trials().contains(row) || self.0.give_up_trials(row)?;
            return if is_settled { Ok(None) } else { self.finish(row, &manifest).map(|()| None) };
        }
        let missing = (0..manifest.parts()).filter(|index| held.binary_search(index).is_err());
        let parts = missing.map(|index| (index, manifest.sealed_part_bytes(index))).collect();
        Ok(Some(MissingParts { row, id, parts }))
    }

    /// The same for the oldest that is.
    pub fn oldest(&self) -> Result<Option<MissingParts>> {
        self.wanted()?.iter().find_map(|file| self.missing(file.row).transpose()).transpose()
    }

    /// Gives up a message's parts, since the worker may no longer read its mailbox.
    pub fn bar(&self, row: Row) -> Result<()> {
        if self.is_wanted(row)? { self.0.lose(row, Loss::Barred) } else { Ok(()) }
    }

    /// Leaves a message's parts in the swarm, until they are asked for again.
    pub(crate) fn hold(&self, row: Row) -> Result<()> {
        self.0.changes.borrow_mut().downloads = true;
        Ok(self.0.db.files().remove_parts(row).and_then(|()| self.0.db.files().hold(row))?)
    }

    /// What has arrived of a part that is not yet whole.
    pub fn partial(&self, row: Row, index: u16) -> Result<Vec<u8>> {
        Ok(self.0.db.files().partial(row, index)?)
    }

    /// If a file starts with a sketch: how much of its first part to ask for, or 0 if that is here.
    pub fn start_to_ask(&self, row: Row) -> Result<Option<usize>> {
        let Some((_, sketch)) = self.0.announced_sketch(row)? else { return Ok(None) };
        let is_here = self.0.start_of_parts(row)?.len() >= sketch.bytes_to_ask();
        Ok(Some(if is_here { 0 } else { sketch.bytes_to_ask() }))
    }

    /// Whether a message's file is a voice note.
    pub fn is_voice(&self, row: Row) -> Result<bool> {
        Ok(self.0.intact(row)?.is_some_and(|record| stored::is_voice(&record)))
    }

    /// Keeps what has arrived of a part.
    pub fn store_partial(&self, row: Row, index: u16, body: &[u8]) -> Result<()> {
        if self.is_wanted(row)? {
            self.0.note_sketch_in(row, index, body)?;
        }
        Ok(self.0.db.files().put_partial(row, index, body)?)
    }

    /// Stores one part, and delivers the message with its last. A part that is gone or wrong loses the message,
    /// unless it was `resumed` from a partial one, which may be what is wrong: then it is fetched again.
    pub fn store_part(&self, row: Row, index: u16, body: Option<&[u8]>, resumed: bool) -> Result<()> {
        let files = self.0.db.files();
        let manifest = self.may_go_on(row)?;
        manifest.and(body).map_or(Ok(()), |body| self.0.note_sketch_in(row, index, body))?;
        files.remove_partial(row, index)?;
        let Some(manifest) = manifest else { return Ok(()) };
        let loss = if body.is_some() { Loss::Wrong } else { Loss::Gone };
        let Some(body) = body.filter(|body| manifest.open_part(index, body).is_ok()) else {
            self.0.changes.borrow_mut().downloads = true;
            return if resumed { Ok(()) } else { self.0.lose(row, loss) };
        };
        files.add_part(row, index, body)?;
        if files.parts_held(row)? == manifest.parts() { self.finish(row, &manifest) } else { Ok(()) }
    }

    /// A download is given up if its head is damaged on this device, and held if the disk has lost the room for it.
    fn may_go_on(&self, row: Row) -> Result<Option<Manifest>> {
        let (tx, files) = (self.0, self.0.db.files());
        let Some(download) = files.download(row)?.filter(|download| download.wanted) else { return Ok(None) };
        if tx.check_room(download.bytes_left).is_err() {
            return self.hold(row).map(|()| None);
        }
        match tx.listed(row).map(|listed| stored::manifest(&listed.record)) {
            Ok(Some(manifest)) => Ok(Some(manifest)),
            Ok(_) | Err(Error::Damaged(_) | Error::NoMessage) => tx.lose(row, Loss::Damaged).map(|()| None),
            Err(error) => Err(error),
        }
    }

    fn finish(&self, row: Row, manifest: &Manifest) -> Result<()> {
        let (tx, files) = (self.0, self.0.db.files());
        let is_deferred = manifest.text_bytes == 0
            && manifest
                .packing
                .is_some_and(|packing| packing.bytes > TRIED_BYTES_MAX || tx.trials().takes_small())
            && tx.trials().add(row);
        let is_tried = !is_deferred && (manifest.text_bytes > 0 || manifest.packing.is_some());
        let (mut hasher, mut whole) = (blake3::Hasher::new(), is_tried.then(Vec::new));
        for index in 0..manifest.parts() {
            let Ok(plaintext) = manifest.open_part(index, &files.part(row, index)?) else {
                // It was right when it arrived, so the device damaged it: fetch it again.
                tx.changes.borrow_mut().downloads = true;
                return Ok(files.remove_part(row, index)?);
            };
            hasher.update(&plaintext);
            if let Some(kept) = &mut whole {
                kept.extend_from_slice(&plaintext);
            }
        }
        let unpacks =
            whole.is_none_or(|kept| manifest.complete(&mut Message::default(), kept.into()).is_ok());
        if hasher.finalize() != manifest.digest || (!unpacks && manifest.text_bytes > 0) {
            return tx.lose(row, Loss::Wrong);
        }
        if is_deferred { Ok(()) } else { tx.end_trial(row, unpacks) }
    }
}

impl Tx<'_> {
    /// The engine's way to the parts that are wanted.
    pub fn downloading(&self) -> Downloading<'_> {
        Downloading(self)
    }

    /// Starts the download of a message whose head has `number` in its mailbox, or holds it.
    pub(crate) fn await_parts(
        &self,
        row: Row,
        record: &Record,
        number: u64,
        expires_at: WallTime,
    ) -> Result<()> {
        let bytes = stored::manifest(record).map_or(0, |manifest| manifest.sealed_bytes() as u64);
        self.db.files().add_download(row, &record.mailbox, number, bytes, expires_at)?;
        self.hold_if_withdrawn(row)?;
        self.want_if_it_fits(row)
    }

    /// Hears whether a received file unpacks. One that does not is lost. Its parts stay, in case the device only lacked
    /// memory, and it is delivered after all if they ever unpack.
    pub fn note_unpacking(&self, row: Row, unpacks: bool) -> Result<()> {
        let Some(Listed { phase, record, .. }) = self.db.messages().get(row)? else { return Ok(()) };
        let Some(manifest) = stored::manifest(&record).filter(|_| record.to.is_none()) else { return Ok(()) };
        if !unpacks {
            self.db.messages().lose(row, Loss::Wrong)?;
        } else if phase == Phase::Failed && !self.lacks_parts(row, &record)? {
            self.db.messages().set_phase(row, Phase::UnderWay)?;
            self.deliver(row, &record, manifest.unpacked_digest())?;
        }
        Ok(())
    }

    pub(crate) fn lose(&self, row: Row, loss: Loss) -> Result<()> {
        self.db.messages().lose(row, loss)?;
        self.drop_parts(row)
    }

    /// Removes a message's parts, and ends their download.
    pub(crate) fn drop_parts(&self, row: Row) -> Result<()> {
        self.changes.borrow_mut().downloads |= self.db.files().remove_download(row)?;
        Ok(self.db.files().remove_parts(row)?)
    }

    pub(crate) fn lacks_parts(&self, row: Row, record: &Record) -> Result<bool> {
        let parts = stored::parts(record);
        Ok(parts > 0 && self.db.files().parts_held(row)? < parts)
    }
}
