//! What the engine takes from the outbox, and what it learns of each attempt.

use std::collections::BTreeSet;

use swarmpost_base::{MailboxId, MessageId, PublicKey, codec};
use swarmpost_wire::mail::{Item, ItemKind, Refusal};

use super::messages::Phase;
use crate::{Error, Event, Result, Row, State, Tx};

/// One item on its way out.
#[derive(Clone)]
pub struct Parcel {
    /// Its message's stay in the outbox. Queueing the message again gives a new place.
    pub place: i64,
    pub row: Row,
    pub item: Item,
    /// Whether an earlier attempt may have stored it.
    pub tried: bool,
}

impl Parcel {
    pub fn is_head(&self) -> bool {
        matches!(self.item.kind, ItemKind::Head { .. })
    }
}

/// What one attempt showed about one parcel.
#[derive(Clone, Copy)]
pub enum Verdict {
    /// The attempt certainly did not store it.
    NotStored,
    /// It may have.
    Unknown,
}

/// A part that waits to be sent.
pub struct Upload {
    pub place: i64,
    pub index: u16,
    pub gated: bool,
}

impl Tx<'_> {
    /// Every mailbox with mail in the outbox, longest waiting first.
    pub fn outbox_mailboxes(&self) -> Result<Vec<MailboxId>> {
        let keys = self.column("SELECT mailbox FROM outbox GROUP BY mailbox ORDER BY min(place)", [])?;
        Ok(keys.into_iter().map(|key| MailboxId(PublicKey(key))).collect())
    }

    /// Whether someone waits for another try of this mailbox's refused mail.
    pub fn is_retry_wanted(&self, mailbox: &MailboxId) -> Result<bool> {
        let sql =
            "SELECT EXISTS (SELECT 1 FROM outbox WHERE mailbox = ? AND refusal NOT NULL AND NOT settled)";
        self.value(sql, [mailbox.as_bytes()])
    }

    pub fn is_in_outbox(&self, place: i64) -> Result<bool> {
        self.value("SELECT EXISTS (SELECT 1 FROM outbox WHERE place = ?)", [place])
    }

    /// The places of the heads that may go next, in order, and whether each is gated.
    ///
    /// Text overtakes a message whose parts are still on their way. Nothing else changes places.
    pub fn ready_heads(&self, mailbox: &MailboxId, limit: usize) -> Result<Vec<(i64, bool)>> {
        let sql = "SELECT place, gated, EXISTS (SELECT 1 FROM uploads WHERE row = outbox.row) FROM outbox
                   WHERE mailbox = ? AND (parts > 0) = ? ORDER BY place LIMIT ?";
        let mut heads = Vec::new();
        for large in [false, true] {
            let read = |found: &rusqlite::Row| Ok((found.get(0)?, found.get(1)?, found.get::<_, bool>(2)?));
            let queued = self.rows(sql, (mailbox.as_bytes(), large, limit as u32), read)?;
            heads.extend(
                queued.into_iter().map_while(|(place, gated, early)| (!early).then_some((place, gated))),
            );
        }
        heads.sort_unstable();
        heads.truncate(limit);
        Ok(heads)
    }

    /// A mailbox's first parts that are not yet saved, in order.
    pub fn unsaved_parts(&self, mailbox: &MailboxId, limit: usize) -> Result<Vec<Upload>> {
        let sql = "SELECT place, part, gated FROM outbox JOIN uploads USING (row)
                   WHERE mailbox = ? AND (parts > 0) = 1 ORDER BY place, part LIMIT ?";
        self.rows(sql, (mailbox.as_bytes(), limit as u32), |found| {
            Ok(Upload { place: found.get(0)?, index: found.get(1)?, gated: found.get(2)? })
        })
    }

    /// The head at `place`. If it is damaged, the message fails and this gives `None`.
    pub fn head_parcel(&self, mailbox: &MailboxId, place: i64) -> Result<Option<Parcel>> {
        let sql = "SELECT row, doubted, sealed FROM outbox WHERE place = ?";
        let read = |found: &rusqlite::Row| Ok((Row(found.get(0)?), found.get(1)?, found.get(2)?));
        let Some((row, tried, sealed)) = self.rows(sql, [place], read)?.pop() else { return Ok(None) };
        match self.unseal::<(MailboxId, Item)>(sealed) {
            Ok((sealed_for, item)) if sealed_for == *mailbox => Ok(Some(Parcel { place, row, item, tried })),
            _ => self.fail(row).map(|()| None),
        }
    }

    /// One part, unless it has been saved or cancelled. If it is damaged, the message fails.
    pub fn part_parcel(&self, place: i64, index: u16) -> Result<Option<Parcel>> {
        let sql = "SELECT row, tried FROM outbox JOIN uploads USING (row) WHERE place = ? AND part = ?";
        let read = |found: &rusqlite::Row| Ok((Row(found.get(0)?), found.get(1)?));
        let Some((row, tried)) = self.rows(sql, (place, index), read)?.pop() else { return Ok(None) };
        let intact = self.record(row).and_then(|record| {
            let body = self.part(row, index)?;
            // Only a record that a repair has had to make up lacks its manifest.
            let opens =
                record.opened.manifest.is_none_or(|manifest| manifest.open_part(index, &body).is_ok());
            Ok(opens.then_some(Item { id: record.id, kind: ItemKind::Part { index }, body }))
        });
        match intact {
            Ok(Some(item)) => Ok(Some(Parcel { place, row, item, tried })),
            Ok(None) | Err(Error::Damaged(_) | Error::NoMessage) => self.fail(row).map(|()| None),
            Err(error) => Err(error),
        }
    }

    pub(super) fn fail(&self, row: Row) -> Result<()> {
        self.announce(row, State::Failed)?;
        self.leave_outbox(row)?;
        self.set_phase(row, Phase::Failed)
    }

    /// Counts an attempt. This commits before the onion leaves, so that a crash cannot hide it.
    pub fn open_attempt(&self, parcels: &[Parcel]) -> Result<()> {
        for parcel in parcels {
            match parcel.item.kind {
                ItemKind::Head { .. } => self.execute(
                    "UPDATE outbox SET attempts_open = attempts_open + 1 WHERE place = ?",
                    [parcel.place],
                ),
                ItemKind::Part { index } => self.execute(
                    "UPDATE uploads SET tried = 1 WHERE row = ? AND part = ?",
                    (parcel.row.0, index),
                ),
            }?;
        }
        Ok(())
    }

    /// Ends an attempt that did not save these parcels. Only a head can leave doubt: parts alone are never read.
    pub fn close_attempt(&self, parcels: &[Parcel], verdict: Verdict) -> Result<()> {
        self.close_attempts_at(
            parcels.iter().filter(|parcel| parcel.is_head()).map(|parcel| parcel.place),
            verdict,
        )
    }

    fn close_attempts_at(&self, places: impl IntoIterator<Item = i64>, verdict: Verdict) -> Result<()> {
        for place in places {
            self.execute(
                "UPDATE outbox SET attempts_open = attempts_open - 1 WHERE place = ? AND attempts_open > 0",
                [place],
            )?;
            if matches!(verdict, Verdict::Unknown) {
                let rows = self.column("SELECT row FROM outbox WHERE place = ?", [place])?;
                rows.into_iter().try_for_each(|row| self.doubt(Row(row)))?;
            }
        }
        Ok(())
    }

    /// The safeguard behind "refused means not stored": from now on this message is unknown until it is saved.
    pub fn doubt(&self, row: Row) -> Result<()> {
        match self.execute("UPDATE outbox SET doubted = 1 WHERE row = ? AND NOT doubted", [row.0])? {
            0 => Ok(()),
            _ => self.announce(row, State::Unknown),
        }
    }

    /// Turns the attempts of a process that is gone, or has hung up, into doubts.
    pub fn abandon_attempts(&self) -> Result<()> {
        let places = self.column("SELECT place FROM outbox WHERE attempts_open > 0", [])?;
        self.execute("UPDATE outbox SET attempts_open = 1 WHERE attempts_open > 1", [])?;
        self.close_attempts_at(places, Verdict::Unknown)
    }

    /// Counts one more route for these parcels. For parts, `routes` is how many they have now had.
    pub fn count_route(&self, parcels: &[Parcel], routes: u32) -> Result<()> {
        for parcel in parcels {
            match parcel.is_head() {
                true => self.execute(
                    "UPDATE outbox SET head_routes = head_routes + 1 WHERE place = ?",
                    [parcel.place],
                ),
                false => self.execute(
                    "UPDATE outbox SET part_routes = max(part_routes, ?) WHERE place = ?",
                    (routes, parcel.place),
                ),
            }?;
        }
        Ok(())
    }

    /// Records an acknowledgment.
    pub fn mark_saved(&self, parcel: &Parcel) -> Result<()> {
        if !self.is_in_outbox(parcel.place)? {
            return Ok(());
        }
        if let ItemKind::Part { index } = parcel.item.kind {
            self.execute("DELETE FROM uploads WHERE row = ? AND part = ?", (parcel.row.0, index))?;
            // A short last part may fit where the others did not.
            let sql = "UPDATE outbox SET refusal = NULL WHERE place = ? AND refusal NOT NULL
                       AND NOT EXISTS (SELECT 1 FROM uploads WHERE row = outbox.row AND tried)";
            return self.execute(sql, [parcel.place]).map(drop);
        }
        self.changes.borrow_mut().mailboxes |= self.is_unechoed(parcel.row)?;
        self.announce(parcel.row, State::Saved)?;
        self.leave_outbox(parcel.row)?;
        self.set_phase(parcel.row, Phase::Done)
    }

    /// Shows a refusal on these parcels' messages, and on the mail that waits behind them.
    pub fn mark_refused(&self, mailbox: &MailboxId, parcels: &[Parcel], refusal: &Refusal) -> Result<()> {
        let Some(first) = parcels.first() else { return Ok(()) };
        let changed = self.column(
            "UPDATE outbox SET refusal = ?1, settled = 1
             WHERE mailbox = ?2 AND (parts > 0 OR ?3) AND place >= ?4
                 AND (refusal IS NOT ?1 OR NOT settled) RETURNING row",
            (codec::encode(refusal), mailbox.as_bytes(), first.is_head(), first.place),
        )?;
        let rows: BTreeSet<Row> =
            changed.into_iter().map(Row).chain(parcels.iter().map(|parcel| parcel.row)).collect();
        for row in rows {
            if let Some(state @ State::Refused(_)) = self.outbox_state(row)? {
                self.announce(row, state)?;
            }
        }
        Ok(())
    }

    /// Queues all of a message's parts again, for a swarm that no longer has them.
    pub fn upload_again(&self, head: &Parcel) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO uploads SELECT row, part, 0 FROM parts JOIN outbox USING (row) WHERE place = ?";
        self.execute(sql, [head.place]).map(drop)
    }

    fn announce(&self, row: Row, state: State) -> Result<()> {
        let sql = "SELECT mailbox, id, max(head_routes, part_routes) FROM outbox JOIN messages USING (row) WHERE row = ?";
        let events = self.rows(sql, [row.0], |found| {
            let (mailbox, id) = (MailboxId(PublicKey(found.get(0)?)), MessageId(found.get(1)?));
            Ok(Event::Outcome { row, mailbox, id, state: state.clone(), attempts: found.get(2)? })
        })?;
        events.into_iter().for_each(|event| self.emit(event));
        Ok(())
    }
}
