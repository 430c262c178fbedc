//! `fetch`: reading the mailboxes, and printing what is new.

use std::{path::PathBuf, time::Duration};

use clap::Args;
use swarmpost_client::{Client, Receive};

use super::link::{self, Patience};
use super::{printer::Printer, session::Session, status};

#[derive(Args)]
pub struct Fetch {
    /// Stay connected, and print messages as they arrive. It never times out
    #[arg(long)]
    follow: bool,
    /// Where to write files [default: downloads in your --home; with a passphrase, nowhere]
    #[arg(long, value_name = "FOLDER")]
    downloads: Option<PathBuf>,
    #[command(flatten)]
    patience: Patience,
}

pub async fn fetch(session: &Session, fetch: Fetch) -> anyhow::Result<()> {
    let client = session.offline()?;
    let turn_wait = if fetch.follow { Duration::MAX } else { fetch.patience.timeout };
    let mut printer = Printer::new(session, &client, fetch.downloads, turn_wait)?;
    let mut warned = client.read(|tx| tx.progress())?;
    client.set_online(true);

    if fetch.follow {
        client.set_receive(Receive::Push);
        let following = async {
            loop {
                printer.print_while(client.fetch()).await??;
                warned = status::warn(&client, session.output, &warned)?;
                printer.print_while(disconnection(&client)).await?;
            }
        };
        let ended = link::until_interrupted::<()>(&client, following).await;
        printer.finish().await;
        return ended.map(drop);
    }
    // What was queued offline goes on the same link, but only the fetch decides the exit code.
    let mut is_fetched = false;
    let fetching = async {
        client.fetch().await?;
        is_fetched = true;
        let _ = tokio::time::timeout(super::send::BRIEF_WAIT, client.flush()).await;
        Ok(())
    };
    let printing = printer.print_while(fetch.patience.run(&client, None, fetching));
    let ended = link::until_interrupted(&client, printing).await;
    let printed = printer.finish().await;
    let ended = ended?.ok_or_else(link::interrupted)?;
    let fetched = if is_fetched { Ok(()) } else { ended };
    status::warn(&client, session.output, &warned)?;
    if fetched.is_ok() && printed == 0 && !session.output.is_json() {
        session.output.note("No new messages.");
    }
    fetched
}

async fn disconnection(client: &Client) {
    let mut changes = client.changes();
    while client.link().is_some() && changes.changed().await.is_ok() {}
}
