//! The worker's side: building an onion and reading its replies.

use bytes::{Buf, BytesMut};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::{PAYLOAD_BYTES_MAX, ROUTES_MAX};
use swarmpost_base::padding::padded_len;
use swarmpost_base::{Extras, NodeId, SigningKey, codec};
use swarmpost_map::{Map, OnionKey};
use swarmpost_wire::courier::CARRIED_ROUTES_MAX;
use swarmpost_wire::link::{Onion, Priority, Route};
use swarmpost_wire::mail::{Reply, Request};
use zeroize::Zeroizing;

use crate::layer::{
    Cipher, Layer, LayerOpener, MEMBER_INFO, MIDDLE_INFO, OWNER_PURPOSE, ReplyKey, Seed, TAG_BYTES,
    header_name,
};
use crate::member::{LAST_FLAG, OwnerProof, REPLY_BYTES_MAX, signed_bytes};
use crate::middle::{FROM_MEMBER, RECEIPT, SWARM_OUT};
use crate::{BranchReader, MiddleFailure};

/// A node, and the key to seal its layer to.
#[derive(Clone, Copy, Debug)]
pub struct Hop {
    /// The node.
    pub node: NodeId,
    /// Its onion key.
    pub key: OnionKey,
}

impl Hop {
    /// `None` if the map has no onion key for `node`.
    pub fn from_map(map: &Map, node: NodeId) -> Option<Self> {
        Some(Self { node, key: map.onion_key(node)? })
    }

    fn seal(&self, info: &[u8], seed: &Seed, rest: &[&[u8]]) -> Result<(Vec<u8>, Layer), SealError> {
        let plaintext = Zeroizing::new([seed, &rest.concat()[..]].concat());
        let sealed = self.key.key.seal(info, &plaintext).map_err(|_| SealError::BadKey(self.node))?;
        let header = [&[self.key.serial], &sealed[..]].concat();
        let name = header_name(&header).expect("a sealed header starts with its key");
        Ok((header, Layer { seed: Zeroizing::new(*seed), name }))
    }
}

/// The two hops beyond the guard.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    /// The relay that knows neither end.
    pub middle: Hop,
    /// The storage node.
    pub member: Hop,
}

/// Why a request could not be sealed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// No path, or too many.
    #[error("an onion takes 1 to {ROUTES_MAX} routes")]
    Routes,
    /// The request does not fit.
    #[error("the request is larger than {PAYLOAD_BYTES_MAX} bytes")]
    TooLarge,
    /// The map holds a small-order key.
    #[error("the onion key of {0} is unusable")]
    BadKey(NodeId),
}

/// Wraps `request` for each of `paths`, under fresh keys. `owner` signs it, which owner-only requests need.
pub fn seal(
    request: &Request,
    owner: Option<&SigningKey>,
    paths: &[Path],
    bulk: bool,
    random: &mut impl CryptoRng,
) -> Result<(Onion, ReplyReader), SealError> {
    seal_with(request, &Extras::default(), owner, paths, bulk, random)
}

/// As [`seal`], with extras.
pub fn seal_with(
    request: &Request,
    extras: &Extras,
    owner: Option<&SigningKey>,
    paths: &[Path],
    bulk: bool,
    random: &mut impl CryptoRng,
) -> Result<(Onion, ReplyReader), SealError> {
    if !(1..=ROUTES_MAX).contains(&paths.len()) {
        return Err(SealError::Routes);
    }
    let (onion, keys) = seal_ahead(request, extras, owner, paths, 0, random)?;
    let priority = if bulk { Priority::Part } else { Priority::Newest };
    Ok((Onion { priority, ..onion }, keys.reader()))
}

/// As [`seal_with`], for a courier. It may have more routes, and its payload has at least `least_bytes`.
pub fn seal_ahead(
    request: &Request,
    extras: &Extras,
    owner: Option<&SigningKey>,
    paths: &[Path],
    least_bytes: usize,
    random: &mut impl CryptoRng,
) -> Result<(Onion, ReplyKeys), SealError> {
    if !(1..=CARRIED_ROUTES_MAX).contains(&paths.len()) {
        return Err(SealError::Routes);
    }
    let seeds: Zeroizing<[Seed; 2]> = Zeroizing::new(random.random());
    let [middle_seed, member_seed] = &*seeds;
    let (mut routes, mut layers, mut names) = (Vec::new(), Vec::new(), Vec::new());
    for path in paths {
        let (inner, member) = path.member.seal(MEMBER_INFO, member_seed, &[])?;
        // A fixed width, so that the header's length says nothing about the member.
        let (header, middle) =
            path.middle.seal(MIDDLE_INFO, middle_seed, &[&path.member.node.0.to_le_bytes(), &inner])?;
        routes.push(Route { middle: path.middle.node, header: header.into() });
        names.push(member.name);
        layers.push(Some((middle.reply_key(), member.reply_key())));
    }

    let proof = owner.map(|key| OwnerProof {
        signature: key.sign(OWNER_PURPOSE, &signed_bytes(&names, request)),
        headers: names,
    });
    let content = (swarmpost_wire::VERSION, request, proof);
    let mut tail = Vec::new();
    extras.append_to(&mut tail);
    let len = padded_len(least_bytes.max(codec::encoded_len(&content) + tail.len() + 2 * TAG_BYTES));
    if len > PAYLOAD_BYTES_MAX {
        return Err(SealError::TooLarge);
    }
    let mut payload = Vec::with_capacity(len);
    codec::encode_onto(&content, &mut payload);
    payload.extend(tail);
    payload.resize(len - 2 * TAG_BYTES, 0);
    Cipher::for_payload(member_seed).seal(&mut payload, 0);
    Cipher::for_payload(middle_seed).seal(&mut payload, 0);

    let onion = Onion { priority: Priority::Part, twice: false, routes, payload: payload.into() };
    Ok((onion, ReplyKeys(layers)))
}

/// All that opens one onion's replies, in a form that can be stored: the middle's key and the member's, for each route.
#[derive(Serialize, Deserialize)]
pub struct ReplyKeys(Vec<Option<(ReplyKey, ReplyKey)>>);

impl ReplyKeys {
    /// A reader that has yet to see a frame.
    pub fn reader(&self) -> ReplyReader {
        ReplyReader::new(self.0.clone())
    }

    /// Forgets what opens the replies that came by one route.
    pub fn forget(&mut self, route: u8) {
        self.0.get_mut(usize::from(route)).map(Option::take);
    }

    /// Whether it has forgotten those.
    pub fn has_forgotten(&self, route: u8) -> bool {
        matches!(self.0.get(usize::from(route)), Some(None))
    }
}

/// Turns one onion's sealed frames back into replies. The default has no route, and opens none.
#[derive(Default)]
pub struct ReplyReader {
    layers: Vec<Option<(ReplyKey, ReplyKey)>>,
    // Boxed: ciphers are large, and most readers are still waiting for a first frame.
    chosen: Option<Box<(LayerOpener, LayerOpener)>>,
    pending: Pending,
    ended: bool,
    is_queued: bool,
    is_swarm_out: bool,
    map_version: u64,
    epoch: [u8; 4],
    extras: Extras,
}

/// Why a reply stream is of no more use.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The middle says that the member failed.
    #[error(transparent)]
    Middle(MiddleFailure),
    /// A frame was changed, dropped, repeated or forged.
    #[error("a reply was damaged on the way")]
    Damaged,
}

impl ReplyReader {
    fn new(layers: Vec<Option<(ReplyKey, ReplyKey)>>) -> Self {
        Self { layers, ..Self::default() }
    }

    /// A reader for the same onion without its first `skipped` routes. Ask before the first frame is read.
    pub fn for_routes_after(&self, skipped: usize) -> Self {
        Self::new(self.layers.iter().skip(skipped).cloned().collect())
    }

    /// Opens the next frame, which came by `route`, and returns the replies that it completes.
    pub fn read(&mut self, route: u8, sealed: &[u8]) -> Result<Vec<Reply>, ReadError> {
        let is_first = self.chosen.is_none();
        if is_first {
            let (middle, member) =
                self.layers.get_mut(usize::from(route)).and_then(Option::take).ok_or(ReadError::Damaged)?;
            self.chosen = Some(Box::new((LayerOpener::new(middle), LayerOpener::new(member))));
            self.layers = Vec::new();
        }
        let (middle, member) = &mut **self.chosen.as_mut().expect("set above");
        let mut frame = sealed.to_vec();
        let (&mut kind, inner) =
            middle.open(&mut frame).and_then(<[u8]>::split_first_mut).ok_or(ReadError::Damaged)?;
        self.is_queued = is_first && kind == RECEIPT;
        if self.is_queued {
            middle.restart();
            return Ok(Vec::new());
        }
        if kind != FROM_MEMBER {
            self.map_version = version_in(inner);
            self.is_swarm_out = inner.get(size_of::<u64>()) == Some(&SWARM_OUT);
            return Err(MiddleFailure::from_kind(kind).map_or(ReadError::Damaged, ReadError::Middle));
        }
        let (prefix, rest) =
            member.open(inner).and_then(|plain| plain.split_first_chunk()).ok_or(ReadError::Damaged)?;
        let prefix = u16::from_le_bytes(*prefix);
        let (bytes, padding) =
            rest.split_at_checked((prefix & !LAST_FLAG).into()).ok_or(ReadError::Damaged)?;
        self.map_version = version_in(padding);
        self.epoch =
            padding.get(size_of::<u64>()..).and_then(<[u8]>::first_chunk).copied().unwrap_or_default();
        self.ended = prefix & LAST_FLAG != 0;
        let mut replies = Vec::new();
        for (reply, extras) in self.pending.add(bytes)? {
            replies.push(reply);
            if !extras.is_empty() {
                self.extras = extras;
            }
        }
        Ok(replies)
    }

    /// A reader for the stream's branch, once the member has been heard.
    pub fn branch(&self) -> Option<BranchReader> {
        let (middle, member) = self.chosen.as_deref()?;
        Some(BranchReader::new(middle.branch()?, member.branch()?))
    }

    /// The start of the reply that the next frames will complete.
    pub fn unfinished(&self) -> &[u8] {
        codec::decode_prefix::<usize>(&self.pending.0).map_or(&[], |(_, rest)| rest)
    }

    /// Whether the only frame so far is a receipt: the request is waiting its turn at the member.
    pub fn is_queued(&self) -> bool {
        self.is_queued
    }

    /// Whether the middle, with its failure, said that it reaches no member of that swarm which has a quorum.
    pub fn is_swarm_out(&self) -> bool {
        self.is_swarm_out
    }

    /// The version of the map at the node that wrote the last frame, or 0 if that did not say.
    pub fn map_version(&self) -> u64 {
        self.map_version
    }

    /// The name of the shard's epoch, if the last frame of a fetch had room for it, and that is not the first.
    pub fn epoch(&self) -> Option<[u8; 4]> {
        Some(self.epoch).filter(|name| *name != [0; 4])
    }

    /// The extras of the last reply that had any.
    pub fn extras(&self) -> &Extras {
        &self.extras
    }

    /// Whether the member itself ended the stream.
    pub fn ended(&self) -> bool {
        self.ended
    }
}

/// The start of a reply whose rest is still to come.
#[derive(Default)]
pub(crate) struct Pending(BytesMut);

impl Pending {
    /// Returns the replies that `bytes` complete.
    pub fn add(&mut self, bytes: &[u8]) -> Result<Vec<(Reply, Extras)>, ReadError> {
        self.0.extend_from_slice(bytes);
        let mut replies = Vec::new();
        while let Ok((len, rest)) = codec::decode_prefix::<usize>(&self.0) {
            let Some(encoded) = rest.get(..len) else { break };
            let (mut reply, extras) =
                Extras::decode_after::<Reply>(encoded).map_err(|_| ReadError::Damaged)?;
            reply.date(&extras);
            replies.push((reply, extras));
            self.0.advance(self.0.len() - rest.len() + len);
        }
        if self.0.is_empty() {
            // An idle subscription should not keep a backlog's buffer.
            self.0 = BytesMut::new();
        }
        if self.0.len() > REPLY_BYTES_MAX { Err(ReadError::Damaged) } else { Ok(replies) }
    }
}

fn version_in(padding: &[u8]) -> u64 {
    padding.first_chunk().copied().map_or(0, u64::from_le_bytes)
}
