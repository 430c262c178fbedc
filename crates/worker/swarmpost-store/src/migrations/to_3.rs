//! From version 2, which sealed the envelope's own types and kept each queued head as ciphertext.
//!
//! The types here are that version's, and never change. A repair comes this way too, so any row may be missing.

use bytes::Bytes;
use serde::Deserialize;
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};

use crate::{Body, Keys, Mailbox, Parts, Place, Record, Result, Row, SharedKeys, To, Transaction};

/// How far apart version 3 put neighbouring rows in the order of display.
const DISPLAY_STEP: i64 = 1 << 16;

#[derive(Deserialize)]
struct OldRecord {
    mailbox: MailboxId,
    id: MessageId,
    from: PublicKey,
    device: u32,
    sequence: u64,
    written_at: WallTime,
    kind: u8,
    label: Option<String>,
    text: String,
    file_name: Option<String>,
    data: Bytes,
    manifest: Option<(u32, u32, [u8; 32], [u8; 16])>,
    /// With whether it is gated.
    to: Option<(OldKeys, bool)>,
    stored_at: WallTime,
}

/// A person's key is an address in a record, and a seed in a mailbox.
#[derive(Deserialize)]
enum OldKeys {
    Person([u8; 32]),
    Group(u32, [u8; 32], [u8; 32]),
}

#[derive(Deserialize)]
struct OldMailbox {
    keys: OldKeys,
    cursor: u64,
    waiting: u64,
    expired: u64,
    unreadable: u64,
}

#[derive(Deserialize)]
struct OldHead {
    mailbox: MailboxId,
    id: MessageId,
    _variant: u8,
    parts: u16,
    body: Bytes,
}

pub(super) fn convert(tx: &Transaction) -> Result<()> {
    mailboxes(tx)?;
    messages(tx)?;
    outbox(tx)?;
    Ok(tx.sql().execute_batch(
        "UPDATE tally SET count = (SELECT coalesce(max(row), 0) FROM messages) WHERE name = 'deliveries';
         INSERT INTO budget
             SELECT row, coalesce((SELECT bytes_left FROM downloads WHERE row = messages.row), 0)
                 + (SELECT total(length(body)) FROM parts WHERE row = messages.row), 0
             FROM messages WHERE NOT outgoing AND row NOT IN (SELECT row FROM downloads WHERE NOT wanted)
                 AND row IN (SELECT row FROM parts UNION SELECT row FROM downloads);
         DROP TABLE old_mailboxes; DROP TABLE old_messages; DROP TABLE old_outbox",
    )?)
}

fn mailboxes(tx: &Transaction) -> Result<()> {
    let sql = "SELECT mailbox, reading, sealed, reached FROM old_mailboxes";
    for (name, reading, sealed, reached) in
        tx.rows(sql, [], |found| Ok(<(_, bool, _, i64)>::try_from(found)?))?
    {
        let OldMailbox { keys, cursor, waiting, expired, unreadable } = tx.unseal(sealed)?;
        let keys = match keys {
            OldKeys::Person(seed) => Keys::Person(seed),
            OldKeys::Group(epoch, read, write) => Keys::Shared(SharedKeys { epoch, read, write }),
        };
        let mailbox = Mailbox {
            cursor: Place { number: cursor, ..Place::default() },
            counted_through: reached as u64,
            repeated_through: reached as u64,
            waiting,
            expired,
            unreadable,
            ..Mailbox::new(MailboxId(PublicKey(name)), keys)
        };
        tx.run("INSERT INTO mailboxes VALUES (?, ?, ?)", (name, reading, tx.seal(&mailbox)))?;
    }
    Ok(())
}

fn messages(tx: &Transaction) -> Result<()> {
    for row in tx.column::<Row>("SELECT row FROM old_messages ORDER BY row", [])? {
        let old: OldRecord = tx.unseal(tx.value("SELECT sealed FROM old_messages WHERE row = ?", [row])?)?;
        // Real messages are numbered from 1. This one only stood in for its ciphertext.
        let is_stand_in = old.to.is_some() && old.sequence == 0;
        let mut record = Record::from(old);
        if is_stand_in {
            let head = head(tx, row)?;
            record.body = Body::Sealed {
                parts: head.as_ref().map_or(0, |head| head.parts),
                head: head.map(|head| head.body),
            };
        }
        tx.run(
            "INSERT INTO messages
             SELECT row, conversation, outgoing, id, phase, iif(phase = 1 AND NOT outgoing, row, NULL), row * ?, new,
                 NOT outgoing AND row > coalesce((SELECT read_up_to FROM old_conversations WHERE key = conversation), 0), ?, 0
             FROM old_messages WHERE row = ?",
            (DISPLAY_STEP, tx.seal(&record), row),
        )?;
    }
    Ok(())
}

fn outbox(tx: &Transaction) -> Result<()> {
    for (row, gated) in
        tx.rows("SELECT row, gated FROM old_outbox", [], |found| Ok(<(Row, bool)>::try_from(found)?))?
    {
        let (conversation, record) = match (tx.messages().get(row)?, head(tx, row)?) {
            (Some(listed), _) => (listed.conversation, listed.record),
            // A post's ciphertext is of no use alone: it is for a mailbox that takes no more.
            (None, Some(head)) if !gated => (head.mailbox.0, head.into()),
            (None, _) => continue,
        };
        // Refusals were stored as the old protocol encoded them, and the next try brings them back.
        tx.run(
            "INSERT INTO outbox
             SELECT place, row, mailbox, parts, attempts_open, doubted, NULL, 0, head_routes, part_routes, ?, ?, 0
             FROM old_outbox WHERE row = ?",
            (tx.seal(&record), conversation.0, row),
        )?;
    }
    Ok(())
}

fn head(tx: &Transaction, row: Row) -> Result<Option<OldHead>> {
    tx.unseal_first("SELECT sealed FROM old_outbox WHERE row = ?", [row])
}

impl From<OldRecord> for Record {
    fn from(old: OldRecord) -> Self {
        let OldRecord {
            mailbox,
            id,
            from,
            device,
            sequence,
            written_at,
            label,
            text,
            file_name,
            data,
            stored_at,
            ..
        } = old;
        let parts = old.manifest.map(|(bytes, text_bytes, digest, key)| Parts {
            bytes,
            text_bytes,
            digest,
            key,
            packing: None,
        });
        let body = if old.kind == 1 {
            Body::Group(data)
        } else {
            Body::Chat { label, text, file_name, data, parts, preview: None, compress: false, urgent: false }
        };
        let to = old.to.map(|(to, _)| match to {
            OldKeys::Person(_) => To::Person,
            OldKeys::Group(epoch, read, write) => To::Holders(SharedKeys { epoch, read, write }),
        });
        Self {
            mailbox,
            id,
            from,
            device,
            sequence,
            written_at,
            stored_at,
            body,
            to,
            saved_at: None,
            endorsers: Vec::new(),
            purpose: Default::default(),
        }
    }
}

impl From<OldHead> for Record {
    fn from(OldHead { mailbox, id, parts, body, .. }: OldHead) -> Self {
        Self {
            mailbox,
            id,
            from: PublicKey([0; 32]),
            device: 0,
            sequence: 0,
            written_at: WallTime(0),
            stored_at: WallTime(0),
            saved_at: None,
            endorsers: Vec::new(),
            purpose: Default::default(),
            body: Body::Sealed { parts, head: Some(body) },
            to: Some(To::Person),
        }
    }
}
