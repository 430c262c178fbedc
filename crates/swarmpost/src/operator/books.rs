//! `network books`: the organisations' staff lists that every poster checks for revocations.

use std::collections::BTreeSet;

use clap::Subcommand;
use data_encoding::HEXLOWER;
use serde_json::json;
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_facts::Setting;
use swarmpost_map::BookChoices;

use super::{going_back, session::Session};
use crate::{exit::Exit, output::Output};

#[derive(Subcommand)]
pub enum BooksCommand {
    /// Name a staff list, though the map has no room for more. Its registrar is told the ID
    Add {
        #[arg(value_parser = parse_id)]
        id: MailboxId,
    },
    /// Name these staff lists, and bar every other that is named. This ends a flood of false lists
    Only {
        #[arg(value_parser = parse_id, required = true)]
        ids: Vec<MailboxId>,
    },
    /// Never name a staff list. Outsiders' posts can then reach the people whom it revokes. New lists then need `add`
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
    if let Some(command) = command {
        // A restored map would not name them again by itself, once any list is barred.
        let named = session.network().await?.map.books();
        change(&mut session, |BookChoices { added, barred }| {
            added.extend(&named - barred);
            match command {
                BooksCommand::Add { id } => _ = (barred.remove(&id), added.insert(id)),
                BooksCommand::Bar { id } => _ = (added.remove(&id), barred.insert(id)),
                BooksCommand::Only { ids } => {
                    barred.append(added);
                    added.extend(ids);
                    barred.retain(|book| !added.contains(book));
                }
            }
        })
        .await?;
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

/// The lists that this folder has seen named.
pub fn seen(session: &Session) -> anyhow::Result<BTreeSet<MailboxId>> {
    Ok(going_back::known_maps(session)?.iter().flat_map(|it| it.map.books()).collect())
}

/// After a restore, keeps a place for each list that was `lost`, since a flood could take it. The history has begun
/// by now, and a directory that still misses nodes takes no setting, so a failure is only told.
pub async fn keep_places(session: &mut Session, lost: BTreeSet<MailboxId>, output: Output) {
    if !lost.is_empty()
        && let Err(error) = change(session, |choices| choices.added.extend(&lost - &choices.barred)).await
    {
        output.note(format!(
            "No place is kept for the staff lists that the restore has lost: {error:#}. Check `swarmpost network books` once their registrars have synced."
        ));
    }
}

async fn change(session: &mut Session, change: impl FnOnce(&mut BookChoices)) -> anyhow::Result<()> {
    let before = session.ruled_roster().await?.book_choices();
    let mut choices = before.clone();
    change(&mut choices);
    if choices != before {
        let decision = session.facts.rulings().set(Setting::Books(choices));
        session.decide(vec![decision]).await?;
    }
    Ok(())
}

fn parse_id(text: &str) -> Result<MailboxId, &'static str> {
    let bytes = HEXLOWER.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    Ok(MailboxId(PublicKey(bytes.ok_or("a staff list's ID has 64 hexadecimal digits")?)))
}
