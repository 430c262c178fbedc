//! What a person can get wrong about names, contacts and groups.

use serde::{Deserialize, Serialize};
use swarmpost_envelope::AddressError;

use crate::Row;
use crate::social::{GROUP_MEMBERS_MAX, GROUPS_MAX, NAME_CHARACTERS_MAX};

/// Why a request about a contact, group or post was turned down. Nothing was changed.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum InputError {
    /// It looks like an address, and is not a good one.
    #[error(transparent)]
    Address(#[from] AddressError),
    /// A courier's file is not what it should be.
    #[error(transparent)]
    Courier(crate::courier::CourierError),
    /// Its check is of another network.
    #[error("that address belongs to another Swarmpost network, and mail to it would never arrive")]
    ForeignAddress,
    /// One of several names or addresses is at fault.
    #[error("number {place} in the list, \"{text}\": {cause}")]
    InList {
        /// Its place, from 1.
        place: usize,
        /// As it was given.
        text: String,
        /// What is wrong with it.
        cause: Box<InputError>,
    },
    /// The person has no name on this device.
    #[error("that person is not a contact")]
    NotAContact,
    /// It is neither an address nor a known name.
    #[error("no contact or group is called \"{0}\", and an address starts with sp1")]
    UnknownName(String),
    /// The name is that of a group which a restored device found without the worker's name for it.
    #[error(
        "this device has not found what you called that group, so \"{0}\" may be another one than before. Check its members, and run `swarmpost group join` with its name"
    )]
    NameLost(String),
    /// The name is that of a group which is a request.
    #[error(
        "\"{name}\" is a group that you were added to by {inviter}, who is not a contact. If that is the one you mean, run `swarmpost group join` with its name, or add them as a contact"
    )]
    Unconfirmed {
        /// As it was given.
        name: String,
        /// The address of whoever added the worker; or of its founder, if the device knows it only from the worker's list.
        inviter: String,
    },
    /// Empty, too long, more than a line, or like an address.
    #[error("a name is one line of 1 to {NAME_CHARACTERS_MAX} characters, and is not an address")]
    BadName,
    /// Contacts and groups share one set of names.
    #[error("a contact or group is already called \"{name}\". Choose another name, such as \"{free}\"")]
    NameTaken {
        /// As it was typed.
        name: String,
        /// One that may be given instead.
        free: String,
    },
    /// A name is written once.
    #[error(
        "\"{name}\" has been the name of somebody else, or of another group, and a name is never given twice, so that no mail goes astray. Choose another, such as \"{free}\""
    )]
    NameUsed {
        /// As it was typed.
        name: String,
        /// One that may be given instead.
        free: String,
    },
    /// The worker has asked to give a group the name that another still has.
    #[error(
        "you are renaming another group to \"{0}\", so the name leads to neither until that is made or given up"
    )]
    NameWanted(String),
    /// A colleague has come by the name that somebody else gave to a group.
    #[error(
        "a colleague and a group are both called \"{0}\". Write \"{0} (group)\", or the colleague's ID; `swarmpost staff list` shows it"
    )]
    NameShared(String),
    /// A team has come by the name that somebody else gave to a group.
    #[error(
        "a team and another group are both called \"{name}\". Write \"{team}\" for the team, or \"{name} (group)\" for the other"
    )]
    TeamShared {
        /// As it was typed.
        name: String,
        /// The team's name on this device.
        team: String,
    },
    /// This device has numbered one group, and that is another's real name.
    #[error(
        "two groups are called \"{name}\". Write \"{other}\" for the one that its admins call so, or \"{name} (group)\" for the one that this device has numbered"
    )]
    NumberShared {
        /// As it was typed.
        name: String,
        /// The other group's name on this device.
        other: String,
    },
    /// Two of the worker's devices gave the name to different people or groups.
    #[error(
        "your devices have used \"{0}\" for different people or groups, so it leads to neither. Each now has that name with a number: see `swarmpost contact list` and `swarmpost group list`"
    )]
    NameDisputed(String),
    /// The worker gave their own address for somebody else's.
    #[error(
        "that is your own address. Ask the other person for theirs, which `swarmpost address` shows on their device"
    )]
    OwnAddress,
    /// A group was named where a person is needed.
    #[error("that is a group, not a person")]
    NotAPerson,
    /// A person was named where a group is needed.
    #[error("that is a person, not a group")]
    NotAGroup,
    /// The worker left the group or was removed, or it was closed.
    #[error("you are no longer in that group, as far as this device has heard")]
    NotInGroup,
    /// Only admins change a group.
    #[error("only the group's admin can do that")]
    NotAdmin,
    /// The person to be removed is not there.
    #[error("that person is not in the group, as far as this device has heard")]
    NotAMember,
    /// That is what leaving is for.
    #[error("the admin cannot be removed by themselves; leave the group instead")]
    AdminStays,
    /// The person is an ordinary member, or none.
    #[error("that person is not an admin of the group, as far as this device has heard")]
    NotAnAdmin,
    /// They were to stop being one.
    #[error("that person is not one of the group's posters")]
    NotAPoster,
    /// The group is for announcements.
    #[error("only the group's admins may post there, and the posters whom they choose")]
    OnlyAdminsPost,
    /// See [`crate::Tx::join_group`].
    #[error("you have not joined that group yet")]
    NotJoined,
    /// See [`crate::Tx::close_group`].
    #[error(
        "you are the group's only admin, so leaving would close it for everyone; make another admin, or close it"
    )]
    WouldClose,
    /// There is nothing to confirm or cancel.
    #[error("no change to that group is held")]
    NothingHeld,
    /// See [`crate::Tx::own_word`].
    #[error("that group does not wait for your word, as far as this device has heard")]
    NoWordAsked,
    /// There is nothing left of it to confirm.
    #[error("this device has lost whom you were removing; remove them again, or cancel")]
    RemovalForgotten,
    /// The group's rules forbid it.
    #[error(transparent)]
    Rejected(swarmpost_group::Rejection),
    /// Notices must all go.
    #[error("a change to a group cannot be cancelled: its members would disagree")]
    NoticeStays,
    /// It is too late to cancel the message, or it is somebody else's.
    #[error("#{0} is not in the outbox")]
    NotInOutbox(Row),
    /// The message has not been called lost.
    #[error("#{0} is not a message that the network has lost, or that can go again after expiring")]
    NotLost(Row),
    /// It has, but only a part of it is left.
    #[error("#{0} cannot go again, since its file is no longer on this device; use `send`")]
    LostAndDeleted(Row),
    /// The recipient would keep the first and never see this one.
    #[error("that ID was used for a different message, #{0}; choose another")]
    IdReused(Row),
    /// As [`InputError::IdReused`], where the first message is another device's, or too little is left of it.
    #[error("that ID was used for a message that this device does not have; choose another")]
    IdRetired,
    /// A long caption travels with its file, so giving the file up would lose the text.
    #[error("the text of #{0} comes with its file, which is not here yet; `swarmpost save {0}` fetches both")]
    TextInFile(Row),
    /// As from a variable that was never set. Every message but the first would be discarded as a repeat.
    #[error("an ID cannot be empty")]
    EmptyId,
    /// An invite or a recovery phrase is not one.
    #[error("{0}")]
    Unreadable(String),
    /// This device's feed has no such entry.
    #[error(
        "that token is not from this home, or is from before a repair or a restored backup; `--after start` gives all that it holds"
    )]
    ForeignToken,
    /// The message is text alone.
    #[error("#{0} has no file")]
    NoFile(Row),
    /// Its file has yet to be sent.
    #[error("#{0} is still in the outbox; cancel it first")]
    StillInOutbox(Row),
    /// The device has just heard of the group, or been restored or repaired.
    #[error("this device does not have the group's keys yet; sync first")]
    KeysLost,
    /// The name came from a backup, and the worker's list has yet to be read.
    #[error("the name {0:?} is from a backup, and may be another's by now; sync first")]
    NameUnchecked(String),
    /// The device has just been linked or restored.
    #[error("this device has yet to fetch your contacts and groups, and does not know {0:?}; sync first")]
    NamesUnread(String),
    /// Past [`GROUPS_MAX`].
    #[error("a device can be in {GROUPS_MAX} groups; leave one first")]
    TooManyGroups,
    /// Past [`GROUP_MEMBERS_MAX`].
    #[error("a group can have {GROUP_MEMBERS_MAX} members")]
    TooManyMembers,
    /// It concerns the organisation, or signing devices out.
    #[error(transparent)]
    Staff(#[from] crate::social::StaffError),
    /// It concerns linking a device, or a backup.
    #[error(transparent)]
    Device(crate::social::DeviceError),
    /// There is nothing to search for, or too much.
    #[error("give at least one word to search for, and at most {0} bytes")]
    SearchWords(usize),
    /// It concerns a roll call.
    #[error(transparent)]
    SafetyCall(crate::social::SafetyCallError),
    /// The name that was typed, and an address that is left out.
    #[error(
        "nothing was changed, since {1} once had an earlier name of {0:?}. If that is their lost address, give it too; if it is somebody else's, name it with `contact add` first"
    )]
    MayBeOldKey(String, String),
    /// Their names.
    #[error("nobody was added, since these are revoked: {0}. If they have been reinstated, sync first")]
    AddsRevoked(String),
    /// Only its author can correct or withdraw a message.
    #[error("#{0} is not a message of yours")]
    NotYours(Row),
    /// A roll call keeps its own versions, with who has each.
    #[error("#{0} belongs to a roll call; use `roll-call correct` or `roll-call close`")]
    IsOrder(Row),
    /// A withdrawal is final.
    #[error("that message has been withdrawn; send a new one")]
    Withdrawn,
    /// See [`crate::social::CORRECTION_BYTES_MAX`].
    #[error(
        "a correction needs some text, of at most {0} bytes, and takes no file; withdraw the message and send a new one"
    )]
    CorrectionSize(usize),
    /// Sending it again could bring its old words to a reader without the new ones.
    #[error("that message has been corrected or withdrawn since, so it does not go again")]
    Superseded,
    /// No message has had the label.
    #[error("this device knows no message of yours with that ID in that conversation")]
    UnknownId,
    /// Nobody else could find the message that the reply names.
    #[error("#{0} is not a message of that conversation")]
    NotInConversation(Row),
    /// See [`crate::Tx::acknowledge`].
    #[error("#{0} is not an urgent message from a person to you; answer it with `send --reply {0}`")]
    NeedsNoReceipt(Row),
}
