//! One node's process.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use swarmpost_node::{Config, running_process};

/// A little longer than a node gives itself to hand its work over.
const STOP_WAIT: Duration = Duration::from_secs(20);
const LOOK_GAP: Duration = Duration::from_millis(5);
const LOG_LINES_QUOTED: usize = 5;

/// A node in a [`crate::LocalNetwork`]. Its process may have been started by another.
pub struct LocalNode {
    config: Config,
    program: PathBuf,
    child: Option<Child>,
}

impl LocalNode {
    /// The node in `folder`, which will run as `program node run --dir FOLDER`.
    pub fn open(folder: &Path, program: &Path) -> anyhow::Result<Self> {
        Ok(Self { config: Config::load(folder)?, program: program.to_owned(), child: None })
    }

    /// Its settings.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The file that its log is added to.
    pub fn log_file(&self) -> PathBuf {
        self.config.folder.join("node.log")
    }

    /// Its process, if it is running.
    pub fn process(&mut self) -> io::Result<Option<Pid>> {
        if let Some(child) = &mut self.child
            && child.try_wait()?.is_none()
        {
            return Ok(Some(Pid::from_child(child)));
        }
        running_process(&self.config.folder)
    }

    /// Starts it, unless it is running.
    pub fn start(&mut self) -> anyhow::Result<()> {
        self.start_by(Command::new(&self.program))
    }

    /// Like [`LocalNode::start`], with `node run --dir FOLDER` added to a command that stands for the program.
    pub fn start_by(&mut self, mut command: Command) -> anyhow::Result<()> {
        if self.process()?.is_none() {
            let log = File::options().append(true).create(true).open(self.log_file())?;
            command.args(["node", "run", "--dir"]).arg(&self.config.folder);
            // A group of its own keeps it from a Ctrl-C that is meant for whoever started it.
            command.process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            self.child =
                Some(command.spawn().with_context(|| format!("cannot run {}", self.program.display()))?);
        }
        Ok(())
    }

    /// Asks it to stop and waits. One that does not is killed.
    pub fn stop(&mut self) -> anyhow::Result<()> {
        self.ask_to_stop()?;
        if self.wait_for_end()? { Ok(()) } else { self.kill() }
    }

    /// Kills it and waits.
    pub fn kill(&mut self) -> anyhow::Result<()> {
        self.signal(Signal::KILL)?;
        ensure!(self.wait_for_end()?, "the node in {} does not die", self.config.folder.display());
        Ok(())
    }

    /// Freezes it with its sockets open.
    pub fn pause(&mut self) -> anyhow::Result<()> {
        self.signal(Signal::STOP)
    }

    /// Undoes [`LocalNode::pause`].
    pub fn resume(&mut self) -> anyhow::Result<()> {
        self.signal(Signal::CONT)
    }

    /// Kills it, and removes what a reboot would: its runtime folder.
    pub fn switch_off(&mut self) -> anyhow::Result<()> {
        self.kill()?;
        match fs::remove_dir_all(self.config.runtime_folder(self.config.key()?.public())) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub(crate) fn ask_to_stop(&mut self) -> anyhow::Result<()> {
        self.signal(Signal::TERM)?;
        self.resume()
    }

    /// Fails, quoting the log, if the process that was started here has ended with an error of its own.
    pub(crate) fn check_has_not_failed(&mut self) -> anyhow::Result<()> {
        let ended = self.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        if ended.and_then(|status| status.code()).is_some_and(|code| code != 0) {
            let log = String::from_utf8_lossy(&fs::read(self.log_file())?).into_owned();
            let lines: Vec<_> = log.lines().collect();
            let last = lines[lines.len().saturating_sub(LOG_LINES_QUOTED)..].join("\n");
            bail!("the node in {} has failed:\n{last}", self.config.folder.display());
        }
        Ok(())
    }

    fn signal(&mut self, signal: Signal) -> anyhow::Result<()> {
        match self.process()?.map(|process| kill_process(process, signal)) {
            Some(Err(error)) if error != rustix::io::Errno::SRCH => Err(error.into()),
            _ => Ok(()),
        }
    }

    fn wait_for_end(&mut self) -> io::Result<bool> {
        let start = Instant::now();
        while self.process()?.is_some() {
            if start.elapsed() > STOP_WAIT {
                return Ok(false);
            }
            std::thread::sleep(LOOK_GAP);
        }
        Ok(true)
    }
}
