//! The feed of news, and its readers' cursors.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rand::RngExt;

use crate::layout::{self, FAILS_CHECK};
use crate::{Error, Result, Row, Transaction};

/// The reader whose "place" is the last delivery that the feed has.
const FED: &str = "";
const IS_NEW: &str =
    "EXISTS (SELECT 1 FROM messages WHERE row = feed.row AND new AND delivery = feed.number)";

/// What an entry is about. The numbers are stored, and each topic has a range of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A message became whole. The entry's number is that of its delivery.
    Message = 0,
    /// A message's file waits in the swarm.
    HeldFile = 1,
    /// A message's file cannot be had.
    LostFile = 2,
    /// So many messages expired unfetched.
    Expired = 16,
    /// Another device dropped so many first.
    Dropped = 17,
    /// So many need a later release.
    Unopened = 18,
    /// A swarm has given up mail.
    Loss = 19,
    /// A message of this device's will never be sent.
    Failure = 20,
    /// The group's event with the entry's number.
    GroupEvent = 32,
}

impl Subject {
    fn of(kind: u8) -> Option<Self> {
        use Subject::*;
        let all = [Message, HeldFile, LostFile, Expired, Dropped, Unopened, Loss, Failure, GroupEvent];
        all.into_iter().find(|subject| *subject as u8 == kind)
    }
}

/// One entry.
#[derive(Clone, Copy, Debug)]
pub struct Fed {
    /// Later entries have higher places. The first is 1.
    pub place: i64,
    /// Random.
    pub tag: u32,
    /// What it is about.
    pub subject: Subject,
    /// Its message, if it has one.
    pub row: Row,
    /// See [`Subject`].
    pub number: i64,
}

/// See [`Transaction::feed`].
pub struct Feed<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// The feed of news.
    pub fn feed(&self) -> Feed<'_> {
        Feed(self)
    }
}

impl Feed<'_> {
    /// Appends an entry.
    pub fn add(&self, subject: Subject, row: Row, number: i64) -> Result<()> {
        let tag: u32 = self.0.random(|random| random.random());
        self.0.run("INSERT INTO feed VALUES (NULL, ?, ?, ?, ?)", (tag, subject as u8, row, number))
    }

    /// The messages that have been delivered since the last call, each with the number of its delivery.
    pub fn take_deliveries(&self) -> Result<Vec<(Row, i64)>> {
        let sql = "SELECT row, delivery FROM messages WHERE delivery > ? ORDER BY delivery";
        let found: Vec<(Row, i64)> = self.0.rows(sql, [self.cursor(FED)?], |found| Ok(found.try_into()?))?;
        found.last().map_or(Ok(()), |(_, delivery)| self.advance(FED, *delivery)).map(|()| found)
    }

    /// The first `limit` entries past a place whose kinds are among these. With `only_new`, a whole message is left out
    /// once a program has had it.
    pub fn after(
        &self,
        place: i64,
        kinds: RangeInclusive<u8>,
        only_new: bool,
        limit: u32,
    ) -> Result<Vec<Fed>> {
        let which = match kinds.start() {
            0 if only_new => &format!("WHERE (kind > 0 OR {IS_NEW}) AND"),
            0 => "WHERE",
            _ => "INDEXED BY feed_but_messages WHERE kind > 0 AND",
        };
        let sql =
            format!("SELECT * FROM feed {which} place > ? AND kind BETWEEN ? AND ? ORDER BY place LIMIT ?");
        self.0.rows(&sql, (place, kinds.start(), kinds.end(), limit), |found| {
            let (place, tag, kind, row, number) = found.try_into()?;
            let subject = Subject::of(kind).filter(|_| layout::is_intact("feed", found, 0));
            let subject =
                subject.ok_or_else(|| Error::Damaged(format!("an entry of its feed {FAILS_CHECK}")))?;
            Ok(Fed { place, tag, subject, row, number })
        })
    }

    /// The place of the first whole message past `place` that no program has had.
    pub fn first_new(&self, place: i64) -> Result<Option<i64>> {
        let sql = format!(
            "SELECT place FROM feed WHERE place > ? AND kind = 0 AND {IS_NEW} ORDER BY place LIMIT 1"
        );
        Ok(self.0.column(&sql, [place])?.pop())
    }

    /// The last place of each message from a row on, unless it has been delivered since, and so is to get another.
    pub fn places_from(&self, first: Row) -> Result<BTreeMap<Row, i64>> {
        let sql = "SELECT row, max(place) FROM feed
                   WHERE kind < 16 AND row >= ? AND row NOT IN (SELECT row FROM messages WHERE delivery > ?) GROUP BY row";
        let places: Vec<(Row, i64)> =
            self.0.rows(sql, (first, self.cursor(FED)?), |found| Ok(found.try_into()?))?;
        Ok(places.into_iter().collect())
    }

    /// The last place, or 0.
    pub fn end(&self) -> Result<i64> {
        self.0.value("SELECT coalesce(max(place), 0) FROM feed", [])
    }

    /// The tag of the entry at a place.
    pub fn tag(&self, place: i64) -> Result<Option<u32>> {
        Ok(self.0.column("SELECT tag FROM feed WHERE place = ?", [place])?.pop())
    }

    /// The last place that a reader has had, or 0.
    pub fn cursor(&self, reader: &str) -> Result<i64> {
        Ok(self.0.column("SELECT place FROM readers WHERE name = ?", [reader])?.pop().unwrap_or(0))
    }

    /// Moves a reader's cursor, but never back.
    pub fn advance(&self, reader: &str, place: i64) -> Result<()> {
        if place <= self.cursor(reader)? {
            return Ok(());
        }
        self.0.run("INSERT OR REPLACE INTO readers VALUES (?, ?)", (reader, place))
    }

    /// Whether a person has been told that a message's file is held, or that it is lost.
    pub fn is_noted(&self, row: Row, is_lost: bool) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM noted WHERE row = ? AND lost = ?)", (row, is_lost))
    }

    /// The group's event that an entry names, with its group.
    pub fn group_event<T: serde::de::DeserializeOwned>(&self, number: i64) -> Result<Option<([u8; 32], T)>> {
        let sql = "SELECT conversation, sealed FROM group_events WHERE place = ?";
        Ok(self.0.rows(sql, [number], |found| Ok((found.get(0)?, self.0.unseal(found.get(1)?)?)))?.pop())
    }

    /// For a repair. A reader could not tell that entries were missing, so the feed is made anew, and no token fits it.
    pub(crate) fn clear(&self) -> Result<()> {
        Ok(self.0.sql().execute_batch("DELETE FROM feed; DELETE FROM readers")?)
    }
}
