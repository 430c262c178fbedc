//! The index on a real disk.

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};
use std::{fs, io};

use bytes::Bytes;
use fjall::compaction::Leveled;
use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};
use fjall::config::{BlockSizePolicy, CompressionPolicy, PartitioningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use swarmpost_disk::{Disk, RealDisk, WRITE_BYTES_MAX};

use super::{BLOCK_BYTES, Index, Obsolete, Pieces, Row, throttle::Throttle};

const CACHE_BYTES: u64 = 16 << 20;
const OPEN_FILES_MAX: usize = 64;
/// Writes that gather before they are merged into the older tables, which rewrites most of those.
const WRITES_PER_MERGE: u8 = 8;
const BATCH_ITEMS: usize = 65_536;
const FILES_FOLDER: &str = "heads";
/// Fjall keeps its own rows in keyspace 0.
const TABLES_FOLDER: &str = "keyspaces/1/tables";
const CHECKPOINT_FILE: &str = "checkpoint";
const LOCK_IS_SOUND: &str = "no holder of the lock panics";

/// An index in a folder of its own. Each write becomes a sorted table directly, so there is no journal to replay.
pub struct FjallIndex {
    folder: PathBuf,
    /// The folder above, since a full disk may have no room even for the index's own.
    files: RealDisk,
    files_folder: String,
    checkpoint_path: String,
    /// `None` while it is being cleared, or if that failed.
    open: RwLock<Option<(Keyspace, Database)>>,
    sweeper: Arc<Sweeper>,
}

impl FjallIndex {
    /// Opens the index in `folder`, and starts an empty one if that is missing or unreadable.
    ///
    /// If there is no room for that, it is as a damaged one, until [`Index::clear`] succeeds.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let (parent, name) = folder.parent().zip(folder.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
        let index = Self {
            folder: folder.to_owned(),
            files: RealDisk::new(parent)?,
            files_folder: format!("{}/{FILES_FOLDER}", name.display()),
            checkpoint_path: format!("{}/{CHECKPOINT_FILE}", name.display()),
            open: RwLock::default(),
            sweeper: Arc::new(Sweeper {
                obsolete: Mutex::default(),
                tables: folder.join(TABLES_FOLDER),
                is_hurried: Arc::default(),
            }),
        };
        match index.open_database() {
            Ok(open) => *index.open.write().expect(LOCK_IS_SOUND) = Some(open),
            Err(fjall::Error::Locked) => return Err(io::Error::other("another process has the index open")),
            Err(error) => {
                tracing::warn!(%error, "the index is unreadable, and will be rebuilt from the logs");
                index.clear().or_else(|error| match error.kind() {
                    io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Ok(()),
                    _ => Err(error),
                })?;
            }
        }
        Ok(index)
    }

    fn open_database(&self) -> fjall::Result<(Keyspace, Database)> {
        check_folders(&self.folder, 0)?;
        check_manifests(&self.folder)?;
        let sweeper: Arc<dyn Factory> = self.sweeper.clone();
        let database = Database::builder(&self.folder)
            .cache_size(CACHE_BYTES)
            .max_cached_files(Some(OPEN_FILES_MAX))
            .worker_threads(1)
            .with_compaction_filter_factories(Arc::new(move |_| Some(sweeper.clone())))
            .open()?;
        // Nearly every look-up is for an ID that is not there, which a filter answers. A fresh table's filter is never
        // pinned and, whole, is too large for the cache, so it would be read again for each one.
        let keyspace = database.keyspace("mail", || {
            KeyspaceCreateOptions::default()
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
                .data_block_size_policy(BlockSizePolicy::all(BLOCK_BYTES as u32))
                .data_block_compression_policy(CompressionPolicy::disabled())
                .compaction_strategy(Arc::new(Leveled::default().with_l0_threshold(WRITES_PER_MERGE)))
        })?;
        Ok((keyspace, database))
    }

    fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.files_folder)
    }

    fn with<T>(&self, work: impl FnOnce(&Keyspace) -> fjall::Result<T>) -> io::Result<T> {
        let open = self.open.read().expect(LOCK_IS_SOUND);
        let (keyspace, _) = open.as_ref().ok_or_else(|| io::Error::other("the index is closed"))?;
        work(keyspace).map_err(to_io)
    }

    /// A merge that fails, on a full disk or a damaged table, ends fjall's worker for good. Merging again here tells which.
    fn revive(&self) -> io::Result<()> {
        let is_sound = |(_, database): &(Keyspace, Database)| database.persist(PersistMode::Buffer).is_ok();
        if self.open.read().expect(LOCK_IS_SOUND).as_ref().is_some_and(is_sound) {
            return Ok(());
        }
        self.reopen()?;
        self.shrink()
    }

    /// This waits for a running merge, and readers wait for this.
    fn close(&self, open: &mut Option<(Keyspace, Database)>) {
        let was_hurried = self.sweeper.is_hurried.swap(true, Relaxed);
        *open = None;
        self.sweeper.is_hurried.store(was_hurried, Relaxed);
    }

    fn reopen(&self) -> io::Result<()> {
        let mut open = self.open.write().expect(LOCK_IS_SOUND);
        self.close(&mut open);
        *open = Some(self.open_database().map_err(to_io)?);
        Ok(())
    }
}

impl Drop for FjallIndex {
    fn drop(&mut self) {
        self.hurry();
    }
}

impl Index for FjallIndex {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.with(|keyspace| Ok(keyspace.get(key)?.map(|value| Bytes::copy_from_slice(&value))))
    }

    fn scan(
        &self,
        keys: RangeInclusive<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        self.with(|keyspace| {
            for row in keyspace.range(keys) {
                let (key, value) = row.into_inner()?;
                if !visit(&key, &value) {
                    break;
                }
            }
            Ok(())
        })
    }

    fn write(&self, rows: &mut dyn Iterator<Item = Row>) -> io::Result<()> {
        self.revive()?;
        let written = self.with(|keyspace| {
            let (mut ingestion, mut throttle) = (keyspace.start_ingestion()?, self.sweeper.throttle());
            for (key, value) in rows {
                throttle.count(key.len() + value.len());
                ingestion.write(key, value)?;
            }
            ingestion.finish()
        });
        // Fjall deletes a half-written table only when it is opened, so each retry would take whatever room had been freed.
        written.inspect_err(|_| _ = self.reopen())
    }

    fn forget(&self, obsolete: Obsolete) {
        *self.sweeper.obsolete.lock().expect(LOCK_IS_SOUND) = Some(obsolete);
    }

    fn shrink(&self) -> io::Result<()> {
        self.with(Keyspace::major_compact)
    }

    fn write_file(&self, name: &str, pieces: Pieces<'_>) -> io::Result<()> {
        let path = self.folder.join(FILES_FOLDER).join(name);
        let name = &self.path_of(name);
        let file = self.files.create(name)?;
        let mut throttle = Throttle::of_file(path, self.sweeper.is_hurried.clone());
        let (mut buffer, mut offset) = (Vec::new(), 0);
        let mut write = || loop {
            while buffer.len() < WRITE_BYTES_MAX && pieces(&mut buffer).is_some() {}
            // Whole pages, which the kernel need not clear first.
            let bytes = &buffer[..buffer.len().min(WRITE_BYTES_MAX)];
            if bytes.is_empty() {
                return Ok(());
            }
            throttle.count(bytes.len());
            file.write_at(bytes, offset)?;
            offset += bytes.len() as u64;
            buffer.drain(..bytes.len());
        };
        write().or_else(|error: io::Error| self.files.remove(name).and(Err(error)))
    }

    fn read_file(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.files.open(&self.path_of(name))?.read_at(&mut bytes, range.start).map(|()| bytes)
    }

    fn retain_files(&self, wanted: &dyn Fn(&str) -> bool) -> io::Result<()> {
        self.files
            .list(&self.files_folder)?
            .iter()
            .filter(|name| !wanted(name))
            .try_for_each(|name| self.files.remove(&self.path_of(name)))
    }

    fn write_checkpoint(&self, bytes: &[u8]) -> io::Result<()> {
        <dyn Disk>::replace(&self.files, &self.checkpoint_path, bytes)
    }

    fn read_checkpoint(&self) -> io::Result<Option<Vec<u8>>> {
        <dyn Disk>::read(&self.files, &self.checkpoint_path)
    }

    fn clear(&self) -> io::Result<()> {
        self.close(&mut self.open.write().expect(LOCK_IS_SOUND));
        *self.sweeper.obsolete.lock().expect(LOCK_IS_SOUND) = None;
        if self.folder.exists() {
            fs::remove_dir_all(&self.folder)?;
        }
        let open = self.open_database().map_err(to_io)?;
        *self.open.write().expect(LOCK_IS_SOUND) = Some(open);
        Ok(())
    }

    fn hurry(&self) {
        self.sweeper.is_hurried.store(true, Relaxed);
    }

    fn batch_items(&self) -> usize {
        BATCH_ITEMS
    }
}

/// Fjall panics at a folder that it did not make. Its own are `keyspaces/NUMBER/tables`.
fn check_folders(folder: &Path, depth: usize) -> fjall::Result<()> {
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str()).ok_or(fjall::Error::Unrecoverable)?;
        match (depth, name) {
            _ if !path.is_dir() => {}
            (0, FILES_FOLDER | "lost+found") => {}
            (0, "keyspaces") | (2, "tables") => check_folders(&path, depth + 1)?,
            (1, number) if number.parse::<u64>().is_ok() => check_folders(&path, depth + 1)?,
            _ => return Err(fjall::Error::Unrecoverable),
        }
    }
    Ok(())
}

/// Fjall writes a checksum of each list of tables and never reads it, so a flipped bit there can bring old rows back.
fn check_manifests(folder: &Path) -> fjall::Result<()> {
    let keyspaces = folder.join("keyspaces");
    if !keyspaces.exists() {
        return Ok(());
    }
    for keyspace in fs::read_dir(keyspaces)? {
        let keyspace = keyspace?.path();
        let current = fs::read(keyspace.join("current"))?;
        let (number, checksum) = current.split_first_chunk().ok_or(fjall::Error::Unrecoverable)?;
        let manifest = fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(*number))))?;
        if !checksum.starts_with(&xxhash_rust::xxh3::xxh3_128(&manifest).to_le_bytes()) {
            return Err(fjall::Error::Unrecoverable);
        }
    }
    Ok(())
}

fn to_io(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        damage => io::Error::new(io::ErrorKind::InvalidData, damage),
    }
}

/// Hands each merge the rule in force when it starts, and a throttle.
struct Sweeper {
    obsolete: Mutex<Option<Obsolete>>,
    tables: PathBuf,
    is_hurried: Arc<AtomicBool>,
}

impl Sweeper {
    fn throttle(&self) -> Throttle {
        Throttle::of_folder(self.tables.clone(), self.is_hurried.clone())
    }
}

impl Factory for Sweeper {
    fn name(&self) -> &str {
        "obsolete"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Sweep(self.obsolete.lock().expect(LOCK_IS_SOUND).clone(), self.throttle()))
    }
}

struct Sweep(Option<Obsolete>, Throttle);

impl CompactionFilter for Sweep {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        let value = item.value()?;
        self.1.count(item.key().len() + value.len());
        // No tombstone is needed: an older value under the same key is obsolete too.
        Ok(match &self.0 {
            Some(obsolete) if obsolete(item.key(), &value) => Verdict::Destroy,
            _ => Verdict::Keep,
        })
    }
}

#[test]
fn a_stray_folder_costs_only_a_rebuild() {
    for stray in ["", "keyspaces/1.bak", "keyspaces/1/tables/77", "9.jnl"] {
        let root = tempfile::tempdir().unwrap();
        let (folder, row) = (root.path().join("index"), || [(vec![1], vec![2])].into_iter());
        FjallIndex::open(&folder).unwrap().write(&mut row()).unwrap();
        fs::create_dir_all(folder.join(stray)).unwrap();
        for file in fs::read_dir(folder.join("keyspaces/1")).unwrap().flatten().filter(|_| !stray.is_empty())
        {
            fs::copy(file.path(), folder.join(stray).join(file.file_name())).ok();
        }
        let index = FjallIndex::open(&folder).unwrap();
        assert_eq!(index.get(&[1]).unwrap().is_some(), stray.is_empty(), "{stray}");
        index.write(&mut row()).unwrap();
    }
}

#[test]
fn the_throttle_watches_the_folder_in_which_tables_are_written() {
    let root = tempfile::tempdir().unwrap();
    let index = FjallIndex::open(&root.path().join("index")).unwrap();
    let tables = || fs::read_dir(&index.sweeper.tables).unwrap().count();
    assert_eq!(tables(), 0);
    index.write(&mut [(vec![1], vec![2])].into_iter()).unwrap();
    assert_eq!(tables(), 1);
}
