//! The sealed locks that shards deposit here, in a file for each shard. Every directory node has its own, outside the log.

mod copying;

use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem, sync::Arc};

use swarmpost_base::{Moment, NetworkId, NodeId, ShardId, codec};
use swarmpost_disk::Disk;
use swarmpost_log::if_readable;
use swarmpost_map::NodeRole;
use swarmpost_service::{Action, CallId, Context, Running};
use swarmpost_wire::deposits::{Change, Deposit, Deposits, NEWS, Slip, Stock};
use swarmpost_wire::{peer::Channel, report::encode_call};

use self::copying::Copying;
use crate::admin::{Answer, Response};

const VERSION: u8 = 1;
const FOLDER: &str = "deposits";
/// About 4,000 locks. Those that are here may grow to twice this together.
const SHARD_BYTES_MAX: usize = 2 << 20;
/// While the disk hangs, further questions are dropped. Members repeat them.
const TASKS_MAX: usize = 16 * 1024;
const ANSWER_BYTES: usize = 1 << 20;
/// The operator may be on a slow link, and a call has 20 s. This takes half of that at 56 kbit/s.
const PAGE_BYTES: usize = 64 << 10;

pub(crate) struct Vault {
    files: Arc<Files>,
    /// A question that is repeated is answered once.
    tasks: BTreeMap<Asker, Task>,
    job: Option<Running<Vec<Action>>>,
    copying: Copying,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    /// With its ticket.
    Member(ShardId, NodeId, u64),
    Operator(CallId),
    /// Another directory node.
    Fellow(NodeId),
    /// To copy from that one.
    Itself(NodeId),
}

/// Returns what to send.
type Task = Box<dyn FnOnce(&Files) -> Vec<Action> + Send>;

impl Vault {
    pub fn new(disk: Arc<dyn Disk>, network: NetworkId) -> Self {
        Self {
            files: Arc::new(Files { disk, network }),
            tasks: BTreeMap::new(),
            job: None,
            copying: Copying::default(),
        }
    }

    /// Takes a frame from a member, or from another directory node.
    pub fn hear(&mut self, cx: &Context<'_>, from: NodeId, bytes: &[u8]) {
        if cx.network.roster.nodes.get(&from).is_some_and(|node| node.role == NodeRole::Directory) {
            return self.hear_fellow(cx.now.moment, from, bytes);
        }
        let Some(Slip { shard, ticket, body }) = Slip::decode(bytes) else { return };
        let task = move |files: &Files| {
            let stock = files.change(shard, body);
            let stock = stock.inspect_err(|error| tracing::debug!(%shard, %error, "could not keep locks"));
            let send = |body| Action::Send(from, Channel::Live, Slip { shard, ticket, body }.frame());
            Vec::from_iter(stock.map(send))
        };
        if holders(cx, shard).contains(&from) && self.tasks.len() < TASKS_MAX {
            self.tasks.insert(Asker::Member(shard, from, ticket), Box::new(task));
        }
    }

    /// See [`crate::admin::Request::Deposits`].
    pub fn show(&mut self, call: CallId, seen: BTreeMap<ShardId, u64>, after: Option<Deposit>) {
        let task = move |files: &Files| vec![answer(call, files.page(&seen, after))];
        self.tasks.insert(Asker::Operator(call), Box::new(task));
    }

    /// See [`crate::admin::Request::Deposit`].
    pub fn add(&mut self, cx: &Context<'_>, call: CallId, shard: ShardId, add: Vec<Deposit>) {
        let news = Slip { shard, ticket: NEWS, body: Stock::default() };
        let holders = holders(cx, shard).to_vec();
        let task = move |files: &Files| {
            let result = files.change(shard, Change { add, remove: Vec::new() }).map(|_| Response::Done);
            let told = holders.into_iter().map(|holder| Action::Send(holder, Channel::Live, news.frame()));
            told.chain([answer(call, result)]).collect()
        };
        self.tasks.insert(Asker::Operator(call), Box::new(task));
    }

    /// Returns when there may be more to do.
    pub fn flush(&mut self, cx: &mut Context<'_>) -> Option<Moment> {
        let wake_at = self.copy(cx);
        if let Some(answers) = self.job.as_mut().and_then(Running::take) {
            cx.out.extend(answers);
            self.job = None;
        }
        if self.job.is_none() && !self.tasks.is_empty() {
            let (files, tasks) = (self.files.clone(), mem::take(&mut self.tasks));
            self.job =
                Some(cx.start_job(move || tasks.into_values().flat_map(|task| task(&files)).collect()));
        }
        wake_at
    }
}

fn holders<'a>(cx: &Context<'a>, shard: ShardId) -> &'a [NodeId] {
    cx.network.roster.shards.get(shard.0 as usize).map_or(&[], |plan| &plan.holders)
}

fn answer(call: CallId, result: io::Result<Response>) -> Action {
    let answer = result.map_or_else(|error| Answer::NotYet(error.to_string()), Answer::Good);
    Action::Answer(call, encode_call(&answer))
}

/// All of this blocks.
struct Files {
    disk: Arc<dyn Disk>,
    network: NetworkId,
}

impl Files {
    /// What is damaged is as good as missing. The shard's leader sees that, and deposits it again.
    fn read(&self, shard: ShardId) -> io::Result<Deposits> {
        let file = if_readable(&self.disk, FOLDER, || self.disk.read(&path(shard)))?.flatten();
        let stored =
            file.and_then(|bytes| codec::decode_versioned::<(NetworkId, Deposits)>(VERSION, &bytes).ok());
        Ok(stored.filter(|(of, _)| *of == self.network).map(|(_, deposits)| deposits).unwrap_or_default())
    }

    fn change(&self, shard: ShardId, change: Change) -> io::Result<Stock> {
        let old = self.read(shard)?;
        let mut deposits = old.clone();
        change.remove.iter().for_each(|one| _ = deposits.0.remove(one));
        let mut bytes = codec::encoded_len(&deposits);
        for one in change.add {
            let size = codec::encoded_len(&one);
            if (bytes < SHARD_BYTES_MAX || bytes < 2 * SHARD_BYTES_MAX && old.has_mailbox_of(&one))
                && deposits.0.insert(one)
            {
                bytes += size;
            }
        }
        if deposits != old {
            self.disk.replace(&path(shard), &codec::encode_versioned(VERSION, &(self.network, &deposits)))?;
        }
        Ok(Stock { is_full: bytes >= SHARD_BYTES_MAX, deposits })
    }

    fn shards(&self) -> io::Result<BTreeSet<ShardId>> {
        Ok(self.disk.list(FOLDER)?.iter().filter_map(|name| name.parse().map(ShardId).ok()).collect())
    }

    fn digests(&self) -> io::Result<BTreeMap<ShardId, u64>> {
        self.shards()?.into_iter().map(|shard| Ok((shard, self.read(shard)?.digest()))).collect()
    }

    fn page(&self, seen: &BTreeMap<ShardId, u64>, mut after: Option<Deposit>) -> io::Result<Response> {
        let (mut news, mut bytes) = (BTreeMap::<_, Deposits>::new(), 0);
        for (&shard, &digest) in seen {
            let (deposits, after) = (self.read(shard)?, after.take());
            if after.is_none() && deposits.digest() == digest {
                continue;
            }
            let given = news.entry(shard).or_default();
            for one in deposits.0.into_iter().filter(|one| Some(one) > after.as_ref()) {
                if bytes >= PAGE_BYTES {
                    return Ok(Response::Deposits { news, is_cut: true });
                }
                bytes += codec::encoded_len(&one);
                given.0.insert(one);
            }
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        Ok(Response::Deposits { news, is_cut: false })
    }

    fn news(
        &self,
        seen: &BTreeMap<ShardId, u64>,
        after: Option<ShardId>,
    ) -> io::Result<BTreeMap<ShardId, Deposits>> {
        let (mut news, mut bytes, mut shards) = (BTreeMap::new(), 0, self.shards()?);
        shards.extend(seen.keys());
        for shard in shards.into_iter().filter(|&shard| Some(shard) > after) {
            let deposits = self.read(shard)?;
            if seen.get(&shard) != Some(&deposits.digest()) {
                bytes += codec::encoded_len(&deposits);
                news.insert(shard, deposits);
            }
            if bytes >= ANSWER_BYTES {
                break;
            }
        }
        Ok(news)
    }
}

fn path(shard: ShardId) -> String {
    format!("{FOLDER}/{}", shard.0)
}
