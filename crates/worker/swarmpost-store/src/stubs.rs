//! What swarms have said they saved, and how far each shard's epochs have been followed.
//!
//! What goes again has a negative place in the outbox, which follows from its stub's. It is thus ahead of new mail, and
//! in its first order. A notice or a dummy is no message, so its row there is negative too, and nothing lists it.

use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::ShardId;

use crate::{Result, Row, Transaction};

const FIRST_PLACE: i64 = -(1 << 46);

/// Names a stub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StubId(i64);

impl StubId {
    /// Where its mail waits in the outbox once it is lost.
    pub fn place(self) -> i64 {
        FIRST_PLACE + 2 * self.0
    }

    /// Where a dummy for its mail waits.
    pub fn dummy_place(self) -> i64 {
        self.place() + 1
    }

    /// The stub that a place in the outbox follows from, if any.
    pub fn at(place: i64) -> Option<Self> {
        (place < 0).then(|| Self((place - FIRST_PLACE) / 2))
    }
}

/// See [`Transaction::stubs`].
pub struct Stubs<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// The stubs of saved mail.
    pub fn stubs(&self) -> Stubs<'_> {
        Stubs(self)
    }
}

impl Stubs<'_> {
    /// Keeps or replaces the stub of a message, if that is saved.
    pub fn put<T: Serialize>(&self, row: Row, shard: ShardId, stub: &T) -> Result<()> {
        let sql = "INSERT INTO stubs SELECT NULL, row, ?2, 0, ?3 FROM messages WHERE row = ?1
                   AND (phase = 1 OR phase = 3 AND EXISTS (SELECT 1 FROM lost WHERE row = ?1 AND why = ?4))
                   ON CONFLICT DO UPDATE SET shard = ?2, is_lost = 0, sealed = ?3";
        self.0.run(sql, (row, shard.0, self.0.seal(stub), crate::Loss::GivenUp as u8))
    }

    /// Keeps that of a notice, in place of an `earlier` one.
    pub fn put_notice<T: Serialize>(&self, earlier: Option<StubId>, shard: ShardId, stub: &T) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO stubs VALUES (?, NULL, ?, 0, ?)";
        self.0.run(sql, (earlier.map(|id| id.0), shard.0, self.0.seal(stub)))
    }

    /// One stub.
    pub fn get<T: DeserializeOwned>(&self, id: StubId) -> Result<Option<T>> {
        self.0.unseal_first("SELECT sealed FROM stubs WHERE place = ?", [id.0])
    }

    /// A message's, with its shard.
    pub fn of<T: DeserializeOwned>(&self, row: Row) -> Result<Option<(ShardId, T)>> {
        let sql = "SELECT shard, sealed FROM stubs WHERE row = ?";
        Ok(self
            .0
            .rows(sql, [row], |found| Ok((ShardId(found.get(0)?), self.0.unseal(found.get(1)?)?)))?
            .pop())
    }

    /// Whether a message has been found lost, and not saved since.
    pub fn is_lost(&self, row: Row) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM stubs WHERE row = ? AND is_lost)", [row])
    }

    /// A shard's stubs that have not been found lost, each with its message.
    pub fn in_shard<T: DeserializeOwned>(&self, shard: ShardId) -> Result<Vec<(StubId, Option<Row>, T)>> {
        self.0.rows(
            "SELECT place, row, sealed FROM stubs WHERE shard = ? AND NOT is_lost",
            [shard.0],
            |found| Ok((StubId(found.get(0)?), found.get(1)?, self.0.unseal(found.get(2)?)?)),
        )
    }

    /// Notes that a stub's mail is lost, which leaves no use for a dummy.
    pub fn mark_lost(&self, id: StubId) -> Result<()> {
        self.0.outbox().remove(Row(id.dummy_place()))?;
        self.0.run("UPDATE stubs SET is_lost = 1 WHERE place = ?", [id.0])
    }

    /// Removes a stub, and any dummy for it.
    pub fn remove(&self, id: StubId) -> Result<()> {
        self.0.outbox().remove(Row(id.dummy_place()))?;
        self.0.run("DELETE FROM stubs WHERE place = ?", [id.0])
    }

    /// The same for a message's.
    pub(crate) fn forget(&self, row: Row) -> Result<()> {
        let mut places = self.0.column("SELECT place FROM stubs WHERE row = ?", [row])?.into_iter();
        // That row too would show where a deleted message went.
        let sql = "DELETE FROM shards WHERE shard = (SELECT shard FROM stubs WHERE row = ?1)
                   AND NOT EXISTS (SELECT 1 FROM stubs WHERE shard = shards.shard AND row IS NOT ?1)";
        places.try_for_each(|place| self.0.run(sql, [row]).and_then(|()| self.remove(StubId(place))))
    }

    /// Every shard that has stubs.
    pub fn shards(&self) -> Result<Vec<ShardId>> {
        Ok(self.0.column("SELECT DISTINCT shard FROM stubs", [])?.into_iter().map(ShardId).collect())
    }

    /// What is known of a shard.
    pub fn shard<T: DeserializeOwned>(&self, shard: ShardId) -> Result<Option<T>> {
        self.0.unseal_first("SELECT sealed FROM shards WHERE shard = ?", [shard.0])
    }

    /// Replaces it.
    pub fn put_shard<T: Serialize>(&self, shard: ShardId, known: &T) -> Result<()> {
        let sql = "INSERT INTO shards VALUES (?1, 0, ?2) ON CONFLICT DO UPDATE SET sealed = ?2";
        self.0.run(sql, (shard.0, self.0.seal(known)))
    }

    /// The shards that are to be asked for their epochs.
    pub fn doubted(&self) -> Result<Vec<ShardId>> {
        Ok(self.0.column("SELECT shard FROM shards WHERE is_doubted", [])?.into_iter().map(ShardId).collect())
    }

    /// Puts a shard among them, or takes it out.
    pub fn set_doubted(&self, shard: ShardId, is_doubted: bool) -> Result<()> {
        self.0.run("UPDATE shards SET is_doubted = ? WHERE shard = ?", (is_doubted, shard.0))
    }

    /// Gives each lost message in the outbox the place that follows from its stub.
    pub(crate) fn restore_places(&self) -> Result<()> {
        let sql = "SELECT place, row FROM stubs WHERE is_lost AND row NOT NULL";
        let lost: Vec<(i64, Row)> = self.0.rows(sql, [], |found| Ok(found.try_into()?))?;
        lost.into_iter().try_for_each(|(id, row)| {
            self.0.run("UPDATE outbox SET place = ? WHERE row = ?", (StubId(id).place(), row))
        })
    }

    /// After a salvage: has every stub checked again. Returns how many rows that takes out of the outbox.
    pub(crate) fn start_over(&self) -> Result<usize> {
        self.0.sql().execute_batch(
            "DELETE FROM shards; UPDATE stubs SET is_lost = 0 WHERE row IS NULL;
             DELETE FROM stubs WHERE row NOT NULL AND row NOT IN (SELECT row FROM messages)",
        )?;
        self.0.execute("DELETE FROM outbox WHERE row < 0", [])
    }
}
