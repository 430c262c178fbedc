//! Tagged fields that a letter, request, reply, report or map may carry, so that a new field needs no new format.

use std::{collections::BTreeMap, marker::PhantomData};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::codec::{self, DecodeError};

/// The tag of one extra, whose value is a `V`. Each format numbers its own.
pub struct Extra<V>(u8, PhantomData<V>);

impl<V> Extra<V> {
    /// The extra with `tag`, whose type then never changes.
    pub const fn new(tag: u8) -> Self {
        Self(tag, PhantomData)
    }
}

/// Values by tag. A reader keeps those that it does not know, so that signatures hold. A zero byte decodes as none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extras(BTreeMap<u8, Vec<u8>>);

impl Extras {
    /// One value, unless it is absent or malformed.
    pub fn get<V: DeserializeOwned>(&self, extra: Extra<V>) -> Option<V> {
        codec::decode(self.0.get(&extra.0)?).ok()
    }

    /// Sets one value.
    pub fn set<V: Serialize>(&mut self, extra: Extra<V>, value: &V) {
        self.0.insert(extra.0, codec::encode(value));
    }

    /// These, and one more.
    pub fn with<V: Serialize>(mut self, extra: Extra<V>, value: &V) -> Self {
        self.set(extra, value);
        self
    }

    /// These, less one.
    pub fn without<V>(mut self, extra: Extra<V>) -> Self {
        self.0.remove(&extra.0);
        self
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Appends them to an encoding, unless there are none. A release that knows of no extras can then still read it.
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        if !self.is_empty() {
            codec::encode_onto(self, bytes);
        }
    }

    /// Decodes a value, and what [`Extras::append_to`] put after it.
    pub fn decode_after<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, Self), DecodeError> {
        match codec::decode_prefix(bytes)? {
            (value, []) => Ok((value, Self::default())),
            (value, rest) => Ok((value, codec::decode(rest)?)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COUNT: Extra<u64> = Extra::new(1);
    const NAME: Extra<String> = Extra::new(9);

    #[test]
    fn extras_follow_a_value_and_cost_nothing_when_there_are_none() {
        for extras in [Extras::default(), Extras::default().with(NAME, &"x".into()).with(COUNT, &300)] {
            let mut bytes = codec::encode(&7u32);
            extras.append_to(&mut bytes);
            assert_eq!(bytes.len() == 1, extras.is_empty());
            let (value, read) = Extras::decode_after::<u32>(&bytes).unwrap();
            assert_eq!((value, read.get(COUNT)), (7, (!extras.is_empty()).then_some(300)));
            assert_eq!(read, extras);
        }
        assert_eq!(Extras::decode_after::<u32>(&[7, 1, 1]), Err(DecodeError::Malformed));
    }
}
