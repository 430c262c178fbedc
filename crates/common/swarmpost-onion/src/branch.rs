//! The worker's side of a branch, whose frames come in the order in which they are claimed.

use std::collections::BTreeMap;

use swarmpost_base::Extras;
use swarmpost_wire::mail::Reply;

use crate::ReadError;
use crate::layer::Cipher;
use crate::member::LAST_FLAG;
use crate::middle::FROM_MEMBER;
use crate::worker::Pending;

/// Turns a branch's sealed frames back into replies.
pub struct BranchReader {
    middle: Cipher,
    member: Cipher,
    /// The first frame that has not come, and what those before it have left.
    in_order: (u16, Pending),
    /// The frames past that one.
    waiting: BTreeMap<u16, Vec<u8>>,
    /// The same for the last run of frames that was read ahead, once a reply has begun in it.
    ahead: Option<(u16, Pending)>,
}

/// What one frame has completed, each with its extras.
#[derive(Default)]
pub struct BranchReplies {
    /// The next in the branch's order. Every reply comes here once.
    pub in_order: Vec<(Reply, Extras)>,
    /// Later ones, which will come again.
    pub ahead: Vec<(Reply, Extras)>,
}

impl BranchReader {
    pub(crate) fn new(middle: Cipher, member: Cipher) -> Self {
        Self { middle, member, in_order: Default::default(), waiting: BTreeMap::new(), ahead: None }
    }

    /// Opens the frame with this number. If it was `picked`, its replies are not left to wait for earlier frames.
    pub fn read(&mut self, number: u16, sealed: &[u8], picked: bool) -> Result<BranchReplies, ReadError> {
        let (first_reply, bytes) = self.open(number, sealed).ok_or(ReadError::Damaged)?;
        let mut replies = BranchReplies::default();
        if picked && number > self.in_order.0 {
            let start = match self.ahead.take().filter(|(next, _)| *next == number) {
                Some((_, pending)) => Some((0, pending)),
                None => (first_reply < bytes.len()).then(|| (first_reply, Pending::default())),
            };
            if let Some((from, mut pending)) = start {
                replies.ahead = pending.add(&bytes[from..])?;
                self.ahead = Some((number.saturating_add(1), pending));
            }
        }
        self.waiting.insert(number, bytes);
        let (next, pending) = &mut self.in_order;
        while let Some(bytes) = self.waiting.remove(next) {
            replies.in_order.extend(pending.add(&bytes)?);
            *next = next.saturating_add(1);
        }
        Ok(replies)
    }

    /// The number is the nonce, so a guard cannot pass one frame off as another.
    fn open(&mut self, number: u16, sealed: &[u8]) -> Option<(usize, Vec<u8>)> {
        (self.middle.count, self.member.count) = (number.into(), number.into());
        let mut frame = sealed.to_vec();
        let [FROM_MEMBER, inner @ ..] = self.middle.open(&mut frame)? else { return None };
        let (&[used_low, used_high, low, high], rest) = self.member.open(inner)?.split_first_chunk()?;
        let bytes = rest.get(..(u16::from_le_bytes([used_low, used_high]) & !LAST_FLAG).into())?;
        Some((u16::from_le_bytes([low, high]).into(), bytes.to_vec()))
    }
}
