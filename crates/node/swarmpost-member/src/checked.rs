//! The one gate between a request and a mailbox, whether it came in an onion or from another member.

use std::ops::Deref;

use swarmpost_base::PublicKey;
use swarmpost_onion::UncheckedRequest;
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Fetch, Op, Refusal, Request, Span};
use swarmpost_wire::record::Known;

/// A request that is within the limits, and signed by whoever may make it.
#[derive(Clone, Copy)]
pub struct CheckedRequest<'a> {
    request: &'a Request,
    signer: Option<PublicKey>,
}

impl<'a> CheckedRequest<'a> {
    /// `held` is the record of the request's mailbox.
    pub fn new(unchecked: &'a UncheckedRequest, held: &Held) -> Result<Self, Refusal> {
        let request = &unchecked.request;
        request.check()?;
        let key = match &request.op {
            Op::Send(_)
            | Op::Probe(_)
            | Op::Find(_)
            | Op::Retired
            | Op::GetRecord(_)
            | Op::GetRecordFrom(..) => None,
            Op::Fetch(_) | Op::Parts(_) => Some(held.reader(&request.mailbox)),
            Op::Lock(offer) => {
                let registrar = offer.employer().map(|by| by.registrar);
                registrar.filter(|key| unchecked.is_signed_by(key)).or(Some(offer.key(&request.mailbox)))
            }
            Op::Drop { .. } => Some(held.admin(&request.mailbox)),
            Op::PostIn { .. } => held.record().and_then(|signed| signed.record.poster),
            Op::PutRecord(put) | Op::PutIn(_, put) | Op::PutRival(_, put) => Some(put.record.record.reader),
        };
        let signer = key.filter(|key| unchecked.is_signed_by(key));
        if request.op.is_owner_only() && signer.is_none() {
            return Err(Refusal::NotOwner);
        }
        Ok(Self { request, signer })
    }

    /// The same for a read whose replies are all sealed to the read key in force. A plain fetch of a group then needs no
    /// signature, since its reader may not have that key yet.
    pub fn to_be_sealed(unchecked: &'a UncheckedRequest, held: &Held) -> Result<Self, Refusal> {
        let request = &unchecked.request;
        let Op::Fetch(Fetch { follow: false, span: Span::All, .. }) = request.op else {
            return Err(Refusal::Malformed);
        };
        let is_group = !held.is_lock() && held.record().is_some_and(|signed| signed.record.poster.is_some());
        if is_group { Ok(Self { request, signer: None }) } else { Self::new(unchecked, held) }
    }

    /// The key that a post or a put should be signed with, if it is. The record's own rules judge those two, since a
    /// resend is saved, and a stale request is told so, whoever signed. For a lock, see [`swarmpost_wire::dates::Offered`].
    pub fn signer(&self) -> Option<PublicKey> {
        self.signer
    }
}

/// What a request says that its reader knows of the record. Anybody is told the rest, with no signature.
pub fn record_named(op: &Op) -> Option<Known> {
    match op {
        Op::GetRecord(known) | Op::GetRecordFrom(known, _) => Some(*known),
        Op::Fetch(fetch) => fetch.record,
        _ => None,
    }
}

impl Deref for CheckedRequest<'_> {
    type Target = Request;

    fn deref(&self) -> &Request {
        self.request
    }
}
