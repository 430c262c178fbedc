//! The keys of one hop's layer, and the ciphers made from them.

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use swarmpost_base::crypto::{self, Nonce};
use swarmpost_base::hpke::ENCAPSULATED_BYTES;
use zeroize::{Zeroize, Zeroizing};

pub const MIDDLE_INFO: &[u8] = b"swarmpost onion 1 middle";
pub const MEMBER_INFO: &[u8] = b"swarmpost onion 1 member";
pub const OWNER_PURPOSE: &str = "swarmpost onion 1 owner";

pub const TAG_BYTES: usize = crypto::TAG_BYTES;
const SALT_BYTES: usize = 16;

/// A layer's secret, which a header carries to its hop. All routes of one onion share it, and so share the payload.
pub type Seed = [u8; 16];

/// Names one header: the hash of its one-use HPKE key.
pub type HeaderName = [u8; 16];

/// `header` is a key's serial and then an HPKE message.
pub fn header_name(header: &[u8]) -> Option<HeaderName> {
    let encapsulated = header.get(1..1 + ENCAPSULATED_BYTES)?;
    blake3::hash(encapsulated).as_bytes().first_chunk().copied()
}

/// AES-GCM under one key, with the count of messages as the nonce.
pub struct Cipher {
    key: crypto::Cipher,
    /// What a branch's key is made from.
    secret: Zeroizing<[u8; 32]>,
    pub count: u64,
}

impl Cipher {
    /// The cipher for a request's payload, which is the only message under its key.
    pub fn for_payload(seed: &Seed) -> Self {
        Self::derive("swarmpost onion 1 payload", seed)
    }

    /// The cipher for the chunks of a read that is collected.
    pub fn for_collected(seed: &Seed) -> Self {
        Self::derive("swarmpost onion 1 collected", seed)
    }

    fn derive(purpose: &str, material: &[u8]) -> Self {
        let secret = Zeroizing::new(blake3::derive_key(purpose, material));
        Self { key: crypto::Cipher::aes_256_gcm(&secret), secret, count: 0 }
    }

    fn branch(&self) -> Self {
        Self::derive("swarmpost onion 1 branch", &*self.secret)
    }

    /// Encrypts `buffer[from..]` and appends the tag.
    pub fn seal(&mut self, buffer: &mut Vec<u8>, from: usize) {
        let nonce = self.next_nonce();
        self.key.seal_in_place(nonce, &[], buffer, from);
    }

    /// Decrypts in place and returns the plaintext.
    pub fn open<'a>(&mut self, sealed: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let nonce = self.next_nonce();
        self.key.open_in_place(nonce, &[], sealed)
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.count.to_be_bytes());
        self.count += 1;
        nonce
    }
}

/// What both ends know of one hop on one route.
#[derive(Clone)]
pub struct Layer {
    pub seed: Zeroizing<Seed>,
    pub name: HeaderName,
}

impl Layer {
    pub fn reply_key(&self) -> ReplyKey {
        let material = Zeroizing::new([&self.seed[..], &self.name].concat());
        ReplyKey(blake3::derive_key("swarmpost onion 1 route", &material))
    }
}

/// Opens one hop's replies on one route, and says nothing of the other routes'.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplyKey([u8; 32]);

impl ReplyKey {
    fn cipher(&self, salt: &[u8]) -> Cipher {
        Cipher::derive("swarmpost onion 1 reply", &Zeroizing::new([&self.0[..], salt].concat()))
    }
}

impl Drop for ReplyKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

/// What a layer adds to a reply frame.
pub const fn reply_overhead(first: bool) -> usize {
    TAG_BYTES + if first { SALT_BYTES } else { 0 }
}

/// A hop's end of the reply stream.
pub struct LayerSealer {
    cipher: Cipher,
    // The hop's own randomness goes into the key, so even a replay that it has forgotten repeats no key and nonce.
    // A branch has none of its own, so that any of its frames can be opened first.
    salt: Option<[u8; SALT_BYTES]>,
    may_branch: bool,
}

impl LayerSealer {
    pub fn new(layer: &Layer, random: &mut impl CryptoRng) -> Self {
        let salt: [u8; SALT_BYTES] = random.random();
        Self { cipher: layer.reply_key().cipher(&salt), salt: Some(salt), may_branch: true }
    }

    /// That of the stream's branch. There is only one, or its nonces would repeat.
    pub fn branch(&mut self) -> Option<Self> {
        std::mem::take(&mut self.may_branch).then(|| Self {
            cipher: self.cipher.branch(),
            salt: None,
            may_branch: false,
        })
    }

    /// Whether the next frame begins with the salt.
    pub fn is_first(&self) -> bool {
        self.salt.is_some()
    }

    /// Seals `pieces`, followed by zeros, into a frame of `frame_len` bytes.
    pub fn seal<const N: usize>(&mut self, pieces: [&[u8]; N], frame_len: usize) -> Vec<u8> {
        let mut frame = Vec::with_capacity(frame_len);
        frame.extend(self.salt.take().into_iter().flatten());
        let from = frame.len();
        pieces.iter().for_each(|piece| frame.extend_from_slice(piece));
        assert!(frame.len() + TAG_BYTES <= frame_len);
        frame.resize(frame_len - TAG_BYTES, 0);
        self.cipher.seal(&mut frame, from);
        frame
    }
}

/// The worker's end of one hop's reply stream.
pub struct LayerOpener {
    key: ReplyKey,
    cipher: Option<Cipher>,
}

impl LayerOpener {
    pub fn new(key: ReplyKey) -> Self {
        Self { key, cipher: None }
    }

    /// The cipher of the stream's branch, once the salt has come.
    pub fn branch(&self) -> Option<Cipher> {
        self.cipher.as_ref().map(Cipher::branch)
    }

    /// Expects a salt again.
    pub fn restart(&mut self) {
        self.cipher = None;
    }

    pub fn open<'a>(&mut self, frame: &'a mut [u8]) -> Option<&'a mut [u8]> {
        match &mut self.cipher {
            Some(cipher) => cipher.open(frame),
            None => {
                let (salt, sealed) = frame.split_at_mut_checked(SALT_BYTES)?;
                self.cipher.insert(self.key.cipher(salt)).open(sealed)
            }
        }
    }
}
