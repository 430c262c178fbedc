//! A worker's side of enrolling: asking with a personal invite, until the book lists them or the registrar says no.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_envelope::Address;
use swarmpost_map::Invite;
use swarmpost_staff::Code;
use swarmpost_store::Setting;

use super::teams::all_staff;
use super::{Colleague, ColleagueState, Notice, Role, Staff, StaffError};
use crate::social::{Access, InputError, Membership};
use crate::{Result, Tx};

const REQUEST: Setting<Request> = Setting::new("request to enrol");
/// A request expires as mail does, and the registrar may be away for longer.
const REPEAT_AFTER: Duration = Duration::from_hours(3 * 24);

#[derive(Serialize, Deserialize)]
struct Request {
    code: Code,
    sent_at: WallTime,
    rebuff: Option<Rebuff>,
}

/// Why the registrar has turned a request down. New variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Rebuff {
    /// The first use wins.
    #[error("another device has used that invite. If it was not yours, tell the registrar now")]
    Used,
    /// The row is revoked, or has a later invite.
    #[error("that invite has been revoked or replaced; ask the registrar for a new one")]
    Withdrawn,
    /// The address has a row already, or has been revoked, or cannot be.
    #[error("this address cannot take that invite; use `swarmpost init` with another --home")]
    Address,
}

/// Where this device stands with an organisation. The field names are its JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "state")]
pub enum Enrolment {
    /// It has none.
    None,
    /// It is the registrar.
    Registrar,
    /// The registrar has yet to answer.
    Waiting,
    /// It has said no.
    Rebuffed {
        /// Why.
        why: Rebuff,
        /// The same in words.
        reason: String,
    },
    /// The book lists the worker.
    Enrolled {
        /// As it does.
        you: Colleague,
    },
    /// It no longer does.
    Revoked,
}

impl Tx<'_> {
    /// Asks to enrol, if `invite` is a personal one. Its organisation can revoke this address from then on.
    pub fn enrol(&self, invite: &Invite) -> Result<()> {
        let Some(code) = Code::of(invite) else { return Ok(()) };
        if self.staff().is_registrar()? {
            return Err(InputError::from(StaffError::OtherOrganisation).into());
        }
        if self.groups().is_list_unread()? || self.staff().is_role_unread()? {
            return Err(InputError::from(StaffError::RoleUnread).into());
        }
        let by = code.organisation;
        // A restored registrar may not know yet that it is one.
        if by.registrar == self.identity().address().0 {
            return Err(InputError::from(StaffError::OwnInvite).into());
        }
        self.staff().ask_to_enrol(code).and_then(|()| self.staff().take_role(Role::Worker(by)))
    }

    /// Keeps only the network's part of the invite, so that a personal one is still new to this device.
    pub fn leave_invite_unused(&self) -> Result<()> {
        self.set_invite(&Code::taken_from(&self.invite()?))
    }

    /// Where this device stands.
    pub fn enrolment(&self) -> Result<Enrolment> {
        let staff = self.staff();
        Ok(
            match (
                self.colleague(&self.identity().address())?,
                self.setting(REQUEST)?.and_then(|it| it.rebuff),
            ) {
                _ if staff.organisation()?.is_none() => Enrolment::None,
                _ if staff.is_registrar()? => Enrolment::Registrar,
                _ if self.access()? == Access::Revoked => Enrolment::Revoked,
                (Some(you), _) if you.state == ColleagueState::Enrolled => Enrolment::Enrolled { you },
                (Some(_), _) => Enrolment::Revoked,
                (None, Some(why)) => Enrolment::Rebuffed { why, reason: why.to_string() },
                (None, None) => Enrolment::Waiting,
            },
        )
    }
}

impl Staff<'_> {
    fn ask_to_enrol(self, code: Code) -> Result<()> {
        let (tx, registrar) = (self.0, Address(code.organisation.registrar));
        let lock = tx.locks().employ(code.organisation)?;
        tx.groups().tell(registrar, Notice::Enrol((code.clone(), lock).into()))?;
        tx.set_setting(REQUEST, &Request { code, sent_at: tx.wall(), rebuff: None })
    }

    pub(super) fn ask_again_to_enrol(self) -> Result<()> {
        let tx = self.0;
        let is_due = |request: &Request| {
            u128::from(request.sent_at.0.abs_diff(tx.wall().0)) > REPEAT_AFTER.as_millis()
        };
        match tx.setting(REQUEST)?.filter(is_due) {
            Some(request) if self.is_unknown_to_registrar()? => {
                tx.unless_rejected(|| self.ask_to_enrol(request.code)).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Has that request go again without waiting for its time.
    pub(super) fn hurry_request(self) -> Result<()> {
        let request = self.0.setting(REQUEST)?.map(|it| Request { sent_at: WallTime::default(), ..it });
        request.map_or(Ok(()), |request| self.0.set_setting(REQUEST, &request))
    }

    /// After a loss the registrar may have forgotten a worker, and could not revoke them.
    fn is_unknown_to_registrar(self) -> Result<bool> {
        let (tx, Some(by)) = (self.0, self.organisation()?) else { return Ok(false) };
        Ok(match tx.enrolment()? {
            Enrolment::Waiting => true,
            Enrolment::Enrolled { .. } if tx.access()? == Access::SignedIn => {
                tx.membership(&all_staff(&by))? == Some(Membership::Removed)
                    || !self.may_book_lack()? && self.unlisted()?.contains(&tx.identity().address())
            }
            _ => false,
        })
    }

    pub(super) fn hear_rebuff(self, from: Address, id: &str, generation: u32, why: Rebuff) -> Result<()> {
        let is_answer = |Request { code, .. }: &Request| {
            (code.organisation.registrar, code.id.as_str(), code.generation) == (from.0, id, generation)
        };
        let request = self.0.setting(REQUEST)?.filter(is_answer);
        request
            .map_or(Ok(()), |request| self.0.set_setting(REQUEST, &Request { rebuff: Some(why), ..request }))
    }
}
