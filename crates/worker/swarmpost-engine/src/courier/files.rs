//! The two files of a courier: the one that a worker packs, and the one that comes back.
//!
//! Their checksums only tell damage from malice. Nothing in either is believed unless a swarm or the directory has sealed it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::{PAYLOAD_BYTES_MAX, REPLY_FRAME_BYTES_MAX};
use swarmpost_base::{NetworkId, codec};
use swarmpost_mail::courier::{CourierError, FileName, Stage};
use swarmpost_wire::LEVEL;
use swarmpost_wire::courier::{CARRIED_ROUTES_MAX, COLLECTED_BYTES_MAX};
use swarmpost_wire::link::Route;

const PACKED: &[u8] = b"swarmpost packed\n";
const CARRIED: &[u8] = b"swarmpost carried\n";
const VERSION: u8 = 1;
/// Longer than any route's.
const HEADER_BYTES_MAX: usize = 256;
/// More than any worker's file asks for, so that a false one cannot fill a courier's disk.
const REPLIES_BYTES_MAX: u64 = 128 << 20;

/// The search for pieces after damage ends once it has hashed so many times the file's size in vain.
const SEARCH_EFFORT: usize = 8;

/// Neither file is ever larger.
pub const COURIER_FILE_BYTES_MAX: u64 = 512 << 20;

/// Whether `bytes` are, or were, a file that a worker has packed.
pub fn is_packed_file(bytes: &[u8]) -> bool {
    bytes.starts_with(PACKED)
}

/// The same for one that has been carried, even if that stopped at its first bytes.
pub fn is_carried_file(bytes: &[u8]) -> bool {
    bytes.starts_with(CARRIED) || CARRIED.starts_with(bytes)
}

/// What a worker packs.
#[derive(Serialize, Deserialize)]
pub(super) struct PackedFile {
    pub name: FileName,
    /// See [`network_tag`].
    pub network: Option<[u8; 16]>,
    pub onions: Vec<PackedOnion>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PackedOnion {
    pub stage: Stage,
    /// A member that does not send so much has not served it.
    pub reply_bytes: u32,
    pub routes: Vec<Route>,
    pub payload: Bytes,
}

/// The file that comes back is a run of these. It is whole after each, so carrying may stop at any time.
#[derive(Serialize, Deserialize)]
pub(super) enum Piece {
    /// The first, which names the packed file.
    Name(FileName),
    /// The whole of the newest map, signed.
    Map(Bytes),
    Answer {
        onion: u32,
        route: u8,
        frames: Vec<Bytes>,
    },
    /// So many of an onion's routes have brought no whole answer. Another try goes on with the next.
    Spent {
        onion: u32,
        routes: u8,
    },
}

/// The first bytes of a [`Piece::Map`] and of a [`Piece::Answer`].
const MAP_KIND: u8 = 1;
const ANSWER_KIND: u8 = 2;

/// What has come back.
pub(super) struct CarriedFile {
    pub name: FileName,
    pub pieces: Vec<Piece>,
    /// Where the first damage is, or else the file's size.
    pub intact_bytes: usize,
    /// How many of the pieces lie before that.
    pub intact_pieces: usize,
}

/// Lets a courier turn down another network's file. It does not show that two files are of one network.
pub(super) fn network_tag(name: &FileName, network: NetworkId) -> [u8; 16] {
    checksum(&codec::encode(&(name, network)))
}

impl PackedFile {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = [PACKED, &[VERSION, LEVEL]].concat();
        append(&mut bytes, self);
        bytes
    }

    pub fn read(bytes: &[u8]) -> Result<Self, CourierError> {
        let rest = body(bytes, PACKED, (CARRIED, CourierError::Carried))?;
        let Some((Some(file @ Self { .. }), [])) = next(rest) else { return Err(CourierError::Damaged) };
        let is_sound = |onion: &PackedOnion| {
            (1..=CARRIED_ROUTES_MAX).contains(&onion.routes.len())
                && onion.routes.iter().all(|route| route.header.len() <= HEADER_BYTES_MAX)
                && (1..=PAYLOAD_BYTES_MAX).contains(&onion.payload.len())
                && (1..=COLLECTED_BYTES_MAX).contains(&(onion.reply_bytes as usize))
        };
        let asked: u64 = file.onions.iter().map(|onion| u64::from(onion.reply_bytes)).sum();
        (file.onions.iter().all(is_sound) && asked <= REPLIES_BYTES_MAX)
            .then_some(file)
            .ok_or(CourierError::Damaged)
    }
}

impl Piece {
    /// The bytes to append to its file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes =
            if matches!(self, Self::Name(_)) { [CARRIED, &[VERSION, LEVEL]].concat() } else { Vec::new() };
        append(&mut bytes, self);
        bytes
    }
}

impl CarriedFile {
    /// Takes every piece that is intact, since a trip is dear.
    pub fn read(bytes: &[u8]) -> Result<Self, CourierError> {
        let rest = body(bytes, CARRIED, (PACKED, CourierError::NotCarried))?;
        let Some((Some(Piece::Name(name)), mut rest)) = next(rest) else { return Err(CourierError::Damaged) };
        let mut file =
            Self { name, pieces: Vec::new(), intact_bytes: bytes.len() - rest.len(), intact_pieces: 0 };
        // A false file must not have the same bytes hashed over and over.
        let mut effort = bytes.len().saturating_mul(SEARCH_EFFORT);
        while !rest.is_empty() && effort > 0 {
            let is_intact = file.intact_bytes == bytes.len() - rest.len();
            let Some((piece, after)) = (is_intact || may_begin_piece(rest)).then(|| next(rest)).flatten()
            else {
                rest = &rest[1..];
                continue;
            };
            let Some(piece) = piece else {
                // Its length may be what is damaged, so the next piece may begin anywhere.
                (effort, rest) = (effort.saturating_sub(rest.len() - after.len()), &rest[1..]);
                continue;
            };
            if is_intact {
                (file.intact_bytes, file.intact_pieces) = (bytes.len() - after.len(), file.intact_pieces + 1);
            }
            file.pieces.push(piece);
            rest = after;
        }
        Ok(file)
    }
}

/// What follows a file's first line, its version and its level.
fn body<'a>(
    bytes: &'a [u8],
    start: &[u8],
    (other, mix_up): (&[u8], CourierError),
) -> Result<&'a [u8], CourierError> {
    match bytes.strip_prefix(start).map(<[u8]>::split_first_chunk) {
        Some(Some((&[VERSION, LEVEL], rest))) => Ok(rest),
        Some(Some(_)) => Err(CourierError::OtherRelease),
        Some(None) => Err(CourierError::Damaged),
        None if start.starts_with(bytes) => Err(CourierError::Damaged),
        None if bytes.starts_with(other) => Err(mix_up),
        None => Err(CourierError::NotAFile),
    }
}

fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    bytes.extend((codec::encoded_len(value) as u32).to_le_bytes());
    let start = bytes.len();
    codec::encode_onto(value, bytes);
    bytes.extend(checksum(&bytes[start..]));
}

/// The next value unless it is damaged, and what follows it.
fn next<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(Option<T>, &'a [u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (encoded, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    let (sum, rest) = rest.split_first_chunk()?;
    Some(((*sum == checksum(encoded)).then(|| codec::decode(encoded).ok()).flatten(), rest))
}

/// Whether `bytes` begin as a map or an answer does. Hardly any other place in a file does, and a checksum is dear.
fn may_begin_piece(bytes: &[u8]) -> bool {
    let Some((len, rest)) = bytes.split_first_chunk() else { return false };
    let len = u32::from_le_bytes(*len) as usize;
    match rest {
        [MAP_KIND, rest @ ..] => codec::decode_prefix::<u32>(rest)
            .is_ok_and(|(size, after)| len.checked_sub(1 + rest.len() - after.len()) == Some(size as usize)),
        [ANSWER_KIND, rest @ ..] => {
            codec::decode_prefix::<(u32, u8, u16)>(rest).is_ok_and(|((_, route, frames), _)| {
                usize::from(route) < CARRIED_ROUTES_MAX
                    && len <= (usize::from(frames) + 1) * (REPLY_FRAME_BYTES_MAX + 4)
            })
        }
        _ => false,
    }
}

fn checksum(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
