//! One node on this machine: its process, the faults that hold it, and what it has used.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fs,
    path::PathBuf,
    process::{ExitStatus, Stdio},
    rc::Rc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result};
use rustix::process::{Pid, Signal, kill_process};
use swarmpost_history::record::Cost;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Child,
    sync::{mpsc, watch},
    task::spawn_local,
    time::{sleep, timeout},
};

use super::{Context, NodeFolder};
use crate::{
    checker::Feed,
    node::{Conditions, Degradation, EXIT_FAILED, EXIT_RETIRED, HEARD, Partition, Setting, Sighting},
    process,
    starving::Ration,
};

const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// A node that ends by itself is started again after this, as its service manager would.
const RESTART_WAIT: Duration = Duration::from_secs(1);
/// A node that has met a full disk may still be on its way out this long after there is room again.
const FULL_DISK_GRACE: Duration = Duration::from_secs(2);

/// What one fault does to a node until it is undone.
#[derive(Clone, Debug, PartialEq)]
pub enum Hold {
    Stopped,
    Paused,
    Partitioned(Partition),
    Degraded(Degradation),
    DiskFull,
    SlowDisk(Duration),
    ClockOffset(f64),
}

pub struct Node {
    pub index: usize,
    pub folder: NodeFolder,
    context: Rc<Context>,
    feed: Feed,
    state: RefCell<State>,
    running: watch::Sender<Option<Process>>,
}

#[derive(Default)]
struct State {
    /// Whether it should be running when nothing holds it.
    wanted: bool,
    /// By the strike that placed each.
    holds: BTreeMap<usize, Hold>,
    hops_fail: bool,
    is_disk_limited: bool,
    ration: Option<Rc<Ration>>,
    /// Changes of conditions that the running process has yet to take up.
    unheard: usize,
    /// Whether the lab has told the running process to end.
    ending: bool,
    /// When a full disk was last given room, if that was since the latest process started.
    disk_freed: Option<Instant>,
    has_crashed: bool,
    sighting: Sighting,
    /// Of earlier processes, apart from the peak memory.
    cost: Cost,
}

impl State {
    fn release(&mut self, strike: usize, now: Instant) {
        if self.holds.remove(&strike) == Some(Hold::DiskFull) {
            self.disk_freed = Some(now);
        }
    }

    fn full_disk_explains(&self, last_words: &str, now: Instant) -> bool {
        let was_full = self.holds.values().any(|hold| *hold == Hold::DiskFull)
            || self.disk_freed.is_some_and(|freed| now - freed <= FULL_DISK_GRACE);
        let errors = [rustix::io::Errno::NOSPC.to_string(), "the disk is full".into()];
        was_full && errors.iter().any(|error| last_words.contains(error))
    }
}

#[derive(Clone)]
struct Process {
    pid: Pid,
    input: mpsc::UnboundedSender<String>,
}

impl Node {
    pub fn new(index: usize, context: Rc<Context>, feed: Feed) -> Rc<Self> {
        let folder = NodeFolder::new(&context, index);
        Rc::new(Self {
            index,
            folder,
            context,
            feed,
            state: RefCell::default(),
            running: watch::Sender::default(),
        })
    }

    pub fn launch(self: &Rc<Self>) -> Result<()> {
        self.state.borrow_mut().wanted = !self.folder.is_gone();
        self.reconcile()
    }

    pub fn fail_hops(self: &Rc<Self>) -> Result<()> {
        self.state.borrow_mut().hops_fail = true;
        self.reconcile()
    }

    pub fn limit_disk(self: &Rc<Self>, is_limited: bool) -> Result<()> {
        self.state.borrow_mut().is_disk_limited = is_limited;
        self.reconcile()
    }

    /// Has it share `ration`, or lifts that.
    pub fn starve(self: &Rc<Self>, ration: Option<Rc<Ration>>) -> Result<()> {
        self.release_from_ration();
        self.state.borrow_mut().ration = ration;
        self.reconcile()
    }

    /// Stops it cleanly and starts it again, so that it has nothing in memory. Waits until it is ready.
    pub async fn restart(self: &Rc<Self>) -> Result<()> {
        self.stop(Signal::TERM).await?;
        self.reconcile()?;
        let ready = async {
            while self.pid().is_some() && !self.sighting().ready {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(READY_TIMEOUT, ready)
            .await
            .with_context(|| format!("{} is not ready after its restart", self.name()))
    }

    /// [`Hold::Stopped`] only keeps the node from starting: [`Node::stop`] stops it.
    pub fn hold(self: &Rc<Self>, strike: usize, hold: Hold) -> Result<()> {
        self.state.borrow_mut().holds.insert(strike, hold);
        self.reconcile()
    }

    pub fn release(self: &Rc<Self>, strike: usize) -> Result<()> {
        self.state.borrow_mut().release(strike, Instant::now());
        self.reconcile()
    }

    /// Waits for the holds to take effect, which a busy machine or a thread in the middle of a sync delays.
    pub async fn until_held(&self) {
        let is_free = |pid| {
            if self.is_held(&Hold::Paused) {
                process::is_running(pid)
            } else {
                self.state.borrow().unheard > 0
            }
        };
        while self.pid().is_some_and(is_free) {
            sleep(Duration::from_millis(2)).await;
        }
    }

    /// Sends `signal` and waits for the process to end.
    pub async fn stop(&self, signal: Signal) -> Result<()> {
        self.note_peak_memory();
        self.state.borrow_mut().ending = true;
        self.signal(signal);
        self.signal(Signal::CONT);
        let mut running = self.running.subscribe();
        if timeout(STOP_TIMEOUT, running.wait_for(Option::is_none)).await.is_err() {
            self.signal(Signal::KILL);
            running.wait_for(Option::is_none).await?;
            anyhow::bail!("{} did not stop within {} s", self.name(), STOP_TIMEOUT.as_secs());
        }
        Ok(())
    }

    pub async fn shut_down(&self) -> Result<()> {
        self.state.borrow_mut().wanted = false;
        self.stop(Signal::KILL).await
    }

    /// What the running process last said of itself.
    pub fn sighting(&self) -> Sighting {
        self.state.borrow().sighting.clone()
    }

    pub fn cost(&self) -> Cost {
        self.note_peak_memory();
        let State { cost, sighting, .. } = &*self.state.borrow();
        Cost {
            nodes: u64::from(cost.peak_memory_bytes > 0),
            cpu_seconds: cost.cpu_seconds + self.pid().map_or(0.0, process::cpu_seconds),
            peak_memory_bytes: cost.peak_memory_bytes,
            live_bytes: cost.live_bytes + sighting.sent.live,
            copy_bytes: cost.copy_bytes + sighting.sent.copy,
        }
    }

    fn name(&self) -> &str {
        self.context.node_name(self.index)
    }

    fn pid(&self) -> Option<Pid> {
        self.running.borrow().as_ref().map(|process| process.pid)
    }

    /// The number cannot be another process's, because it is forgotten in the same step as the child is reaped.
    fn signal(&self, signal: Signal) {
        self.pid().inspect(|&pid| _ = kill_process(pid, signal));
    }

    fn note_peak_memory(&self) {
        let peak = &mut self.state.borrow_mut().cost.peak_memory_bytes;
        *peak = self.pid().map_or(0, process::peak_memory_bytes).max(*peak);
    }

    fn is_held(&self, hold: &Hold) -> bool {
        self.state.borrow().holds.values().any(|held| held == hold)
    }

    fn release_from_ration(&self) {
        self.state.borrow().ration.iter().for_each(|ration| ration.release(self.index));
    }

    /// Makes the process match the holds.
    fn reconcile(self: &Rc<Self>) -> Result<()> {
        let (running, paused) = (self.running.borrow().clone(), self.is_held(&Hold::Paused));
        if let Some(process) = running {
            if paused {
                // The ration's signals would end the pause.
                self.release_from_ration();
            }
            self.state.borrow_mut().unheard += 1;
            let _ = process.input.send(serde_json::to_string(&self.conditions())?);
            self.signal(if paused && !self.state.borrow().ending { Signal::STOP } else { Signal::CONT });
        } else if self.state.borrow().wanted && !paused && !self.is_held(&Hold::Stopped) {
            self.state.borrow_mut().disk_freed = None;
            self.spawn().with_context(|| format!("cannot start {}", self.name()))?;
        }
        if let Some((ration, pid)) = self.state.borrow().ration.as_ref().zip(self.pid()).filter(|_| !paused) {
            ration.hold(self.index, pid);
        }
        Ok(())
    }

    fn conditions(&self) -> Conditions {
        let state = self.state.borrow();
        let hop_failure = if state.hops_fail { self.context.plan.scenario.fleet.hop_failure } else { 0.0 };
        let disk = self.context.plan.scenario.fleet.disk_limits().filter(|_| state.is_disk_limited);
        let mut conditions = Conditions { hop_failure, disk, ..Conditions::default() };
        for hold in state.holds.values() {
            match hold {
                Hold::Stopped | Hold::Paused => {}
                Hold::Partitioned(partition) => conditions.partitions.push(partition.clone()),
                Hold::Degraded(links) => conditions.degradations.push(links.clone()),
                Hold::DiskFull => conditions.disk_full = true,
                Hold::SlowDisk(delay) => conditions.sync_delay = conditions.sync_delay.max(*delay),
                Hold::ClockOffset(seconds) => conditions.clock_offset_ms = (seconds * 1000.0) as i64,
            }
        }
        conditions
    }

    fn spawn(self: &Rc<Self>) -> Result<()> {
        let log = fs::File::options().create(true).append(true).open(self.folder.log())?;
        let mut child = process::own_subcommand("node")
            .arg(self.folder.path())
            .stdout(Stdio::piped())
            .stderr(log)
            .spawn()?;
        let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).context("it has no process ID")?;
        let (input, mut lines) = mpsc::unbounded_channel::<String>();
        input.send(serde_json::to_string(&Setting::new(&self.context, self.index, self.conditions()))?)?;
        let mut stdin = child.stdin.take().expect("it is piped");
        spawn_local(async move {
            while let Some(line) = lines.recv().await
                && stdin.write_all((line + "\n").as_bytes()).await.is_ok()
            {}
        });
        self.state.borrow_mut().ending = false;
        self.running.send_replace(Some(Process { pid, input }));
        spawn_local(self.clone().watch(child));
        Ok(())
    }

    async fn watch(self: Rc<Self>, mut child: Child) {
        let mut lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            let mut state = self.state.borrow_mut();
            if line == HEARD {
                state.unheard -= 1;
            } else if let Ok(sighting) = serde_json::from_str(&line) {
                state.sighting = sighting;
            }
        }
        let cost = self.cost();
        // The output closes as the process dies. It is reaped before anyone may touch its files or its port.
        let status = child.wait().await;
        self.release_from_ration();
        self.running.send_replace(None);
        let ending = {
            let mut state = self.state.borrow_mut();
            (state.cost, state.sighting, state.unheard) = (cost, Sighting::default(), 0);
            state.ending
        };
        if let Err(error) = async { self.follow_exit(status?, ending).await }.await {
            self.feed.problem(format!("{error:#}"));
        }
    }

    async fn follow_exit(self: &Rc<Self>, status: ExitStatus, ending: bool) -> Result<()> {
        let name = self.name();
        if status.code() == Some(EXIT_RETIRED.into()) {
            self.state.borrow_mut().wanted = false;
            return Ok(self.folder.mark_gone()?);
        }
        if ending && status.code().is_none_or(|code| code == 0) {
            return Ok(());
        }
        let (now, words) = (Instant::now(), last_words(self.folder.log()));
        let excused =
            status.code() == Some(EXIT_FAILED.into()) && self.state.borrow().full_disk_explains(&words, now);
        let text = format!("{name} ended by itself ({status}): {words}");
        if excused {
            self.feed.note(text);
        } else if !std::mem::replace(&mut self.state.borrow_mut().has_crashed, true) {
            self.feed.problem(text);
        }
        sleep(RESTART_WAIT).await;
        self.reconcile()
    }
}

/// The log's last line, or its last panic's place and message.
fn last_words(log: PathBuf) -> String {
    let log = fs::read(log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let last_run = log.rsplit(" started ").next().unwrap_or_default();
    let words = match last_run.rsplit_once("panicked at ") {
        Some((_, panic)) => Vec::from_iter(panic.lines().take(2)).join(" "),
        None => last_run.lines().last().unwrap_or("its log is empty").into(),
    };
    words.chars().take(300).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_excuses_only_an_exit_that_names_it_and_comes_at_once() {
        let (mut state, now) = (State::default(), Instant::now());
        let full = format!("error: cannot start: {}", std::io::Error::from(rustix::io::Errno::NOSPC));
        let other = "failed: the index cannot be written";
        state.holds.extend([(0, Hold::Paused), (1, Hold::SlowDisk(Duration::ZERO))]);
        state.release(0, now);
        assert!(!state.full_disk_explains(&full, now));

        state.holds.insert(2, Hold::DiskFull);
        assert!(
            state.full_disk_explains(&full, now) && state.full_disk_explains("failed: the disk is full", now)
        );
        assert!(!state.full_disk_explains(other, now));

        state.release(2, now);
        assert!(state.full_disk_explains(&full, now + Duration::from_millis(2000)));
        assert!(!state.full_disk_explains(&full, now + Duration::from_millis(2001)));
        assert!(!state.full_disk_explains(other, now));
    }
}
