//! The kinds of row in the store's table of people, each with the type of its values.

use std::marker::PhantomData;

use serde::{Serialize, de::DeserializeOwned};

use crate::{Result, Tx};

/// Values of one kind, by subject. Their encoding is a stored format, so another type takes another kind.
pub(crate) struct Table<T>(Kind, Option<[u8; 16]>, PhantomData<T>);

/// New variants go at the end.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Person,
    IdOfAddress,
    IdsOfName,
    Unpublished,
    Unsettled,
    Applicant,
    Lock,
    Errand,
    Moves,
    Timer,
    Timed,
    Unstarted,
    SavedNotices,
    DoubtedNotices,
    DoubtedGroup,
    Dates,
    Undated,
    OwedCopy,
    TimerSubject,
    SafetyCall,
    UnsentReply,
    HeardReply,
    InNeed,
    NeedTakenBack,
    MissedBeforeCall,
    TimerSetters,
    UndatedReplies,
    Untimed,
    Order,
    FailedOrder,
    Unmet,
    TimerChecked,
    UnqueuedTimer,
    TimerAnnounced,
    NameCheck,
    ErasedUnsaved,
    LongText,
    ShownAs,
    LockPostmarks,
    TimerEndorsers,
    NewKeys,
    SavedReplies,
    Asker,
    RepliesUnchecked,
    TurnedDown,
    AwaitedDate,
    Endorsers,
    TimerEnd,
    Unfinished,
    HeldRuns,
    LongerTimer,
    UndatedDecision,
    TimerDecision,
    Revisions,
    Confirmed,
    HeldTallies,
    Marks,
    Unmatched,
    CourierTrip,
    CallOutset,
    UncountedOrder,
    OrderGivenHere,
    AnswerInCustody,
    BackedUpRow,
    Sweep,
    RevisionsPutBy,
    RevisionBlock,
    FirstOfRevision,
    LastSafeTurn,
    WentAgain,
}

impl<T: Serialize + DeserializeOwned> Table<T> {
    pub const fn new(kind: Kind) -> Self {
        Self(kind, None, PhantomData)
    }

    /// The part of it that belongs to one `owner`, as a table of its own.
    pub fn within(&self, tx: &Tx, owner: &[u8]) -> Self {
        Self(self.0, Some(blind(tx, owner)), PhantomData)
    }

    pub fn clear(&self, tx: &Tx) -> Result<()> {
        Ok(tx.db.people().remove_under(&self.prefix())?)
    }

    pub fn get(&self, tx: &Tx, subject: &[u8]) -> Result<Option<T>> {
        Ok(tx.db.people().get(&self.key(tx, subject))?)
    }

    pub fn put(&self, tx: &Tx, subject: &[u8], value: &T) -> Result<()> {
        Ok(tx.db.people().put(&self.key(tx, subject), value)?)
    }

    pub fn remove(&self, tx: &Tx, subject: &[u8]) -> Result<()> {
        Ok(tx.db.people().remove(&self.key(tx, subject))?)
    }

    /// Up to `limit` of them, in no order that means anything.
    pub fn some(&self, tx: &Tx, limit: u32) -> Result<Vec<T>> {
        Ok(tx.db.people().under(&self.prefix(), limit)?)
    }

    pub fn all(&self, tx: &Tx) -> Result<Vec<T>> {
        self.some(tx, u32::MAX)
    }

    pub fn is_empty(&self, tx: &Tx) -> Result<bool> {
        Ok(self.some(tx, 1)?.is_empty())
    }

    pub fn count(&self, tx: &Tx) -> Result<u64> {
        Ok(tx.db.people().count_under(&self.prefix())?)
    }

    /// The first `limit` places after one, or from the start.
    pub fn places_after(&self, tx: &Tx, place: Option<Place>, limit: u32) -> Result<Vec<Place>> {
        let after = place.map(|place| self.key_at(place)).unwrap_or_default();
        let keys = tx.db.people().keys_after(&self.prefix(), &after, limit)?;
        Ok(keys.iter().filter_map(|key| key.last_chunk().copied().map(Place)).collect())
    }

    pub fn get_at(&self, tx: &Tx, place: Place) -> Result<Option<T>> {
        Ok(tx.db.people().get(&self.key_at(place))?)
    }

    pub fn put_at(&self, tx: &Tx, place: Place, value: &T) -> Result<()> {
        Ok(tx.db.people().put(&self.key_at(place), value)?)
    }

    fn key_at(&self, place: Place) -> Vec<u8> {
        [&self.prefix()[..], &place.0].concat()
    }

    fn key(&self, tx: &Tx, subject: &[u8]) -> Vec<u8> {
        self.key_at(Place::of(tx, subject))
    }

    fn prefix(&self) -> Vec<u8> {
        [self.0 as u8].into_iter().chain(self.1.into_iter().flatten()).collect()
    }
}

/// Where a subject's value is. All of a worker's stores agree on it, and it does not give the subject away.
#[derive(Clone, Copy, Serialize, serde::Deserialize)]
pub(crate) struct Place(pub [u8; 16]);

impl Place {
    pub fn of(tx: &Tx, subject: &[u8]) -> Self {
        Self(blind(tx, subject))
    }
}

fn blind(tx: &Tx, subject: &[u8]) -> [u8; 16] {
    *tx.identity().derive_secret("swarmpost 5 people", subject).first_chunk().expect("a secret has 32 bytes")
}
