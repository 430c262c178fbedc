//! Upkeep of the index: loading ledgers from it, writing them to it, and starting over when it is damaged.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::{Moment, NetworkId, ShardId, codec};
use swarmpost_service::{Context, Running};

use crate::checkpoints::{self, Checkpoints};
use crate::index::Index;
use crate::ledger::keys::{self, Generation};
use crate::ledger::{Batch, Fault, Image, Ledger, Saved, heads};

/// Covers every row. An index of another version is cleared and rebuilt.
const VERSION: u8 = 2;
/// The most log that a restart reads again if the checkpoint is lost.
const UNSAVED_BYTES_MAX: u64 = 256 << 20;
/// The heads that gather in memory for one batch. With fewer, a catch-up takes more reads.
const UNSAVED_HEAD_BYTES_MAX: u64 = 24 << 20;
/// A rebuild pauses this many batches ahead of the index.
const BATCHES_AHEAD_MAX: usize = 2;
/// Or this many, if the index takes none. A node with a full disk then serves from memory.
const BATCHES_UNWRITTEN_MAX: usize = 12;
/// With this many batches in memory and an index that takes none, the node gives up.
const BATCHES_STRANDED_MAX: usize = 16;
const RETRY_WAIT: Duration = Duration::from_secs(5);
/// Shrinking rewrites the whole index, so shards that leave together share one.
const SHRINK_WAIT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Catalog {
    network: NetworkId,
    last_generation: u32,
    shards: BTreeMap<ShardId, Generation>,
}

pub struct Keeper {
    network: NetworkId,
    index: Arc<dyn Index>,
    last_generation: u32,
    unsaved_items: usize,
    unsaved_bytes: u64,
    unsaved_head_bytes: u64,
    checkpoints: Checkpoints,
    job: Option<(Running<io::Result<()>>, Task)>,
    must_clear: bool,
    /// Whether some file of heads may be needed no more.
    must_sweep: bool,
    shrink_at: Option<Moment>,
    retry_at: Option<Moment>,
}

enum Task {
    Write { reached: BTreeMap<Generation, Saved>, items: usize },
    Clear,
    Sweep,
    Checkpoint,
}

impl Keeper {
    /// Also returns the ledgers that were saved. Each has yet to be checked against its log.
    pub fn open(index: Arc<dyn Index>, network: NetworkId) -> (Self, Vec<(ShardId, Ledger)>) {
        let loaded =
            load(&index, network).inspect_err(|fault| tracing::warn!(%fault, "rebuilding the index"));
        let must_clear = loaded.is_err();
        let (last_generation, ledgers) = loaded.unwrap_or_default();
        let keeper = Self {
            network,
            checkpoints: Checkpoints::new(index.batch_items()),
            index,
            last_generation,
            unsaved_items: ledgers.iter().map(|(_, ledger)| ledger.unsaved_items()).sum(),
            unsaved_bytes: 0,
            unsaved_head_bytes: 0,
            job: None,
            must_sweep: !ledgers.is_empty(),
            must_clear,
            shrink_at: None,
            retry_at: None,
        };
        (keeper, ledgers)
    }

    /// A ledger to be built from a log's start.
    pub fn start(&mut self, position: (u64, u64), snapshot: &[u8]) -> Result<Ledger, Fault> {
        self.last_generation += 1;
        Ledger::from_snapshot(self.index.clone(), Generation(self.last_generation), position, snapshot)
    }

    /// A peer's ledger, in place of one that is thrown away. No log could rebuild it, so a batch is due at once.
    pub fn adopt(&mut self, now: Moment, image: Image) -> Result<Ledger, Fault> {
        self.last_generation += 1;
        let ledger = Ledger::from_image(self.index.clone(), Generation(self.last_generation), image)?;
        self.note_applied(ledger.unsaved_items(), UNSAVED_BYTES_MAX, 0);
        self.note_abandoned(now);
        Ok(ledger)
    }

    pub fn note_applied(&mut self, items: usize, bytes: u64, head_bytes: u64) {
        self.unsaved_items += items;
        self.unsaved_bytes += bytes;
        self.unsaved_head_bytes += head_bytes;
        self.checkpoints.note_applied(items, bytes);
    }

    pub fn note_expired(&mut self) {
        self.must_sweep = true;
    }

    /// A ledger has been thrown away, and its rows can go.
    pub fn note_abandoned(&mut self, now: Moment) {
        self.shrink_at.get_or_insert(now + SHRINK_WAIT);
    }

    /// The caller throws every ledger away. New ones read nothing from the index until it has been cleared.
    pub fn note_damaged(&mut self) {
        self.must_clear = true;
    }

    /// Whether a long replay should wait for the index.
    pub fn is_behind(&self) -> bool {
        let batches_max = if self.retry_at.is_some() { BATCHES_UNWRITTEN_MAX } else { BATCHES_AHEAD_MAX };
        (self.is_busy() || self.retry_at.is_some())
            && (self.unsaved_items >= batches_max * self.index.batch_items()
                || self.unsaved_head_bytes >= UNSAVED_HEAD_BYTES_MAX)
    }

    /// Whether memory is filling with what the index will not take.
    pub fn is_stranded(&self) -> bool {
        self.retry_at.is_some() && self.unsaved_items >= BATCHES_STRANDED_MAX * self.index.batch_items()
    }

    /// See [`Index::hurry`].
    pub fn hurry(&self) {
        self.index.hurry();
    }

    pub fn is_busy(&self) -> bool {
        self.job.is_some()
    }

    pub fn wake_at(&self) -> Option<Moment> {
        let soonest = [self.shrink_at, self.checkpoints.due_at()].into_iter().flatten().min();
        self.retry_at.or(soonest).filter(|_| !self.is_busy())
    }

    /// Whether [`Keeper::save`] is due.
    pub fn wants_to_save(&self, now: Moment) -> bool {
        !self.is_busy()
            && match self.retry_at {
                Some(retry_at) => retry_at <= now,
                None => {
                    self.must_clear
                        || self.unsaved_items >= self.index.batch_items()
                        || self.unsaved_bytes >= UNSAVED_BYTES_MAX
                        || self.unsaved_head_bytes >= UNSAVED_HEAD_BYTES_MAX
                        || self.shrink_at.is_some_and(|shrink_at| shrink_at <= now)
                }
            }
    }

    /// Starts a job that writes all of the node's `ledgers`, or first one that clears the index.
    pub fn save<'a>(
        &mut self,
        cx: &mut Context<'_>,
        ledgers: impl Iterator<Item = (ShardId, &'a mut Ledger)>,
    ) {
        self.retry_at = None;
        self.checkpoints.note_written(cx.now.moment);
        let index = self.index.clone();
        if std::mem::take(&mut self.must_clear) {
            self.job = Some((cx.start_job(move || index.clear()), Task::Clear));
            return;
        }
        let mut catalog =
            Catalog { network: self.network, last_generation: self.last_generation, shards: BTreeMap::new() };
        let (mut batches, mut reached, mut forgotten) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (shard, ledger) in ledgers {
            catalog.shards.insert(shard, ledger.generation());
            forgotten.insert(ledger.generation(), ledger.forgotten());
            if !ledger.is_saved() {
                let (batch, saved) = ledger.batch();
                batches.push((ledger.generation(), batch));
                reached.insert(ledger.generation(), saved);
            }
        }
        batches.sort_unstable_by_key(|&(generation, _)| generation);
        let shrink = self.shrink_at.take_if(|shrink_at| *shrink_at <= cx.now.moment).is_some();
        let job = cx.start_job(move || {
            batches.iter_mut().for_each(|(_, batch)| batch.write_heads(&*index));
            batches.iter_mut().try_for_each(|(_, batch)| batch.write_rescued(&*index))?;
            let catalog_row = (keys::CATALOG.to_vec(), codec::encode_versioned(VERSION, &catalog));
            let rows = batches.iter().map(|(_, batch)| batch).flat_map(Batch::rows);
            index.write(&mut [catalog_row].into_iter().chain(rows))?;
            // Only now: a restart from the ledgers that were saved before would still need these rows.
            index.forget(keys::obsolete(forgotten, Generation(catalog.last_generation + 1)));
            if shrink { index.shrink() } else { Ok(()) }
        });
        self.job = Some((job, Task::Write { reached, items: self.unsaved_items }));
        (self.unsaved_bytes, self.unsaved_head_bytes, self.must_sweep) = (0, 0, true);
    }

    /// Whether [`Keeper::checkpoint`] is due, if no batch is.
    pub fn wants_checkpoint(&self, now: Moment) -> bool {
        !self.is_busy() && self.retry_at.is_none() && self.checkpoints.due_at().is_some_and(|at| at <= now)
    }

    /// Starts a job that writes a checkpoint of all of the node's `ledgers`, or a batch if one has had none.
    pub fn checkpoint<'a>(
        &mut self,
        cx: &mut Context<'_>,
        ledgers: impl Iterator<Item = (ShardId, &'a mut Ledger)>,
    ) {
        let ledgers = Vec::from_iter(ledgers);
        let Some(all) = ledgers.iter().map(|(_, ledger)| ledger.checkpoint()).collect::<Option<Vec<_>>>()
        else {
            return self.save(cx, ledgers.into_iter());
        };
        self.checkpoints.note_written(cx.now.moment);
        let index = self.index.clone();
        let job = cx.start_job(move || checkpoints::write(&*index, &all));
        self.job = Some((job, Task::Checkpoint));
    }

    /// If it is due, starts a job that deletes the files of heads that none of the node's `ledgers` needs.
    pub fn sweep<'a>(&mut self, cx: &mut Context<'_>, ledgers: impl Iterator<Item = &'a Ledger>) {
        // Batches go first, and a sweep follows each.
        if !self.must_sweep || self.is_busy() || self.wants_to_save(cx.now.moment) {
            return;
        }
        let expired = BTreeMap::from_iter(ledgers.map(|ledger| (ledger.generation(), ledger.expired().main)));
        let wanted = move |name: &str| {
            heads::parse_file_name(name)
                .is_some_and(|(of, newest)| expired.get(&of).is_some_and(|&expired| newest > expired))
        };
        let index = self.index.clone();
        let job = cx.start_job(move || index.retain_files(&wanted));
        (self.job, self.must_sweep) = (Some((job, Task::Sweep)), false);
    }

    /// Takes in the end of its job, if that has come, and returns any error.
    pub fn collect<'a>(
        &mut self,
        now: Moment,
        ledgers: impl Iterator<Item = (ShardId, &'a mut Ledger)>,
    ) -> Option<io::Error> {
        let result = self.job.as_mut()?.0.take()?;
        let (_, task) = self.job.take()?;
        self.job_done(now, task, &result, ledgers);
        result.err()
    }

    fn job_done<'a>(
        &mut self,
        now: Moment,
        task: Task,
        result: &io::Result<()>,
        ledgers: impl Iterator<Item = (ShardId, &'a mut Ledger)>,
    ) {
        if let Err(error) = result {
            if matches!(task, Task::Checkpoint) {
                return tracing::warn!(%error, "could not write a checkpoint, so a restart would be slow");
            }
            tracing::warn!(%error, "could not write the index; trying again soon");
            self.retry_at = Some(now + RETRY_WAIT);
        }
        let Task::Write { reached, items } = task else {
            if result.is_err() && matches!(task, Task::Clear) {
                (self.must_clear, self.unsaved_head_bytes) = (true, 0);
                ledgers.for_each(|(_, ledger)| ledger.batch_failed());
            }
            return;
        };
        if result.is_ok() {
            self.unsaved_items -= items;
        }
        for (_, ledger) in ledgers {
            match reached.get(&ledger.generation()) {
                Some(&saved) if result.is_ok() => ledger.batch_written(saved),
                Some(_) => ledger.batch_failed(),
                None => {}
            }
        }
    }
}

fn load(index: &Arc<dyn Index>, network: NetworkId) -> Result<(u32, Vec<(ShardId, Ledger)>), Fault> {
    let Some(row) = index.get(&keys::CATALOG)? else { return Ok(Default::default()) };
    let catalog: Catalog = codec::decode_versioned(VERSION, &row)?;
    // Two networks' logs can have the same terms, and need hold no item that tells them apart.
    if catalog.network != network {
        return Err(Fault::Mismatch);
    }
    let ledgers = catalog.shards.into_iter().map(|(shard, of)| Ok((shard, Ledger::load(index.clone(), of)?)));
    let mut ledgers = ledgers.collect::<Result<Vec<_>, Fault>>()?;
    for checkpoint in checkpoints::read(&**index) {
        if let Some((_, ledger)) = ledgers.iter_mut().find(|(_, ledger)| ledger.is_base_of(&checkpoint))
            && !ledger.resume(checkpoint)
        {
            *ledger = Ledger::load(index.clone(), ledger.generation())?;
        }
    }
    Ok((catalog.last_generation, ledgers))
}
