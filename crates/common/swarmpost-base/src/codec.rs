//! The one binary encoding, postcard, and the version byte that leads every stored format.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};

/// Why bytes could not be read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Cut short, too long, or not this type.
    #[error("malformed data")]
    Malformed,
    /// Written by another release.
    #[error("format version {found} is not supported; this release reads version {supported}")]
    Version {
        /// The version in the data.
        found: u8,
        /// The version that the caller reads.
        supported: u8,
    },
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(encoded_len(value));
    encode_onto(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_onto<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    if cfg!(target_family = "wasm") {
        return write(value, bytes);
    }
    postcard::to_io(value, bytes).expect("plain data always encodes");
}

/// Encodes `value` at the start of `room`, which must be large enough, and returns that part.
pub fn encode_into<'a, T: Serialize + ?Sized>(value: &T, room: &'a mut [u8]) -> &'a [u8] {
    postcard::to_slice(value, room).expect("the caller has made room")
}

/// The length of `value`'s encoding.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    if cfg!(target_family = "wasm") {
        let mut counter = Counter(0);
        write(value, &mut counter);
        return counter.0;
    }
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("plain data always encodes")
}

/// The web app measures and encodes by the same code, so that it has one serializer for each type and not two.
fn write<T: Serialize + ?Sized>(value: &T, to: &mut dyn Write) {
    postcard::to_io(value, to).expect("plain data always encodes");
}

struct Counter(usize);

impl Write for Counter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(DecodeError::Malformed),
    }
}

/// Decodes a value from the front of `bytes`, and returns what follows it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    postcard::take_from_bytes(bytes).map_err(|_| DecodeError::Malformed)
}

/// Encodes `value` behind a version byte.
pub fn encode_versioned<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    encode(&(version, value))
}

/// Decodes what [`encode_versioned`] wrote with the `supported` version.
pub fn decode_versioned<'a, T: Deserialize<'a>>(supported: u8, bytes: &'a [u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((&found, rest)) if found == supported => decode(rest),
        Some((&found, _)) => Err(DecodeError::Version { found, supported }),
        None => Err(DecodeError::Malformed),
    }
}

/// For `deserialize_with`, on a field that was added at the very end of a stored value. Earlier values get its default.
pub fn or_default<'a, D: serde::Deserializer<'a>, T: Deserialize<'a> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}
