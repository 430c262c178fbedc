//! The middle's side: peeling its layer, and adding one to each reply.

use bytes::Bytes;
use rand::CryptoRng;
use swarmpost_base::{NodeId, padding::padded_len};

use crate::layer::{Layer, LayerSealer, MIDDLE_INFO, reply_overhead};
#[cfg(feature = "keyring")]
use crate::{Keyring, PeelError};

/// The first plaintext byte of a frame that the member wrote. Other values are a receipt or a [`MiddleFailure`].
pub(crate) const FROM_MEMBER: u8 = 0;
pub(crate) const RECEIPT: u8 = 6;
/// The byte after a failure's map version, if the whole swarm is out.
pub(crate) const SWARM_OUT: u8 = 1;

/// What the middle adds to a member's frame.
pub(crate) const fn middle_overhead(first: bool) -> usize {
    1 + reply_overhead(first)
}

/// An onion without its middle layer.
pub struct Peeled {
    /// The next hop. The relay must check that it is a storage node.
    pub member: NodeId,
    /// Sealed to that node.
    pub header: Bytes,
    /// The request, under the member's layer.
    pub payload: Bytes,
    /// For the replies.
    pub circuit: MiddleCircuit,
}

#[cfg(feature = "keyring")]
impl Keyring {
    /// Peels the middle's layer.
    pub fn peel_middle(
        &mut self,
        header: &[u8],
        payload: Bytes,
        random: &mut impl CryptoRng,
    ) -> Result<Peeled, PeelError> {
        let (layer, rest, payload) = self.peel(MIDDLE_INFO, header, payload)?;
        let (member, inner) = rest.split_first_chunk().ok_or(PeelError::Unreadable)?;
        Ok(Peeled {
            member: NodeId(u32::from_le_bytes(*member)),
            header: Bytes::copy_from_slice(inner),
            payload,
            circuit: MiddleCircuit { sealer: LayerSealer::new(&layer, random), unanswered: Some(layer) },
        })
    }
}

/// The middle's end of one reply stream.
pub struct MiddleCircuit {
    sealer: LayerSealer,
    /// Kept until the first frame, in case that is a receipt.
    unanswered: Option<Layer>,
}

impl MiddleCircuit {
    /// Adds the middle's layer to a member's frame.
    pub fn wrap(&mut self, frame: &[u8]) -> Bytes {
        self.unanswered = None;
        self.sealer
            .seal([&[FROM_MEMBER], frame], frame.len() + middle_overhead(self.sealer.is_first()))
            .into()
    }

    /// The middle's end of this stream's branch, unless it has had one.
    pub fn branch(&mut self) -> Option<Self> {
        self.unanswered = None;
        Some(Self { sealer: self.sealer.branch()?, unanswered: None })
    }

    /// A frame that tells the worker to wait, unless something has been said already. To the guard it looks like the empty
    /// page that opens a subscription. The stream then starts afresh, so that the member's frames keep their padded lengths.
    pub fn receipt(&mut self, random: &mut impl CryptoRng) -> Option<Bytes> {
        let next = LayerSealer::new(&self.unanswered.take()?, random);
        Some(std::mem::replace(&mut self.sealer, next).seal([&[RECEIPT], &[]], padded_len(0)).into())
    }

    /// A last frame that tells the worker what went wrong, and the middle's map version. To the guard it looks like an acknowledgment.
    pub fn fail(self, failure: MiddleFailure, map_version: u64) -> Bytes {
        self.end(failure, &map_version.to_le_bytes())
    }

    /// [`MiddleFailure::Unreachable`], and that the middle reaches no member of that swarm which has a quorum.
    /// It tells the guards when that ends.
    pub fn fail_for_swarm(self, map_version: u64) -> Bytes {
        self.end(MiddleFailure::Unreachable, &[&map_version.to_le_bytes()[..], &[SWARM_OUT]].concat())
    }

    fn end(mut self, failure: MiddleFailure, news: &[u8]) -> Bytes {
        self.sealer.seal([&[failure as u8], news], padded_len(0)).into()
    }
}

/// What a middle can report of the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MiddleFailure {
    /// The member is down or not in the middle's map. The request went no further.
    #[error("the swarm member is unreachable")]
    Unreachable = 1,
    /// The request was passed on, and then the member failed or fell silent.
    #[error("the swarm member was lost")]
    Lost = 2,
    /// The member could not open the onion, or dropped the circuit.
    #[error("the swarm member reset the circuit")]
    Reset = 3,
    /// The middle is at its limit. The request went no further.
    #[error("the middle relay is busy")]
    Busy = 4,
    /// The member dropped the onion unopened, for want of room or time.
    #[error("the swarm member is busy")]
    MemberBusy = 5,
}

impl MiddleFailure {
    pub(crate) fn from_kind(kind: u8) -> Option<Self> {
        [Self::Unreachable, Self::Lost, Self::Reset, Self::Busy, Self::MemberBusy]
            .into_iter()
            .find(|&failure| failure as u8 == kind)
    }
}
