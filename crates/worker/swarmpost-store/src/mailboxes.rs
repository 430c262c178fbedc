//! The mailboxes that the device reads, how far it has read them, and the heads that it could not open.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};

use crate::{Error, Result, Row, SharedKeys, Time, Transaction};

/// The sealed column of `mailboxes`. The cursor is in here because a flipped bit in it would skip mail.
#[derive(Serialize, Deserialize)]
pub struct Mailbox {
    /// Its name.
    pub name: MailboxId,
    /// What reads it.
    pub keys: Keys,
    /// Everything up to here has been taken in.
    pub cursor: Place,
    /// The swarm's mark of its last accepted loss, at the last page.
    pub loss: Option<[u8; 8]>,
    /// The furthest that the cursor had come when it was last set back. Nothing up to there is counted again.
    pub counted_through: u64,
    /// Items up to this number were acted on before a repair set the cursor back.
    pub repeated_through: u64,
    /// Heads that were neither opened nor kept.
    pub left: Option<Left>,
    /// How many more the swarm held at the last page.
    pub waiting: u64,
    /// How many expired before they were fetched.
    pub expired: u64,
    /// How many another device dropped before this one fetched them.
    pub dropped: u64,
    /// How many were not mail.
    pub unreadable: u64,
    /// How often the swarm has been found to have given up mail.
    pub losses: u64,
}

impl Mailbox {
    /// One that has never been read.
    pub fn new(name: MailboxId, keys: Keys) -> Self {
        Self {
            name,
            keys,
            cursor: Place::default(),
            loss: None,
            counted_through: 0,
            repeated_through: 0,
            left: None,
            waiting: 0,
            expired: 0,
            dropped: 0,
            unreadable: 0,
            losses: 0,
        }
    }

    /// Sets the cursor back to the start, so that all that has not expired is read again.
    pub fn rewind(&mut self) {
        self.counted_through = self.counted_through.max(self.cursor.number);
        (self.cursor, self.left) = (Place::default(), None);
    }
}

/// What reads a mailbox.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Keys {
    /// Its owner's seed.
    Person([u8; 32]),
    /// Keys that several people hold.
    Shared(SharedKeys),
    /// The keys of the moment of the group with this ID.
    Group(PublicKey),
}

/// A place in a mailbox's history.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Place {
    /// The number of the last item passed.
    pub number: u64,
    /// That item's tag.
    pub tag: [u8; 8],
}

/// Heads behind the cursor that only the swarm has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Left {
    /// The number of the first.
    pub first: u64,
    /// The number of the last.
    pub last: u64,
    /// How many there are.
    pub count: u64,
}

/// A head as it came.
pub struct Unopened {
    /// Where it waited.
    pub mailbox: MailboxId,
    /// Its number there.
    pub number: u64,
    /// Its ID.
    pub id: MessageId,
    /// How many parts it has, which only the swarm holds.
    pub parts: u16,
    /// When the swarm drops them, by the device's clock.
    pub expires_at: WallTime,
    /// Its body.
    pub head: Bytes,
    /// When its swarm saved it, if that said.
    pub saved_at: Option<WallTime>,
}

/// See [`Transaction::mailboxes`].
pub struct Mailboxes<'a>(pub(crate) &'a Transaction<'a>);

impl Mailboxes<'_> {
    /// Reads a mailbox from now on. If it was read before, it keeps what it had.
    pub fn start(&self, mailbox: &Mailbox) -> Result<()> {
        let sql = "INSERT INTO mailboxes VALUES (?, 1, 0, ?) ON CONFLICT DO UPDATE SET reading = 1";
        self.0.run(sql, (mailbox.name.as_bytes(), self.0.seal(mailbox)))
    }

    /// Stops reading one.
    pub fn stop(&self, name: &MailboxId) -> Result<()> {
        self.0.run("UPDATE mailboxes SET reading = 0 WHERE mailbox = ?", [name.as_bytes()])
    }

    /// Those being read.
    pub fn reading(&self) -> Result<Vec<Mailbox>> {
        self.0.rows("SELECT sealed FROM mailboxes WHERE reading", [], |found| self.0.unseal(found.get(0)?))
    }

    /// All that have ever been read.
    pub fn all(&self) -> Result<Vec<Mailbox>> {
        self.0.rows("SELECT sealed FROM mailboxes", [], |found| self.0.unseal(found.get(0)?))
    }

    /// Whether one is being read.
    pub fn is_reading(&self, name: &MailboxId) -> Result<bool> {
        self.0
            .value("SELECT EXISTS (SELECT 1 FROM mailboxes WHERE mailbox = ? AND reading)", [name.as_bytes()])
    }

    /// One, if it has ever been read.
    pub fn find(&self, name: &MailboxId) -> Result<Option<Mailbox>> {
        self.0.unseal_first("SELECT sealed FROM mailboxes WHERE mailbox = ?", [name.as_bytes()])
    }

    /// One that has been read.
    pub fn get(&self, name: &MailboxId) -> Result<Mailbox> {
        self.find(name)?.ok_or_else(|| Error::Damaged("a mailbox's keys are missing".into()))
    }

    /// Replaces what is known of one.
    pub fn put(&self, mailbox: &Mailbox) -> Result<()> {
        self.0.run(
            "UPDATE mailboxes SET sealed = ? WHERE mailbox = ?",
            (self.0.seal(mailbox), mailbox.name.as_bytes()),
        )
    }

    /// The time in the order of display of the last message that its cursor passed.
    pub fn time(&self, name: &MailboxId) -> Result<Time> {
        Ok(Time(self.0.value("SELECT time FROM mailboxes WHERE mailbox = ?", [name.as_bytes()])?))
    }

    /// Moves that on.
    pub fn pass_time(&self, name: &MailboxId, time: Time) -> Result<()> {
        self.0
            .run("UPDATE mailboxes SET time = ?1 WHERE mailbox = ?2 AND time < ?1", (time.0, name.as_bytes()))
    }

    /// The number of the last item that a mailbox's cursor passed as gone, or 0.
    pub fn gone_through(&self, name: &MailboxId) -> Result<u64> {
        let sql = "SELECT coalesce(max(through), 0) FROM gone WHERE mailbox = ?";
        Ok(self.0.value::<i64>(sql, [name.as_bytes()])? as u64)
    }

    /// Sets it.
    pub fn set_gone_through(&self, name: &MailboxId, number: u64) -> Result<()> {
        self.0.run("INSERT OR REPLACE INTO gone VALUES (?, ?)", (name.as_bytes(), number as i64))
    }

    /// Keeps a head, once, unless `most` are kept already. Returns whether it is kept.
    pub fn keep(&self, kept: &Unopened, most: u32) -> Result<bool> {
        let Unopened { mailbox, number, id, parts, expires_at, head, saved_at } = kept;
        let times = (expires_at.0 as i64, saved_at.map(|at| at.0 as i64));
        let (mailbox, number) = (mailbox.as_bytes(), *number as i64);
        let again = "UPDATE unopened SET number = ? WHERE id = ? AND mailbox = ? AND head = ?";
        let insert =
            "INSERT INTO unopened SELECT NULL, ?, ?, ?, ?, ?, ?, ? WHERE (SELECT count(*) FROM unopened) < ?";
        Ok(self.0.execute(again, (number, id.0, mailbox, &head[..]))? > 0
            || self.0.execute(insert, (mailbox, number, id.0, parts, times.0, &head[..], times.1, most))? > 0)
    }

    /// How many heads are kept.
    pub fn kept_count(&self) -> Result<u64> {
        self.0.count("unopened")
    }

    /// Removes and returns the kept heads of a mailbox, in the order in which they came.
    pub fn take_kept(&self, name: &MailboxId) -> Result<Vec<Unopened>> {
        let sql = "SELECT number, id, parts, expires_at, head, saved_at FROM unopened WHERE mailbox = ? ORDER BY place";
        let kept = self.0.rows(sql, [name.as_bytes()], |found| {
            let (number, id, parts, expires_at, head, saved_at) =
                <(i64, _, _, i64, Vec<u8>, Option<i64>)>::try_from(found)?;
            let (id, expires_at) = (MessageId(id), WallTime(expires_at as u64));
            Ok(Unopened {
                mailbox: *name,
                number: number as u64,
                id,
                parts,
                expires_at,
                head: head.into(),
                saved_at: saved_at.map(|at| WallTime(at as u64)),
            })
        })?;
        self.0.run("DELETE FROM unopened WHERE mailbox = ?", [name.as_bytes()]).map(|()| kept)
    }

    /// The first head after number `gone` whose parts are only in the swarm. It is 0 if one's number is not known.
    pub fn first_without_parts(&self, name: &MailboxId, gone: u64) -> Result<Option<u64>> {
        let sql = "SELECT min(number) FROM (
                       SELECT mailbox, number FROM downloads UNION ALL SELECT mailbox, number FROM unopened WHERE parts > 0
                   ) WHERE mailbox = ? AND (number > ? OR number = 0)";
        Ok(self.0.value::<Option<i64>>(sql, (name.as_bytes(), gone as i64))?.map(|number| number as u64))
    }

    /// The message whose head has this number, if its parts are only in the swarm.
    pub fn download_at(&self, name: &MailboxId, number: u64) -> Result<Option<Row>> {
        let sql = "SELECT min(row) FROM downloads WHERE mailbox = ? AND number = ?";
        self.0.value(sql, (name.as_bytes(), number as i64))
    }

    /// The messages whose parts are held back, and whose head's number is known to be within `numbers`.
    pub fn held_within(&self, name: &MailboxId, numbers: RangeInclusive<u64>) -> Result<Vec<Row>> {
        let [first, last] =
            [numbers.start(), numbers.end()].map(|end| i64::try_from(*end).unwrap_or(i64::MAX));
        let sql =
            "SELECT row FROM downloads WHERE mailbox = ? AND NOT wanted AND number BETWEEN max(?, 1) AND ?";
        self.0.column(sql, (name.as_bytes(), first, last))
    }

    /// The mailboxes that have such messages, each with when the first of them may expire.
    pub fn holding(&self) -> Result<Vec<(MailboxId, WallTime)>> {
        let sql = "SELECT mailbox, min(expires_at) FROM downloads WHERE NOT wanted GROUP BY mailbox";
        self.0
            .rows(sql, [], |found| Ok((mailbox_id(found.get(0)?), WallTime(found.get::<_, i64>(1)? as u64))))
    }

    /// The lowest number that is known of a mailbox's heads whose parts are held back.
    pub fn first_held(&self, name: &MailboxId) -> Result<Option<u64>> {
        let sql = "SELECT min(number) FROM downloads WHERE mailbox = ? AND NOT wanted AND number > 0";
        Ok(self.0.value::<Option<i64>>(sql, [name.as_bytes()])?.map(|number| number as u64))
    }

    /// Corrects when they expire, from when the item with this number does, and when one that is stored now would.
    pub fn correct_expiry(
        &self,
        name: &MailboxId,
        number: u64,
        at: WallTime,
        latest: WallTime,
    ) -> Result<()> {
        let sql = "UPDATE downloads SET expires_at = CASE
                       WHEN number = ?2 THEN ?3 WHEN number < ?2 THEN min(expires_at, ?3) ELSE min(max(expires_at, ?3), ?4)
                   END WHERE mailbox = ?1 AND NOT wanted";
        self.0.run(sql, (name.as_bytes(), number as i64, at.0 as i64, latest.0 as i64))
    }

    /// Forgets the numbers of the heads that lack their parts, which were of another history. Until met again, each lies past any cursor.
    pub fn forget_numbers(&self, name: &MailboxId) -> Result<()> {
        self.0.run("UPDATE downloads SET number = ? WHERE mailbox = ?", (i64::MAX, name.as_bytes()))?;
        self.0.run("UPDATE unopened SET number = ? WHERE mailbox = ?", (i64::MAX, name.as_bytes()))
    }
}

pub(crate) fn mailbox_id(key: [u8; 32]) -> MailboxId {
    MailboxId(PublicKey(key))
}
