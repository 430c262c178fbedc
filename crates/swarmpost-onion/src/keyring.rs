//! A node's onion keys: storing, using, rotating and erasing them.

use std::{io, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use rand::{CryptoRng, RngExt};
use swarmpost_base::limits::ONION_KEY_PERIOD;
use swarmpost_base::{Moment, codec, hpke::OpeningKey};
use swarmpost_disk::Disk;
use swarmpost_map::OnionKey;
use zeroize::Zeroizing;

use crate::PeelError;
use crate::layer::{Cipher, Layer, TAG_BYTES, header_name};
use crate::replay::ReplayRecord;

const VERSION: u8 = 1;
const KEYS_FILE: &str = "onion-keys";
const AGE_FILE: &str = "onion-key-age";
const AGE_WRITE_INTERVAL: Duration = Duration::from_hours(1);
/// Past this a key is replaced early, which caps its replay record at 200 MB of memory.
const ONIONS_PER_KEY_MAX: u64 = 60_000_000;

/// The newest onion key and the one before it.
///
/// A key is the newest for one period and is kept for one more, so a map that is up to a period old still works.
/// Age is time spent running: no wall clock, however wrong, can erase a key early.
pub struct Keyring {
    disk: Arc<dyn Disk>,
    /// Oldest first.
    keys: Vec<Key>,
    age: Duration,
    aged_at: Option<Moment>,
}

struct Key {
    secret: Zeroizing<[u8; 32]>,
    opening: OpeningKey,
    public: OnionKey,
    seen: ReplayRecord,
}

impl Key {
    fn new(serial: u8, secret: [u8; 32], seen: ReplayRecord) -> Self {
        let opening = OpeningKey::from_secret(secret);
        Self {
            public: OnionKey { serial, key: opening.public() },
            secret: Zeroizing::new(secret),
            opening,
            seen,
        }
    }
}

impl Keyring {
    /// Loads the keys from `disk`, or makes a first one if there are none that can be read. Blocks.
    pub fn open(disk: Arc<dyn Disk>, random: &mut impl CryptoRng) -> io::Result<Self> {
        let bytes = Zeroizing::new(disk.read(KEYS_FILE)?.unwrap_or_default());
        let stored: Vec<(u8, [u8; 32])> = codec::decode_versioned(VERSION, &bytes).unwrap_or_default();
        let keys = stored
            .into_iter()
            .map(|(serial, secret)| {
                Ok(Key::new(serial, secret, ReplayRecord::open(&*disk, &replay_path(serial))?))
            })
            .collect::<io::Result<_>>()?;
        // Starting at a random age staggers the fleet's rotations.
        let age = disk.read(AGE_FILE)?.and_then(|bytes| codec::decode_versioned(VERSION, &bytes).ok());
        let age = age.unwrap_or_else(|| ONION_KEY_PERIOD.mul_f64(random.random_range(0.0..0.99)));
        let mut keyring = Self { disk, keys, age: age.min(ONION_KEY_PERIOD), aged_at: None };
        if keyring.keys.is_empty() {
            keyring.add_key(random.random(), random)?;
            keyring.write_age();
        }
        Ok(keyring)
    }

    /// The key to publish. The map needs no other.
    pub fn newest(&self) -> OnionKey {
        self.keys.last().expect("a keyring is never empty").public
    }

    /// Records the onions peeled so far, and rotates when it is time and `published`, the map's key, is the newest.
    ///
    /// Call it after each batch of events, and no later than the moment returned.
    pub fn maintain(
        &mut self,
        now: Moment,
        published: Option<OnionKey>,
        random: &mut impl CryptoRng,
    ) -> Moment {
        self.keys.iter_mut().for_each(|key| key.seen.write_out());
        let aged_at = *self.aged_at.get_or_insert(now);
        if now - aged_at < AGE_WRITE_INTERVAL {
            return aged_at + AGE_WRITE_INTERVAL;
        }
        self.age += now - aged_at;
        self.aged_at = Some(now);
        let worn = self.keys.iter().any(|key| key.seen.count() > ONIONS_PER_KEY_MAX);
        if (worn || self.age >= ONION_KEY_PERIOD) && published == Some(self.newest()) {
            match self.add_key(self.newest().serial.wrapping_add(1), random) {
                Ok(()) => self.age = Duration::ZERO,
                Err(error) => tracing::warn!(%error, "could not store a new onion key; keeping the old ones"),
            }
        }
        self.write_age();
        now + AGE_WRITE_INTERVAL
    }

    /// Opens a header and its payload. Returns the layer, the rest of the header, and the inner payload.
    pub(crate) fn peel(
        &mut self,
        info: &[u8],
        header: &[u8],
        payload: Bytes,
    ) -> Result<(Layer, Vec<u8>, Bytes), PeelError> {
        let name = header_name(header).ok_or(PeelError::Unreadable)?;
        let key =
            self.keys.iter_mut().find(|key| key.public.serial == header[0]).ok_or(PeelError::Unreadable)?;
        if key.seen.contains(&name) {
            return Err(PeelError::Replayed);
        }
        let plaintext =
            Zeroizing::new(key.opening.open(info, &header[1..]).map_err(|_| PeelError::Unreadable)?);
        let (seed, rest) = plaintext.split_first_chunk().ok_or(PeelError::Unreadable)?;
        let mut payload = BytesMut::from(payload);
        Cipher::for_payload(seed).open(&mut payload).ok_or(PeelError::Unreadable)?;
        payload.truncate(payload.len() - TAG_BYTES);
        key.seen.insert(&name);
        Ok((Layer { seed: Zeroizing::new(*seed), name }, rest.to_vec(), payload.freeze()))
    }

    /// Stores a new key beside the newest, and only then forgets the one before.
    fn add_key(&mut self, serial: u8, random: &mut impl CryptoRng) -> io::Result<()> {
        let key = Key::new(serial, random.random(), ReplayRecord::create(&*self.disk, &replay_path(serial))?);
        let kept: Vec<_> =
            self.keys.last().into_iter().chain([&key]).map(|key| (key.public.serial, &*key.secret)).collect();
        self.disk.replace(KEYS_FILE, &Zeroizing::new(codec::encode_versioned(VERSION, &kept)))?;
        for erased in self.keys.drain(..self.keys.len().saturating_sub(1)) {
            // A leftover record wastes only space, and is replaced when its serial comes round again.
            let _ = self.disk.remove(&replay_path(erased.public.serial));
        }
        self.keys.push(key);
        Ok(())
    }

    /// Unsynced and unchecked: a lost age only shifts the next rotation.
    fn write_age(&self) {
        let _ = self
            .disk
            .create(AGE_FILE)
            .and_then(|file| file.write_at(&codec::encode_versioned(VERSION, &self.age), 0));
    }
}

fn replay_path(serial: u8) -> String {
    format!("onion-replays-{serial}")
}
