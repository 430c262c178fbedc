//! `send --json-lines`: many messages from standard input, with one commit for all that are ready.

use std::io::{self, BufRead, BufReader, Read};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::Deserialize;
use serde_json::{Value, json};
use swarmpost_base::limits::MESSAGE_BYTES_MAX;
use swarmpost_client::requests::{self as ask, Post, Who};
use swarmpost_client::{Handle, Kind, Message, Packed, Row};
use tokio::sync::mpsc;

use super::attach::{self, attach};
use super::send::{Send, doubt_queueing, tell_queued};
use super::{link, session::Session, words::count};
use crate::{exit::Exit, output::Output};

const COMMIT_LINES_MAX: usize = 1000;
/// No more than this is read ahead of the store, besides one message.
const AHEAD_BYTES_MAX: usize = 8 << 20;
/// JSON may spell a byte with six.
const LINE_BYTES_MAX: usize = 7 * MESSAGE_BYTES_MAX;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    to: String,
    text: Option<String>,
    file: Option<PathBuf>,
    voice: Option<PathBuf>,
    id: Option<Value>,
    urgent: Option<bool>,
    reply: Option<Row>,
}

/// A line's number, and its message.
type Numbered = (u64, anyhow::Result<Post>);

#[derive(Default)]
struct Tally {
    rows: Vec<Row>,
    bad: u64,
    last_line: u64,
}

pub async fn send_lines(session: &Session, send: Send) -> anyhow::Result<()> {
    let (client, output, delivery) = (session.offline()?, session.output, send.delivery);
    let (ready, mut lines) = mpsc::channel(COMMIT_LINES_MAX);
    let asking = client.clone();
    let reading = tokio::task::spawn_blocking(move || read_lines(&asking, &send, &ready));
    let (mut tally, mut batch) = (Tally::default(), Vec::new());
    let queueing = async {
        while lines.recv_many(&mut batch, COMMIT_LINES_MAX).await > 0 {
            queue(&client, output, std::mem::take(&mut batch), &mut tally)?;
            // The input may never end.
            if lines.is_empty() && !delivery.limit().is_zero() {
                client.set_online(true);
            }
        }
        reading.await?.context("cannot read standard input")
    };
    let queued =
        link::unless_interrupted(queueing).await.and_then(|ended| ended.ok_or_else(link::interrupted));
    queued.with_context(|| {
        format!(
            "stopped after line {}, with {} queued",
            tally.last_line,
            count(tally.rows.len() as u64, "message")
        )
    })?;

    let Tally { rows, bad, .. } = tally;
    // Whatever stops the attempt, the messages stay queued, and are counted so.
    if !rows.is_empty()
        && let Err(error) = delivery.attempt(&client, |limit| flush(&client, limit)).await
    {
        output.note(format!("Warning: {error:#}."));
    }
    let queued = rows.len() as u64;
    let (saved, failed) = client
        .call(ask::Outcomes { rows: rows.clone() })
        .map_err(|error| tell_queued(&rows, error.into()))?;
    let text = format!("Queued {}, of which {saved} saved.", count(queued, "message"));
    output
        .result("batch", &json!({ "queued": queued, "saved": saved, "bad": bad }), text)
        .map_err(|error| tell_queued(&rows, error))?;
    if !failed.is_empty() {
        let left_out =
            if bad > 0 { format!("{} not queued, and ", count(bad, "line")) } else { String::new() };
        bail!("{left_out}{} failed; `swarmpost outbox` says why", count(failed.len() as u64, "message"))
    } else if bad > 0 {
        let exit = if queued == 0 { Exit::BadInput } else { Exit::Partial };
        Err(exit.because(format!("{} not queued; every other line is", count(bad, "line"))))
    } else if delivery.wait && saved < queued {
        Err(Exit::Unknown
            .because(format!("{} not saved yet, and still in the outbox", count(queued - saved, "message"))))
    } else {
        Ok(())
    }
}

/// Gives up only once nothing has moved for `limit`.
async fn flush(client: &Handle, limit: Duration) -> anyhow::Result<()> {
    let left = || client.call(ask::GetStatus {}).map(|status| status.progress.send_bytes_left);
    let (mut flushing, mut before) = (std::pin::pin!(client.flush()), left()?);
    loop {
        if let Ok(flushed) = tokio::time::timeout(limit, &mut flushing).await {
            return Ok(flushed?);
        }
        if std::mem::replace(&mut before, left()?) <= before {
            return Ok(());
        }
    }
}

fn queue(client: &Handle, output: Output, batch: Vec<Numbered>, tally: &mut Tally) -> anyhow::Result<()> {
    let posts = batch.iter().filter_map(|(_, post)| post.as_ref().ok().cloned()).collect();
    let answers = client.call(ask::PostEach { posts }).map_err(doubt_queueing)?;
    // Before anything is printed, since that can fail.
    tally.rows.extend(answers.iter().flatten());
    tally.last_line = batch.last().map_or(tally.last_line, |(line, _)| *line);
    let mut answers = answers.into_iter();
    for (line, post) in batch {
        match post.and_then(|_| Ok(answers.next().expect("each post has an answer")?)) {
            Ok(row) if output.is_json() => {
                output.result("queued", &json!({ "line": line, "row": row }), "")?
            }
            Ok(_) => {}
            Err(error) => {
                tally.bad += 1;
                let message = format!("{error:#}");
                output.notice(
                    "bad_line",
                    &json!({ "line": line, "message": message }),
                    format!("line {line}: {message}"),
                );
            }
        }
    }
    Ok(())
}

fn read_lines(client: &Handle, send: &Send, ready: &mpsc::Sender<Numbered>) -> io::Result<()> {
    let decoded = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(io::stdin());
    let (mut input, mut ahead_bytes) = (BufReader::new(decoded), 0);
    for number in 1.. {
        let mut line = Vec::new();
        let post = match (&mut input).take(LINE_BYTES_MAX as u64).read_until(b'\n', &mut line)? {
            0 => break,
            LINE_BYTES_MAX if !line.ends_with(b"\n") => {
                input.skip_until(b'\n')?;
                Err(anyhow::anyhow!("it is too long: a message holds at most 25 MiB"))
            }
            _ if line.trim_ascii().is_empty() => continue,
            _ => compose(client, send, &line),
        };
        ahead_bytes += post.as_ref().map_or(0, |post| line.len() + post.packed.message().data.len());
        if ready.blocking_send((number, post)).is_err() {
            break;
        }
        if ahead_bytes > AHEAD_BYTES_MAX {
            tokio::runtime::Handle::current().block_on(ready.reserve_many(COMMIT_LINES_MAX)).ok();
            ahead_bytes = 0;
        }
    }
    Ok(())
}

fn compose(client: &Handle, send: &Send, line: &[u8]) -> anyhow::Result<Post> {
    // Its own count of lines would only mislead.
    let misread =
        |error: serde_json::Error| anyhow::anyhow!(error.to_string().replace(" line 1 column ", " column "));
    let Written { to, text, file, voice, id, urgent, reply } =
        serde_json::from_slice(line.trim_ascii_end()).map_err(misread)?;
    let label = match id {
        None => None,
        Some(Value::String(id)) => Some(id),
        Some(Value::Number(id)) if !id.is_f64() => Some(id.to_string()),
        Some(_) => bail!("give its `id` as a string"),
    };
    // A spreadsheet's empty cell.
    let (text, file) = (text.unwrap_or_default(), file.filter(|path| !path.as_os_str().is_empty()));
    let attached = match (&file, voice.filter(|path| !path.as_os_str().is_empty())) {
        (Some(_), Some(_)) => bail!("it has both `file` and `voice`"),
        (None, Some(path)) => attach::voice(&path, send.keep_location)?,
        (file, None) => attach(send, file.as_deref())?,
    };
    if text.is_empty() && attached.file_name.is_none() {
        bail!("it has neither `text` nor `file`");
    }
    let about = reply.map(|row| client.call(ask::ReplyTo { to: Who::Named(to.clone()), row })).transpose()?;
    let kind = if label.is_some() { send.kind() } else { Kind::Message };
    let message = Message { text, kind, about, urgent: urgent.unwrap_or(send.urgent), ..attached };
    Ok(Post { to: Who::Named(to), packed: Packed::with_compression(&message, !send.no_compress)?, label })
}
