//! Ways in for fuzzers and the simulator.

use swarmpost_base::{MailboxId, MessageId, PublicKey, SigningKey};
use swarmpost_envelope::{Address, Destination, GroupKeys, Identity, MailboxKeys, Message, Opened, Stamp};
use swarmpost_wire::mail::{Item, Op, Request};
use swarmpost_wire::record::RecordId;

use swarmpost_envelope::Account;
use swarmpost_group::Wish;
use swarmpost_staff::{Code, Registry};
use swarmpost_wire::lock::Lock;

use super::Route;
use crate::{Result, Tx};

/// Acts on a message as if it had arrived in `mailbox`. Nothing that a sender wrote should make it fail.
pub fn hear(tx: &Tx, mailbox: &MailboxId, id: MessageId, opened: &Opened) -> Result<()> {
    tx.db
        .mailboxes()
        .find(mailbox)?
        .map_or(Ok(()), |_| super::admit(tx, mailbox, (id, 0), None, opened).map(drop))
}

/// Whether any key that the device has kept of a group opens `post`.
pub fn opens(tx: &Tx, group: &PublicKey, post: &Item) -> Result<bool> {
    Ok(crate::letters::incoming::open_with_any(&tx.groups().opening_keys(group)?, post).is_ok())
}

/// Where the book of the worker's organisation is.
pub fn book_mailbox(tx: &Tx) -> Result<Option<MailboxId>> {
    Ok(tx.staff().organisation()?.map(|by| by.book))
}

/// Has the device fetch the book's changes and throw them away, so that one machine holds thousands of staff.
pub fn forgo_book(tx: &Tx) -> Result<()> {
    tx.staff().forgo_book()
}

/// That of a registrar's group.
pub fn team_nonce(name: &str) -> [u8; 16] {
    crate::groups::staff::team_nonce(name)
}

/// Acts on a notice as if it had arrived in the worker's own mailbox.
pub fn hear_notice(tx: &Tx, from: Address, notice: &[u8]) -> Result<()> {
    tx.groups().hear(&tx.identity().mailbox(), from, notice)
}

/// The request by which a member could post under any `author`'s key, and the key that signs its onion.
pub fn post_as(
    tx: &Tx,
    group: &PublicKey,
    author: &Identity,
    text: &str,
) -> Result<Option<(Request, SigningKey)>> {
    let Some(Route::Open(keys, record, signer)) = tx.groups().route(&MailboxId(*group))? else {
        return Ok(None);
    };
    post_with(tx, (keys, record, signer), author, text).map(Some)
}

/// The same, sealed with the group's first key.
pub fn post_with_first_key(
    tx: &Tx,
    group: &PublicKey,
    author: &Identity,
    text: &str,
) -> Result<Option<(Request, SigningKey)>> {
    let first = tx.groups().opening_keys(group)?.pop();
    let (Some(MailboxKeys::Group(keys)), Some(Route::Open(_, record, signer))) =
        (first, tx.groups().route(&MailboxId(*group))?)
    else {
        return Ok(None);
    };
    post_with(tx, (keys, record, signer), author, text).map(Some)
}

fn post_with(
    tx: &Tx,
    (keys, record, signer): (GroupKeys, RecordId, SigningKey),
    author: &Identity,
    text: &str,
) -> Result<(Request, SigningKey)> {
    let (mailbox, to) = (keys.mailbox(), Destination::Group(keys));
    let items =
        swarmpost_envelope::seal(author, &to, tx.random_id(), Stamp::default(), &Message::text(text))?;
    Ok((
        Request {
            mailbox,
            op: Op::PostIn { era: Default::default(), is_exact: true, books: None, record, items },
        },
        signer,
    ))
}

/// What the account's facts know a name by.
pub fn name_hash(me: &swarmpost_envelope::DeviceKeys, name: &str) -> [u8; 32] {
    crate::people::names::name_hash(me, name)
}

/// What a group's ID is made from, with its founder's address.
pub fn nonce(tx: &Tx, group: &PublicKey) -> Result<Option<[u8; 16]>> {
    Ok(tx.group(group)?.map(|group| group.nonce))
}

/// Bytes that only the latest record of the worker's list of groups holds.
pub fn list_sums(tx: &Tx) -> Result<Option<[u8; 32]>> {
    Ok(tx.groups().list_record()?.record().map(|signed| signed.record.sums))
}

/// The mailbox whose record is the list of `me`.
pub fn list_mailbox(me: &swarmpost_envelope::DeviceKeys) -> MailboxId {
    swarmpost_group::account::AccountRecord::of(me).mailbox()
}

/// Names a person on this device alone.
pub fn add_unlisted_contact(tx: &Tx, name: String, person: &Address) -> Result<()> {
    tx.set_name(&person.0, Some(name))
}

/// Has a registrar hear a request to enrol from somebody who has no device, under the first invite of `id`.
pub fn hear_request(tx: &Tx, from: &Account, id: &str) -> Result<()> {
    let (keys, rescue) = (from.device_keys(), from.rescue_keys());
    let code = Code::new(tx.identity(), &Registry::of(tx.identity()), id, 0);
    let lock = Lock::pinned(keys.signing_key(), rescue.address().0);
    let lock = lock.employed(&keys.mailbox(), rescue.signing_key(), code.organisation);
    tx.staff().hear(keys.address(), crate::groups::staff::Notice::Enrol((code, lock).into()))
}

/// Anybody's reply to the roll call of `caller` whose order has this `label`.
pub fn safety_reply(
    caller: &Tx,
    from: &Identity,
    label: &str,
    answer: Option<&super::Answer>,
) -> Result<Item> {
    let notice = (2u8, 9u8, crate::features::safety_calls::Reply::made_up(label, answer, caller.wall())?);
    let content = swarmpost_envelope::Content::Group(swarmpost_base::codec::encode(&notice).into());
    let to = Destination::Person(caller.identity().address());
    Ok(swarmpost_envelope::seal_head(from, &to, caller.random_id(), Stamp::default(), &content)?)
}

/// The mailbox by which the worker's devices keep in step.
pub fn copies_mailbox(tx: &Tx) -> Result<MailboxId> {
    tx.devices().mailbox()
}

/// A whole backup.
pub fn backup_of(tx: &Tx) -> Result<Vec<u8>> {
    let (mut file, mut place) = tx.devices().back_up(None)?;
    while !place.is_done() {
        let (more, next) = tx.devices().back_up(Some(place))?;
        file.extend(more);
        place = next;
    }
    Ok(file)
}

/// Adds all of one to a device that holds the phrase.
pub fn take_backup(tx: &Tx, file: &[u8]) -> Result<super::Restoring> {
    let phrase = tx.identity().account().ok_or(super::DeviceError::BackupNeedsPhrase)?;
    let (mut place, _) = super::Restoring::begin(phrase, file)?;
    while !place.is_done {
        let rest = &file[place.offset as usize..];
        place = tx.devices().restore(place, &rest[..rest.len().min(super::BACKUP_WINDOW_BYTES)])?;
    }
    Ok(place)
}

/// Leaves a group as 0.5.0 did, even if it is the all-staff list.
pub fn leave_regardless(tx: &Tx, group: &PublicKey) -> Result<()> {
    tx.begin_leaving(group, false)
}

/// Where a group lives.
pub fn group_mailbox(tx: &Tx, group: &PublicKey) -> Result<MailboxId> {
    Ok(tx.groups().mailbox(group)?.ok_or(super::InputError::NotAGroup)?)
}

/// The keys of a group's posts that a device has, even if its owner is out. The one in force is last.
pub fn post_keys(tx: &Tx, group: &PublicKey) -> Result<Vec<[u8; 32]>> {
    Ok(tx.groups().get(group)?.into_iter().flat_map(|kept| kept.tracker.keys).map(|(_, key)| key.0).collect())
}

/// Who made the key in force.
pub fn key_drawer(tx: &Tx, group: &PublicKey) -> Result<Option<Address>> {
    let Some(kept) = tx.groups().get(group)? else { return Ok(None) };
    let steps = tx.groups().opened(&kept)?.map(|group| group.steps()).unwrap_or_default();
    let made_in = kept.tracker.keys.last().map(|(number, _)| *number);
    Ok(steps.iter().find(|step| Some(step.number) == made_in).map(|step| step.by))
}

/// Queues a promotion as 0.6.0 did, in a registrar's group too.
pub fn promote_unchecked(tx: &Tx, group: &PublicKey, person: Address) -> Result<()> {
    tx.groups().want(group, Wish::Promote(vec![person]))
}

/// The same for a demotion.
pub fn demote_unchecked(tx: &Tx, group: &PublicKey, person: Address) -> Result<()> {
    tx.groups().want(group, Wish::Demote(vec![person]))
}

/// And for closing it.
pub fn close_unchecked(tx: &Tx, group: &PublicKey) -> Result<()> {
    tx.begin_leaving(group, true)
}
