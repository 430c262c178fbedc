//! A backup: all of a device's history as a file that only the recovery phrase opens.
//!
//! It is written and read in steps, each one transaction, so that neither memory nor the store is held for long.
//! Its host only moves bytes.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec;
use swarmpost_base::crypto::Cipher;
use swarmpost_base::limits::MESSAGE_BYTES_MAX;
use swarmpost_envelope::{Account, Address, DeviceKeys};
use swarmpost_group::account::Fact;
use swarmpost_map::Invite;
use swarmpost_store::{Body, Phase, Record};

use super::change::{self, Change, Changes};
use super::{DeviceError, Devices};
use crate::letters::stored;
use crate::table::Place;
use crate::{Error, Result, Row};

/// How much of the file a step of reading is to be given, unless less is left.
pub const BACKUP_WINDOW_BYTES: usize = 1 << 20;

const MAGIC: &[u8] = b"swarmpost backup\0";
/// Version 1 has no [`owners_mark`]. Each later one has changes that an earlier program would pass over.
const VERSION: u8 = 6;
const MARK_BYTES: usize = 32;
/// A frame ends with the change that passes this.
const FRAME_BYTES: usize = 128 * 1024;
/// A message whose file has been deleted has all of its text in one change.
const FRAME_BYTES_MAX: usize = MESSAGE_BYTES_MAX + 2 * FRAME_BYTES;
const STEP_BYTES: usize = 2 << 20;
const ROWS_AT_ONCE: u32 = 2048;
const FACTS_AT_ONCE: usize = 512;

/// What a backup holds, or what reading one has added. The field names are its JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Messages.
    pub messages: u64,
    /// Those of them that had not been saved. A restored device lists them as cancelled.
    pub unsent: u64,
    /// Files, and texts too long for one item.
    pub files: u64,
    /// Messages that a backup lacks, since they are damaged on its device.
    pub damaged: u64,
}

impl Tally {
    /// A hidden letter is no message to a person.
    pub(super) fn count(&mut self, record: &Record, is_unsent: bool) {
        if stored::rules(record).is_shown {
            self.messages += 1;
            self.unsent += u64::from(is_unsent);
        }
    }
}

/// How far the writing of a backup has come.
#[derive(Clone, Serialize, Deserialize)]
pub struct BackupPlace {
    frames: Frames,
    stage: Stage,
    /// What has been written.
    pub tally: Tally,
}

/// Each has what it follows. What is forgotten goes last, so that it covers a message which is deleted meanwhile.
#[derive(Clone, Serialize, Deserialize)]
enum Stage {
    Messages(Row),
    Meanings(Vec<u8>),
    Labels(Vec<u8>),
    Revisions(Option<Place>),
    Forgotten(Vec<u8>),
    Done,
}

/// How far the reading of one has come.
#[derive(Clone, Serialize, Deserialize)]
pub struct Restoring {
    frames: Frames,
    /// Whether the device had fetched before the first step. Another's deletions are then none of its business.
    was_in_use: Option<bool>,
    /// The start of a frame that is longer than a window.
    unfinished: Bytes,
    /// Where in the file the next window begins.
    pub offset: u64,
    /// What has been added.
    pub tally: Tally,
    /// Whether there is no more to read.
    pub is_done: bool,
    /// Whether some of the file is damaged or missing. The rest is taken all the same.
    pub is_damaged: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Frames {
    key: [u8; 32],
    count: u64,
}

impl Frames {
    /// Anybody can seal to the phrase's key, so it takes the address's secret too to write a backup.
    fn new(me: &DeviceKeys, secret: &[u8; 32]) -> Self {
        Self { key: me.derive_secret("swarmpost 5 backup", secret), count: 0 }
    }

    fn next(&mut self) -> (Cipher, [u8; 12]) {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.count.to_le_bytes());
        self.count += 1;
        (Cipher::aes_256_gcm_siv(&self.key), nonce)
    }

    /// An empty frame is the last.
    fn seal(&mut self, plain: &[u8], file: &mut Vec<u8>) {
        let (cipher, nonce) = self.next();
        codec::encode_onto(&Bytes::from(cipher.seal(nonce, &[], plain.to_vec())), file);
    }

    fn seal_all(&mut self, changes: &Changes, file: &mut Vec<u8>) {
        let (mut frame, mut rest) = (&changes.0[..], &changes.0[..]);
        while let Ok((_, after)) = codec::decode_prefix::<&[u8]>(rest) {
            rest = after;
            if rest.is_empty() || frame.len() - rest.len() > FRAME_BYTES {
                self.seal(&frame[..frame.len() - rest.len()], file);
                frame = rest;
            }
        }
    }
}

/// Whether a file that has this `start` is a backup, of anybody's.
pub fn is_backup(start: &[u8]) -> bool {
    start.starts_with(MAGIC)
}

/// Lets a device that lacks the phrase know its identity's backups. To anybody else, no two are alike.
fn owners_mark(me: &DeviceKeys, sealed_header: &[u8]) -> [u8; MARK_BYTES] {
    me.derive_secret("swarmpost 6 backup's owner", sealed_header)
}

/// For what a backup is better without than not made.
fn unless_damaged<T>(found: Result<Option<T>>) -> Result<Option<T>> {
    if let Err(Error::Damaged(_)) = found { Ok(None) } else { found }
}

impl BackupPlace {
    /// Whether the file is whole.
    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }
}

impl Restoring {
    /// Opens a backup by its first window. Returns the invite that its device had, too.
    pub fn begin(phrase: &Account, window: &[u8]) -> Result<(Self, Invite)> {
        let (rest, mark_bytes) = match window.strip_prefix(MAGIC) {
            Some([1, rest @ ..]) => (rest, 0),
            Some([2..=VERSION, rest @ ..]) => (rest, MARK_BYTES),
            Some([version, ..]) if *version > VERSION => return Err(DeviceError::NewerBackup.into()),
            _ => return Err(DeviceError::NotABackup.into()),
        };
        let open = || {
            let (sealed, rest) = codec::decode_prefix::<&[u8]>(rest).ok()?;
            let rest = rest.get(mark_bytes..)?;
            let header = phrase.rescue_keys().opening_key().open(MAGIC, sealed).ok()?;
            let (secret, invite): ([u8; 32], &[u8]) = codec::decode(&header).ok()?;
            let mut frames = Frames::new(&phrase.device_keys(), &secret);
            let (cipher, nonce) = frames.next();
            let invite = String::from_utf8(cipher.open(nonce, &[], invite)?).ok()?.parse().ok()?;
            let (offset, tally) = ((window.len() - rest.len()) as u64, Tally::default());
            Some((
                Self {
                    frames,
                    was_in_use: None,
                    unfinished: Bytes::new(),
                    offset,
                    tally,
                    is_done: false,
                    is_damaged: false,
                },
                invite,
            ))
        };
        Ok(open().ok_or(DeviceError::ForeignBackup)?)
    }
}

impl Devices<'_> {
    /// Whether a file that has this `start` is known to be a backup of this identity's.
    pub fn is_own_backup(self, start: &[u8]) -> bool {
        let me = self.0.identity();
        match start.strip_prefix(MAGIC) {
            Some([2..=VERSION, rest @ ..]) => codec::decode_prefix::<&[u8]>(rest)
                .is_ok_and(|(sealed, rest)| rest.starts_with(&owners_mark(me, sealed))),
            _ => me.account().is_some_and(|phrase| Restoring::begin(phrase, start).is_ok()),
        }
    }

    /// The next bytes of a backup, and where to go on. It changes nothing.
    pub fn back_up(self, place: Option<BackupPlace>) -> Result<(Vec<u8>, BackupPlace)> {
        let (mut file, mut changes) = (Vec::new(), Changes::default());
        let mut place = place.map_or_else(|| self.begin_backup(&mut file, &mut changes), Ok)?;
        while changes.0.len() < STEP_BYTES && !place.is_done() {
            place.stage = self.carry_some(&place.stage, &mut place.tally, &mut changes)?;
        }
        place.frames.seal_all(&changes, &mut file);
        if place.is_done() {
            place.frames.seal(&[], &mut file);
        }
        Ok((file, place))
    }

    /// Adds what the `window` at [`Restoring::offset`] holds. Nothing that is here is changed or lost.
    pub fn restore(self, mut place: Restoring, window: &[u8]) -> Result<Restoring> {
        let unfinished = std::mem::take(&mut place.unfinished);
        let (is_end, window) = (window.is_empty(), &[&unfinished, window].concat()[..]);
        // Until it has left the store's log, it is on the disk twice.
        self.0.check_room(2 * window.len() as u64)?;
        let (mut rest, was_in_use) = (window, *place.was_in_use.get_or_insert(self.0.has_synced()?));
        let taken = |it: Change| if was_in_use { it.without_deletion(self.0.wall()) } else { Some(it) };
        while !place.is_done
            && let Ok((sealed, after)) = codec::decode_prefix::<&[u8]>(rest)
        {
            let (cipher, nonce) = place.frames.next();
            match cipher.open(nonce, &[], sealed) {
                Some(plain) if plain.is_empty() => place.is_done = true,
                Some(plain) => {
                    self.apply_all(change::decode(&plain).into_iter().filter_map(taken), &mut place.tally)?
                }
                None => place.is_damaged = true,
            }
            rest = after;
        }
        if !place.is_done && rest.len() == window.len() {
            if is_end || window.len() > FRAME_BYTES_MAX {
                (place.is_done, place.is_damaged) = (true, true);
            }
            place.unfinished = Bytes::copy_from_slice(std::mem::take(&mut rest));
        }
        place.offset += (window.len() - rest.len()).saturating_sub(unfinished.len()) as u64;
        Ok(place)
    }

    /// For fuzzing: the start of a backup, unsealed.
    #[doc(hidden)]
    pub fn opened_backup(self) -> Result<Vec<u8>> {
        let mut changes = Changes::default();
        self.carry_account(&mut changes)?;
        self.carry_some(&Stage::Messages(Row(0)), &mut Tally::default(), &mut changes).map(|_| changes.0)
    }

    /// The reverse.
    #[doc(hidden)]
    pub fn take_opened(self, bytes: &[u8]) -> Result<Tally> {
        let mut tally = Tally::default();
        self.apply_all(change::decode(bytes), &mut tally).map(|()| tally)
    }

    fn begin_backup(self, file: &mut Vec<u8>, changes: &mut Changes) -> Result<BackupPlace> {
        let (tx, lock) = (self.0, self.0.locks().own_lock()?);
        let rescue = tx.identity().account().map(|phrase| phrase.rescue_keys().address());
        let key = rescue.or(lock.as_ref().map(|lock| Address(lock.rescue()))).and_then(|it| it.sealing_key());
        let secret = tx.random(|random| random.random());
        let mut frames = Frames::new(tx.identity(), &secret);
        let (cipher, nonce) = frames.next();
        let header = codec::encode(&(secret, cipher.seal(nonce, &[], tx.invite()?.to_string().into_bytes())));
        let sealed = key.and_then(|key| key.seal(MAGIC, &header).ok()).ok_or(DeviceError::NoBackupKey)?;
        file.extend([MAGIC, &[VERSION], &codec::encode(&sealed)].concat());
        file.extend(owners_mark(tx.identity(), &sealed));

        self.carry_account(changes)?;
        Ok(BackupPlace { frames, stage: Stage::Messages(Row(0)), tally: Tally::default() })
    }

    fn carry_account(self, changes: &mut Changes) -> Result<()> {
        let tx = self.0;
        if let Some(lock) = tx.locks().own_lock()? {
            changes.push(&Change::Keys(tx.locks().seeds()?, lock.into()));
        }
        // Groups go after their names.
        let mut facts = Vec::from_iter(tx.groups().all_facts()?.facts().rev().cloned());
        facts.retain(|fact| !matches!(fact, Fact::Presence(_) | Fact::Device(_)));
        facts.chunks(FACTS_AT_ONCE).for_each(|some| changes.push(&Change::Facts(some.into())));
        for (key, held) in unless_damaged(tx.groups().records_to_back_up().map(Some))?.unwrap_or_default() {
            changes.push(&Change::GroupRecord(key, held.into()));
        }
        let staff = unless_damaged(tx.staff().rows_to_back_up().map(Some))?.unwrap_or_default();
        staff.chunks(FACTS_AT_ONCE).for_each(|some| changes.push(&Change::Staff(some.into())));
        let mut people = BTreeSet::from_iter(tx.locks().latest_keys()?.into_keys());
        // With no book yet, this device knows of revocations only from the backup that it came from.
        people.extend(tx.staff().revoked()?.into_iter().chain(tx.safety_calls().people()?));
        people.into_iter().try_for_each(|person| self.carry_moves(person, changes))?;
        unless_damaged(tx.checked_epochs().map(Some))?
            .into_iter()
            .for_each(|it| changes.push(&Change::Custody(it)));
        tx.safety_calls().share_all()?.into_iter().for_each(|it| changes.push(&Change::SafetyCall(it)));
        tx.timers().subjects()?.into_iter().try_for_each(|key| {
            tx.timers()
                .unlisted_setters(&key)?
                .into_iter()
                .for_each(|it| changes.push(&Change::TimerSetters(key, it)));
            self.carry_conversation(key, changes)
        })
    }

    fn carry_row(self, row: Row, tally: &mut Tally, changes: &mut Changes) -> Result<()> {
        let listed = self.0.listed(row)?;
        let is_unsent = listed.record.to.is_some() && !self.is_saved(row, listed.phase)?;
        let is_withdrawn = is_unsent && listed.phase == Phase::Cancelled;
        if is_withdrawn
            || !stored::rules(&listed.record).is_copied
            || !matches!(listed.record.body, Body::Chat { .. } | Body::FileDeleted { .. })
        {
            return Ok(());
        }
        let is_ahead = self.0.db.ahead().is_early(row)?
            || self.0.stand_in(&listed.record.mailbox, listed.record.id)? == Some(row);
        let kind = if is_ahead { Change::Ahead } else { Change::Message };
        let (conversation, id) = (listed.conversation, listed.record.id);
        let record = listed.record.clone();
        tally.files += u64::from(self.carry(listed, kind, true, changes)?);
        if let Some(stub) = unless_damaged(self.0.stub_of(row))? {
            changes.push(&Change::Stub(conversation, id, stub));
        }
        tally.count(&record, is_unsent);
        Ok(())
    }

    fn carry_some(self, stage: &Stage, tally: &mut Tally, changes: &mut Changes) -> Result<Stage> {
        let (tx, tables) = (self.0, self.0.db.carrying());
        Ok(match stage {
            Stage::Messages(after) => {
                let mut next = Stage::Meanings(Vec::new());
                for row in tables.rows_after(*after, ROWS_AT_ONCE)? {
                    let start = changes.0.len();
                    match self.carry_row(row, tally, changes) {
                        Err(Error::Damaged(_)) => {
                            changes.0.truncate(start);
                            tally.damaged += 1;
                        }
                        carried => carried?,
                    }
                    next = Stage::Messages(row);
                    if changes.0.len() >= STEP_BYTES {
                        break;
                    }
                }
                next
            }
            Stage::Meanings(after) => {
                let all = tables.meanings_after(after, ROWS_AT_ONCE)?;
                for (name, meaning) in &all {
                    if tx.db.messages().id(meaning.row)?.is_none() {
                        changes.push(&Change::Meant(*name, *meaning));
                    }
                }
                all.last().map_or(Stage::Labels(Vec::new()), |(name, _)| Stage::Meanings(name.into()))
            }
            Stage::Labels(after) => {
                let labels = tables.labels_after(after, ROWS_AT_ONCE)?;
                let Some(&(last, _)) = labels.last() else { return Ok(Stage::Revisions(None)) };
                changes.push(&Change::Labels(labels));
                Stage::Labels(last.0.into())
            }
            Stage::Revisions(after) => {
                let places = tx.revised_after(*after, ROWS_AT_ONCE)?;
                for &place in &places {
                    let deleted = unless_damaged(tx.deleted_revisions(place).map(Some))?.unwrap_or_default();
                    deleted.into_iter().for_each(|it| changes.push(&Change::DeletedRevision(place, it)));
                }
                places.last().map_or(Stage::Forgotten(Vec::new()), |&last| Stage::Revisions(Some(last)))
            }
            Stage::Forgotten(after) => {
                let names = tables.forgotten_after(after, ROWS_AT_ONCE)?;
                let next = names.last().map_or(Stage::Done, |name| Stage::Forgotten(name.into()));
                changes.push(&Change::Forgotten(names));
                next
            }
            Stage::Done => Stage::Done,
        })
    }
}
