//! A network, and workers who run commands against it.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use serde_json::Value;
use swarmpost_local::{LocalNetwork, Plan};
use swarmpost_map::Policy;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_swarmpost");
const PATIENCE: Duration = Duration::from_secs(60);

pub struct World {
    pub network: LocalNetwork,
    folder: TempDir,
}

impl World {
    /// The smallest network: one swarm of five.
    pub fn running() -> Self {
        Self::with_policy(Policy::default())
    }

    pub fn with_policy(policy: Policy) -> Self {
        let mut world = Self::planned(policy);
        world.up();
        world
    }

    /// A network that has an invite and has not been started.
    pub fn stopped() -> Self {
        Self::planned(Policy::default())
    }

    fn planned(policy: Policy) -> Self {
        let (folder, plan) = (TempDir::new().unwrap(), Plan { policy, ..Plan::new(9) });
        Self {
            network: LocalNetwork::create(&folder.path().join("network"), Path::new(PROGRAM), &plan).unwrap(),
            folder,
        }
    }

    pub fn up(&mut self) {
        tokio::runtime::Runtime::new().unwrap().block_on(self.network.up()).unwrap();
    }

    pub fn path(&self, name: &str) -> String {
        self.folder.path().join(name).to_str().unwrap().to_owned()
    }

    pub fn invite_file(&self) -> String {
        self.network.invite_file().to_str().unwrap().to_owned()
    }

    /// A home that holds nothing yet.
    pub fn newcomer(&self, name: &str) -> Worker {
        Worker {
            home: self.path(name).into(),
            address: String::new(),
            passphrase_file: None,
            environment: Vec::new(),
        }
    }

    pub fn worker(&self, name: &str) -> Worker {
        let mut worker = self.newcomer(name);
        worker.ok(&["init", "--invite", &self.invite_file()]);
        worker.address = worker.ok(&["address"]).trim_end().to_owned();
        worker
    }

    /// Writes a file that does not repeat, and returns its path and contents.
    pub fn file(&self, name: &str, bytes: usize) -> (String, Vec<u8>) {
        let data: Vec<u8> = rand::random_iter().take(bytes).collect();
        std::fs::write(self.path(name), &data).unwrap();
        (self.path(name), data)
    }
}

pub struct Worker {
    pub home: PathBuf,
    pub address: String,
    pub passphrase_file: Option<String>,
    /// More variables for its commands.
    pub environment: Vec<(&'static str, String)>,
}

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    pub fn lines(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

impl Worker {
    pub fn key(&self) -> swarmpost_client::Address {
        self.address.parse::<swarmpost_envelope::WrittenAddress>().unwrap().address
    }

    fn spawn(&self, arguments: &[&str], stderr: Stdio) -> Child {
        let mut command = Command::new(PROGRAM);
        command.arg("--home").arg(&self.home).args(arguments).env_remove("SWARMPOST_PASSPHRASE_FILE");
        command.envs(self.passphrase_file.iter().map(|file| ("SWARMPOST_PASSPHRASE_FILE", file)));
        command.envs(self.environment.iter().cloned());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(stderr).spawn().unwrap()
    }

    pub fn run_with_input(&self, arguments: &[&str], input: impl AsRef<[u8]>) -> Ran {
        let mut child = self.spawn(arguments, Stdio::piped());
        // A command that fails early does not read its input.
        let _ = child.stdin.take().unwrap().write_all(input.as_ref());
        let output = child.wait_with_output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Ran { code: output.status.code().unwrap(), stdout, stderr }
    }

    pub fn run(&self, arguments: &[&str]) -> Ran {
        self.run_with_input(arguments, "")
    }

    #[track_caller]
    pub fn ok(&self, arguments: &[&str]) -> String {
        let ran = self.run(arguments);
        assert_eq!(ran.code, 0, "{arguments:?}: {ran:?}");
        ran.stdout
    }

    #[track_caller]
    pub fn fails(&self, arguments: &[&str], code: i32, words: &str) {
        let ran = self.run(arguments);
        assert!(ran.code == code && ran.stderr.contains(words), "{arguments:?}: {ran:?}");
    }

    #[track_caller]
    pub fn json(&self, arguments: &[&str]) -> Vec<Value> {
        Ran { code: 0, stdout: self.ok(&[&["--json"], arguments].concat()), stderr: String::new() }.lines()
    }

    #[track_caller]
    pub fn send(&self, to: &str, text: &str) {
        self.ok(&["send", to, text, "--wait"]);
    }

    #[track_caller]
    pub fn fetch(&self) -> Vec<String> {
        texts(&self.json(&["fetch"]))
    }

    pub fn status(&self) -> Value {
        self.json(&["status"]).remove(0)
    }

    /// Starts a command that keeps running, and prints JSON.
    pub fn start(&self, arguments: &[&str]) -> Running {
        let mut child = self.spawn(&[&["--json"], arguments].concat(), Stdio::null());
        let (stdout, (sender, lines)) = (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
        std::thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Running { child, lines }
    }
}

pub struct Running {
    child: Child,
    lines: mpsc::Receiver<String>,
}

impl Running {
    /// How often each of its threads, and of its `owner`'s, has gone to sleep so far.
    pub fn sleeps(&self, owner: rustix::process::Pid) -> BTreeMap<PathBuf, u64> {
        let of_thread = |thread: std::fs::DirEntry| {
            let status = std::fs::read_to_string(thread.path().join("status")).ok()?;
            let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
            Some((thread.path(), count.trim().parse().ok()?))
        };
        [rustix::process::Pid::from_child(&self.child), owner]
            .into_iter()
            .flat_map(|process| {
                std::fs::read_dir(format!("/proc/{}/task", process.as_raw_nonzero())).unwrap()
            })
            .flatten()
            .filter_map(of_thread)
            .collect()
    }

    /// Waits for it to end by itself, and returns its exit code.
    pub fn end(mut self) -> Option<i32> {
        eventually(|| self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap().code()
    }

    pub fn next_line(&self) -> Value {
        serde_json::from_str(&self.lines.recv_timeout(PATIENCE).unwrap()).unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn texts(lines: &[Value]) -> Vec<String> {
    lines.iter().map(|line| line["text"].as_str().unwrap().to_owned()).collect()
}

pub fn contents(line: &Value) -> Vec<u8> {
    std::fs::read(line["path"].as_str().unwrap()).unwrap()
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "it did not happen in time");
        std::thread::sleep(Duration::from_millis(200));
    }
}
