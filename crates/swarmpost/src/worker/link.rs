//! Waiting on the network: how long to wait, what to show meanwhile, and how to hang up.

use std::{collections::BTreeSet, time::Duration};

use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::{Dropped, Handle, Receive, social::Progress};
#[cfg(unix)]
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use super::in_line::{self, InLine};
use super::warnings::{Warnings, why_failed};
use super::{owed, session::Session, words::count};
use crate::{exit::Exit, output::Output};

/// What a device says that was restored after a loss.
pub const NO_GROUPS: &str = "the network has had a loss, and this device has found no groups. If you had any, each comes back when one of its admins, or another device of yours, connects";

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// More than retries and keep-alives bring in, so that a map on a slow link counts as progress and they do not.
const PROGRESS_BYTES: u64 = 16 * 1024;

#[derive(Args, Clone, Copy)]
pub struct Patience {
    /// Give up after this long without progress: seconds, or a time such as 5m
    #[arg(long, default_value = "30s", value_parser = parse_wait, value_name = "TIME")]
    pub timeout: Duration,
    #[arg(from_global)]
    json: bool,
}

pub fn parse_wait(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let wait = seconds.or_else(|| swarmpost_base::durations::parse(text).ok());
    wait.ok_or_else(|| "give seconds, or a time such as 90s or 5m".to_owned())
}

/// Runs `work`, then hangs up. Gives `None` if a signal came first, so that even then the data used is recorded.
pub async fn until_interrupted<T>(
    client: &Handle,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let result = unless_interrupted(work).await;
    client.clone().close().await;
    result
}

pub async fn unless_interrupted<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    #[cfg(windows)]
    let (mut interrupt, mut terminate) =
        (tokio::signal::windows::ctrl_c()?, tokio::signal::windows::ctrl_close()?);
    #[cfg(unix)]
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        result = work => result.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
    }
}

pub fn interrupted() -> anyhow::Error {
    anyhow::anyhow!("interrupted; what was done so far is kept")
}

impl Patience {
    /// Runs `work` for as long as mail is moving, then hangs up. Without a `bar`, it shows nothing.
    pub async fn run<T>(
        self,
        client: &Handle,
        bar: Option<ProgressBar>,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let bar = bar.unwrap_or_else(ProgressBar::hidden);
        let watched = async {
            tokio::select! {
                result = work => result,
                stalled = self.watch(client, &bar) => stalled,
            }
        };
        let result = until_interrupted(client, watched).await;
        bar.finish_and_clear();
        result?.ok_or_else(interrupted)
    }

    /// As [`Patience::run`], but it stays connected.
    pub async fn stay<T>(
        self,
        client: &Handle,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let bar = ProgressBar::hidden();
        tokio::select! {
            result = unless_interrupted(work) => result?.ok_or_else(interrupted),
            stalled = self.watch(client, &bar) => stalled,
        }
    }

    /// Moves the bar, and ends only with an error.
    async fn watch<T>(self, client: &Handle, bar: &ProgressBar) -> anyhow::Result<T> {
        let (mut last, mut moved_at, mut upload_steps) = (None, Instant::now(), 0);
        let mut in_line = InLine::default();
        while moved_at.elapsed() < self.timeout {
            let progress = client.call(ask::GetStatus {})?.progress;
            let left = progress.fetch_bytes_left.saturating_add(progress.send_bytes_left);
            // On a slow uplink one part can take longer than the timeout.
            upload_steps = client.call(ask::GetSteps {}).unwrap_or(upload_steps);
            let marks = (progress.new, progress.bytes_received / PROGRESS_BYTES, upload_steps);
            if last.is_some_and(|last| last != (left, marks)) {
                moved_at = Instant::now();
            }
            bar.inc(last.map_or(0, |(before, _): (u64, _)| before.saturating_sub(left)));
            bar.set_length(bar.position().saturating_add(left).max(1));
            let wait = client.call(ask::GetWaitInLine {})?;
            bar.set_message(match wait {
                Some(seconds) => in_line::describe(seconds),
                None if client.link().is_some() => describe(&progress),
                None => "connecting".to_owned(),
            });
            if bar.is_hidden() {
                in_line.tell(client, Output::new(self.json))?;
            }
            last = Some((left, marks));
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let who = if client.link().is_some() { "the swarm" } else { "the relays" };
        let wait = swarmpost_base::durations::format(self.timeout);
        let why = match (client.call(ask::GetWaitInLine {})?, client.obstacle()) {
            (Some(seconds), _) => format!(". You were {}", in_line::describe(seconds)),
            (None, Some(obstacle)) => format!(". The cause: {obstacle}"),
            (None, None) => ", and `swarmpost doctor` may say why".into(),
        };
        let owed = client.call(ask::ListOwed { group: None })?.into_iter().find(|owed| !owed.held);
        let left = owed.map(|owed| format!(". Not reached: {}", owed::describe(&owed))).unwrap_or_default();
        Err(Exit::Unreachable.because(format!("no answer from {who} for {wait}; nothing is lost{why}{left}")))
    }
}

/// A bar on standard error, if that is a terminal and a person is reading it.
pub fn progress_bar(output: Output) -> Option<ProgressBar> {
    let style =
        ProgressStyle::with_template("{bar:24} {percent:>3}%  {wide_msg}").expect("the template is valid");
    (!output.is_json()).then(|| ProgressBar::new(1).with_style(style.progress_chars("#>-")))
}

fn describe(progress: &Progress) -> String {
    let (messages, files) =
        (count(progress.messages_left, "message"), indicatif::DecimalBytes(progress.file_bytes_left));
    format!("{} to send; {messages} and {files} of files to fetch", progress.queued + progress.unknown)
}

pub async fn sync(session: &Session, patience: Patience) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    // The chat page may have ended while it was preparing a photo.
    client.queue_unqueued()?;
    let (before, since) = (client.call(ask::GetStatus {})?.progress, client.call(ask::GetIntake {})?);
    let unsent =
        [client.call(ask::Outbox { conversation: None })?, client.call(ask::UnreportedFailures {})?].concat();
    client.call(ask::WatchList {})?;
    client.set_online(true);
    let work = async {
        client.sync().await?;
        outcomes(&client).await
    };
    let left = patience.run(&client, progress_bar(output), work).await?;
    let (after, rejected) =
        (client.call(ask::GetStatus {})?.progress, client.call(ask::TakeRejections { group: None })?);
    Warnings::new(output).tell(&client)?;
    super::needs::tell(&client, output, |need| need.roll_call.is_some())?;

    // Another command may have reported one meanwhile, to somebody else.
    let (sent, failed) = client.call(ask::Outcomes { rows: unsent })?;
    let failed = BTreeSet::from_iter(failed.into_iter().chain(client.call(ask::UnreportedFailures {})?));
    let outbox = after.queued + after.refused + after.unknown + after.held;
    let received = client.call(ask::CountReceived { since })?;
    let bytes =
        (after.bytes_sent + after.bytes_received).saturating_sub(before.bytes_sent + before.bytes_received);
    let fields =
        json!({ "sent": sent, "received": received, "outbox": outbox, "new": after.new, "bytes": bytes });
    let next = if after.new > 0 || received > 0 { " `swarmpost fetch` prints them." } else { "" };
    let text = format!("Sent {sent} and received {received}, in {}.{next}", indicatif::DecimalBytes(bytes));
    output.result("sync", &fields, text)?;
    if let Some(&first) = failed.first() {
        client.call(ask::MarkReported { rows: failed.iter().copied().collect() })?;
        let why = why_failed(&client, first)?;
        anyhow::bail!("{} {why}", count(failed.len() as u64, "message"));
    }
    // Any others were written since this began, and are being prepared.
    let unqueued =
        client.call(ask::ListUnqueued {})?.iter().filter(|one| one.problem.is_some()).count() as u64;
    let exit = if left.unknown > 0 { Exit::Unknown } else { Exit::Refused };
    // A failed change to the staff has been shown above. No answer ends it, so it must not fail every sync.
    let held = after.held.saturating_sub(client.call(ask::ListStaffFailures {})?.len() as u64);
    match left.refused + left.unknown {
        0 if held > 0 => {
            Err(Exit::Refused.because(format!("{} held for your answer", count(held, "change"))))
        }
        0 if rejected > 0 => Err(Exit::Refused
            .because(format!("{} not made; see `swarmpost group log`", count(rejected, "change")))),
        0 if after.owed > 0 => {
            Err(Exit::Unknown.because("work for your groups is not done; `swarmpost outbox` lists it"))
        }
        0 if unqueued > 0 => Err(Exit::Refused.because(format!(
            "{} from the chat page not sent; `swarmpost ui` shows why",
            count(unqueued, "message")
        ))),
        0 if client.call(ask::TakeLostList { in_fetch: false })? => Err(Exit::Refused.because(NO_GROUPS)),
        0 => super::devices::report_enrolment(&client, output),
        left => {
            Err(exit.because(format!("{} not saved; `swarmpost outbox` says why", count(left, "message"))))
        }
    }
}

/// The counts at a moment when all in the outbox is refused or unknown. Another caller may have had some tried again.
async fn outcomes(client: &Handle) -> anyhow::Result<Progress> {
    let settled = || Ok(Some(client.call(ask::GetStatus {})?.progress).filter(|all| all.queued == all.owed));
    Ok(client.until(settled).await?)
}

pub fn tcp_only(session: &Session, on: bool) -> anyhow::Result<()> {
    session.offline()?.call(ask::SetTcpOnly { on })?;
    let text = match on {
        true => "Every link now goes by TCP.",
        false => "New links go by UDP, and by TCP where that does better.",
    };
    session.output.result("tcp_only", &json!({ "on": on }), text)
}

pub async fn drop_fetched(session: &Session, patience: Patience) -> anyhow::Result<()> {
    let client = session.online(Receive::Manual)?;
    let Dropped { kept, stopped_at } =
        patience.run(&client, None, async { Ok(client.drop_fetched().await?) }).await?;
    let left = count(kept, "message");
    let text = match stopped_at {
        Some(row) => format!(
            "The drop stopped at #{row}, whose file is only in the swarm, and left {left} there. \
             `swarmpost save {row}` or `swarmpost delete {row}`, and drop again."
        ),
        None if kept > 0 => format!(
            "The drop left {left} in the swarm, behind mail that this device lacks. `swarmpost sync`, and drop again."
        ),
        None => {
            "The swarm has dropped what you had fetched from your own mailbox. It is still on this device."
                .into()
        }
    };
    session.output.result("dropped", &json!({ "kept": kept, "stopped_at": stopped_at }), text)
}

/// Ends, with the swarm's refusal, only if this device is signed out or revoked.
pub async fn shut_out(client: &Handle) -> Result<(), swarmpost_client::Error> {
    if client.call(ask::IsShutOut {})? {
        // It may have been let back in since.
        client.call(ask::CheckLock {})?;
    }
    let mut changes = client.changes();
    while !client.call(ask::IsShutOut {})? {
        if changes.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
    }
    Err(swarmpost_client::Error::Declined(swarmpost_client::Refusal::NotOwner))
}
