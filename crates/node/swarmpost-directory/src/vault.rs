//! The sealed locks that shards deposit here, in a file for each shard. Every directory node has its own, outside the log.

use std::{collections::BTreeMap, io, mem, sync::Arc};

use swarmpost_base::{NetworkId, NodeId, ShardId, codec};
use swarmpost_disk::{Disk, is_unreadable};
use swarmpost_service::{Action, CallId, Context, Running};
use swarmpost_wire::deposits::{Change, Deposit, Deposits, Slip, Stock};
use swarmpost_wire::{peer::Channel, report::encode_call};

use crate::admin::{Answer, Response};

const VERSION: u8 = 1;
const FOLDER: &str = "deposits";
/// About 4,000 locks. Those that are here may grow to twice this together.
const SHARD_BYTES_MAX: usize = 2 << 20;
const ANSWER_BYTES: usize = 1 << 20;

pub(crate) struct Vault {
    files: Arc<Files>,
    /// A leader asks one question at a time, so only its last is awaited.
    tasks: BTreeMap<Asker, Task>,
    job: Option<Running<Vec<Action>>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    Leader(ShardId, NodeId),
    Operator(CallId),
}

/// Returns the answer.
type Task = Box<dyn FnOnce(&Files) -> Option<Action> + Send>;

impl Vault {
    pub fn new(disk: Arc<dyn Disk>, network: NetworkId) -> Self {
        Self { files: Arc::new(Files { disk, network }), tasks: BTreeMap::new(), job: None }
    }

    /// Takes a leader's question.
    pub fn hear(&mut self, cx: &Context<'_>, from: NodeId, bytes: &[u8]) {
        let Some(Slip { shard, ticket, body }) = Slip::decode(bytes) else { return };
        let task = move |files: &Files| {
            let stock = files.change(shard, body);
            let body =
                stock.inspect_err(|error| tracing::debug!(%shard, %error, "could not keep locks")).ok()?;
            Some(Action::Send(from, Channel::Live, Slip { shard, ticket, body }.frame()))
        };
        if cx.network.roster.shards.get(shard.0 as usize).is_some_and(|plan| plan.holders.contains(&from)) {
            self.tasks.insert(Asker::Leader(shard, from), Box::new(task));
        }
    }

    /// See [`crate::admin::Request::Deposits`].
    pub fn show(&mut self, call: CallId, seen: BTreeMap<ShardId, u64>) {
        self.answer(call, move |files| files.news(&seen).map(Response::Deposits));
    }

    /// See [`crate::admin::Request::Deposit`].
    pub fn add(&mut self, call: CallId, shard: ShardId, add: Vec<Deposit>) {
        self.answer(call, move |files| {
            files.change(shard, Change { add, remove: Vec::new() }).map(|_| Response::Done)
        });
    }

    fn answer(&mut self, call: CallId, work: impl FnOnce(&Files) -> io::Result<Response> + Send + 'static) {
        let task = move |files: &Files| {
            let answer = work(files).map_or_else(|error| Answer::NotYet(error.to_string()), Answer::Good);
            Some(Action::Answer(call, encode_call(&answer)))
        };
        self.tasks.insert(Asker::Operator(call), Box::new(task));
    }

    pub fn flush(&mut self, cx: &mut Context<'_>) {
        if let Some(answers) = self.job.as_mut().and_then(Running::take) {
            cx.out.extend(answers);
            self.job = None;
        }
        if self.job.is_none() && !self.tasks.is_empty() {
            let (files, tasks) = (self.files.clone(), mem::take(&mut self.tasks));
            self.job =
                Some(cx.start_job(move || tasks.into_values().filter_map(|task| task(&files)).collect()));
        }
    }
}

/// All of this blocks.
struct Files {
    disk: Arc<dyn Disk>,
    network: NetworkId,
}

impl Files {
    /// What is damaged is as good as missing. The shard's leader sees that, and deposits it again.
    fn read(&self, shard: ShardId) -> io::Result<Deposits> {
        let file = self
            .disk
            .read(&path(shard))
            .or_else(|error| if is_unreadable(&error) { Ok(None) } else { Err(error) })?;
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

    fn news(&self, seen: &BTreeMap<ShardId, u64>) -> io::Result<BTreeMap<ShardId, Deposits>> {
        let (mut news, mut bytes) = (BTreeMap::new(), 0);
        for shard in self.disk.list(FOLDER)?.iter().filter_map(|name| name.parse().map(ShardId).ok()) {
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
