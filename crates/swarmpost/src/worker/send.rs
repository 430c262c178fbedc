//! `send`, and the outbox.

use std::io;
use std::{ffi::OsString, fs::File, path::PathBuf, time::Duration};

use clap::Args;
use serde::Serialize;
use swarmpost_base::{PublicKey, limits::MESSAGE_BYTES_MAX};
use swarmpost_client::requests as ask;
use swarmpost_client::social::{InputError, Line, LineState, NAME_MOVED};
use swarmpost_client::{Error, Handle, Kind, Message, Packed, Row, State};
use tokio::time::Instant;

use super::attach::{MESSAGE_LIMIT, PHOTO_LIMIT, attach, read_bounded};
use super::{link, owed, session::Session, words};
use crate::exit::Exit;

/// Enough for a handshake, a first map and a send on a satellite link.
pub const BRIEF_WAIT: Duration = Duration::from_secs(4);
const FULL_WAIT: Duration = Duration::from_secs(60);
/// They are queued in one transaction.
const FILES_BYTES_MAX: usize = 4 * MESSAGE_BYTES_MAX;

pub const EXAMPLES: &str = "Examples:
  swarmpost send Amina \"Back on Tuesday\"
  swarmpost send \"Well team\" \"The pump\" --photo pump.jpg
  swarmpost send Amina --file survey.csv
  swarmpost send Amina - --id report-17 --wait < report.txt
  swarmpost send --json-lines < reports.jsonl";

#[derive(Args)]
pub struct Send {
    /// An address, or the name of a contact or group
    #[arg(value_name = "ADDRESS", required_unless_present = "json_lines")]
    to: Option<String>,
    /// The message, or - to read it from standard input. After --, it is always taken as it is
    #[arg(required_unless_present_any = ["file", "photo", "voice", "json_lines"], allow_negative_numbers = true)]
    text: Option<String>,
    /// Attach a file of up to 25 MiB. Every byte arrives. Each of several is a message, and the first has the text
    #[arg(long, value_name = "PATH", num_args = 1.., allow_negative_numbers = true, group = "files")]
    pub file: Vec<PathBuf>,
    /// Attach a picture without its metadata, and scaled down, most often to 1,280 pixels, if it is a still JPEG, PNG or WebP
    #[arg(long, value_name = "PATH", conflicts_with = "file")]
    pub photo: Option<PathBuf>,
    /// Attach a recording as a voice note, which is fetched before pictures: WebM, Ogg or MP4 sound, of up to 524 kB
    #[arg(long, value_name = "PATH", group = "files", conflicts_with_all = ["photo", "remove_location", "revise"])]
    pub voice: Option<PathBuf>,
    /// Let --file send a picture or video that may say where it was taken, or a document or archive that may hold one
    #[arg(long, requires = "files", conflicts_with = "photo")]
    pub keep_location: bool,
    /// Have --file send a picture or video at its full size, but without its metadata
    #[arg(long, requires = "files", conflicts_with_all = ["photo", "keep_location"])]
    pub remove_location: bool,
    /// Send it before other mail, and have it stand out on arrival
    #[arg(long)]
    pub urgent: bool,
    /// For a message that mixes a secret with a stranger's words, since its compressed size would hint at the secret
    #[arg(long)]
    pub no_compress: bool,
    /// Any name for this message. However often it is sent under the same one, it is shown once
    #[arg(long, allow_hyphen_values = true, group = "ids")]
    id: Option<String>,
    /// Answer the message with this number, which readers then see quoted
    #[arg(long, value_name = "ROW", conflicts_with = "json_lines")]
    reply: Option<i64>,
    /// If --id has been used for other words, correct that message
    #[arg(long, requires = "ids", conflicts_with_all = ["file", "photo"])]
    revise: bool,
    /// Send a message for each line of standard input: an object with `to`, and any of `text`, `file`, `voice`, `id`, `urgent` and `reply`
    #[arg(long, groups = ["files", "ids"], conflicts_with_all = ["to", "text", "photo", "id"])]
    json_lines: bool,
    #[command(flatten)]
    pub delivery: Delivery,
}

impl Send {
    /// See [`ask::Post`].
    pub fn kind(&self) -> Kind {
        if self.revise { Kind::Correction } else { Kind::Message }
    }
}

#[derive(Args, Clone, Copy)]
pub struct Delivery {
    /// Exit with 0 only once it is saved; otherwise with 3 if refused or 4 if unknown, leaving it queued
    #[arg(long)]
    pub wait: bool,
    /// How long to try: seconds, or a time such as 5m. 0 only queues [default: 4s, or 60s with --wait]
    #[arg(long, value_parser = link::parse_wait, value_name = "TIME")]
    timeout: Option<Duration>,
}

impl Delivery {
    pub fn limit(self) -> Duration {
        self.timeout.unwrap_or(if self.wait { FULL_WAIT } else { BRIEF_WAIT })
    }

    /// Connects, and gives up on `work` in time. What it was waiting for stays in the outbox.
    pub async fn attempt<T, F>(self, client: &Handle, work: impl FnOnce(Duration) -> F) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let limit = self.limit();
        if limit.is_zero() {
            return Ok(());
        }
        client.set_online(true);
        link::until_interrupted(client, work(limit)).await.map(drop)
    }
}

/// A message that has been queued, and tried for as long as was asked.
struct Tried {
    /// As it was when it had just been queued.
    line: Line,
    group: Option<PublicKey>,
    turned_away: Option<String>,
}

pub async fn send(session: &Session, mut send: Send) -> anyhow::Result<()> {
    if send.json_lines {
        return super::batch::send_lines(session, send).await;
    }
    // `--file PATH TEXT`.
    if let (None, [first, last]) = (&send.text, &send.file[..])
        && !has_option_for_each_file()
        && let Some(text) = last.to_str()
    {
        if last != first && last.symlink_metadata().is_ok() {
            return Err(Exit::BadInput.because(format!(
                "{text:?} could be the text or a second file, so nothing was sent. Put a text before --file. \
                 For two files, give each its own --file, or put \"\" before --file"
            )));
        }
        session.output.note("The last word after --file names no other file, so it is taken as the text.");
        send.text = Some(text.to_owned());
        send.file.pop();
    }
    let mut messages = compose(&send).map_err(|error| Exit::BadInput.because(error))?;
    if let Some(row) = send.reply.map(Row) {
        let to = ask::Who::Named(send.to.clone().unwrap_or_default());
        messages[0].about = Some(session.offline()?.call(ask::ReplyTo { to, row })?);
    }
    let mut rows = Vec::new();
    queue_and_report(session, &send, &messages, &mut rows).await.map_err(|error| tell_queued(&rows, error))
}

/// Whether two files were given as `--file A --file B`, where neither can be the text.
fn has_option_for_each_file() -> bool {
    let is_option = |word: &OsString| word == "--file" || word.as_encoded_bytes().starts_with(b"--file=");
    crate::arguments().filter(is_option).count() > 1
}

/// For a failure that came after the commit. Its reader would otherwise send the messages again.
pub fn tell_queued(rows: &[Row], error: anyhow::Error) -> anyhow::Error {
    let queued = match rows {
        _ if Exit::is_chosen(&error) => return error,
        [] => return error,
        [row] => format!("#{row} is"),
        _ => format!("{} are", words::count(rows.len() as u64, "message")),
    };
    Exit::Unknown.because(format!("{queued} queued, and tried whenever you connect. After that: {error:#}"))
}

/// `rows` gets each message as soon as it is queued.
async fn queue_and_report(
    session: &Session,
    send: &Send,
    messages: &[Message],
    rows: &mut Vec<Row>,
) -> anyhow::Result<()> {
    let post = |(place, message): (usize, &Message)| {
        // Files from different folders can have the same name.
        let earlier = messages[..place].iter().filter(|other| other.file_name == message.file_name).count();
        let name = message.file_name.as_ref().filter(|_| messages.len() > 1);
        let name =
            name.map(|name| if earlier == 0 { name.clone() } else { format!("{name}/{}", earlier + 1) });
        // A blank one stays so, and is refused.
        let label = |id: &String| {
            name.as_ref().filter(|_| !id.trim().is_empty()).map_or(id.clone(), |name| format!("{id}/{name}"))
        };
        let (to, label) = (ask::Who::Named(send.to.clone().unwrap_or_default()), send.id.as_ref().map(label));
        Ok::<_, Error>(ask::Post { to, packed: Packed::with_compression(message, !send.no_compress)?, label })
    };
    let posts = messages.iter().enumerate().map(post).collect::<Result<_, _>>()?;
    let client = super::devices::writer(session).await?;
    let mut tried = try_to_send(&client, send.delivery, posts, rows).await;
    let taken = tried.as_ref().ok().map(|tried| tried[0].line.row);
    let is_refused = match &tried {
        Ok(tried) => {
            client.call(ask::IsIdTaken { row: tried[0].line.row })?
                && client.call(ask::GetOutcome { row: tried[0].line.row })? == State::Failed
        }
        Err(error) => matches!(
            error.downcast_ref(),
            Some(Error::Input(InputError::IdReused(_) | InputError::IdRetired))
        ),
    };
    // Its ID may stand for this very picture, as an earlier release scaled it.
    if is_refused && let Some(former) = former_photo(send) {
        let former = post((0, &Message { text: messages[0].text.clone(), urgent: send.urgent, ..former }))?;
        if let Ok(again) = try_to_send(&client, send.delivery, vec![former], rows).await {
            taken.map_or(Ok(()), |row| client.call(ask::DeleteEvenUnsent { row }))?;
            tried = Ok(again);
        }
    }
    // Each is reported, and the first failure gives the exit code.
    let advice = |line: &Line| match send.id {
        // Each has an ID of its own, and no --id stands for them all.
        None if send.file.len() > 1 => {
            "the files stay queued, so do not send them again. `swarmpost sync` goes on".into()
        }
        None => format!("sending it again with --id {} is safe", line.id),
        Some(_) => "sending it again with the same --id is safe".into(),
    };
    Vec::from_iter(tried?.into_iter().map(|one| report(session, &client, send.delivery, advice, one)))
        .into_iter()
        .collect()
}

pub async fn got_it(session: &Session, row: Row, delivery: Delivery) -> anyhow::Result<()> {
    let client = super::devices::writer(session).await?;
    let receipt = client.call(ask::Acknowledge { row }).map_err(doubt_queueing)?;
    send_queued(session, &client, delivery, receipt).await
}

/// Does for a letter that another command has queued what `send` does for a message.
pub async fn send_queued(
    session: &Session,
    client: &Handle,
    delivery: Delivery,
    row: Row,
) -> anyhow::Result<()> {
    let advice = |_: &Line| "it stays queued, and repeating the command is safe".into();
    let sending = async {
        let tried = try_queued(client, delivery, &[row], None).await?;
        tried.into_iter().try_for_each(|one| report(session, client, delivery, advice, one))
    };
    sending.await.map_err(|error| tell_queued(&[row], error))
}

fn former_photo(send: &Send) -> Option<Message> {
    let path = send.photo.as_ref().filter(|path| path.is_file())?;
    let picture = read_bounded(File::open(path), "", PHOTO_LIMIT).ok()?;
    Message::former_photo(&path.file_name()?.to_string_lossy(), &picture)
}

async fn try_to_send(
    client: &Handle,
    delivery: Delivery,
    posts: Vec<ask::Post>,
    rows: &mut Vec<Row>,
) -> anyhow::Result<Vec<Tried>> {
    let queued = client.call(ask::PostAll { posts }).map_err(doubt_queueing)?;
    let group = queued[0].1;
    *rows = queued.into_iter().map(|(row, _)| row).collect();
    try_queued(client, delivery, rows, group).await
}

async fn try_queued(
    client: &Handle,
    delivery: Delivery,
    rows: &[Row],
    group: Option<PublicKey>,
) -> anyhow::Result<Vec<Tried>> {
    let owed = || group.map_or(Ok(Vec::new()), |group| client.call(ask::ListOwed { group: Some(group) }));
    let mut lines = Vec::new();
    client.each_line(rows, |line| {
        lines.push(line);
        Ok::<_, Error>(())
    })?;
    if lines.len() < rows.len() {
        return Err(Error::NoMessage.into());
    }
    let is_unsent = lines.iter().any(|line| line.latest_state().is_unsent());
    let mut turned_away = None;
    if is_unsent || owed()?.iter().any(|one| !one.held) {
        let wait = async |limit: Duration| {
            let began = Instant::now();
            let mut is_saved = true;
            for &row in rows {
                is_saved = is_saved
                    && client.wait_saved(row, limit.saturating_sub(began.elapsed())).await? == State::Saved;
            }
            // A post reaches nobody who has not been invited. What is left of that is named below.
            if let Some(group) = group.filter(|_| is_saved) {
                let _ =
                    tokio::time::timeout(limit.saturating_sub(began.elapsed()), owed::flush(client, &group))
                        .await;
            }
            let link = tokio::time::timeout(Duration::ZERO, client.connected()).await;
            turned_away = link.ok().and_then(Result::err).as_ref().and_then(words::turned_away);
            Ok(())
        };
        delivery.attempt(client, wait).await?;
    }
    Ok(lines.into_iter().map(|line| Tried { line, group, turned_away: turned_away.clone() }).collect())
}

/// An owner may have committed just before it was lost.
pub fn doubt_queueing(error: Error) -> anyhow::Error {
    match error {
        Error::Input(_)
        | Error::NoMessage
        | Error::Seal(_)
        | Error::OutboxFull
        | Error::NoRoom { .. }
        | Error::RoundProxy => error.into(),
        error => anyhow::anyhow!("{error}. Before sending it again, see whether `swarmpost outbox` lists it"),
    }
}

/// `advice` says what to do if it is not confirmed in time.
fn report(
    session: &Session,
    client: &Handle,
    delivery: Delivery,
    advice: impl Fn(&Line) -> String,
    tried: Tried,
) -> anyhow::Result<()> {
    let Tried { line: queued @ Line { row, .. }, group, turned_away } = tried;
    let line = match client.call(ask::GetLine { row }) {
        // Its timer has run out while the others went.
        Err(Error::NoMessage) if client.call(ask::GetOutcome { row })? == State::Saved => {
            Line { state: LineState::Saved, resend: None, reason: None, ..queued }
        }
        line => line?,
    };
    let outcome = words::state(&line);
    let later = if line.latest_state().is_unsent() {
        ". It stays in the outbox, and is tried whenever you connect"
    } else {
        ""
    };
    #[derive(Serialize)]
    struct Sent<'a> {
        #[serde(flatten)]
        line: &'a Line,
        uninvited: Vec<&'a String>,
    }
    let owed = group.map_or(Ok(Vec::new()), |group| client.call(ask::ListOwed { group: Some(group) }))?;
    let sent = Sent { line: &line, uninvited: owed::uninvited(&owed) };
    session.output.result("sent", &sent, format!("#{row} {outcome}{later}"))?;
    owed::warn_of_invitations(session.output, &owed);
    if owed.iter().any(|one| one.held) {
        owed::ask(client, session.output)?;
    }
    if line.latest_state() == LineState::Failed {
        // Otherwise the next `sync` says so again.
        client.call(ask::MarkReported { rows: vec![row] }).ok();
    }
    match line.latest_state() {
        LineState::Saved => Ok(()),
        LineState::Failed
            if let Some(reason) = line.reason.as_ref().filter(|it| it.starts_with(NAME_MOVED)) =>
        {
            Err(Exit::Failed.because(format!(
                "not sent, since {reason}. See `swarmpost contact list`, and send it again"
            )))
        }
        LineState::Failed if let Some(reason) = &line.reason => {
            Err(Exit::BadInput.because(format!("{reason}; choose another")))
        }
        LineState::Failed => {
            Err(Exit::Failed.because("the message was damaged on this device; send it again"))
        }
        // Not a refusal: an attempt from before the pass was revoked may have arrived.
        LineState::Queued | LineState::Unknown
            if let Some(why) = &turned_away
                && delivery.wait =>
        {
            Err(Exit::Unknown.because(why.clone()))
        }
        state
            if state.is_unsent()
                && let Some(why) = &turned_away
                && !delivery.wait =>
        {
            session.output.note(format!("Warning: {why}."));
            Ok(())
        }
        _ if !delivery.wait => Ok(()),
        LineState::Cancelled if line.reason.is_some() => {
            Err(Exit::Unknown.because(format!("it was {outcome}")))
        }
        LineState::Cancelled => Err(Exit::Failed.because("it was cancelled")),
        LineState::Refused => Err(Exit::Refused.because(outcome)),
        _ => Err(Exit::Unknown.because(format!("not confirmed in time; {}", advice(&line)))),
    }
}

/// Whether the text stands after `--`. It is then a script's data, and a cell that holds `-` must not read the rest of its list.
fn has_ended_options() -> bool {
    let words: Vec<_> = crate::arguments().collect();
    words.last().is_some_and(|last| last == "-")
        && words.windows(2).any(|pair| pair[0] != "--id" && pair[1] == "--")
}

/// The text that an argument gives, which is standard input for `-`.
pub fn text_of(argument: &str) -> anyhow::Result<String> {
    if argument != "-" || has_ended_options() {
        return Ok(argument.to_owned());
    }
    String::from_utf8(read_bounded(Ok(io::stdin()), "standard input", MESSAGE_LIMIT)?)
        .map_err(|_| anyhow::anyhow!("standard input is not UTF-8 text; send it with --file"))
}

fn compose(send: &Send) -> anyhow::Result<Vec<Message>> {
    let mut text = text_of(send.text.as_deref().unwrap_or_default())?;
    if text.is_empty()
        && send.text.as_deref() == Some("-")
        && send.file.is_empty()
        && send.photo.is_none()
        && send.voice.is_none()
    {
        anyhow::bail!("standard input is empty, so there is nothing to send");
    }
    let (mut messages, mut bytes) = (Vec::new(), 0);
    for place in 0..send.file.len().max(1) {
        let attached = attach(send, send.file.get(place).map(PathBuf::as_path))?;
        bytes += attached.data.len();
        anyhow::ensure!(
            bytes <= FILES_BYTES_MAX,
            "one `send` takes at most 100 MiB of files; --json-lines takes any amount"
        );
        messages.push(Message {
            text: std::mem::take(&mut text),
            urgent: send.urgent,
            kind: send.kind(),
            ..attached
        });
    }
    Ok(messages)
}
