//! `fetch`: reading the mailboxes, and printing what is new.

use std::{io, path::PathBuf, time::Duration};

use clap::Args;
use swarmpost_client::feed::Token;
use swarmpost_client::requests as ask;
use swarmpost_client::{Error, Handle, Receive};

use super::link::{self, Patience};
use super::printer::{self, Printer};
use super::{needs, safety_calls, session::Session, warnings::Warnings};
use crate::output::Output;

/// A follower looks for something to warn of no more often than this, and at least this often, since files age.
const WARNING_GAP_MIN: Duration = Duration::from_secs(1);
const WARNING_GAP_MAX: Duration = Duration::from_secs(600);
const TROUBLE_REST: Duration = Duration::from_secs(1);
/// A follower has had two turns to dial by then.
const OUTAGE_AFTER: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Fetch {
    /// Stay connected, and print messages as they arrive. It never times out
    #[arg(long)]
    follow: bool,
    /// Print all that follows the message with this `token`, even if it has been printed before; `start` for everything
    #[arg(long, value_name = "TOKEN")]
    after: Option<Token>,
    /// Where to write files [default: downloads in your --home; with a passphrase, nowhere]
    #[arg(long, value_name = "FOLDER")]
    downloads: Option<PathBuf>,
    #[command(flatten)]
    patience: Patience,
}

pub async fn fetch(session: &Session, fetch: Fetch) -> anyhow::Result<()> {
    let client = session.offline()?;
    if let Some(after) = fetch.after.filter(|token| *token != Token::START)
        && client.call(ask::HasDisappeared { after })?
    {
        let text = "Warning: some mail after that token has disappeared by its timer.";
        session.output.notice("disappeared", &serde_json::json!({}), text);
    }
    let turn_wait = if fetch.follow { Duration::MAX } else { fetch.patience.timeout };
    let mut printer = Printer::new(session, &client, fetch.after, fetch.downloads, turn_wait)?;
    let mut warnings = Warnings::new(session.output);
    client.set_receive(if fetch.follow { Receive::Push } else { Receive::Manual });
    client.set_online(true);
    if fetch.follow {
        let following = follow(&client, session.output, &mut printer, &mut warnings);
        let ended = safety_calls::stay(&client, following).await;
        printer.finish().await.ok();
        // What is not told now is kept for the next command.
        warnings.tell(&client).ok();
        return ended;
    }
    // What was queued offline goes on the same link, but only the fetch decides the exit code.
    let mut is_fetched = false;
    let fetching = async {
        client.fetch().await?;
        is_fetched = true;
        let _ = tokio::time::timeout(super::send::BRIEF_WAIT, client.flush()).await;
        safety_calls::end_visit(&client).await.ok();
        Ok(())
    };
    let printing = printer.print_while(fetch.patience.run(&client, None, fetching));
    let ended = link::until_interrupted(&client, printing).await;
    let printed = printer.finish().await;
    let ended = ended?.ok_or_else(link::interrupted)?;
    let fetched = if is_fetched { Ok(()) } else { ended };
    warnings.tell(&client)?;
    if is_fetched {
        warn_of_lost_groups(&client, session.output)?;
    }
    if printed? == 0 && fetched.is_ok() && !session.output.is_json() {
        session.output.note("No new messages.");
    }
    needs::tell(&client, session.output, |_| true)?;
    fetched
}

/// Ends only with an error that waiting will not mend.
async fn follow(
    client: &Handle,
    output: Output,
    printer: &mut Printer,
    warnings: &mut Warnings,
) -> anyhow::Result<()> {
    let mut told = None;
    loop {
        let watching = async {
            tokio::select! {
                ended = stay_fetched(client, output) => ended,
                ended = keep_warning(client, output, warnings) => ended,
                ended = link::shut_out(client) => ended,
            }
        };
        let error = match printer.print_while(watching).await {
            Ok(Ok(())) => continue,
            Ok(Err(error)) => error.into(),
            Err(error) => error,
        };
        let is_passing = matches!(error.downcast_ref(), Some(Error::Stalled(_) | Error::Store(_)))
            || error.downcast_ref::<io::Error>().is_some_and(printer::is_full);
        if !is_passing {
            return Err(error);
        }
        if let Err(replaced @ Error::Replaced) = client.call(ask::OwnAddress {}) {
            return Err(replaced.into());
        }
        let text = format!("Warning: {error:#}. Nothing is lost, and this keeps trying.");
        if told.as_ref() != Some(&text) {
            output.note(told.insert(text));
        }
        tokio::time::sleep(TROUBLE_REST).await;
    }
}

/// Fetches again after each outage. A link that is soon replaced is no reason to: a fetch asks for every group at once,
/// whatever the budget says.
async fn stay_fetched(client: &Handle, output: Output) -> Result<(), Error> {
    loop {
        client.fetch().await?;
        warn_of_lost_groups(client, output)?;
        loop {
            let mut changes = client.changes();
            while client.link().is_some() && changes.changed().await.is_ok() {}
            // This is also how a follower learns that it is being turned away.
            let Ok(link) = tokio::time::timeout(OUTAGE_AFTER, client.connected()).await else { break };
            link?;
            tokio::task::yield_now().await;
        }
    }
}

fn warn_of_lost_groups(client: &Handle, output: Output) -> Result<(), Error> {
    if client.call(ask::TakeLostList { in_fetch: true })? {
        output.note(format!("warning: {}", link::NO_GROUPS));
    }
    Ok(())
}

async fn keep_warning(client: &Handle, output: Output, warnings: &mut Warnings) -> Result<(), Error> {
    let (mut changes, mut told) = (client.changes(), Vec::new());
    let mut in_line = super::in_line::InLine::default();
    loop {
        in_line.tell(client, output)?;
        warnings.tell_so_far(client)?;
        told = needs::tell(client, output, |need| need.roll_call.is_some() && !told.contains(need))?;
        tokio::time::timeout(WARNING_GAP_MAX, changes.changed()).await.ok();
        tokio::time::sleep(WARNING_GAP_MIN).await;
        changes.mark_unchanged();
    }
}
