//! Mail by courier: a worker with no link packs onions into a file, somebody else sends them, and the worker opens the
//! replies. `docs/protocol/courier.md` explains it.

mod driver;
mod files;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::ONION_KEY_PERIOD;
use swarmpost_base::{MailboxId, Now, Random, codec};
use swarmpost_mail::courier::{Answer, CourierError, Opened, Order, Plan, Stage};
use swarmpost_mail::{Error, Result, Tx};
use swarmpost_map::{Duty, Map};
use swarmpost_onion::{Hop, Path, ReplyKeys, open_collected, seal_ahead};
use swarmpost_wire::courier::{CARRIED_ROUTES_MAX, COLLECT, SETTLED_BYTES};

pub(crate) use self::driver::Driver;
pub use self::driver::{Carrying, Written};
pub use self::files::{COURIER_FILE_BYTES_MAX, is_carried_file, is_packed_file};
use self::files::{CarriedFile, PackedFile, PackedOnion, Piece, network_tag};
use crate::Engine;

/// Every read is padded to this, whatever it asks for.
const READ_BYTES: usize = 2048;

/// A file for a courier. The other fields' names are JSON's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packed {
    /// Its bytes.
    pub file: Bytes,
    /// How many messages it sends.
    pub messages: u64,
    /// And how many answers to roll calls.
    pub answers: u64,
    /// How many messages must wait for a later file.
    pub left: u64,
    /// How many more no file will take, since this device must first change their group.
    pub needs_link: u64,
    /// Whether the device's map is so old that this trip may bring nothing but a newer one.
    pub is_map_old: bool,
}

impl Engine {
    /// Packs all that waits to be sent, and reads whose answers come to so many `mebibytes`.
    pub fn pack(&mut self, now: Now, mebibytes: u32) -> Result<Packed> {
        self.follow_map(now)?;
        let (map, network) = (self.map().map().cloned(), self.map().network_id());
        self.write(now.wall, |tx| {
            let plan = tx.courier().plan(map.as_deref(), mebibytes)?;
            let sealed = map.iter().flat_map(|map| plan.orders.iter().map(|order| seal(tx, map, order)));
            let (onions, keys) = sealed.collect::<Result<(Vec<_>, Vec<_>)>>()?;
            let name = tx.random(|random| random.random());
            let file = PackedFile { name, network: network.map(|id| network_tag(&name, id)), onions };
            let is_map_old =
                map.is_none() || tx.courier().map_date()?.is_some_and(|at| now.wall - at > ONION_KEY_PERIOD);
            let Plan { messages, answers, left, needs_link, .. } = plan;
            tx.courier().keep(name, plan, keys)?;
            Ok(Packed { file: file.to_bytes().into(), messages, answers, left, needs_link, is_map_old })
        })
    }

    /// Whether `bytes` are a packed file that could still be carried, and is not one that this device can open.
    pub fn is_anothers_file(&self, now: Now, bytes: &[u8]) -> Result<bool> {
        let Ok(file) = PackedFile::read(bytes) else { return Ok(false) };
        self.store.read(now.wall, |tx| tx.courier().has_packed(&file.name)).map(|is_own| !is_own)
    }

    /// Takes in a file that has come back.
    pub fn open_carried(&mut self, now: Now, bytes: &[u8]) -> Result<Opened> {
        let file = CarriedFile::read(bytes)?;
        let keys = self.store.read(now.wall, |tx| tx.courier().keys(&file.name))?;
        let mut keys =
            Vec::from_iter(keys.iter().map(|keys| codec::decode::<ReplyKeys>(keys.as_ref()?).ok()));
        let (mut answers, mut routes, mut is_damaged) =
            (Vec::new(), Vec::new(), file.intact_bytes < bytes.len());
        let (version, mut has_map, mut has_taken) = (self.map().version(), false, false);
        for piece in &file.pieces {
            match piece {
                Piece::Map(update) if !has_map => {
                    has_map = self.work.network.take_map(now.moment, update);
                    is_damaged |= !has_map;
                }
                &Piece::Answer { onion, route, ref frames } => match keys.get(onion as usize) {
                    Some(Some(keys)) if !keys.has_forgotten(route) => {
                        let (answer, is_sound) = read(onion as usize, keys, route, frames);
                        routes.push((onion as usize, route));
                        answers.push(answer);
                        is_damaged |= !is_sound;
                    }
                    Some(_) => has_taken = true,
                    None => is_damaged = true,
                },
                Piece::Spent { .. } => {}
                _ => is_damaged = true,
            }
        }
        answers.sort_by_key(|answer| (answer.onion, std::cmp::Reverse(answer.replies.len())));
        answers.dedup_by_key(|answer| answer.onion);
        for answer in &mut answers {
            let Some(keys) = &mut keys[answer.onion] else { continue };
            routes
                .iter()
                .filter(|(onion, _)| *onion == answer.onion)
                .for_each(|(_, route)| keys.forget(*route));
            answer.other_keys = codec::encode(keys);
        }
        self.follow_map(now)?;
        let (map, is_map_new) = (self.map().map().cloned(), self.map().version() > version);
        let take = |tx: &Tx| tx.courier().take(map.as_deref(), &file.name, &answers, has_map, open_collected);
        let opened = self.write(now.wall, take)?;
        self.work.custodian.wake();
        Ok(Opened { is_repeat: has_taken && answers.is_empty(), is_damaged, is_map_new, ..opened })
    }

    /// Adds a packed `file` to those of a `trip`, and gives up any other trip's. `carried` is what an earlier try has
    /// written for it. Returns how many bytes of that stand, which [`Engine::carry`] goes on from.
    pub fn load(&mut self, trip: u32, file: &[u8], carried: &[u8]) -> Result<u64> {
        let file = PackedFile::read(file)?;
        let own = self.map().network_id().map(|id| network_tag(&file.name, id));
        if own.zip(file.network).is_some_and(|(own, theirs)| own != theirs) {
            return Err(CourierError::OtherNetwork.into());
        }
        let carried = match CarriedFile::read(carried) {
            Ok(carried) => Some(carried).filter(|carried| carried.name == file.name),
            Err(CourierError::Damaged | CourierError::OtherRelease) => None,
            Err(error) => return Err(error.into()),
        };
        if self.work.driver.trip() != Some(trip) {
            self.stop_carrying();
        }
        Ok(self.work.driver.load(trip, file, carried))
    }

    /// Sends the onions of a trip's files, while the engine is online. Call it until it is done, and write what it gives.
    pub fn carry(&mut self, now: Now, trip: u32) -> Result<Carrying> {
        if self.work.driver.trip() != Some(trip) {
            return Err(CourierError::Stopped.into());
        }
        self.check_health()?;
        let work = if self.work.driver.has_news() { self.stir() } else { &mut self.work };
        Ok(work.driver.report(&mut work.network, now.moment))
    }

    /// Gives a trip up.
    pub fn stop_carrying(&mut self) {
        let work = self.stir();
        std::mem::take(&mut work.driver).close(&mut work.network);
    }

    /// Stores the map and checks the stubs against it, as the next flush would.
    fn follow_map(&mut self, now: Now) -> Result<()> {
        let crate::Work { network, custodian, .. } = &mut self.work;
        match self
            .store
            .write(now.wall, |tx| network.save(tx).and_then(|()| custodian.follow_map(tx, network)))
        {
            Ok(((), changes)) => self.take_changes(changes),
            Err(error) => self.fail(now.moment, error),
        }
        self.trouble.as_ref().map_or(Ok(()), |_| self.check_health())
    }
}

fn seal(tx: &Tx, map: &Map, order: &Order) -> Result<(PackedOnion, Vec<u8>)> {
    let Order { request, extras, key, stage, .. } = order;
    let least_bytes = if *stage == Stage::Reads { READ_BYTES } else { 0 };
    let (onion, keys) = tx
        .random(|random| {
            let paths = paths(map, &request.mailbox, random);
            seal_ahead(request, extras, key.as_ref(), &paths, least_bytes, random)
        })
        .map_err(|error| Error::Stalled(error.to_string()))?;
    let reply_bytes = extras.get(COLLECT).map_or(SETTLED_BYTES, |collect| collect.bytes()) as u32;
    let onion = PackedOnion { stage: *stage, reply_bytes, routes: onion.routes, payload: onion.payload };
    Ok((onion, codec::encode(&keys)))
}

/// Middles are chosen without regard to the destination. Nobody knows which members will be up, so all take turns.
fn paths(map: &Map, mailbox: &MailboxId, random: &mut Random) -> Vec<Path> {
    let mut hops = |nodes: Vec<_>| {
        let mut hops = Vec::from_iter(nodes.into_iter().filter_map(|node| Hop::from_map(map, node)));
        hops.shuffle(random);
        hops.into_iter().cycle()
    };
    let middles = hops(map.relays_with(Duty::Middle).map(|(node, _)| node).collect());
    let members = hops(map.members(map.shard_of(mailbox)).to_vec());
    middles.zip(members).map(|(middle, member)| Path { middle, member }).take(CARRIED_ROUTES_MAX).collect()
}

/// The replies in as many of `frames` as open, and whether all do.
fn read(onion: usize, keys: &ReplyKeys, route: u8, frames: &[Bytes]) -> (Answer, bool) {
    let mut reader = keys.reader();
    let opened = Vec::from_iter(frames.iter().map_while(|frame| reader.read(route, frame).ok()));
    let is_sound = opened.len() == frames.len();
    let replies = opened.into_iter().flatten().collect();
    (
        Answer {
            onion,
            replies,
            extras: reader.extras().clone(),
            is_whole: reader.ended(),
            other_keys: Vec::new(),
        },
        is_sound,
    )
}
