//! What crosses an owner's socket: frames of CBOR, each behind its length.
//!
//! A caller sends a nonce, gets a [`Greeting`], and sends a proof and its [`Purpose`]. So far the exchange must stay as it is
//! in every release, so that a later one can take a home over.

use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::codec;
use swarmpost_core::{Call, feed::Mark};

use super::{Route, Wish};
use crate::home::KeyHash;
use crate::{Home, Identity};

/// For an end that has yet to show that it holds the key.
pub(super) const STRANGER_BYTES_MAX: u32 = 4096;

pub(super) type Nonce = [u8; 16];
pub(super) type Proof = [u8; 32];

#[derive(Serialize, Deserialize)]
pub(super) struct Greeting {
    pub proof: Proof,
    pub nonce: Nonce,
    pub release: [u32; 3],
}

pub(super) fn release() -> [u32; 3] {
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")]
        .map(|number| number.parse().expect("Cargo has checked the version"))
}

#[derive(Serialize, Deserialize)]
pub(super) enum Purpose {
    /// A detached owner ends.
    TakeOver,
    /// An empty frame follows each change, once the last one has been answered with another.
    Watch,
    /// An empty frame lets the caller in, and [`Order`]s follow.
    Call { route: Route, wish: Wish, has_started_it: bool },
}

/// Each but the first is answered with a `Result<Value>`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    Printed(Mark),
    Call(Call),
    Wish(Wish),
    Ping,
    TakeTurn,
    EndTurn,
    /// The last caller is answered only once the store is closed.
    Leave,
    /// What the key file with this hash holds. It may have gained or lost the phrase since the owner started.
    RenewIdentity(Box<Identity>, Option<KeyHash>),
}

impl Order {
    pub(crate) fn renewing(home: &Home) -> Self {
        Self::RenewIdentity(home.identity().clone().into(), home.key_hash())
    }
}

/// What only a holder of the home's key knows, and so of its passphrase. It differs for a copy of the home.
#[derive(Clone, Copy)]
pub(super) struct Secret([u8; 32]);

#[derive(Clone, Copy, Serialize)]
pub(super) enum Side {
    Owner,
    Caller,
}

impl Secret {
    pub(super) fn of(home: &Home) -> Self {
        let lock = swarmpost_system::id_of(&home.path().join(crate::home::OWNER_FILE));
        Self(blake3::derive_key(
            "swarmpost 1 owner",
            &codec::encode(&(home.identity().store_key().bytes(), lock)),
        ))
    }

    pub(super) fn prove(self, side: Side, nonce: Nonce) -> Proof {
        blake3::keyed_hash(&self.0, &codec::encode(&(side, nonce))).into()
    }

    pub(super) fn check(self, side: Side, nonce: Nonce, proof: Proof) -> io::Result<()> {
        // A hash is compared in constant time.
        let is_right = blake3::Hash::from(self.prove(side, nonce)) == proof;
        if is_right { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }
}

pub(super) fn send(to: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut frame = vec![0; 4];
    ciborium::into_writer(value, &mut frame).map_err(io::Error::other)?;
    let bytes = u32::try_from(frame.len() - 4).map_err(io::Error::other)?;
    frame[..4].copy_from_slice(&bytes.to_be_bytes());
    to.write_all(&frame).and_then(|()| to.flush())
}

pub(super) fn receive<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
    receive_within(from, u32::MAX)
}

pub(super) fn receive_within<T: DeserializeOwned>(from: &mut impl Read, bytes_max: u32) -> io::Result<T> {
    let mut bytes = [0; 4];
    from.read_exact(&mut bytes)?;
    let bytes = Some(u32::from_be_bytes(bytes)).filter(|bytes| *bytes <= bytes_max);
    let mut frame = vec![0; bytes.ok_or(io::ErrorKind::InvalidData)? as usize];
    from.read_exact(&mut frame)?;
    ciborium::from_reader(&frame[..]).map_err(io::Error::other)
}
