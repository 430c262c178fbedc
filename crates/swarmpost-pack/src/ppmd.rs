//! PPMd, variant I. It predicts text better than zstd, and is some fifty times slower to unpack.

use std::io::{self, Read, Write};

use ppmd_rust::{Ppmd8Decoder, Ppmd8Encoder, RestoreMethod};

use crate::guard::guarded;

/// The coder ends with four bytes, of which a reader can nearly always guess two.
const GUESSED_BYTES: usize = 2;
const GUESS: u8 = 0xff;

/// Every field is part of the format.
#[derive(Clone, Copy)]
pub(crate) struct Model {
    /// How many bytes of context it predicts from.
    pub order: u32,
    pub memory_bytes: u32,
}

/// A model that has first read some material, which both sides have.
///
/// The library cannot copy a model, so each message reads the material again: about 0.1 ms a kilobyte.
pub(crate) struct Primed {
    model: Model,
    material: &'static [u8],
    /// What the coder has written by the material's end. It has no carries, so nothing later changes that.
    start: Vec<u8>,
}

impl Model {
    pub fn primed(self, material: &'static [u8]) -> Primed {
        let start = self.after(material).expect("the model is valid").into_inner();
        Primed { model: self, material, start }
    }

    fn after(self, material: &[u8]) -> Option<Ppmd8Encoder<Vec<u8>>> {
        let mut encoder =
            Ppmd8Encoder::new(Vec::new(), self.order, self.memory_bytes, RestoreMethod::Restart).ok()?;
        encoder.write_all(material).ok().map(|()| encoder)
    }
}

impl Primed {
    /// The caller must check that the result unpacks, since the guess may be wrong.
    pub fn pack(&self, plain: &[u8]) -> Option<Vec<u8>> {
        let mut encoder = self.model.after(self.material)?;
        encoder.write_all(plain).ok()?;
        let packed = encoder.finish(false).ok()?;
        Some(packed[self.start.len()..packed.len() - GUESSED_BYTES].to_vec())
    }

    /// Unpacks to exactly `bytes`. Nearly any input gives something, so only the sender's signature vouches for it.
    pub fn unpack(&self, packed: &[u8], bytes: usize) -> Option<Vec<u8>> {
        let Model { order, memory_bytes } = self.model;
        let stream = self.start.chain(packed).chain(io::repeat(GUESS).take(GUESSED_BYTES as u64));
        let mut plain = vec![0; self.material.len() + bytes];
        let read = || {
            Ppmd8Decoder::new(stream, order, memory_bytes, RestoreMethod::Restart)
                .ok()?
                .read_exact(&mut plain)
                .ok()
        };
        guarded(read)??;
        Some(plain.split_off(self.material.len()))
    }
}
