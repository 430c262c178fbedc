//! The same load on a NATS JetStream cluster: five servers, five replicas, an fsync before each acknowledgment.
//!
//! It gets its best case: no TLS, no consumers, and a minimal client that talks straight to the stream's leader.

use std::{
    collections::HashMap,
    fs,
    net::SocketAddr,
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, RngExt};
use rustix::process::Pid;
use serde_json::{Value, json};
use swarmpost_base::system_random;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufStream},
    net::TcpStream,
    process::Command,
    time::{sleep, timeout, timeout_at},
};

use super::bench::{Bench, Counts, Figures, Window, recipients};
use crate::{plan::Machines, process};

const SERVERS: u16 = 5;
const CONNECTIONS: usize = 4;
/// Earlier releases acknowledge before the replicated log is fsynced.
const VERSION_MIN: [u32; 2] = [2, 12];
const READY_LIMIT: Duration = Duration::from_secs(60);

pub async fn measure(bench: &Bench, program: &Path, bytes: usize, in_flight: usize) -> Result<Figures> {
    let (folder, (cores, _)) = (bench.scratch()?, bench.cores()?);
    let base = Machines::local(2 * usize::from(SERVERS))?.checker_address();
    let address = |offset: u16| SocketAddr::new(base.ip(), base.port() + offset);
    let routes = Vec::from_iter((0..SERVERS).map(|server| format!("nats://{}", address(SERVERS + server))));
    let mut children = Vec::new();
    for server in 0..SERVERS {
        let path = folder.path().join(format!("{server}.conf"));
        let config = json!({
            "server_name": server.to_string(),
            "listen": address(server),
            "jetstream": { "store_dir": folder.path().join(server.to_string()), "sync_interval": "always" },
            "cluster": { "name": "bench", "listen": address(SERVERS + server), "routes": routes },
        });
        fs::write(&path, serde_json::to_string_pretty(&config)?)?;
        let mut command = Command::from(process::pinned(program, &cores));
        children.push(
            command
                .arg("-c")
                .arg(path)
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .kill_on_drop(true)
                .spawn()?,
        );
    }

    let began = Instant::now();
    let leader = loop {
        match timeout(Duration::from_secs(5), create_stream(address(0))).await {
            Ok(Ok(Some(leader))) => break address(leader),
            Ok(Err(error)) if !error.is::<std::io::Error>() => return Err(error),
            _ => ensure!(began.elapsed() < READY_LIMIT, "the NATS cluster did not come up"),
        }
        sleep(Duration::from_millis(300)).await;
    };
    let pids = children.iter().filter_map(|child| Pid::from_raw(child.id()? as i32)).collect();
    let load = move |number, window| publish(leader, number, bytes, in_flight / CONNECTIONS, window);
    let figures = bench.measure(&[("nats".into(), pids)], CONNECTIONS, load).await?;
    for mut child in children {
        child.kill().await?;
    }
    Ok(figures)
}

/// Returns the stream's leader, once it has one.
async fn create_stream(server: SocketAddr) -> Result<Option<u16>> {
    let mut connection = Connection::open(server).await?;
    let stream =
        json!({ "name": "mail", "subjects": ["mail.*"], "storage": "file", "num_replicas": SERVERS });
    connection.request("$JS.API.STREAM.CREATE.mail", 0, "", stream.to_string().as_bytes()).await?;
    connection.stream.flush().await?;
    let answer: Value = serde_json::from_slice(&connection.answer().await?.1).unwrap_or_default();
    Ok(answer["cluster"]["leader"].as_str().and_then(|name| name.parse().ok()))
}

async fn publish(
    leader: SocketAddr,
    number: usize,
    bytes: usize,
    in_flight: usize,
    window: Window,
) -> Result<Counts> {
    let (mut connection, mut counts, mut random) =
        (Connection::open(leader).await?, Counts::default(), system_random());
    let (recipients, mut body, mut open) = (recipients(), vec![0; bytes], HashMap::new());
    random.fill_bytes(&mut body);
    let mut serials = 0_u64..;
    while !(window.is_over() && open.is_empty()) {
        // Topped up in batches, so that one write carries many messages.
        if open.len() <= in_flight - in_flight / 8 && !window.is_over() {
            for serial in serials.by_ref().take(in_flight - open.len()) {
                let (subject, id) = (
                    format!("mail.{}", random.sample(&recipients)),
                    format!("Nats-Msg-Id: {number}-{serial}\r\n"),
                );
                connection.request(&subject, serial, &id, &body).await?;
                open.insert(serial, Instant::now());
                counts.offered += u64::from(window.is_open());
            }
            connection.stream.flush().await?;
        }
        let Ok(answered) = timeout_at(window.deadline(), connection.answer()).await else { break };
        let (serial, answer) = answered?;
        let (asked, ack) = (
            open.remove(&serial).context("NATS answered twice")?,
            serde_json::from_slice::<Value>(&answer).unwrap_or_default(),
        );
        if ack["seq"].as_u64() > Some(0) && ack["error"].is_null() && ack["duplicate"].is_null() {
            counts.waits.extend(window.is_open().then(|| asked.elapsed().as_secs_f64()));
        } else {
            counts.fail(|| String::from_utf8_lossy(&answer).into());
        }
    }
    open.keys().for_each(|_| counts.fail(|| "no answer came".into()));
    Ok(counts)
}

/// Just enough of the NATS text protocol to make requests.
struct Connection {
    stream: BufStream<TcpStream>,
    inbox: String,
}

impl Connection {
    async fn open(server: SocketAddr) -> Result<Self> {
        let stream = TcpStream::connect(server).await?;
        stream.set_nodelay(true)?;
        let (mut stream, mut line) = (BufStream::with_capacity(64 << 10, 256 << 10, stream), String::new());
        stream.read_line(&mut line).await?;
        let info: Value =
            serde_json::from_str(line.trim_start_matches("INFO")).context("this is not a NATS server")?;
        let version = info["version"].as_str().unwrap_or_default();
        let numbers = version.split('.').map_while(|number| number.parse::<u32>().ok());
        ensure!(numbers.ge(VERSION_MIN), "NATS {version} is too old: the comparison needs 2.12 or later");
        let inbox = format!("_INBOX.{}", system_random().random::<u32>());
        let hello = format!(
            "CONNECT {}\r\nSUB {inbox}.* 1\r\n",
            json!({ "verbose": false, "headers": true, "no_responders": true })
        );
        stream.write_all(hello.as_bytes()).await?;
        Ok(Self { stream, inbox })
    }

    async fn request(&mut self, subject: &str, serial: u64, headers: &str, body: &[u8]) -> Result<()> {
        let headers = format!("NATS/1.0\r\n{headers}\r\n");
        let start = format!(
            "HPUB {subject} {}.{serial} {} {}\r\n{headers}",
            self.inbox,
            headers.len(),
            headers.len() + body.len()
        );
        for piece in [start.as_bytes(), body, b"\r\n"] {
            self.stream.write_all(piece).await?;
        }
        Ok(())
    }

    async fn answer(&mut self) -> Result<(u64, Vec<u8>)> {
        loop {
            let mut line = String::new();
            ensure!(self.stream.read_line(&mut line).await? > 0, "NATS closed the connection");
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                ["MSG" | "HMSG", subject, .., length] => {
                    let mut payload = vec![0; length.parse::<u16>()? as usize + 2];
                    self.stream.read_exact(&mut payload).await?;
                    return Ok((subject.rsplit('.').next().unwrap_or_default().parse()?, payload));
                }
                ["PING"] => {
                    self.stream.write_all(b"PONG\r\n").await?;
                    self.stream.flush().await?;
                }
                ["-ERR", ..] => bail!("NATS says {}", line.trim()),
                _ => {}
            }
        }
    }
}
