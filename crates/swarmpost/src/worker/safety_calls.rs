//! `roll-call`: asking a group who is safe, answering, and the board.

use std::{io::Write, path::PathBuf, time::Duration};

use anyhow::Context;
use clap::{Args, Subcommand};
use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{Answer, AnswerState, BoardEntry, LineState, Position, SafetyCall};
use swarmpost_client::{Error, Handle, Receive};

use super::send::{Delivery, doubt_queueing};
use super::{link, owed, session::Session, words};
use crate::{exit::Exit, output::Output};

pub const EXAMPLES: &str = "Examples:
  swarmpost roll-call start all-staff \"Leave Goma by the north road\"
  swarmpost roll-call correct \"Stay indoors: the north road is closed\"
  swarmpost roll-call safe
  swarmpost roll-call need-help --note \"Two hurt\" --position -1.68,29.23
  swarmpost roll-call board --csv board.csv";

/// The longest that replies keep a command from hanging up.
const PARTING_WAIT: Duration = Duration::from_secs(15);
const LISTED_FOR_A_PERSON: u32 = 50;

#[derive(Subcommand)]
pub enum SafetyCommand {
    /// As an admin, give a group an order that stays on top until each member answers
    Start {
        group: String,
        #[arg(required_unless_present = "voice")]
        order: Option<String>,
        /// A recording of the order, as for `send --voice`. The words may then be left out
        #[arg(long, value_name = "PATH")]
        voice: Option<PathBuf>,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Answer that you are safe
    Safe(Answering),
    /// Answer that you need help
    NeedHelp(Answering),
    /// List the roll calls that you have made or received
    List,
    /// Show who needs help, who is silent, who has the order and who is safe, as of the last fetch
    Board(Viewing),
    /// Show the order again to all who have not answered
    Remind {
        /// The roll call [default: your latest]
        number: Option<u32>,
        /// Other words than the order's. That is the same as `correct`
        #[arg(long)]
        text: Option<String>,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Give the order new words, which go on top for every member, even those who have answered
    #[command(override_usage = "swarmpost roll-call correct [OPTIONS] [NUMBER] <ORDER>")]
    Correct {
        /// The roll call's number [default: your latest], and then the new words in quotes
        #[arg(required = true, value_name = "ORDER")]
        words: Vec<String>,
        /// A recording of the new order, as for `send --voice`. The words may then be ""
        #[arg(long, value_name = "PATH")]
        voice: Option<PathBuf>,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Take the order off every member's screen. Calls for help still reach the board
    Close {
        /// The roll call [default: your latest]
        number: Option<u32>,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Delete a roll call from this device, with the answers to it. Members keep the order unless you `close` it first
    Delete { number: u32 },
}

#[derive(Args)]
pub struct Answering {
    /// The roll call [default: all that wait for your answer, or else those that you last answered]
    number: Option<u32>,
    /// A few words for whoever called it
    #[arg(long, allow_hyphen_values = true)]
    note: Option<String>,
    /// Where you are, in degrees
    #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true)]
    position: Option<Position>,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(Args)]
pub struct Viewing {
    /// The roll call [default: your latest]
    number: Option<u32>,
    /// List only those with these words in their name, ID, office or note
    #[arg(long, value_name = "WORDS")]
    find: Option<String>,
    /// How many to list in each state [default: 50, or all with --json]
    #[arg(long, value_name = "COUNT")]
    limit: Option<u32>,
    /// Write everybody to a new file instead, for a spreadsheet
    #[arg(long, value_name = "FILE", conflicts_with_all = ["find", "limit"])]
    csv: Option<PathBuf>,
}

pub async fn run(session: &Session, command: SafetyCommand) -> anyhow::Result<()> {
    let (client, output) = (&session.offline()?, session.output);
    client.set_receive(Receive::Manual);
    match command {
        SafetyCommand::Start { group, order, voice, delivery } => {
            let (order, voice) = (order.unwrap_or_default(), recording(voice)?);
            let start = ask::StartSafetyCall { group: ask::Who::Named(group), order, voice };
            send_order(client, output, client.call(start).map_err(doubt_queueing)?, delivery).await
        }
        SafetyCommand::Remind { number, text: None, delivery } => {
            let number = own(client, number)?;
            client.call(ask::RemindSilent { number }).map_err(doubt_queueing)?;
            send_order(client, output, number, delivery).await
        }
        SafetyCommand::Remind { number, text: Some(order), delivery } => {
            correct(client, output, number, &order, None, delivery).await
        }
        SafetyCommand::Correct { words, voice, delivery } => {
            match (words[0].parse().ok(), &words[..]) {
                // A number alone is a slip, and must not become everybody's order.
                (number @ None, [order]) | (number @ Some(_), [_, order]) => {
                    correct(client, output, number, order, recording(voice)?, delivery).await
                }
                _ => Err(Exit::BadInput
                    .because("give the new words in quotes, after the roll call's number if any")),
            }
        }
        SafetyCommand::Close { number, delivery } => {
            let number = own(client, number)?;
            client.call(ask::CloseSafetyCall { number }).map_err(doubt_queueing)?;
            send_order(client, output, number, delivery).await
        }
        SafetyCommand::Safe(given) => answer(client, output, false, given).await,
        SafetyCommand::NeedHelp(given) => answer(client, output, true, given).await,
        SafetyCommand::List => {
            let calls = client.call(ask::ListSafetyCalls {})?;
            if calls.is_empty() && !output.is_json() {
                output.note("No roll calls.");
            }
            calls.iter().rev().try_for_each(|call| output.result("roll_call", call, describe(call)))
        }
        SafetyCommand::Board(viewing) => board(client, output, viewing),
        SafetyCommand::Delete { number } => {
            let call = client.call(ask::GetSafetyCall { number })?;
            client.call(ask::DeleteSafetyCall { number })?;
            if call.yours && !call.closed && call.replaced_by.is_none() && !call.is_cancelled() {
                output.note("Members keep its order on top until they answer, or you start another roll call in that group.");
            }
            output.result(
                "roll_call_deleted",
                &json!({ "number": number }),
                format!("Deleted roll call {number}."),
            )
        }
    }
}

/// Sends the answers and receipts that wait for their random time, since the device is about to hang up.
pub async fn end_visit(client: &Handle) -> Result<(), Error> {
    let is_sent = || Ok::<_, Error>((!client.call(ask::HasUnsentReplies {})?).then_some(()));
    if is_sent()?.is_none() {
        client.call(ask::SendReplies { unless_staying: false })?;
        if client.link().is_some() {
            tokio::time::timeout(PARTING_WAIT, client.until(is_sent)).await.unwrap_or(Ok(()))?;
        }
    }
    Ok(())
}

/// [`link::until_interrupted`], for a command that stays connected. A second signal cuts [`end_visit`] short.
pub async fn stay(client: &Handle, work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let ended = link::unless_interrupted(work).await;
    link::until_interrupted(client, async { Ok(end_visit(client).await?) }).await.ok();
    ended.map(drop)
}

fn own(client: &Handle, number: Option<u32>) -> anyhow::Result<u32> {
    let own = Vec::from_iter(client.call(ask::ListSafetyCalls {})?.into_iter().filter(|call| call.yours));
    let latest = own.iter().min_by_key(|call| (call.is_cancelled(), call.group.is_none()));
    // An earlier call that has since been corrected has the order that stands.
    let latest = latest.map(|call| own.iter().find(|it| Some(it.number) == call.replaced_by).unwrap_or(call));
    number
        .or(latest.map(|call| call.number))
        .ok_or_else(|| Exit::BadInput.because("you have made no roll call"))
}

fn recording(path: Option<PathBuf>) -> anyhow::Result<Option<Vec<u8>>> {
    let note = path.map(|path| super::attach::voice(&path, false)).transpose();
    Ok(note.map_err(|error| Exit::BadInput.because(error))?.map(|note| note.data.into()))
}

async fn correct(
    client: &Handle,
    output: Output,
    number: Option<u32>,
    order: &str,
    voice: Option<Vec<u8>>,
    delivery: Delivery,
) -> anyhow::Result<()> {
    let number = own(client, number)?;
    client.call(ask::CorrectSafetyCall { number, order: order.to_owned(), voice }).map_err(doubt_queueing)?;
    send_order(client, output, number, delivery).await
}

async fn send_order(client: &Handle, output: Output, number: u32, delivery: Delivery) -> anyhow::Result<()> {
    let call = client.call(ask::GetSafetyCall { number })?;
    let (row, group) = (call.row.ok_or(Error::NoMessage)?, swarmpost_client::social::parse_key(&call.key)?);
    // If another device's earlier order has won by a wrong clock, this device posts its words again.
    let carrier = || {
        let now = client.call(ask::GetSafetyCall { number })?;
        let is_repeat = now.text == call.text && now.state != Some(LineState::Received);
        Ok::<_, Error>(now.row.filter(|_| is_repeat).unwrap_or(row))
    };
    let wait = async |limit| {
        let deadline = tokio::time::sleep(limit);
        client.wait_saved(row, limit).await?;
        // The swarm takes any member's post, and a demotion changes no key that would have it refused.
        client.call(ask::CheckGroup { key: group })?;
        let is_checked = || Ok(client.call(ask::GetGroupWork { key: group })?.is_checked.then_some(()));
        // An order reaches nobody who has not been invited.
        let finish = async {
            owed::flush(client, &group).await.and(client.until(is_checked).await)?;
            // Only the group's posts show whether another device has given a later order.
            if client.call(ask::HasOtherDevices {})? {
                client.fetch().await?;
                client.wait_saved(carrier()?, limit).await?;
            }
            Ok::<_, Error>(())
        };
        tokio::select! {
            finished = finish => Ok(finished?),
            () = deadline => Ok(()),
        }
    };
    delivery.attempt(client, wait).await?;
    let row = carrier()?;
    let (call, line) = (client.call(ask::GetSafetyCall { number })?, client.call(ask::GetLine { row })?);
    let is_admin = client.call(ask::SpeaksForGroup { key: group })?;
    let next = match line.state {
        LineState::Saved if !is_admin => "Do not count on answers",
        LineState::Saved => {
            "`swarmpost fetch` brings the answers, and `swarmpost roll-call board` shows them"
        }
        _ => "It stays in the outbox, and is tried whenever you connect",
    };
    output.result(
        "roll_call",
        &call,
        format!("Roll call {number}: #{row} {}. {next}.", words::state(&line)),
    )?;
    owed::warn_of_invitations(output, &client.call(ask::ListOwed { group: Some(group) })?);
    if !is_admin {
        let why = "you are no longer an admin, so members may get this only as an urgent post, which they cannot answer. Have an admin call the roll";
        if delivery.wait && line.state == LineState::Saved {
            return Err(Exit::Failed.because(why));
        }
        output.note(format!("Warning: {why}."));
    }
    if line.superseded || call.replaced_by.is_some() {
        let why = "another of your devices has given a later order, so members pass this one over. See `swarmpost roll-call list`, and run the command again if you still mean it";
        if delivery.wait {
            return Err(Exit::Failed.because(why));
        }
        output.note(format!("Warning: {why}."));
    }
    verdict(delivery, line.state == LineState::Saved, line.state == LineState::Refused)
}

async fn answer(client: &Handle, output: Output, needs_help: bool, given: Answering) -> anyhow::Result<()> {
    let Answering { number, note, position, delivery } = given;
    let calls = client.call(ask::ListSafetyCalls {})?;
    let answer = Answer { needs_help, note: note.unwrap_or_default(), position };
    let numbers = match number {
        Some(number) => {
            client.call(ask::AnswerSafetyCall { number, version: None, answer }).map(|()| vec![number])?
        }
        None => client.call(ask::AnswerCurrentSafetyCalls { answer })?,
    };
    if numbers.is_empty() {
        let hint = "`swarmpost fetch` brings new ones, and `swarmpost roll-call list` has the numbers of all. One that you answered and have deleted takes no note or position";
        return Err(Exit::BadInput.because(format!("no roll call waits for your answer; {hint}")));
    }
    // The answer may have gone to other calls too.
    let mut changed = client.call(ask::ListSafetyCalls {})?;
    let answered_at = |call: &SafetyCall| (call.number, call.answer.as_ref().map(|it| it.answered_at));
    changed.retain(|call| {
        numbers.contains(&call.number)
            || call.answer.as_ref().is_some_and(|it| it.state != AnswerState::Withheld)
                && calls.iter().all(|old| answered_at(old) != answered_at(call))
    });
    let answered = || {
        Result::<Vec<_>, _>::from_iter(
            changed.iter().map(|call| client.call(ask::GetSafetyCall { number: call.number })),
        )
    };
    let states = |calls: &[SafetyCall]| {
        // A board is wrong until it has the answer, whichever command gave that.
        let mut states = client.call(ask::ListUnsavedAnswers { needs_help })?;
        states.extend(calls.iter().flat_map(|call| &call.answer).map(|it| it.state));
        Ok::<_, Error>(states)
    };
    let wait = async |limit| {
        client.call(ask::SendReplies { unless_staying: !delivery.wait })?;
        let tried =
            client.until(|| Ok((!states(&answered()?)?.contains(&AnswerState::Queued)).then_some(())));
        Ok(tokio::time::timeout(limit, tried).await.unwrap_or(Ok(()))?)
    };
    delivery.attempt(client, wait).await?;
    let calls = answered()?;
    calls.iter().try_for_each(|call| output.result("roll_call", call, describe(call)))?;
    let states = states(&calls)?;
    verdict(
        delivery,
        states.iter().all(|it| *it == AnswerState::Saved),
        states.contains(&AnswerState::Refused),
    )
}

fn verdict(delivery: Delivery, is_saved: bool, is_refused: bool) -> anyhow::Result<()> {
    match is_refused {
        _ if is_saved || !delivery.wait => Ok(()),
        true => Err(Exit::Refused.because("refused; it is tried again whenever you connect")),
        false => Err(Exit::Unknown.because("not confirmed in time; it is tried again whenever you connect")),
    }
}

fn board(client: &Handle, output: Output, viewing: Viewing) -> anyhow::Result<()> {
    let number = own(client, viewing.number)?;
    if let Some(path) = viewing.csv {
        let (sheet, shown) = (client.call(ask::ExportBoard { number })?, path.display().to_string());
        let file = swarmpost_system::private().create_new(true).open(&path);
        let mut file =
            file.map_err(|error| Exit::BadInput.because(format!("cannot make {shown}: {error}")))?;
        let written = file.write_all(sheet.as_bytes()).inspect_err(|_| drop(std::fs::remove_file(&path)));
        written.with_context(|| format!("cannot write {shown}"))?;
        return output.result("board_file", &json!({ "path": shown }), format!("Wrote {shown}."));
    }
    let limit = viewing.limit.unwrap_or(if output.is_json() { u32::MAX } else { LISTED_FOR_A_PERSON });
    let board = client.call(ask::GetBoard { number, search: viewing.find.unwrap_or_default(), limit })?;
    let (call, counts) = (&board.call, board.counts);
    let versions = board.versions.iter().filter(|_| board.versions.len() > 1).map(|it| {
        let words = indented(it.text.as_deref().unwrap_or_default());
        format!("\nVersion {} of {}, held by {}{words}", it.number, words::time(it.issued_at), it.held_by)
    });
    let text = format!(
        "{}{}\nNeed help: {}.  Silent: {}.{}  Have it: {}.  Safe: {}.",
        describe(call),
        String::from_iter(versions),
        counts.needs_help,
        counts.silent,
        if counts.unreachable > 0 {
            format!("  Unreachable: {}.", counts.unreachable)
        } else {
            String::new()
        },
        counts.has_it,
        counts.safe
    );
    let fields = json!({
        "call": call, "as_of": call.as_of, "versions": board.versions, "counts": counts, "partial": board.partial, "incomplete": board.incomplete,
        "gaps": board.gaps, "mailbox_was_full": board.mailbox_was_full, "left_out": board.left_out, "unknown_left_out": board.unknown_left_out,
    });
    output.result("board", &fields, text)?;
    board
        .people
        .iter()
        .try_for_each(|person| output.result("board_entry", person, describe_person(person)))?;
    board.gaps.iter().for_each(|gap| output.note(gap.words()));
    if board.mailbox_was_full {
        output.note("Once it has room, each comes when its sender next connects.");
    }
    super::warnings::Warnings::new(output).tell_room(client)?;
    if board.unknown_left_out > 0 {
        output.note(format!(
            "{} more unknown addresses ask for help. Somebody may be making them up.",
            board.unknown_left_out
        ));
    }
    if board.partial {
        output.note("This roll call was deleted here, so the board has only those who have replied since.");
    }
    if board.left_out > 0 {
        output.note(format!("{} more are not listed: give --limit, --find or --csv.", board.left_out));
    }
    Ok(())
}

/// People's words are indented, so that none can pass for a heading.
fn indented(text: &str) -> String {
    text.lines().map(|line| format!("\n    {line}")).collect()
}

fn describe(call: &SafetyCall) -> String {
    let caller = if call.yours { "you" } else { call.from_name.as_ref().unwrap_or(&call.from) };
    let standing = match (&call.answer, call.state) {
        (Some(answer), _) => {
            let fate = match (answer.state, answer.leaves_at, &answer.reason) {
                (AnswerState::Saved, ..) => "saved".to_owned(),
                (AnswerState::Withheld, ..) => "not sent, since the caller is revoked".to_owned(),
                (_, Some(at), _) => format!("it leaves by {}, or with `swarmpost sync`", words::time(at)),
                (.., Some(reason)) => format!("refused: {reason}"),
                _ => "NOT SAVED YET: it is tried whenever you connect".to_owned(),
            };
            let said =
                format!("you {}; {fate}", if answer.said.needs_help { "need help" } else { "are safe" });
            if call.open { format!("not answered since the correction; before it: {said}") } else { said }
        }
        _ if !call.yours => "not answered".to_owned(),
        (_, Some(LineState::Saved | LineState::Received) | None) => {
            let as_of = call.as_of.map(|at| format!("as of {}", words::time(at)));
            format!(
                "{} in need of help, {}",
                call.in_need,
                as_of.as_deref().unwrap_or("but nothing has been fetched")
            )
        }
        (_, Some(state)) if state.is_unsent() => "not saved yet; see `swarmpost outbox`".to_owned(),
        _ => "not sent".to_owned(),
    };
    let (group, time) = (call.group.as_deref().unwrap_or("a group"), words::time(call.called_at));
    let mut order = indented(call.text.as_deref().unwrap_or("(The order is not on this device.)"));
    if let (Some(row), Some(_)) = (call.row, &call.file) {
        order += &indented(&format!("(The order is spoken: `swarmpost save {row}` saves it.)"));
    }
    let change = match (call.replaced_by, call.corrected_at) {
        _ if call.closed => "  CLOSED".to_owned(),
        (Some(later), _) => format!("  REPLACED by roll call {later}"),
        _ if call.ended => "  ENDED, since you are out of that group".to_owned(),
        (None, Some(at)) => format!("  CORRECTED {}", words::time(at)),
        (None, None) => String::new(),
    };
    format!("Roll call {}  {time}  {caller} in {group}{change}  ({standing}){order}", call.number)
}

fn describe_person(person: &BoardEntry) -> String {
    let details = [
        person.staff_id.clone(),
        person.office.clone(),
        person.answered_at.map(words::time),
        person.position.map(|it| format!("at {},{}", it.latitude, it.longitude)),
        Some(person.remarks()),
    ];
    let details = String::from_iter(
        details.into_iter().flatten().filter(|it| !it.is_empty()).map(|it| format!("  {it}")),
    );
    let name = person.name.as_deref().or(person.address.as_deref()).unwrap_or_default();
    format!("{:<11}  {name}{details}{}", person.state.words(), indented(&person.note))
}
