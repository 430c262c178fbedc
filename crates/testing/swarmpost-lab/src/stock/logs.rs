//! Writing the stock into a stopped node's logs, and checking those afterwards. All of this blocks.

use std::{fs, io, path::Path, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::ShardId;
use swarmpost_disk::RealDisk;
use swarmpost_log::{Config, Entry, HardState, Log};
use swarmpost_member::{Command, Mail};
use swarmpost_replica::KIND_DATA;

use super::Stock;

const BATCH_BYTES: usize = 1 << 20;
/// The log keeps each segment open until it is synced.
const SYNC_BYTES: usize = 256 << 20;

/// Where a shard's stock begins. All of its members must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    pub shard: ShardId,
    pub index: u64,
    pub term: u64,
}

/// What one log has of its shard's stock. Every byte of that was right.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Audited {
    pub shard: ShardId,
    pub bytes: u64,
    pub messages: u64,
    /// Whether it has all that has not expired. One that was being filled may lack the end.
    pub is_whole: bool,
}

fn each_log<T>(data: &Path, mut work: impl FnMut(ShardId, Log) -> Result<T>) -> Result<Vec<T>> {
    let folders = match fs::read_dir(data.join("groups")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        folders => folders?,
    };
    let (disk, mut results) = (Arc::new(RealDisk::new(data)?), Vec::new());
    for folder in folders {
        let shard = ShardId(folder?.file_name().to_string_lossy().parse()?);
        if let Some(log) = Log::open(disk.clone(), &format!("groups/{}", shard.0), Config::default())? {
            results
                .push(work(shard, log).with_context(|| format!("shard {} in {}", shard.0, data.display()))?);
        }
    }
    Ok(results)
}

/// Appends to each log in a data folder, as its last leader might have.
pub fn fill(stock: &Stock, data: &Path) -> Result<Vec<Start>> {
    each_log(data, |shard, mut log| {
        let start = Start { shard, index: log.last_index() + 1, term: log.term(log.last_index())? };
        let (mut batch, mut batch_bytes, mut unsynced_bytes) = (Vec::new(), 0, 0);
        let mut entries = stock.entries(shard, start.index).zip(start.index..).peekable();
        while let Some((data, index)) = entries.next() {
            batch_bytes += data.len();
            batch.push(Entry { index, term: start.term, kind: KIND_DATA, data });
            let is_last = entries.peek().is_none();
            if batch_bytes >= BATCH_BYTES || is_last {
                log.append(
                    &std::mem::take(&mut batch),
                    HardState { commit: index, ..log.hard_state().clone() },
                )?;
                unsynced_bytes += std::mem::take(&mut batch_bytes);
            }
            if (unsynced_bytes >= SYNC_BYTES || is_last)
                && let Some(sync) = log.begin_sync()
            {
                log.end_sync(sync())?;
                unsynced_bytes = 0;
            }
        }
        log.settle();
        Ok(start)
    })
}

/// Fails if a log has a wrong byte or a gap, or has lost stock that could not have expired after `elapsed`.
pub fn audit(stock: &Stock, data: &Path, elapsed: Duration) -> Result<Vec<Audited>> {
    each_log(data, |shard, log| {
        let mut found = Audited { shard, bytes: 0, messages: 0, is_whole: false };
        let (mut messages, mut expected) = (stock.messages(shard), Vec::<Bytes>::new().into_iter());
        let mut next = log.first_index();
        while next <= log.last_index() {
            for entry in log.entries(next..log.last_index() + 1, BATCH_BYTES as u64)? {
                next = entry.index + 1;
                let command = (entry.kind == KIND_DATA).then(|| Command::decode(&entry.data)).transpose()?;
                let Some(Command::Mail(mail)) = command else { continue };
                if expected.len() == 0 && !stock.owns(shard, &mail.mailbox) {
                    continue;
                } else if expected.len() == 0 {
                    let may_be_gone = |age| found.bytes == 0 && age + elapsed >= stock.retention;
                    let message = messages.find(|it| it.id == mail.id || !may_be_gone(it.age));
                    let message = message.context("it has more than its stock")?;
                    // The log may begin among a message's parts.
                    let skipped = if found.bytes == 0 { items_before(&mail) } else { 0 };
                    expected = message.entries(entry.index - skipped).into_iter();
                    expected.by_ref().take(skipped as usize).for_each(drop);
                    found.messages += 1;
                }
                ensure!(
                    expected.next().as_ref() == Some(&entry.data),
                    "entry {} is not what was stored",
                    entry.index
                );
                found.bytes += mail.body.len() as u64;
            }
        }
        Ok(Audited { is_whole: expected.len() == 0 && messages.next().is_none(), ..found })
    })
}

fn items_before(mail: &Mail<'_>) -> u64 {
    use swarmpost_wire::mail::ItemKind::{Head, LabelledHead, Part};
    let (Part { index: count } | Head { parts: count } | LabelledHead { parts: count }) = mail.kind;
    count.into()
}

#[cfg(test)]
mod tests {
    use swarmpost_log::Snapshot;

    use super::*;

    /// A data folder whose one log has these entries.
    fn folder_with(entries: impl Iterator<Item = Bytes>) -> tempfile::TempDir {
        let (folder, state) =
            (tempfile::tempdir().unwrap(), HardState { term: 1, commit: 1, ..HardState::default() });
        let (disk, snapshot) = (
            Arc::new(RealDisk::new(folder.path()).unwrap()),
            Snapshot { index: 1, term: 1, data: Bytes::new() },
        );
        let mut log = Log::create(disk, "groups/0", Config::default(), 1, snapshot, state.clone()).unwrap();
        let entries = entries.zip(2..).map(|(data, index)| Entry { index, term: 1, kind: KIND_DATA, data });
        log.append(&Vec::from_iter(entries), state).unwrap();
        while let Some(sync) = log.begin_sync() {
            log.end_sync(sync()).unwrap();
        }
        folder
    }

    #[test]
    fn an_audit_finds_a_wrong_byte_a_gap_a_missing_end_and_mail_that_went_too_soon() {
        let stock = Stock::small();
        let audited = |folder: tempfile::TempDir| {
            audit(&stock, folder.path(), Duration::ZERO).map(|all| all[0].is_whole).ok()
        };
        let filled = folder_with(std::iter::empty());
        fill(&stock, filled.path()).unwrap();
        assert_eq!(audited(filled), Some(true));

        let all = Vec::from_iter(stock.entries(ShardId(0), 2));
        let is_mail = |place: &usize| matches!(Command::decode(&all[*place]), Ok(Command::Mail(_)));
        let middle = (all.len() / 2..).find(is_mail).unwrap();
        let changed = |change: &dyn Fn(usize, &Bytes) -> Bytes| {
            audited(folder_with((0..).zip(&all).map(|(place, it)| change(place, it))))
        };
        let without = |places: std::ops::Range<usize>| {
            changed(&|place, it| if places.contains(&place) { Command::Confirm.encode() } else { it.clone() })
        };
        assert_eq!(without(0..all.len() / 50), Some(true), "the first day's has expired");
        assert_eq!(
            [0..middle, middle..middle + 1, middle..all.len()].map(without),
            [None, None, Some(false)]
        );
        let spoil = |it: &Bytes| [&it[..it.len() - 1], &[!it[it.len() - 1]]].concat().into();
        assert_eq!(changed(&|place, it| if place == middle { spoil(it) } else { it.clone() }), None);
    }
}
