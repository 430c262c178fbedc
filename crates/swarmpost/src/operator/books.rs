//! `network books`: the organisations' staff lists that every poster checks for revocations.

use clap::Subcommand;
use data_encoding::HEXLOWER;
use serde_json::json;
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_facts::Setting;
use swarmpost_map::BookChoices;

use super::session::Session;
use crate::{exit::Exit, output::Output};

#[derive(Subcommand)]
pub enum BooksCommand {
    /// Name a staff list, though the map has no room for more. Its registrar is told the ID
    Add {
        #[arg(value_parser = parse_id)]
        id: MailboxId,
    },
    /// Never name a staff list. Outsiders' posts can then reach the people whom it revokes
    Bar {
        #[arg(value_parser = parse_id)]
        id: MailboxId,
    },
}

pub async fn books(
    mut session: Session,
    command: Option<BooksCommand>,
    output: Output,
) -> anyhow::Result<()> {
    session.merge(Exit::Unknown).await?;
    let before = session.ruled_roster().await?.book_choices();
    let mut choices = before.clone();
    match command {
        Some(BooksCommand::Add { id }) => _ = (choices.barred.remove(&id), choices.added.insert(id)),
        Some(BooksCommand::Bar { id }) => _ = (choices.added.remove(&id), choices.barred.insert(id)),
        None => {}
    }
    if choices != before {
        let decision = session.facts.rulings().set(Setting::Books(choices));
        session.decide(vec![decision]).await?;
    }
    let network = session.try_to_remember().await?;
    let (named, BookChoices { added, barred }) = (network.map.books(), network.roster.book_choices());
    let all = &(&named | &added) | &barred;
    if all.is_empty() {
        output.note("No organisation has imported its staff yet.");
    }
    all.iter().try_for_each(|book| {
        let state = match named.contains(book) {
            true => "named",
            false if barred.contains(book) => "barred",
            false => "awaited",
        };
        let id = HEXLOWER.encode(book.as_bytes());
        output.result("book", &json!({ "id": id, "state": state }), format!("{id}  {state}"))
    })
}

fn parse_id(text: &str) -> Result<MailboxId, &'static str> {
    let bytes = HEXLOWER.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    Ok(MailboxId(PublicKey(bytes.ok_or("a staff list's ID has 64 hexadecimal digits")?)))
}
