//! The one gate between a request and a mailbox, whether it came in an onion or from another member.

use std::ops::Deref;

use swarmpost_onion::UncheckedRequest;
use swarmpost_wire::mail::{Refusal, Request};

/// A request that is within the limits, and signed by whoever may make it.
#[derive(Clone, Copy)]
pub struct CheckedRequest<'a>(&'a Request);

impl<'a> CheckedRequest<'a> {
    pub fn new(unchecked: &'a UncheckedRequest) -> Result<Self, Refusal> {
        let request = &unchecked.request;
        request.check()?;
        if request.op.is_owner_only() && !unchecked.is_signed_by(&request.mailbox.0) {
            return Err(Refusal::NotOwner);
        }
        Ok(Self(request))
    }
}

impl Deref for CheckedRequest<'_> {
    type Target = Request;

    fn deref(&self) -> &Request {
        self.0
    }
}
