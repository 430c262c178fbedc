//! The worker's organisation, a registrar's staff, and signing devices out.

use serde::{Deserialize, Serialize};
use swarmpost_envelope::Account;
use swarmpost_mail::social::{Access, Colleague, Enrolment, Failure, Import, InputError, Invitation};
use swarmpost_mail::{Result, Tx};

use crate::request::{commands, queries};

/// What [`GetStanding`] gives. The field names are its JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// Where this device stands with an organisation.
    pub enrolment: Enrolment,
    /// Whether it may use the mailbox, as far as it has heard.
    pub access: Access,
    /// Whether that is being checked or changed.
    pub lock_open: bool,
    /// Whether this device has signed the others out, and the swarm has yet to take that.
    pub signing_out: bool,
    /// Whether the swarm lets the phrase overrule any device.
    pub phrase_pinned: bool,
    /// Whether this device has the phrase, so that a thief would too.
    pub holds_phrase: bool,
    /// For a registrar, the ID by which the operator knows its staff list.
    pub staff_list: Option<String>,
}

impl Standing {
    pub(super) fn of(tx: &Tx) -> Result<Self> {
        Ok(Self {
            enrolment: tx.enrolment()?,
            access: tx.access()?,
            lock_open: tx.is_lock_open()?,
            signing_out: tx.is_signing_out()?,
            phrase_pinned: tx.is_phrase_pinned()?,
            holds_phrase: tx.identity().account().is_some(),
            staff_list: tx.staff_list_id()?,
        })
    }
}

queries!(
    /// Where this device stands with its mailbox and its organisation.
    fn GetStanding(tx: &Tx) -> Result<Standing> {
        Standing::of(tx)
    }

    /// Whether the swarm has shown that this device may not read its mailbox.
    fn IsShutOut(tx: &Tx) -> Result<bool> {
        tx.is_shut_out()
    }

    /// The first `limit` of the organisation's people in whose name, ID or office each word of `search` occurs.
    fn ListStaff(tx: &Tx, search: String, limit: u32) -> Result<Vec<Colleague>> {
        tx.colleagues(&search, limit as usize)
    }

    /// Whether [`CheckStaff`] has been answered.
    fn IsStaffChecked(tx: &Tx) -> Result<bool> {
        tx.is_staff_checked()
    }

    /// The registrar's changes that have failed.
    fn ListStaffFailures(tx: &Tx) -> Result<Vec<Failure>> {
        tx.staff_failures()
    }

    /// What [`ImportStaff`] would do.
    fn CompareStaff(tx: &Tx, sheet: String) -> Result<Import> {
        tx.compare_staff(&sheet)
    }

    /// The registrar's personal invites for these IDs.
    fn GetStaffInvites(tx: &Tx, ids: Vec<String>) -> Result<Vec<Invitation>> {
        tx.staff_invites(&ids)
    }
);

commands!(
    /// Has what the network holds of the staff fetched. Wait for [`IsStaffChecked`] before comparing or importing.
    fn CheckStaff(tx: &Tx) -> Result<()> {
        tx.check_staff()
    }

    /// Makes this home the registrar of the people in a spreadsheet's text. If it lacks many, `revoking` must say how many.
    fn ImportStaff(tx: &Tx, sheet: String, revoking: Option<usize>) -> Result<Import> {
        tx.import_staff(&sheet, revoking)
    }

    /// Ends a person's mailbox, groups and name.
    fn RevokeStaff(tx: &Tx, id: String) -> Result<Colleague> {
        tx.revoke_staff(&id)
    }

    /// Undoes that.
    fn ReinstateStaff(tx: &Tx, id: String) -> Result<Colleague> {
        tx.reinstate_staff(&id)
    }

    /// Revokes a person's address for good, and has [`GetStaffInvites`] give an invite for their successor.
    fn ReplaceStaff(tx: &Tx, id: String) -> Result<Colleague> {
        tx.replace_staff(&id)
    }

    /// Has the worker's lock fetched. See [`Standing::lock_open`].
    fn CheckLock(tx: &Tx) -> Result<()> {
        tx.check_lock()
    }

    /// See [`Standing::phrase_pinned`].
    fn PinPhrase(tx: &Tx) -> Result<()> {
        tx.pin_phrase()
    }

    /// Signs out every other device. With the recovery `phrase`, which is not kept, that overrules any of them.
    fn SignOutOthers(tx: &Tx, phrase: Option<String>) -> Result<()> {
        let account = phrase.as_deref().map(Account::from_phrase).transpose();
        tx.sign_out_others(account.map_err(|error| InputError::Unreadable(error.to_string()))?.as_ref())
    }
);
