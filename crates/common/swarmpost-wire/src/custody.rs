//! What lets a sender notice that saved mail has been lost, and prove it. Also what tells a reader new mail from that which
//! outlived a loss. All of it travels as extras.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, Extras, codec};
use swarmpost_map::{EpochName, Epochs, SavedAt};

/// In a request. Only then does the reply have extras.
pub const CHECKED: Extra<Checked> = Extra::new(0);
/// In a request: the stub of mail that has been lost.
pub const LOST: Extra<Stub> = Extra::new(1);
/// In a fetch: the latest epoch that the reader knows. Only then do pages have extras.
pub const READS_IN: Extra<EpochName> = Extra::new(2);
/// In a fetch: [`Epochs::names`] as they were when the reader showed mail that may since have been lost.
pub const SHOWN_IN: Extra<Vec<EpochName>> = Extra::new(3);
/// In a send, a post or a probe: its mail was saved before, and has been lost.
pub const AGAIN: Extra<()> = Extra::new(4);
/// In a probe: zeros that give it the size of a send. No node reads them.
pub const FILLER: Extra<Bytes> = Extra::new(15);

/// In a reply: for all that it calls saved.
pub const STUB: Extra<Stub> = Extra::new(0);
/// In a reply: the shard's epochs, if the request did not name the latest.
pub const EPOCHS: Extra<Epochs> = Extra::new(1);
/// With a stub: the log index through which the shard's mail has expired.
pub const EXPIRED: Extra<u64> = Extra::new(4);

/// With a page, and for all later ones: the shard's [`Epochs::names`], if the fetch did not name the latest.
pub const EPOCH_NAMES: Extra<Vec<EpochName>> = Extra::new(2);
/// Likewise: the number of the stream's first item that was stored after the epochs in [`SHOWN_IN`].
pub const FIRST_NEW: Extra<u64> = Extra::new(3);

/// How far a sender has followed a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    /// The latest epoch that it knows.
    pub epoch: EpochName,
    /// Whether to refuse the request in any other, so that lost mail can go ahead of it.
    pub is_required: bool,
}

/// What goes with heads. A shard in another epoch stores none, so they cannot pass mail that it has lost.
///
/// A first message requires that too, or the swarm could tell strangers from regular writers.
pub fn requiring(epoch: EpochName) -> Extras {
    Extras::default().with(CHECKED, &Checked { epoch, is_required: true })
}

/// A leader's word on where it saved some mail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    /// For [`Epochs::has_lost`].
    pub saved: SavedAt,
    mac: [u8; 8],
}

impl Stub {
    /// Makes one with a `key` that only the shard's members have.
    pub fn new(key: &[u8; 32], saved: SavedAt) -> Self {
        let mac = blake3::keyed_hash(&blake3::derive_key("swarmpost 5 stub", key), &codec::encode(&saved));
        Self { saved, mac: *mac.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }

    /// Whether it was made with `key`.
    pub fn is_made_with(&self, key: &[u8; 32]) -> bool {
        // Hashes are compared in constant time.
        blake3::hash(&self.mac) == blake3::hash(&Self::new(key, self.saved).mac)
    }
}
