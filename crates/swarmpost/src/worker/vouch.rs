//! `group vouch`. A word counts only for a loss that the device knew of when it was typed.

use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{InputError, Membership, OwedKind, Word};
use swarmpost_client::{Error, Handle};

use super::{owed, send::Delivery, words};
use crate::{exit::Exit, output::Output};

pub const ADVICE: &str =
    "Sync any of your other devices that has changed it, check its members, and run `swarmpost group vouch`";

pub async fn vouch(client: &Handle, output: Output, name: &str, delivery: Delivery) -> anyhow::Result<()> {
    // Whoever vouches for a group need not have confirmed it.
    let key = client.call(ask::LookUpCurrent { name: name.to_owned() })?;
    let refusal =
        match client.call(ask::ChangeGroup { group: ask::Who::Key(key), change: ask::GroupChange::Vouch }) {
            Ok(_) => None,
            Err(Error::Input(
                why @ (InputError::NoWordAsked | InputError::NotAdmin | InputError::KeysLost),
            )) => Some(why),
            Err(error) => return Err(error.into()),
        };
    client.call(ask::CheckGroup { key })?;

    // Only a fetch tells of every kind of loss.
    let mut has_heard = false;
    let hear = async {
        client.fetch().await?;
        has_heard = true;
        owed::flush(client, &key).await
    };
    let attempt = async |limit| {
        match tokio::time::timeout(limit, hear).await {
            Ok(Err(error)) if let Some(why) = words::turned_away(&error) => {
                output.note(format!("Warning: {why}."))
            }
            Ok(heard) => heard?,
            Err(_) => {}
        }
        Ok(())
    };
    delivery.attempt(client, attempt).await?;

    let ask::GroupWork { word, owed, changes, notices, is_checked, membership, .. } =
        client.call(ask::GetGroupWork { key })?;
    // A leave that waited for the word takes its place.
    let is_leaving = word == Word::NotNeeded && membership == Some(Membership::Left) && changes > 0;
    let is_sure = has_heard && is_checked;
    let refused = |why: String| Err(Exit::Refused.because(format!("no word was given: {why}")));
    let (is_done, text) = match (word, refusal) {
        (Word::Asked, _) => {
            return refused(format!("this device has only now heard what {name} waits for. {ADVICE} again"));
        }
        (Word::Disputed, _) => {
            return refused(format!("{name} is disputed, so each member must go on with `group join`"));
        }
        _ if membership == Some(Membership::Removed) => {
            return refused(format!("you are no longer in {name}"));
        }
        (_, Some(InputError::NoWordAsked)) if is_sure => (true, format!("{name} needs no word of yours.")),
        (_, Some(InputError::NoWordAsked)) => {
            return Err(Exit::Unknown.because(format!(
                "no word was given: this device knows of no loss that {name} waits on, and could not ask"
            )));
        }
        (_, Some(why)) => return Err(Error::Input(why).into()),
        (Word::Waiting, None)
            if let Some(question) = owed.iter().find(|one| one.held).filter(|_| is_sure) =>
        {
            let question = owed::describe(question);
            return Err(Exit::Refused.because(format!("your word waits for your answer: {question}")));
        }
        (Word::NotNeeded | Word::Given, None)
            if is_sure && !is_leaving && owed.iter().all(|one| one.kind != OwedKind::Notices) =>
        {
            (true, format!("Vouched for {name}."))
        }
        (_, None) => (false, format!("Your word for {name} is queued. It is tried whenever you connect.")),
    };
    let (unsent, uninvited) = (changes + notices, owed::uninvited(&owed));
    let fields = json!({ "name": name, "unsent": unsent, "in_force": is_done, "uninvited": uninvited });
    output.result("group_changed", &fields, text)?;
    owed::warn_of_invitations(output, &owed);
    if delivery.wait && !is_done { Err(Exit::Unknown.because("your word is not saved yet")) } else { Ok(()) }
}
