//! What can go wrong on the device. Trouble on the network is a message's [`crate::State`], not an error.

use std::{io, path::PathBuf};

use serde::{Deserialize, Serialize};
use swarmpost_envelope::{KeyFileError, SealError};
use swarmpost_wire::mail::Refusal;

/// The result of a call into this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The folder holds no identity.
    #[error("{0} holds no identity; run `swarmpost init` first")]
    NoHome(PathBuf),
    /// The folder holds a store, and neither copy of its key.
    #[error(
        "{0} holds mail but has lost its key; `swarmpost restore` with its recovery phrase brings both back. For another identity, use another --home"
    )]
    KeyLost(PathBuf),
    /// A new home would replace a file that is not its own.
    #[error("a new home would replace {0}; move that file, or use another --home")]
    InTheWay(PathBuf),
    /// The store's files are no longer those that were opened, so nothing more is written.
    #[error(
        "the local store has been replaced or moved while this program had it open; start the program again"
    )]
    Replaced,
    /// [`crate::Store::read`] was given work that writes. Nothing was changed.
    #[error("a transaction for reading tried to change the store")]
    WriteInRead,
    /// The folder holds an identity already.
    #[error("{0} already holds an identity")]
    HomeExists(PathBuf),
    /// Another program owns the home, or its store is to be rebuilt while it is open.
    #[error("another program is using {0}; close it first")]
    HomeInUse(PathBuf),
    /// The home is on a network file system, and another machine has its store open.
    #[error(
        "a program on another machine is using {0}; end it, or give this machine a home of its own with `swarmpost restore`"
    )]
    OtherMachine(PathBuf),
    /// The store is an earlier release's, and is not upgraded while that may be using it.
    #[error(
        "an earlier Swarmpost is still using {0}, perhaps as `fetch --follow` or `ui`; end it, so that the store can be upgraded"
    )]
    OlderProgram(PathBuf),
    /// The home has been taken over by a later release.
    #[error("a newer Swarmpost is using {0}; start that one instead")]
    NewerProgram(PathBuf),
    /// The process that owns the home does not answer, and is not one that a caller may end.
    #[error("the program that has {0} open is frozen, perhaps by a debugger; let it go on, or end it")]
    Frozen(PathBuf),
    /// The caller has left its core.
    #[error("the home has been closed")]
    Closed,
    /// This process has a proxy, and another on its home would send its mail without one. Nothing was queued.
    #[error(
        "another program on this home, such as `fetch --follow` or `ui`, would send or fetch this without the proxy; end it, or start it with the proxy too. Nothing was queued"
    )]
    RoundProxy,
    /// The key file gave no identity.
    #[error(transparent)]
    Key(#[from] KeyFileError),
    /// The store was cut short or changed. `Home::rebuild` saves what is intact.
    #[error(
        "the local store is damaged ({0}); the key is safe, and `swarmpost repair` saves all that is intact"
    )]
    Damaged(String),
    /// A rebuild found neither of the home's copies of its invite.
    #[error("the stored invite is damaged too; give one with `swarmpost repair --invite`")]
    NoInvite,
    /// The store was written by a later release.
    #[error("the local store is of version {0}, which needs a newer Swarmpost")]
    StoreVersion(u32),
    /// A name, contact or group was not as asked.
    #[error(transparent)]
    Input(#[from] crate::social::InputError),
    /// The message cannot be sent.
    #[error(transparent)]
    Seal(#[from] SealError),
    /// Past [`crate::OUTBOX_MESSAGES_MAX`].
    #[error("the outbox is full; wait for it to drain, or cancel some messages")]
    OutboxFull,
    /// Too many messages, or too many bytes, wait to be packed.
    #[error("Not sent: too much is being prepared. Wait a little, or discard what was not sent.")]
    TooMuchToPrepare,
    /// A request or its answer is not one that this release knows.
    #[error("the request cannot be understood: {0}")]
    BadCall(String),
    /// A file would leave less than [`crate::FREE_BYTES_MIN`] on the disk.
    #[error("the disk has no room for this file; free {} MB more", short_bytes.div_ceil(1_000_000))]
    NoRoom {
        /// How much is lacking.
        short_bytes: u64,
    },
    /// A drop stopped short, because this release could neither open nor keep so many messages.
    #[error(
        "{0} messages need a newer Swarmpost and are only in the swarm, so they were not dropped; upgrade and fetch, or give them up with `swarmpost drop --unopened`"
    )]
    LeftInSwarm(u64),
    /// No message has that row.
    #[error("there is no such message")]
    NoMessage,
    /// Not all of the message's parts are on the device.
    #[error("the attachment has not been downloaded")]
    Incomplete,
    /// The parts are what their sender sealed, and are not what the head says that they unpack to.
    #[error("the file cannot be unpacked; ask its sender for it again")]
    Unpack,
    /// Guards do not accept the invite's pass.
    #[error("the network no longer accepts this invite; ask the operator for a new one")]
    BadPass,
    /// Guards speak a later level of the protocol.
    #[error(
        "the network now needs a newer Swarmpost. Update this program; queued mail is kept, and goes after that"
    )]
    Outdated,
    /// A swarm said no, and trying again will not help.
    #[error("the swarm declined: {0}")]
    Declined(Refusal),
    /// The database failed, as when the disk is full.
    #[error("the local store failed: {0}")]
    Store(#[serde(with = "sql_error")] rusqlite::Error),
    /// The client cannot store what it receives, so it has paused. It keeps trying.
    #[error("{0}")]
    Stalled(String),
    /// A file could not be read or written.
    #[error("{path}: {source}")]
    File {
        /// The file.
        path: PathBuf,
        /// What the system said.
        #[serde(with = "io_error")]
        source: io::Error,
    },
    /// A drop was not made, because a swarm refused to put on the worker's list what the mail had told this device.
    #[error(
        "nothing was dropped: your other devices need this mail until your list of groups is up to date, and that was refused: {0}. Drop again later"
    )]
    ListRefused(Refusal),
}

impl From<swarmpost_store::Error> for Error {
    fn from(error: swarmpost_store::Error) -> Self {
        match error {
            swarmpost_store::Error::Damaged(what) => Self::Damaged(what),
            swarmpost_store::Error::Version(version) => Self::StoreVersion(version),
            swarmpost_store::Error::Sql(error) => Self::Store(error),
        }
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        swarmpost_store::Error::from(error).into()
    }
}

/// SQLite's errors cross to a caller as their code and their words.
mod sql_error {
    use rusqlite::{Error, ffi};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(error: &Error, to: S) -> Result<S::Ok, S::Error> {
        let code = error.sqlite_error().map_or(ffi::SQLITE_ERROR, |error| error.extended_code.get());
        (code, error.to_string()).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Error, D::Error> {
        let (code, words) = Deserialize::deserialize(from)?;
        Ok(Error::SqliteFailure(ffi::Error::new(code), Some(words)))
    }
}

/// So do the system's.
mod io_error {
    use std::io::Error;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(error: &Error, to: S) -> Result<S::Ok, S::Error> {
        (error.raw_os_error(), error.to_string()).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Error, D::Error> {
        let (code, words): (Option<i32>, String) = Deserialize::deserialize(from)?;
        Ok(code.map_or_else(|| Error::other(words), Error::from_raw_os_error))
    }
}
