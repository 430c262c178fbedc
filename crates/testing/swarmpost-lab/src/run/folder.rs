//! A node's folder, and what faults do to it while the node is stopped.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use rand::RngExt;
use swarmpost_base::Random;
use swarmpost_node::{Config, files::NETWORK_FILE};

use super::Context;
use crate::{
    files::{copy_tree, files_under, remove_tree},
    lock,
    node::Volatile,
    plan::Machines,
};

const FLIPS_PER_FILE: usize = 2;

#[derive(Clone)]
pub struct NodeFolder {
    path: PathBuf,
    /// Memory-backed, so the lab empties it at each reboot.
    runtime: PathBuf,
    /// Each flipped byte: its file, its offset and the wrong value.
    flips: Arc<Mutex<Vec<(PathBuf, u64, u8)>>>,
    busy: Arc<Mutex<()>>,
}

impl NodeFolder {
    pub fn new(context: &Context, node: usize) -> Self {
        let name = context.node_name(node);
        let (path, runtime) =
            (context.brief.out.join("nodes").join(name), context.runtime_folder().join(name));
        Self { path, runtime, flips: Arc::default(), busy: Arc::default() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn log(&self) -> PathBuf {
        self.path.join("node.log")
    }

    pub fn data(&self) -> PathBuf {
        self.path.join("data")
    }

    fn keys(&self) -> PathBuf {
        self.path.join("keys")
    }

    /// Writes the node's key and settings, unless an earlier start of this machine's lab has.
    pub fn provision(&self, context: &Context, node: usize) -> anyhow::Result<()> {
        if Config::load(&self.path).is_ok() {
            return Ok(self.reboot()?);
        }
        remove_tree(&self.path)?;
        let card = context.card(node);
        let mut config = Config::new(self.path.clone(), card.role, card.host, card.contact.address);
        config.site = card.site;
        config.listen = Some(Machines::listen_address(card.contact.address));
        config.metrics = context.metrics_address(node)?;
        config.network = Some(Path::new("../..").join(NETWORK_FILE));
        config.runtime = Some(self.runtime.clone());
        config.create(&context.plan.fleet.nodes[node].key).map(drop)
    }

    /// Runs `work` while no other fault is working on this folder.
    pub fn alone(&self, work: impl FnOnce(&Self) -> io::Result<()>) -> io::Result<()> {
        let _busy = lock(&self.busy);
        work(self)
    }

    /// Keeps the node from being started when this machine's lab is.
    pub fn mark_gone(&self) -> io::Result<()> {
        fs::File::create(self.path.join("gone"))?.sync_all()
    }

    pub fn is_gone(&self) -> bool {
        self.path.join("gone").exists()
    }

    /// Loses the memory-backed files, and takes the disk as it is to be durable.
    pub fn reboot(&self) -> io::Result<()> {
        remove_tree(&self.runtime)?;
        [self.data(), self.keys()].into_iter().try_for_each(|root| Volatile::new(root).forget())
    }

    pub fn cut_power(&self) -> io::Result<()> {
        [self.data(), self.keys()].into_iter().try_for_each(|root| Volatile::new(root).cut_power())?;
        // The index's library writes past the disk seam, so nothing shows which of its bytes were synced. All are dropped.
        remove_tree(&self.data().join("index"))?;
        self.reboot()
    }

    pub fn wipe(&self) -> io::Result<()> {
        self.delete_data()?;
        fs::create_dir(self.data())
    }

    /// Leaves only its log and its settings.
    pub fn destroy(&self) -> io::Result<()> {
        self.delete_data()?;
        remove_tree(&self.keys())?;
        remove_tree(&self.path.join("node.key"))
    }

    pub fn delete_data(&self) -> io::Result<()> {
        self.reboot()?;
        remove_tree(&self.data())
    }

    pub fn copy_data(&self, strike: usize) -> io::Result<()> {
        fs::create_dir_all(self.data())?;
        // As an image of the disk, which keeps the time of birth by which a directory node knows a copy.
        copy_tree(&self.data(), &self.copy(strike), |from, to| match from.ends_with("progress") {
            true => fs::hard_link(from, to),
            false => fs::copy(from, to).map(drop),
        })
    }

    pub fn restore_data(&self, strike: usize) -> io::Result<()> {
        self.delete_data()?;
        fs::rename(self.copy(strike), self.data())
    }

    /// Flips one bit in each of a few bytes of every stored file.
    pub fn flip_bytes(&self, random: &mut Random) -> io::Result<()> {
        for path in files_under(&self.data())? {
            let (bytes, file) = (fs::read(&path)?, fs::File::options().write(true).open(&path)?);
            // Space that was set aside and never written holds nothing to damage.
            let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
            for _ in 0..FLIPS_PER_FILE {
                let offset = random.random_range(0..=last);
                let wrong = bytes[offset] ^ (1 << random.random_range(0..8));
                file.write_all_at(&[wrong], offset as u64)?;
                lock(&self.flips).push((path.clone(), offset as u64, wrong));
            }
        }
        Ok(())
    }

    pub fn has_flipped_bytes(&self) -> bool {
        let mut flips = lock(&self.flips);
        flips.retain(|(path, offset, wrong)| {
            let mut byte = [0];
            fs::File::open(path).and_then(|file| file.read_exact_at(&mut byte, *offset)).is_ok()
                && byte == [*wrong]
        });
        !flips.is_empty()
    }

    fn copy(&self, strike: usize) -> PathBuf {
        self.path.join(format!("data.copy-{strike}"))
    }
}
