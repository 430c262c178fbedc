//! What can go wrong. No time passes in these, unless one says that it waits.

use std::{sync::Arc, time::Duration};

use rand::RngExt;
use swarmpost_base::NodeId;
use swarmpost_disk::{Disk, MemoryDisk};
use swarmpost_member::MemoryIndex;
use swarmpost_service::Event;
use swarmpost_wire::peer::PeerFrame;

use crate::{World, copies::Image, node::Node};

const STOP_TIME_MAX: Duration = Duration::from_secs(5);

/// A node's folder at some earlier time.
#[derive(Clone)]
pub struct Backup {
    keys: MemoryDisk,
    pub(crate) data: MemoryDisk,
    pub(crate) index: MemoryIndex,
}

impl Backup {
    /// The same, as a program that copies files would put it back. Otherwise it is an image of the disk.
    pub fn as_files(&self) -> Self {
        Self { keys: self.keys.copy_of_files(), data: self.data.copy_of_files(), index: self.index.clone() }
    }
}

/// Processes and machines.
impl World {
    /// Kills the process. Its unsynced writes and its watermarks survive.
    pub fn kill(&mut self, node: NodeId) {
        self.note(format_args!("kill {node}"));
        self.end_process(node, true);
    }

    /// Asks the process to stop. It exits once it has handed its work over.
    pub fn stop(&mut self, node: NodeId) {
        self.note(format_args!("stop {node}"));
        self.process(node).into_iter().for_each(|process| process.restarts = false);
        self.deliver(node, Event::Stop, None);
    }

    /// Asks the process to stop, and waits until it has. One that takes too long is killed, as systemd would.
    pub fn stop_and_wait(&mut self, node: NodeId) {
        self.stop(node);
        if !self.run_until(STOP_TIME_MAX, |world| !world.is_running(node)) {
            self.kill(node);
        }
    }

    /// Waits for the process to stop, and starts it again on a machine that has forgotten its watermarks.
    pub fn reboot_cleanly(&mut self, node: NodeId) {
        self.stop_and_wait(node);
        self.power_cut(node);
        self.start(node);
    }

    /// Cuts the machine's power: unsynced writes are lost or torn, and no connection is closed.
    pub fn power_cut(&mut self, id: NodeId) {
        self.note(format_args!("cut the power of {id}"));
        self.end_process(id, false);
        for disk in [self.disk(id).clone(), self.node(id).keys.clone()] {
            if !self.node(id).holds_jobs && self.random.random_bool(0.7) {
                disk.torn_power_cut(&mut self.random)
            } else {
                disk.power_cut()
            }
        }
        let node = self.node_mut(id);
        node.runtime.wipe();
        node.other_runtime.wipe();
        (node.powered, node.image) = (false, None);
    }

    /// Kills the process, and has the next one use the machine's other runtime folder. This one's watermarks are left.
    pub fn switch_runtime_folder(&mut self, id: NodeId) {
        self.note(format_args!("switch the runtime folder of {id}"));
        self.end_process(id, true);
        let node = self.node_mut(id);
        std::mem::swap(&mut node.runtime, &mut node.other_runtime);
    }

    /// Cuts the power for good, and loses the disk. The directory is not told.
    pub fn destroy(&mut self, node: NodeId) {
        self.power_cut(node);
        self.wipe(node);
        self.node_mut(node).gone = true;
    }

    /// Freezes the process, with its sockets open, or wakes it.
    pub fn set_paused(&mut self, node: NodeId, paused: bool) {
        if let Some(process) = self.process(node).filter(|process| process.paused != paused) {
            process.paused = paused;
            self.note(format_args!("{} {node}", if paused { "pause" } else { "resume" }));
            self.node_mut(node).has_stalled = true;
            self.schedule_step(node, Duration::ZERO);
        }
    }

    /// Sets how far the node's wall clock is ahead of the truth.
    pub fn set_clock_error(&mut self, node: NodeId, ahead_ms: i64) {
        self.note(format_args!("set the clock of {node} {ahead_ms} ms ahead"));
        self.node_mut(node).clock_error_ms = ahead_ms;
    }

    /// The machine wakes from an instant's suspension, which its hardware clock says took `time`. Its timers believe that.
    pub fn oversleep(&mut self, node: NodeId, time: Duration) {
        self.note(format_args!("{node} thinks that it slept for {time:?}"));
        self.node_mut(node).supposed_sleep += time;
        self.node_mut(node).has_stalled = true;
        self.schedule_step(node, Duration::ZERO);
    }
}

/// Disks.
impl World {
    /// Copies the node's folder.
    pub fn backup(&self, node: NodeId) -> Backup {
        let Node { keys, data, index, .. } = self.node(node);
        Backup { keys: keys.copy(), data: data.copy(), index: (**index).clone() }
    }

    /// Kills the process and puts in an old data folder, or another node's. The watermarks stay, unless the power is cut as well.
    pub fn roll_back(&mut self, node: NodeId, backup: &Backup) {
        self.note(format_args!("roll back the disk of {node}"));
        self.end_process(node, true);
        self.spoil(node).restore(&backup.data);
        self.node_mut(node).index = Arc::new(backup.index.clone());
    }

    /// Starts the node on a new machine, with all of its folder from a backup. It may have been retired since.
    pub fn restore_folder(&mut self, node: NodeId, backup: &Backup) {
        self.node_mut(node).gone = false;
        self.power_cut(node);
        self.roll_back(node, backup);
        self.node(node).keys.restore(&backup.keys);
        self.start(node);
    }

    /// Kills the process and empties its data folder. The watermarks stay, unless the power is cut as well.
    pub fn wipe(&mut self, node: NodeId) {
        self.note(format_args!("wipe the disk of {node}"));
        self.end_process(node, true);
        self.spoil(node).wipe();
        self.node_mut(node).index = Arc::default();
    }

    /// Kills the process, and puts in only the index from a backup.
    pub fn replace_index(&mut self, node: NodeId, backup: &Backup) {
        self.note(format_args!("replace the index of {node}"));
        self.end_process(node, true);
        self.node_mut(node).index = Arc::new(backup.index.clone());
    }

    /// Deletes the files whose paths start with `part`, whether or not a process has them open.
    pub fn delete_files(&mut self, node: NodeId, part: &str) {
        self.note(format_args!("delete {part}* on {node}"));
        let disk = self.undermine(node);
        for (path, _) in disk.files().into_iter().filter(|(path, _)| path.starts_with(part)) {
            let folder = path.rsplit_once('/').map_or("", |(folder, _)| folder);
            // A disk that is failing may refuse, as it would the operator.
            disk.remove(&path).and_then(|()| disk.sync_folder(folder)).ok();
        }
    }

    /// Copies in the backup's files whose paths start with `part`, whether or not a process is running.
    pub fn copy_files(&mut self, node: NodeId, backup: &Backup, part: &str) {
        self.note(format_args!("copy {part}* onto {node}"));
        let disk = self.undermine(node).shared();
        backup.data.any_durable(|path, bytes| path.starts_with(part) && disk.replace(path, bytes).is_err());
    }

    /// Flips one bit somewhere in the node's data folder.
    pub fn flip_random_bit(&mut self, node: NodeId) {
        let place = self.spoil(node).flip_random_bit(&mut self.random);
        self.note(format_args!("flip a bit on {node}: {place:?}"));
        let disk = self.disk(node);
        let synced = place.filter(|(path, offset)| {
            disk.any_durable(|file, bytes| file == path && *offset < bytes.len() as u64)
        });
        self.node_mut(node).flips.extend(synced);
    }

    /// Makes one sector somewhere in the node's data folder unreadable.
    pub fn break_random_sector(&mut self, node: NodeId) {
        let disk = self.spoil(node);
        let place = disk.random_place(&mut self.random);
        self.note(format_args!("break a sector on {node}: {place:?}"));
        place.into_iter().for_each(|(path, offset)| disk.break_sector(&path, offset));
    }

    /// Flips a bit in each file of the node where `bytes` are found, and says whether there was one.
    pub fn damage(&mut self, node: NodeId, bytes: &[u8]) -> bool {
        self.note(format_args!("damage a record on {node}"));
        self.spoil_where(node, bytes, MemoryDisk::flip_bit)
    }

    /// As [`World::damage`], but the sector where `bytes` start can no longer be read.
    pub fn break_sector(&mut self, node: NodeId, bytes: &[u8]) -> bool {
        self.note(format_args!("break the sector of a record on {node}"));
        self.spoil_where(node, bytes, MemoryDisk::break_sector)
    }

    /// Makes the member's index unreadable.
    pub fn damage_index(&mut self, node: NodeId) {
        self.note(format_args!("damage the index of {node}"));
        self.node(node).index.damage();
    }

    /// Leaves the disk `free_bytes` of room, or with `None` all that it could want.
    pub fn set_free_space(&mut self, node: NodeId, free_bytes: Option<u64>) {
        self.note(format_args!("leave {free_bytes:?} bytes free on {node}"));
        self.disk(node).set_capacity(free_bytes.map(|free| self.disk(node).used_bytes() + free));
        self.node_mut(node).disk_may_fail |= free_bytes.is_some();
    }

    /// Makes the node's next `count` syncs fail.
    pub fn fail_syncs(&mut self, node: NodeId, count: u32) {
        self.note(format_args!("fail {count} syncs on {node}"));
        self.disk(node).fail_syncs(count);
        self.node_mut(node).disk_may_fail |= count > 0;
    }

    /// Makes every read, change and sync on the node's disk fail, or work again. No byte is changed.
    pub fn fail_disk(&mut self, node: NodeId, fails: bool) {
        self.note(format_args!("fail the disk of {node}: {fails}"));
        self.disk(node).fail_everything(fails);
        self.node_mut(node).disk_may_fail |= fails;
    }

    /// Makes a node short of CPU: a turn that leaves work undone takes this long, and it hears nothing meanwhile.
    pub fn slow_cpu(&mut self, node: NodeId, full_turn: Duration) {
        self.node_mut(node).full_turn = full_turn;
    }

    /// Adds up to `delay` to each of the node's jobs.
    pub fn slow_disk(&mut self, node: NodeId, delay: Duration) {
        self.note(format_args!("slow the disk of {node} by {delay:?}"));
        self.node_mut(node).extra_disk_delay = delay;
        self.node_mut(node).has_stalled = true;
    }

    /// Holds back the node's jobs, its syncs among them, or lets them run. A power cut meanwhile saves nothing unsynced.
    pub fn hold_jobs(&mut self, node: NodeId, hold: bool) {
        self.note(format_args!("hold the jobs of {node}: {hold}"));
        self.node_mut(node).holds_jobs = hold;
        self.node_mut(node).has_stalled = true;
        let jobs: Vec<_> =
            self.process(node).iter().flat_map(|process| process.jobs.keys().copied()).collect();
        jobs.into_iter().filter(|_| !hold).for_each(|job| self.schedule_job(node, job));
    }

    fn spoil_where(&mut self, node: NodeId, bytes: &[u8], harm: fn(&MemoryDisk, &str, u64)) -> bool {
        let (disk, mut places) = (self.spoil(node), Vec::new());
        disk.any_durable(|path, file| {
            places.extend(memchr::memmem::find(file, bytes).map(|offset| (path.to_owned(), offset as u64)));
            false
        });
        places.iter().for_each(|(path, offset)| harm(&disk, path, *offset));
        !places.is_empty()
    }

    /// The node's disk, whose files are about to change, perhaps under its process.
    fn undermine(&mut self, id: NodeId) -> MemoryDisk {
        let node = self.node_mut(id);
        node.undermined = node.process.as_ref().map(|_| node.starts).or(node.undermined);
        self.spoil(id)
    }

    /// The node's disk, which is about to lose something that it had synced.
    fn spoil(&mut self, id: NodeId) -> MemoryDisk {
        let node = self.node_mut(id);
        node.spoiled_images.push(Image::of(&node.data));
        node.image = None;
        node.data.clone()
    }
}

/// The network.
impl World {
    /// Loses everything that `from` sends to `to`. Their connection waits, and times out after 15 s.
    pub fn block(&mut self, from: NodeId, to: NodeId) {
        self.pipe(from, to).blocked = true;
    }

    /// Ends [`World::block`].
    pub fn unblock(&mut self, from: NodeId, to: NodeId) {
        self.open_pipe(from, to);
    }

    /// Blocks each of `these` from each of `those`, both ways.
    pub fn partition(&mut self, these: &[NodeId], those: &[NodeId]) {
        self.note(format_args!("partition {these:?} from {those:?}"));
        for (&this, &that) in these.iter().flat_map(|this| those.iter().map(move |that| (this, that))) {
            self.block(this, that);
            self.block(that, this);
        }
    }

    /// Ends [`World::partition`].
    pub fn rejoin(&mut self, these: &[NodeId], those: &[NodeId]) {
        self.note(format_args!("rejoin {these:?} with {those:?}"));
        for (&this, &that) in these.iter().flat_map(|this| those.iter().map(move |that| (this, that))) {
            self.unblock(this, that);
            self.unblock(that, this);
        }
    }

    /// Adds `delay` to everything that `from` sends to `to`.
    pub fn delay(&mut self, from: NodeId, to: NodeId, delay: Duration) {
        self.note(format_args!("delay {from} to {to} by {delay:?}"));
        self.pipe(from, to).extra_delay = delay;
    }

    /// Resets the connection between two nodes, which loses frames in flight.
    pub fn reset_connection(&mut self, node: NodeId, peer: NodeId) {
        self.note(format_args!("reset the connection of {node} to {peer}"));
        self.hang_up(node, peer);
    }

    /// Makes this share of Raft frames, control frames and copies arrive late, twice or out of order.
    pub fn scramble(&mut self, share: f64) {
        self.note(format_args!("scramble {share} of frames"));
        self.wires.stray_share = share;
    }

    /// Shows each frame to `keeps`, with its sender and receiver, and silently drops those that it refuses.
    pub fn filter_frames(&mut self, keeps: impl FnMut(NodeId, NodeId, &PeerFrame) -> bool + 'static) {
        self.wires.filter = Some(Box::new(keeps));
    }

    /// Hands `node` an event that nobody sent, as a faulty peer might.
    pub fn inject(&mut self, node: NodeId, event: Event) {
        self.deliver(node, event, None);
    }

    /// Breaks a random worker's link, with or without word to its ends.
    pub fn cut_random_link(&mut self) {
        let Some(link) = self.pick(&self.open_links()) else { return };
        self.note(format_args!("cut {link:?}"));
        if self.random.random_bool(0.7) { self.break_link(link) } else { self.silence_link(link) }
    }

    /// Ends every block, delay, scramble and filter.
    pub fn heal_network(&mut self) {
        self.note(format_args!("heal the network"));
        (self.wires.stray_share, self.wires.filter) = (0.0, None);
        for (from, to) in self.pipes() {
            self.pipe(from, to).extra_delay = Duration::ZERO;
            self.open_pipe(from, to);
        }
    }
}
