//! Getting a ledger past an entry that is damaged in every log: a peer that applied the entry in time hands its ledger over.
//!
//! Nothing is given up. The entry stays damaged, and a sound copy that returns still mends it.

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use rand::{RngExt, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use swarmpost_base::{Moment, NodeId, ShardId};
use swarmpost_service::{Context, Running};

use crate::checkpoints::{seal, unseal};
use crate::ledger::Image;
use crate::peer::Message;
use crate::placement::fellows;
use crate::shards::Shards;

const VERSION: u8 = 1;
const PIECE_BYTES: usize = 64 << 10;
/// Each is held in memory.
const OFFERS_MAX: usize = 2;
const DAMAGED_MAX: usize = 1 << 16;
const ASK_AGAIN: Duration = Duration::from_millis(500);
/// A peer that cannot help says nothing.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const OFFER_KEPT_FOR: Duration = Duration::from_secs(5);
/// How long an image waits for this member's log to reach it.
const LOG_WAIT_MAX: Duration = Duration::from_secs(60);

/// Asks for an image of a shard's ledger, from `offset` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    shard: ShardId,
    ticket: u64,
    offset: usize,
    /// The entries that the asker cannot read.
    damaged: Vec<u64>,
}

/// The answer. It is empty until the image has been made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    ticket: u64,
    offset: usize,
    is_last: bool,
    bytes: Bytes,
}

#[derive(Default)]
pub struct Transfers {
    /// By asker and ticket.
    offers: BTreeMap<(NodeId, u64), Offer>,
    download: Option<Download>,
    /// The peer that was last asked for each shard.
    asked: BTreeMap<ShardId, NodeId>,
}

struct Offer {
    job: Running<Option<Bytes>>,
    image: Option<Bytes>,
    asked_at: Moment,
}

struct Download {
    shard: ShardId,
    peer: NodeId,
    ticket: u64,
    stage: Stage,
    gives_up_at: Moment,
    /// An image that lacks some damaged entry's head, and the peer at which the search for that ends.
    fallback: Option<(Box<Image>, NodeId)>,
}

enum Stage {
    Asking {
        bytes: Vec<u8>,
        due: Moment,
    },
    Decoding(Running<Option<Box<Image>>>),
    Ready(Box<Image>),
    /// No peer has more.
    Best(Box<Image>),
}

impl Transfers {
    pub fn hear_question(&mut self, cx: &mut Context<'_>, shards: &Shards, from: NodeId, question: Question) {
        let Question { shard, ticket, offset, mut damaged } = question;
        let key = (from, ticket);
        let mut piece = Piece { ticket, offset, is_last: false, bytes: Bytes::new() };
        if offset == 0
            && !self.offers.contains_key(&key)
            && fellows(cx, shard).contains(&from)
            && let Some(ledger) = shards.held.get(&shard).and_then(|shard| shard.serving())
            && let Some(log) = shards.replicas.log(shard)
            && damaged.first().is_some_and(|first| *first <= ledger.applied())
        {
            if self.offers.len() >= OFFERS_MAX {
                return Message::Ledger(piece).send(cx, from);
            }
            damaged.extend(log.damaged());
            damaged.sort_unstable();
            let image = ledger.image(damaged);
            let job = cx.start_job(move || Some(seal(VERSION, &image().ok()?).into()));
            self.offers.insert(key, Offer { job, image: None, asked_at: cx.now.moment });
        }
        let Some(offer) = self.offers.get_mut(&key) else { return };
        offer.asked_at = cx.now.moment;
        if let Some(image) = offer.image.as_ref().filter(|image| offset < image.len()) {
            let end = image.len().min(offset + PIECE_BYTES);
            (piece.bytes, piece.is_last) = (image.slice(offset..end), end == image.len());
        }
        if piece.is_last {
            self.offers.remove(&key);
        }
        Message::Ledger(piece).send(cx, from);
    }

    pub fn hear_piece(&mut self, cx: &mut Context<'_>, from: NodeId, piece: &Piece) {
        if let Some(download) =
            self.download.as_mut().filter(|it| (it.peer, it.ticket) == (from, piece.ticket))
            && let Stage::Asking { bytes, due } = &mut download.stage
            && piece.offset == bytes.len()
        {
            bytes.extend_from_slice(&piece.bytes);
            download.gives_up_at = cx.now.moment + if piece.is_last { LOG_WAIT_MAX } else { SILENCE_MAX };
            if piece.is_last {
                let bytes = mem::take(bytes);
                download.stage = Stage::Decoding(cx.start_job(move || unseal(VERSION, &bytes)));
            } else if !piece.bytes.is_empty() {
                *due = cx.now.moment;
            }
        }
    }

    /// It needs no timer, since a member with a log is flushed at every tick.
    pub fn flush(&mut self, cx: &mut Context<'_>, shards: &mut Shards) {
        let now = cx.now.moment;
        self.offers.retain(|_, offer| match offer.job.take() {
            Some(image) => {
                offer.image = image;
                offer.image.is_some()
            }
            None => offer.image.is_none() || now - offer.asked_at < OFFER_KEPT_FOR,
        });
        let download = match self.download.take().filter(|it| shards.held_up.contains(&it.shard)) {
            Some(download) if now < download.gives_up_at => Some(download),
            Some(Download { shard, fallback: fallback @ Some(_), .. }) => self.ask_next(cx, shard, fallback),
            _ => self.begin(cx, shards),
        };
        self.download = download.and_then(|it| it.advance(cx, shards));
    }

    /// One shard at a time, drawn at random so that a hopeless one holds up no other. Its peers are asked in turn.
    fn begin(&mut self, cx: &mut Context<'_>, shards: &Shards) -> Option<Download> {
        // A copy that is still being filled does not know of all its holes.
        let shard = *shards.held_up.iter().filter(|id| shards.replicas.is_current(**id)).choose(cx.random)?;
        self.ask_next(cx, shard, None)
    }

    fn ask_next(
        &mut self,
        cx: &mut Context<'_>,
        shard: ShardId,
        fallback: Option<(Box<Image>, NodeId)>,
    ) -> Option<Download> {
        let (peers, last) = (fellows(cx, shard), self.asked.get(&shard));
        let peer = *peers.iter().filter(|peer| Some(*peer) > last).min().or(peers.iter().min())?;
        self.asked.insert(shard, peer);
        let (now, ticket) = (cx.now.moment, cx.random.random());
        let (stage, fallback) = match fallback {
            Some((image, end)) if peer == end || !peers.contains(&end) => (Stage::Best(image), None),
            fallback => (Stage::Asking { bytes: Vec::new(), due: now }, fallback),
        };
        Some(Download { shard, peer, ticket, stage, gives_up_at: now + SILENCE_MAX, fallback })
    }
}

impl Download {
    /// `None` once it has ended, well or badly.
    fn advance(mut self, cx: &mut Context<'_>, shards: &mut Shards) -> Option<Self> {
        let Self { shard, ticket, .. } = self;
        match self.stage {
            Stage::Asking { ref bytes, ref mut due } if *due <= cx.now.moment => {
                *due = cx.now.moment + ASK_AGAIN;
                let mut damaged = shards.replicas.log(shard)?.damaged();
                damaged.truncate(if bytes.is_empty() { DAMAGED_MAX } else { 0 });
                Message::AskLedger(Question { shard, ticket, offset: bytes.len(), damaged })
                    .send(cx, self.peer);
            }
            Stage::Decoding(ref mut job) => {
                if let Some(image) = job.take() {
                    self.stage = Stage::Ready(image?);
                }
            }
            Stage::Ready(mut image) if shards.replicas.committed(shard) >= Some(image.position().0) => {
                let end = self.fallback.as_ref().map_or(self.peer, |(_, end)| *end);
                self.fallback.take().into_iter().for_each(|(earlier, _)| image.add_heads(*earlier));
                if image.has_heads_of(&shards.replicas.log(shard)?.damaged()) {
                    self.stage = Stage::Best(image);
                } else {
                    (self.fallback, self.gives_up_at) = (Some((image, end)), cx.now.moment);
                    self.stage = Stage::Asking { bytes: Vec::new(), due: cx.now.moment };
                }
            }
            Stage::Best(image) => {
                shards.adopt(cx.now, shard, *image);
                return None;
            }
            _ => {}
        }
        Some(self)
    }
}
