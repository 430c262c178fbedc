//! A follower's request to be told when something beyond its guard comes back.
//!
//! It is an onion with no route, which the guard ends at the next such change anywhere in the network. So it names no
//! destination, and a follower need not ask every few seconds for as long as an outage lasts.

use swarmpost_wire::link::{Down, LinkId, Onion, StreamId};

use crate::Output;

/// That of the present read link.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Watch {
    #[default]
    Closed,
    Asked(StreamId),
    Kept(StreamId),
    /// The guard did not take it.
    Refused,
}

impl Watch {
    pub(crate) fn is_kept(self) -> bool {
        matches!(self, Self::Kept(_))
    }

    pub(crate) fn has(self, stream: StreamId) -> bool {
        matches!(self, Self::Asked(own) | Self::Kept(own) if own == stream)
    }

    /// Opens or closes it.
    pub(crate) fn want(&mut self, is_wanted: bool, link: LinkId, streams_made: &mut u64) -> Option<Output> {
        match *self {
            Self::Closed if is_wanted => {
                *streams_made += 1;
                let stream = StreamId(*streams_made);
                *self = Self::Asked(stream);
                Some(Output::Open { link, stream, onion: Onion::watch() })
            }
            Self::Asked(stream) | Self::Kept(stream) if !is_wanted => {
                *self = Self::Closed;
                Some(Output::Cancel { link, stream })
            }
            _ => None,
        }
    }

    /// Hears a frame of its own stream. Returns whether something has changed.
    pub(crate) fn hear(&mut self, stream: StreamId, down: &Down) -> bool {
        let was_kept = self.is_kept();
        *self = match down {
            Down::Taken { .. } => Self::Kept(stream),
            _ if was_kept => Self::Closed,
            _ => Self::Refused,
        };
        was_kept && !self.is_kept()
    }
}
