//! A disk in memory that keeps only the promises a real one makes, and breaks on request.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::{Rng, RngExt};
use rustix::io::Errno;

use crate::{Disk, File, PAGE_BYTES, folder_of};

const SECTOR_BYTES: usize = 512;
const CAPACITY_BYTES_DEFAULT: u64 = 1 << 40;

/// A disk for tests and simulation. Clones share it; [`MemoryDisk::copy`] makes a separate one.
///
/// To kill only a process, drop what used the disk and open it again: unsynced writes are still readable.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Device>>);

#[derive(Default)]
struct Device {
    tree: Tree,
    /// Files opened before the last power cut no longer work.
    boot: u64,
    capacity_bytes: Option<u64>,
    syncs_to_fail: u32,
    copies_on_write: bool,
    changes_left: Option<u64>,
    /// Whether every read, change and sync fails.
    is_failing: bool,
    reads: u64,
    fsyncs: u64,
}

#[derive(Clone, Default)]
struct Tree {
    files: BTreeMap<u64, Contents>,
    last_file: u64,
    /// See [`MemoryDisk::copy_of_files`].
    times_copied: u64,
    /// Counts writes, and so stands in for the time.
    clock: u64,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    unsynced_names: Vec<NameChange>,
}

#[derive(Clone, Default)]
struct Contents {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    changed_at: u64,
    /// Pages that cannot be read until they are written whole, or cut off.
    bad_pages: BTreeSet<usize>,
    /// Cloned by each open handle, which keeps a removed file readable.
    handles: Arc<()>,
}

#[derive(Clone)]
enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

#[derive(Clone)]
struct NameChange {
    removed: Option<String>,
    added: Option<(String, u64)>,
}

impl MemoryDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// How many reads it has been asked for.
    pub fn read_count(&self) -> u64 {
        self.lock().reads
    }

    /// How many fsyncs a [`crate::RealDisk`] would have made for it.
    pub fn fsync_count(&self) -> u64 {
        self.lock().fsyncs
    }

    /// This disk, as logic takes it.
    pub fn shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    /// Cuts the power: every unsynced write and name is lost, and open files stop working.
    pub fn power_cut(&self) {
        self.lock().reboot();
    }

    /// Cuts the power after a random choice of unsynced sectors and names has reached the medium, in no order.
    pub fn torn_power_cut(&self, random: &mut impl Rng) {
        let mut device = self.lock();
        let kept = [0.3, 0.7, 0.95, 1.0][random.random_range(0..4)];
        let tree = &mut device.tree;
        for change in tree.unsynced_names.iter().filter(|_| random.random_bool(kept)) {
            change.apply(&mut tree.durable_names);
        }
        for Contents { durable, unsynced, .. } in tree.files.values_mut() {
            for sector in unsynced.iter().flat_map(Change::sectors).filter(|_| random.random_bool(kept)) {
                sector.apply(durable);
            }
        }
        device.reboot();
    }

    /// Lets `count` more changes or syncs through, then fails them all until the next power cut or `None`.
    pub fn stop_after(&self, count: Option<u64>) {
        self.lock().changes_left = count;
    }

    /// Makes the next `count` syncs fail. As on Linux, their bytes stay readable, but no later sync saves them.
    pub fn fail_syncs(&self, count: u32) {
        self.lock().syncs_to_fail = count;
    }

    /// While `is_failing`, every read, change and sync gives `EIO`. A sync that fails loses what it would have saved.
    pub fn fail_everything(&self, is_failing: bool) {
        self.lock().is_failing = is_failing;
    }

    /// Limits the files' total size. A write that does not fit stores what it can and fails with `StorageFull`.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.lock().capacity_bytes = bytes;
    }

    /// Makes a write over old bytes need room too, as on btrfs or ZFS.
    pub fn copy_on_write(&self) {
        self.lock().copies_on_write = true;
    }

    /// The files' total size.
    pub fn used_bytes(&self) -> u64 {
        self.lock().tree.used_bytes()
    }

    /// Every file's path and size.
    pub fn files(&self) -> Vec<(String, u64)> {
        let tree = &self.lock().tree;
        tree.names.iter().map(|(path, file)| (path.clone(), tree.files[file].cached.len() as u64)).collect()
    }

    /// Whether any file passes `test`, given its path and bytes as a power cut would leave them.
    pub fn any_durable(&self, mut test: impl FnMut(&str, &[u8]) -> bool) -> bool {
        let tree = &self.lock().tree;
        tree.durable_names.iter().any(|(path, file)| test(path, &tree.files[file].durable))
    }

    /// Flips one bit of the byte at `offset`, on the medium and in the cache. Panics if there is no such file.
    pub fn flip_bit(&self, path: &str, offset: u64) {
        let tree = &mut self.lock().tree;
        let contents = tree.files.get_mut(&tree.names[path]).expect("a name has a file");
        for bytes in [&mut contents.cached, &mut contents.durable] {
            if let Some(byte) = bytes.get_mut(offset as usize) {
                *byte ^= 1 << (offset % 8);
            }
        }
    }

    /// Makes the sector at `offset` fail with `EIO`, and with it the page around it. Panics if there is no such file.
    pub fn break_sector(&self, path: &str, offset: u64) {
        let tree = &mut self.lock().tree;
        let contents = tree.files.get_mut(&tree.names[path]).expect("a name has a file");
        contents.bad_pages.insert(offset as usize / PAGE_BYTES);
    }

    /// Makes every sector readable again, with the bytes that it had.
    pub fn mend_sectors(&self) {
        self.lock().tree.files.values_mut().for_each(|contents| contents.bad_pages.clear());
    }

    /// The path and offset of a byte chosen evenly from all files, unless the disk is empty.
    pub fn random_place(&self, random: &mut impl Rng) -> Option<(String, u64)> {
        let mut offset = random.random_range(0..self.used_bytes().max(1));
        for (path, size) in self.files() {
            if offset < size {
                return Some((path, offset));
            }
            offset -= size;
        }
        None
    }

    /// Flips a bit at a [`MemoryDisk::random_place`], and says where.
    pub fn flip_random_bit(&self, random: &mut impl Rng) -> Option<(String, u64)> {
        self.random_place(random).inspect(|(path, offset)| self.flip_bit(path, *offset))
    }

    /// A separate disk with the same contents, synced and unsynced. Of the faults, it has only the bad sectors.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(Device { tree: self.lock().tree.clone(), ..Device::default() })))
    }

    /// As [`MemoryDisk::copy`], which is an image of the disk, but every file is born anew.
    pub fn copy_of_files(&self) -> Self {
        let copy = self.copy();
        copy.lock().tree.times_copied += 1;
        copy
    }

    /// Rolls back to what `backup` has synced. Open files stop working.
    pub fn restore(&self, backup: &Self) {
        let tree = backup.lock().tree.clone();
        let mut device = self.lock();
        device.tree = tree;
        device.reboot();
    }

    /// Loses everything.
    pub fn wipe(&self) {
        self.restore(&Self::new());
    }

    fn lock(&self) -> MutexGuard<'_, Device> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn handle(&self, device: &Device, file: u64) -> Arc<dyn File> {
        let _open = device.tree.files[&file].handles.clone();
        Arc::new(MemoryFile { disk: self.clone(), boot: device.boot, file, _open })
    }
}

impl Disk for MemoryDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let device = self.lock();
        Ok(self.handle(&device, device.tree.find(path)?))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut device = self.lock();
        device.count_change()?;
        let tree = &mut device.tree;
        tree.last_file += 1;
        let file = tree.last_file;
        tree.clock += 1;
        tree.files.insert(file, Contents { changed_at: tree.clock, ..Contents::default() });
        tree.change_name(NameChange { removed: None, added: Some((path.into(), file)) });
        Ok(self.handle(&device, file))
    }

    fn birth(&self, path: &str) -> io::Result<u64> {
        let tree = &self.lock().tree;
        tree.find(path).map(|file| tree.times_copied << 40 | file)
    }

    fn change_stamp(&self, path: &str) -> io::Result<u64> {
        let tree = &self.lock().tree;
        tree.find(path).map(|file| tree.files[&file].changed_at)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let device = self.lock();
        let inside =
            device.tree.names.range(prefix.clone()..).map_while(|(path, _)| path.strip_prefix(&prefix));
        let mut names: Vec<String> =
            inside.filter_map(|rest| rest.split('/').next()).map(Into::into).collect();
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.lock();
        device.count_change()?;
        let Ok(file) = device.tree.find(from) else { return device.tree.move_folder(from, to) };
        device.tree.change_name(NameChange { removed: Some(from.into()), added: Some((to.into(), file)) });
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut device = self.lock();
        device.count_change()?;
        device.tree.find(path)?;
        device.tree.change_name(NameChange { removed: Some(path.into()), added: None });
        Ok(())
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        let mut device = self.lock();
        device.count_change()?;
        device.count_sync()?;
        // One more for each folder above it.
        device.fsyncs += folder.split_terminator('/').count() as u64;
        let tree = &mut device.tree;
        for change in tree.unsynced_names.extract_if(.., |change| change.is_in(folder)) {
            change.apply(&mut tree.durable_names);
        }
        tree.forget_unreachable();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.lock().free_bytes())
    }
}

impl Device {
    fn reboot(&mut self) {
        self.boot += 1;
        self.changes_left = None;
        self.tree.names = self.tree.durable_names.clone();
        self.tree.unsynced_names.clear();
        for contents in self.tree.files.values_mut() {
            contents.cached.clone_from(&contents.durable);
            contents.unsynced.clear();
            contents.handles = Arc::default();
        }
        self.tree.forget_unreachable();
    }

    fn check_working(&self) -> io::Result<()> {
        if self.is_failing { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn count_change(&mut self) -> io::Result<()> {
        self.check_working()?;
        if let Some(left) = &mut self.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has stopped"))?;
        }
        Ok(())
    }

    fn count_sync(&mut self) -> io::Result<()> {
        self.fsyncs += 1;
        if self.syncs_to_fail == 0 {
            return Ok(());
        }
        self.syncs_to_fail -= 1;
        Err(io::Error::other("the disk failed to sync"))
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes
            .map_or(CAPACITY_BYTES_DEFAULT, |bytes| bytes.saturating_sub(self.tree.used_bytes()))
    }
}

impl Tree {
    fn find(&self, path: &str) -> io::Result<u64> {
        self.names.get(path).copied().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn change_name(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    /// The move is durable at once, which is one of the things that a real disk may do.
    fn move_folder(&mut self, from: &str, to: &str) -> io::Result<()> {
        let prefix = format!("{from}/");
        if !self.names.keys().any(|path| path.starts_with(&prefix)) {
            return Err(ErrorKind::NotFound.into());
        }
        let moved =
            |path: &str| path.strip_prefix(&prefix).map_or(path.into(), |rest| format!("{to}/{rest}"));
        for names in [&mut self.names, &mut self.durable_names] {
            *names = names.iter().map(|(path, file)| (moved(path), *file)).collect();
        }
        for NameChange { removed, added } in &mut self.unsynced_names {
            removed
                .iter_mut()
                .chain(added.iter_mut().map(|(path, _)| path))
                .for_each(|path| *path = moved(path));
        }
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|file| self.files[file].cached.len() as u64).sum()
    }

    fn forget_unreachable(&mut self) {
        let unsynced = self.unsynced_names.iter().filter_map(|change| Some(&change.added.as_ref()?.1));
        let mut named: Vec<_> = self.durable_names.values().chain(unsynced).collect();
        named.sort();
        self.files.retain(|file, contents| {
            named.binary_search(&file).is_ok() || Arc::strong_count(&contents.handles) > 1
        });
    }
}

impl Contents {
    fn check_readable(&self, offset: usize, length: usize) -> io::Result<()> {
        let mut bad = self.bad_pages.range(offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES));
        if length > 0 && bad.next().is_some() { Err(Errno::IO.into()) } else { Ok(()) }
    }

    /// Forgets the bad pages that `change` replaces. To keep part of one it would have to read it, and so it fails.
    fn replace_pages(&mut self, change: &Change) -> io::Result<()> {
        let (start, end) = match change {
            Change::Write(offset, bytes) => (*offset, offset + bytes.len()),
            Change::Truncate(size) => (*size, usize::MAX),
        };
        self.check_readable(start - start % PAGE_BYTES, start % PAGE_BYTES)?;
        if end < self.cached.len() {
            self.check_readable(end, end.next_multiple_of(PAGE_BYTES) - end)?;
        }
        self.bad_pages.retain(|page| !(start..end).contains(&(page * PAGE_BYTES)));
        Ok(())
    }
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Truncate(size) => file.resize(*size, 0),
            Self::Write(offset, bytes) => {
                file.resize(file.len().max(offset + bytes.len()), 0);
                file[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
        }
    }

    /// The pieces that reach the medium whole or not at all.
    fn sectors(&self) -> Vec<Self> {
        let Self::Write(offset, bytes) = self else { return vec![self.clone()] };
        let end = offset + bytes.len();
        let sectors = (offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES)).map(|sector| {
            let (from, to) = ((sector * SECTOR_BYTES).max(*offset), ((sector + 1) * SECTOR_BYTES).min(end));
            Self::Write(from, bytes[from - offset..to - offset].to_vec())
        });
        sectors.collect()
    }
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, u64>) {
        if let Some(path) = &self.removed {
            names.remove(path);
        }
        names.extend(self.added.clone());
    }

    fn is_in(&self, folder: &str) -> bool {
        let path = self.added.as_ref().map(|(path, _)| path).or(self.removed.as_ref());
        path.is_some_and(|path| folder_of(path) == folder)
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    boot: u64,
    file: u64,
    _open: Arc<()>,
}

impl MemoryFile {
    fn device(&self) -> io::Result<MutexGuard<'_, Device>> {
        let device = self.disk.lock();
        if device.boot == self.boot { Ok(device) } else { Err(io::Error::other("the power was cut")) }
    }

    fn contents<'a>(&self, device: &'a mut Device) -> &'a mut Contents {
        device.tree.files.get_mut(&self.file).expect("an open file is kept")
    }

    fn change(&self, device: &mut Device, change: Change) -> io::Result<()> {
        device.tree.clock += 1;
        let (now, contents) = (device.tree.clock, self.contents(device));
        contents.replace_pages(&change)?;
        change.apply(&mut contents.cached);
        contents.unsynced.push(change);
        contents.changed_at = now;
        // A file that is overwritten for ever and never synced, like a watermark, must not grow the list for ever.
        if let [.., Change::Write(old_offset, old), Change::Write(offset, new)] = &contents.unsynced[..]
            && (old_offset, old.len()) == (offset, new.len())
        {
            contents.unsynced.swap_remove(contents.unsynced.len() - 2);
        }
        Ok(())
    }
}

impl File for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut device = self.device()?;
        device.check_working()?;
        device.reads += 1;
        let contents = self.contents(&mut device);
        contents.check_readable(offset as usize, buffer.len())?;
        let rest = contents.cached.get(offset as usize..);
        buffer
            .copy_from_slice(rest.and_then(|rest| rest.get(..buffer.len())).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut device = self.device()?;
        device.count_change()?;
        let size = self.contents(&mut device).cached.len() as u64;
        let size_max = device.free_bytes() + if device.copies_on_write { size.min(offset) } else { size };
        let fitting = bytes.len().min(size_max.saturating_sub(offset) as usize);
        if fitting > 0 {
            self.change(&mut device, Change::Write(offset as usize, bytes[..fitting].to_vec()))?;
        }
        if fitting == bytes.len() { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.contents(&mut *self.device()?).cached.len() as u64)
    }

    fn change_stamp(&self) -> io::Result<u64> {
        Ok(self.contents(&mut *self.device()?).changed_at)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut device = self.device()?;
        device.count_change()?;
        self.change(&mut device, Change::Truncate(size as usize))
    }

    fn sync(&self) -> io::Result<()> {
        let mut device = self.device()?;
        if device.is_failing {
            self.contents(&mut device).unsynced.clear();
        }
        device.count_change()?;
        let unsynced = std::mem::take(&mut self.contents(&mut device).unsynced);
        device.count_sync()?;
        let Contents { cached, durable, .. } = self.contents(&mut device);
        unsynced.iter().for_each(|change| change.apply(durable));
        durable.resize(cached.len(), 0);
        Ok(())
    }

    fn drop_cache(&self) -> bool {
        let Ok(mut device) = self.device() else { return false };
        let Contents { cached, durable, unsynced, .. } = self.contents(&mut device);
        cached.clone_from(durable);
        unsynced.iter().for_each(|change| change.apply(cached));
        true
    }
}
