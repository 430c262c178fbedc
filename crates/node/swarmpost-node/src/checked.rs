//! Small records behind a version and a checksum, so that damage is never taken for what they say.

use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmpost_base::codec::{self, DecodeError};

const VERSION: u8 = 1;

pub fn encode(record: &impl Serialize) -> Vec<u8> {
    let body = codec::encode_versioned(VERSION, record);
    [&body[..], blake3::hash(&body).as_bytes()].concat()
}

/// `None` if the record is damaged. An error means that it is whole, and from a later release.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<Result<T, DecodeError>> {
    let (body, sum) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    (blake3::hash(body) == *sum).then(|| codec::decode_versioned(VERSION, body))
}
