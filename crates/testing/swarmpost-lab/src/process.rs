//! Child processes that cannot outlive the lab, and what the operating system says they used.

use std::{ffi::OsString, fs, io, os::unix::process::CommandExt, path::Path, process::Stdio};

use anyhow::{Context, Result, ensure};
use procfs::process::{Process, Status};
use rustix::process::{
    Pid, Resource, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal, setrlimit,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::process::Command;

const PARENT_VARIABLE: &str = "SWARMPOST_LAB_PARENT";

/// This program again. The child must call [`die_with_parent`], and must be spawned by the main thread, because the
/// kernel ties it to the thread.
pub fn own_subcommand(name: &str) -> Command {
    // This path stays good when a rebuild replaces the file in mid-run.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("swarmpost-lab").arg(name).env(PARENT_VARIABLE, getpid().as_raw_nonzero().to_string());
    // Its own group keeps a terminal's Ctrl-C from looking like a crash.
    command.stdin(Stdio::piped()).process_group(0).kill_on_drop(true);
    command
}

/// Has the kernel kill this process when the lab ends, however it ends, and even if this one is paused.
pub fn die_with_parent() -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let parent = Pid::as_raw(getppid()).to_string();
    ensure!(std::env::var(PARENT_VARIABLE) == Ok(parent), "only a running lab may start this command");
    Ok(())
}

/// A command that runs `program` on `cores` alone, and that dies with the lab.
pub fn pinned(program: &Path, cores: &[usize]) -> std::process::Command {
    let mut command = own_subcommand("pinned").into_std();
    command.args(cores.iter().map(|core| format!("--core={core}"))).arg("--").arg(program);
    command
}

/// The other half of [`pinned`]. It returns only on failure.
pub fn become_pinned(cores: &[usize], command: &[OsString]) -> Result<bool> {
    die_with_parent()?;
    pin_thread(cores)?;
    let (program, arguments) = command.split_first().context("no program was named")?;
    Err(std::process::Command::new(program).args(arguments).exec())
        .with_context(|| format!("cannot run {}", program.display()))
}

/// Threads that it starts inherit the choice.
pub fn pin_thread(cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

pub fn allowed_cores() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}

/// Children inherit the limit.
pub fn raise_file_limit() -> io::Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}

/// User and system time, of a process that is running or not yet reaped.
pub fn cpu_seconds(pid: Pid) -> f64 {
    let stat = Process::new(pid.as_raw_pid()).and_then(|process| process.stat());
    stat.map_or(0.0, |stat| (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

/// The same by the process's own clock, which does not count in ticks.
pub fn exact_cpu_seconds(pid: Pid) -> f64 {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only to the variable that it is given.
    #[expect(unsafe_code, reason = "rustix cannot name another process's clock")]
    unsafe {
        if libc::clock_getcpuclockid(pid.as_raw_pid(), &mut clock) == 0 {
            libc::clock_gettime(clock, &mut time);
        }
    }
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Whether a thread of the process may still be changing its files.
pub fn is_running(pid: Pid) -> bool {
    let threads = Process::new(pid.as_raw_pid()).and_then(|process| process.tasks());
    threads
        .into_iter()
        .flatten()
        .filter_map(|thread| thread.ok()?.stat().ok())
        .any(|stat| !matches!(stat.state, 'T' | 'Z'))
}

/// How long the cores that this thread may use have been idle, on average, since the machine started.
pub fn idle_seconds() -> io::Result<f64> {
    let (stat, cores) = (fs::read_to_string("/proc/stat")?, allowed_cores()?);
    let idle = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        // A core that waits for the disk is free too.
        let ticks = times.split(' ').skip(3).take(2).filter_map(|ticks| ticks.parse::<f64>().ok());
        cores.contains(&core.parse().ok()?).then(|| ticks.sum::<f64>())
    };
    let ticks: f64 = stat.lines().filter_map(idle).sum();
    Ok(ticks / rustix::param::clock_ticks_per_second() as f64 / cores.len() as f64)
}

/// The most memory that a running process has had resident.
pub fn peak_memory_bytes(pid: Pid) -> u64 {
    status_bytes(pid, |status| status.vmhwm)
}

/// The memory that it has resident now, the program's own pages included.
pub fn memory_bytes(pid: Pid) -> u64 {
    status_bytes(pid, |status| status.vmrss)
}

fn status_bytes(pid: Pid, kilobytes: fn(Status) -> Option<u64>) -> u64 {
    let status = Process::new(pid.as_raw_pid()).and_then(|process| process.status());
    status.ok().and_then(kilobytes).unwrap_or(0) * 1024
}
