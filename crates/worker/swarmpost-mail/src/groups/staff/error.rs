//! What a person can get wrong about staff, and about signing devices out.

use serde::{Deserialize, Serialize};
use swarmpost_staff::sheet::Problems;

/// Why such a request was turned down. Nothing was changed.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StaffError {
    /// The spreadsheet has bad rows.
    #[error(transparent)]
    Sheet(#[from] Problems),
    /// It lacks people whom it was not agreed to revoke.
    #[error(
        "the file lacks {missing} of the {of} people, so nothing has changed. See who with --dry-run. To revoke them, add --revoke {missing}"
    )]
    ManyMissing {
        /// How many.
        missing: usize,
        /// Of how many who are not revoked.
        of: usize,
    },
    /// Only the registrar changes the staff.
    #[error(
        "this home is not a registrar's; the registrar is the home that has run `swarmpost staff import`"
    )]
    NotRegistrar,
    /// A worker cannot be a registrar too.
    #[error(
        "this home belongs to an organisation already. A registrar needs a home of its own, made with the shared invite"
    )]
    Enrolled,
    /// A mailbox has one organisation for good.
    #[error("this address belongs to another organisation; use `swarmpost init` with another --home")]
    OtherOrganisation,
    /// No row has it.
    #[error("nobody has the ID \"{0}\"")]
    UnknownId(String),
    /// Several colleagues have it.
    #[error(
        "more than one colleague is or was called \"{name}\". Add the ID, as in \"{example}\"; `swarmpost staff list` shows them"
    )]
    Namesakes {
        /// As it was given.
        name: String,
        /// How to mean one of them.
        example: String,
    },
    /// They have no address yet.
    #[error("{0} has not enrolled yet")]
    NotEnrolled(String),
    /// Their name leads nowhere.
    #[error("{0} has been revoked")]
    Revoked(String),
    /// See [`crate::social::Access::Revoked`].
    #[error("your organisation has revoked this address. The mail on this device stays")]
    YouAreRevoked,
    /// See [`crate::social::Access::SignedOut`].
    #[error(
        "another device has signed this one out. If that was you, `swarmpost restore` signs it in again. If not, run `swarmpost sign-out --phrase`"
    )]
    SignedOut,
    /// The phrase is another address's.
    #[error("that is not the recovery phrase of this address")]
    ForeignPhrase,
    /// The lock's term is full, or the device has lost the lock.
    #[error("that takes the recovery phrase: run `swarmpost sign-out --phrase`")]
    NeedsPhrase,
    /// It takes the phrase's key.
    #[error(
        "that takes the recovery phrase, which this device has forgotten. `swarmpost restore` gives it back"
    )]
    PhraseForgotten,
    /// A thief has pinned a key of their own.
    #[error("another device locked this mailbox before your phrase did, so you need a new address")]
    Taken,
    /// A restored home knows nobody, so an import would revoke nobody.
    #[error("this home has yet to read its staff back from the network. Run `swarmpost sync` first")]
    Unchecked,
    /// Only its members can open the book.
    #[error(
        "the registrar and all who are enrolled stay in all-staff, since that is how their devices hear who has been revoked"
    )]
    StaysInList,
    /// A registrar cannot be one of its own staff.
    #[error("this home is the registrar, and that invite is a worker's. Use the shared invite")]
    OwnInvite,
    /// Enrolling cannot be undone, and the address may be a registrar's.
    #[error("this device has yet to learn whether its address belongs to an organisation; sync first")]
    RoleUnread,
    /// The book is one record, and must keep room for everybody's enrolment and revocation.
    #[error(
        "with that file the staff list would take {0}% of its room, so nothing has changed. Shorten the IDs, names and offices of the rows that are new or changed, or import fewer people"
    )]
    TooLarge(usize),
}
