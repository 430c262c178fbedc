//! `correct` and `withdraw`.

use clap::Args;
use swarmpost_client::Row;
use swarmpost_client::requests as ask;
use swarmpost_client::social::LineState;

use super::send::{Delivery, doubt_queueing, send_queued, text_of};
use super::session::Session;
use crate::exit::Exit;

#[derive(Args)]
pub struct Correct {
    /// The message's number, from `send` or `history`
    row: i64,
    /// All of its new text, or - to read that from standard input
    #[arg(allow_negative_numbers = true)]
    text: String,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(Args)]
pub struct Withdraw {
    /// The message's number, from `send` or `history`
    #[arg(required_unless_present = "id", conflicts_with_all = ["to", "id"])]
    row: Option<i64>,
    /// In place of a number: the --id that it was sent with
    #[arg(long, requires = "to", allow_hyphen_values = true)]
    id: Option<String>,
    /// With --id: the person or group that it was sent to
    #[arg(long, value_name = "WHO", requires = "id", allow_hyphen_values = true)]
    to: Option<String>,
    #[command(flatten)]
    delivery: Delivery,
}

pub async fn correct(session: &Session, given: Correct) -> anyhow::Result<()> {
    let text = text_of(&given.text).map_err(|error| Exit::BadInput.because(error))?;
    let client = super::devices::writer(session).await?;
    let row = client.call(ask::Correct { row: Row(given.row), text }).map_err(doubt_queueing)?;
    send_queued(session, &client, given.delivery, row).await
}

pub async fn withdraw(session: &Session, given: Withdraw) -> anyhow::Result<()> {
    let client = super::devices::writer(session).await?;
    let queued = match given.to.zip(given.id) {
        Some((to, label)) => client.call(ask::WithdrawLabelled { to: ask::Who::Named(to), label }),
        None => client.call(ask::Withdraw { row: Row(given.row.unwrap_or_default()) }),
    };
    let row = queued.map_err(doubt_queueing)?;
    match client.call(ask::GetLine { row })? {
        line if line.state == LineState::Cancelled && line.revises.is_none() => {
            session.output.result("cancelled", &line, format!("#{row} had not left, and is cancelled"))
        }
        _ => send_queued(session, &client, given.delivery, row).await,
    }
}
