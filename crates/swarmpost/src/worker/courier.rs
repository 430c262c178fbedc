//! `courier`: mail in files, for a device that has no link.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::Subcommand;
use indicatif::{DecimalBytes, ProgressBar};
use serde_json::json;
use swarmpost_base::limits::REPLY_FRAME_BYTES_MAX;
use swarmpost_client::engine::{COURIER_FILE_BYTES_MAX, is_carried_file, is_packed_file};
use swarmpost_client::requests::{self as ask, Carrying, Delay, Opened};
use swarmpost_client::social::{Access, InputError, StaffError};
use swarmpost_client::{Error, Handle};
use tokio::time::Instant;

use super::link::{self, Patience};
use super::words::{count, time};
use super::{needs, printer::Printer, session::Session, unfinished::Unfinished, warnings::Warnings};
use crate::{exit::Exit, output::Output};

pub const EXAMPLES: &str = "\
Examples:
  swarmpost courier pack /media/stick/out/1                          in camp, each worker with a number of their own
  swarmpost courier carry /media/stick/out/* --out /media/stick/in   the driver, in town
  swarmpost courier open /media/stick/in/1                           back in camp";

/// The folder, within `--out`, to which a file of the trip before is moved.
const EARLIER: &str = "earlier";
const LOOK_EVERY: Duration = Duration::from_millis(50);
const TELL_EVERY: Duration = Duration::from_secs(2);
/// How long `open` waits for another command that is printing mail.
const TURN_WAIT: Duration = Duration::from_secs(30);

#[derive(Subcommand)]
pub enum CourierCommand {
    /// Write all that waits to be sent, and a request for your mail, to a file for the driver
    Pack {
        /// The file. The driver sees its name. It replaces only a file that this device has packed
        file: PathBuf,
        /// The size of the file that comes back, whatever waits. Outgoing files may take as much again
        #[arg(long, value_name = "MIB", default_value_t = ask::MEBIBYTES_DEFAULT, value_parser = parse_size)]
        size: u32,
    },
    /// As the driver, on a link: send workers' packed files, and write what comes back for each
    Carry {
        /// The packed files
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Where to write a file for each, under the same name. Run it again to go on after a cut
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
        #[command(flatten)]
        patience: Patience,
    },
    /// Take in the file that the driver has brought back, and print the new mail
    Open {
        /// The file
        file: PathBuf,
        /// Where to write files [default: downloads in your --home; with a passphrase, nowhere]
        #[arg(long, value_name = "FOLDER")]
        downloads: Option<PathBuf>,
    },
}

pub async fn run(session: &Session, command: CourierCommand) -> anyhow::Result<()> {
    match command {
        CourierCommand::Pack { file, size } => pack(session, &file, size),
        CourierCommand::Carry { files, out, patience } => carry(session, &files, &out, patience).await,
        CourierCommand::Open { file, downloads } => open(session, &file, downloads).await,
    }
}

fn parse_size(text: &str) -> Result<u32, String> {
    let (least, most) = (ask::MEBIBYTES_RANGE.start(), ask::MEBIBYTES_RANGE.end());
    let size = text.parse().ok().filter(|size| ask::MEBIBYTES_RANGE.contains(size));
    size.ok_or_else(|| format!("give a number of mebibytes from {least} to {most}"))
}

fn pack(session: &Session, path: &Path, mebibytes: u32) -> anyhow::Result<()> {
    let (client, name) = (session.offline()?, path.display());
    if path.exists() {
        check_replaceable(&client, path)?;
    }
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let (folder, failure) = (path.parent().unwrap_or(&path), || format!("cannot write {name}"));
    let file = Unfinished::create(folder).with_context(failure)?;
    client.queue_unqueued()?;
    let packed = client.call(ask::CourierPack { mebibytes: Some(mebibytes) })?;
    file.write_synced(&packed.file).and_then(|()| file.replace(&path)).with_context(failure)?;
    swarmpost_system::sync(folder).with_context(failure)?;

    let ask::PackedFile { messages, answers, left, needs_link, is_map_old, .. } = packed;
    let mut text = format!(
        "{name} has {}{}, and asks for your mail. It is {}. Give it to the driver.",
        count(messages, "message"),
        and_answers(answers),
        DecimalBytes(packed.file.len() as u64),
    );
    if left > 0 {
        text += &format!(
            "\n{} must wait for a later file; `swarmpost outbox` lists all that is not saved.",
            count(left, "message")
        );
    }
    if needs_link > 0 {
        text += &format!("\n{}", waits_for_link(needs_link));
    }
    if is_map_old {
        text +=
            "\nThis device's map of the network is old or missing, so this trip may bring only a newer one.";
    }
    let fields = json!({ "bytes": packed.file.len(), "messages": messages, "answers": answers, "left": left, "needs_link": needs_link, "is_map_old": is_map_old });
    session.output.result("packed", &fields, text)
}

fn check_replaceable(client: &Handle, path: &Path) -> anyhow::Result<()> {
    let why = match read(path).ok().filter(|earlier| earlier.is_empty() || is_packed_file(earlier)) {
        None => {
            "is no packed file. If the driver has brought it, open it and delete it. Or choose another name"
        }
        Some(earlier) if client.call(ask::CourierIsAnothers { file: earlier.clone().into() })? => {
            "was packed on another device, or long ago. Choose another name, or delete it if it has been carried"
        }
        Some(_) => return Ok(()),
    };
    Err(Exit::BadInput.because(format!("{} is there already, and {why}", path.display())))
}

async fn open(session: &Session, path: &Path, downloads: Option<PathBuf>) -> anyhow::Result<()> {
    let (client, output, name) = (session.offline()?, session.output, path.display());
    let opened =
        client.call(ask::CourierOpen { file: read(path)?.into() }).map_err(|error| about(path, error))?;
    // What is urgent comes before a week's mail, and again after it, where a terminal stops.
    needs::print(&client.call(ask::ListNeeds {})?, output)?;
    let mut printer = Printer::new(session, &client, None, downloads, TURN_WAIT)?;
    let printed = link::unless_interrupted(printer.print_while(async {})).await;
    let finished = printer.finish().await;
    printed?.ok_or_else(link::interrupted)?;
    output.result("opened", &opened, account(&opened))?;
    Warnings::new(output).tell(&client)?;
    needs::tell(&client, output, |_| true)?;
    match client.call(ask::GetStanding {})?.access {
        Access::SignedIn => {}
        Access::SignedOut => return Err(Error::from(InputError::from(StaffError::SignedOut)).into()),
        Access::Revoked => return Err(Error::from(InputError::from(StaffError::YouAreRevoked)).into()),
    }
    anyhow::ensure!(
        !opened.is_damaged,
        "{name} is damaged or cut short; all that was intact has been taken. Copy it again and open that, or the next trip brings the rest"
    );
    finished.map(drop)
}

fn account(opened: &Opened) -> String {
    let mut text = match opened.is_repeat {
        true => "This file had been opened already.".to_owned(),
        false => format!(
            "Saved {}{}, and received {}.",
            count(opened.saved, "message"),
            and_answers(opened.answers_saved),
            opened.received
        ),
    };
    text += &format!(" {}", describe(&opened.delay));
    if opened.groups_changed > 0 {
        text += &format!(
            "\nYour posts to {} were not saved, since members or keys had changed. The next file has them again.",
            count(opened.groups_changed, "group")
        );
    }
    if opened.has_more {
        text += "\nMore mail waits than the file had room for. The next trip goes on; `pack --size` makes more room.";
    }
    if opened.files_left > 0 {
        text += &format!(
            "\nBut {} with a file will be printed only when all of that has come. The next trip goes on; `pack --size` makes more room.",
            count(opened.files_left, "message")
        );
    }
    if opened.unanswered > 0 {
        text += &format!(
            "\nThe file lacks the answer to {}. Nothing is lost: the next file asks again.",
            count(opened.unanswered, "request")
        );
    }
    if opened.is_map_new && (opened.unanswered > 0 || opened.delay.complete_to.is_none()) {
        text += "\nThis device's map of the network may have been too old. The driver has brought a newer one, so pack again.";
    }
    text
}

/// For `status` too.
pub fn describe(delay: &Delay) -> String {
    let mut text = match delay.complete_to {
        Some(at) => format!("Your mail is complete up to {}.", time(at)),
        None => "Your mail has yet to be read to its end.".to_owned(),
    };
    if let Some(at) = delay.unconfirmed_since {
        text += &format!(" What you have written since {} is not all saved.", time(at));
    }
    if delay.answers_unsaved > 0 {
        text += " Your answer to a roll call is not saved yet; the next file has it.";
    }
    if delay.needs_link > 0 {
        text += &format!(" {}", waits_for_link(delay.needs_link));
    }
    text
}

fn waits_for_link(posts: u64) -> String {
    format!(
        "No file can take {}, since this device must first change the group by a link.",
        count(posts, "post")
    )
}

fn and_answers(answers: u64) -> String {
    if answers > 0 { format!(" and {}", count(answers, "roll-call answer")) } else { String::new() }
}

/// One of the files that a driver writes.
struct Carried {
    path: PathBuf,
    file: File,
    /// How many of its bytes an earlier run has written.
    kept: u64,
}

async fn carry(session: &Session, paths: &[PathBuf], out: &Path, patience: Patience) -> anyhow::Result<()> {
    let (client, output, trip) = (session.offline()?, session.output, rand::random());
    let mut names = BTreeSet::new();
    if let Some(twice) = paths.iter().find(|path| !names.insert(path.file_name())) {
        let why = format!("two of the files have the name of {}; rename one", twice.display());
        return Err(Exit::BadInput.because(why));
    }
    fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    let (mut files, mut left_out) = (Vec::new(), Vec::new());
    for path in paths {
        match load(&client, trip, path, out) {
            Ok(file) => files.push(file),
            // One worker's bad file must not cost the others their trip.
            Err(error) if Exit::of(&error) == Exit::BadInput && paths.len() > 1 => {
                output.notice(
                    "left_out",
                    &json!({ "file": path.to_string_lossy(), "message": error.to_string() }),
                    format!("left out: {error}"),
                );
                left_out.push(error);
            }
            Err(error) => return Err(error),
        }
    }
    if files.is_empty() {
        return Err(Exit::BadInput.because("none of the files can be carried"));
    }

    client.set_online(true);
    let bar = link::progress_bar(output).unwrap_or_else(ProgressBar::hidden);
    let ended =
        link::unless_interrupted(follow(&client, trip, &mut files, (output, &bar), patience.timeout)).await;
    bar.finish_and_clear();
    if ended.as_ref().is_ok_and(Option::is_some)
        || client.call(ask::CourierCarry { trip }).is_ok_and(|last| write(&mut files, &last).is_ok())
    {
        client.call(ask::CourierStop {}).ok();
    }
    client.close().await;
    for Carried { path, file, .. } in &files {
        file.sync_all().with_context(|| format!("cannot write {}", path.display()))?;
    }
    swarmpost_system::sync(out)?;
    let unanswered = ended?.ok_or_else(link::interrupted)?;

    for (Carried { path, file, kept }, &unanswered) in files.iter().zip(&unanswered) {
        let (name, bytes) = (path.display(), file.metadata()?.len());
        let lack = if unanswered > 0 {
            format!(", and lacks the answer to {}", count(unanswered.into(), "request"))
        } else {
            String::new()
        };
        let (mut text, is_repeat) = (format!("{name} is {}{lack}.", DecimalBytes(bytes)), bytes == *kept);
        if is_repeat && unanswered == 0 {
            text += " It had been carried already, so nothing was asked. To bring the mail that has come since, give --out another folder, and take both files back.";
        }
        let fields = json!({ "file": path.to_string_lossy(), "bytes": bytes, "unanswered": unanswered, "is_repeat": is_repeat });
        output.result("carried", &fields, text)?;
    }
    if unanswered.iter().any(|count| *count > 0) {
        let why = "some requests were not answered: a swarm may be down, or a file too old. If you can wait, run this again later: that works twice. Take all the files back even so, since each has a new map";
        return Err(Exit::Partial.because(why));
    } else if !left_out.is_empty() {
        return Err(Exit::Partial.because(format!("{} left out", count(left_out.len() as u64, "file"))));
    }
    Ok(())
}

fn load(client: &Handle, trip: u32, packed: &Path, out: &Path) -> anyhow::Result<Carried> {
    let (file, path) = (read(packed)?.into(), out.join(packed.file_name().unwrap_or_default()));
    let carried = if path.exists() { read(&path)? } else { Vec::new() };
    if !carried.is_empty() && !is_carried_file(&carried) {
        let why =
            format!("{} is in the way, and is no carried file; give --out another folder", path.display());
        return Err(Exit::BadInput.because(why));
    }
    let failure = || format!("cannot write {}", path.display());
    let has_mail = carried.len() >= REPLY_FRAME_BYTES_MAX;
    let kept = client
        .call(ask::CourierLoad { trip, file, carried: carried.into() })
        .map_err(|error| about(packed, error))?;
    if kept == 0 && has_mail {
        set_aside(&path, &out.join(EARLIER)).with_context(failure)?;
    }
    let mut file =
        File::options().write(true).create(true).truncate(false).open(&path).with_context(failure)?;
    file.set_len(kept).and_then(|()| file.seek(SeekFrom::End(0))).with_context(failure)?;
    Ok(Carried { path, file, kept })
}

/// Moves an earlier trip's file into a `folder`, where any still earlier one gets a number. If one of them was never
/// opened, its mail may since have expired in the swarm.
fn set_aside(path: &Path, folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let to = folder.join(path.file_name().unwrap_or_default());
    if to.exists() {
        let free =
            (1_u64..).map(|number| to.with_added_extension(number.to_string())).find(|it| !it.exists());
        fs::rename(&to, free.expect("the numbers do not end"))?;
    }
    fs::rename(path, to)
}

/// Writes what comes, until the trip is done. Returns how many of each file's requests were given up.
async fn follow(
    client: &Handle,
    trip: u32,
    files: &mut [Carried],
    (output, bar): (Output, &ProgressBar),
    timeout: Duration,
) -> anyhow::Result<Vec<u32>> {
    let (mut last, mut moved_at, mut told_at) = (None, Instant::now(), Instant::now());
    while moved_at.elapsed() < timeout || last.is_none() {
        let carrying = client.call(ask::CourierCarry { trip })?;
        write(files, &carrying)?;
        let Carrying { done_bytes, total_bytes, steps, unanswered, is_done, .. } = carrying;
        if is_done {
            return Ok(unanswered);
        }
        let marks = (steps, client.call(ask::GetSteps {})?);
        if last.replace(marks) != Some(marks) {
            moved_at = Instant::now();
        }
        let text = format!("{} of {}", DecimalBytes(done_bytes), DecimalBytes(total_bytes));
        bar.update(|state| {
            state.set_len(total_bytes.max(1));
            state.set_pos(done_bytes);
        });
        bar.set_message(if client.link().is_some() { text.clone() } else { "connecting".to_owned() });
        if bar.is_hidden() && told_at.elapsed() >= TELL_EVERY {
            told_at = Instant::now();
            output.notice("carrying", &json!({ "done_bytes": done_bytes, "total_bytes": total_bytes }), text);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    let cause = client.obstacle().map(|obstacle| format!(". The cause: {obstacle}")).unwrap_or_default();
    let wait = swarmpost_base::durations::format(timeout);
    Err(Exit::Unreachable
        .because(format!("no answer from the network for {wait}; run this again to go on{cause}")))
}

fn write(files: &mut [Carried], carrying: &Carrying) -> anyhow::Result<()> {
    carrying.pieces.iter().try_for_each(|piece| {
        let Carried { path, file, .. } = &mut files[piece.file as usize];
        file.write_all(&piece.bytes).with_context(|| format!("cannot write {}", path.display()))
    })
}

fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = match path.metadata() {
        Ok(about) if !about.is_file() || about.len() > COURIER_FILE_BYTES_MAX => {
            Err(io::Error::other("that is not a courier's file"))
        }
        _ => File::open(path).and_then(|mut file| file.read_to_end(&mut bytes)),
    };
    read.map(|_| bytes)
        .map_err(|error| Exit::BadInput.because(format!("cannot read {}: {error}", path.display())))
}

/// Names the file that was turned down.
fn about(path: &Path, error: Error) -> anyhow::Error {
    match error {
        Error::Input(InputError::Courier(why)) => {
            Exit::BadInput.because(format!("{}: {why}", path.display()))
        }
        error => error.into(),
    }
}
