//! Signing other devices out, forgetting the phrase, and saying where this device stands.

use std::time::Duration;

use clap::Args;
use serde_json::json;
use swarmpost_client::requests::{self as ask, Standing};
use swarmpost_client::social::{Access, Enrolment, StaffError};
use swarmpost_client::{Error, Handle, Home, Receive, Refusal};

use super::link::{self, Patience};
use super::secrets::{self, Secrets};
use super::session::Session;
use crate::{exit::Exit, output::Output};

/// For a request that the next command makes anyway, if this one cannot.
const PASSING_WAIT: Duration = Duration::from_secs(10);
const HOLDS_PHRASE: &str = "This device holds your recovery phrase, so a thief could not be signed out for good. Write it down from `swarmpost phrase`, and run `swarmpost phrase --forget`.";

#[derive(Args)]
pub struct SignOut {
    /// Read the recovery phrase from the terminal or standard input. It overrules a thief who was first, and is not kept
    #[arg(long)]
    phrase: bool,
    #[command(flatten)]
    patience: Patience,
}

pub async fn sign_out(session: &Session, given: SignOut) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let typed = given.phrase.then(|| Secrets::open()?.identity()).transpose()?;
    let phrase = typed.and_then(|identity| identity.phrase()).map(|phrase| phrase.to_string());
    let work = async {
        client.call(ask::CheckLock {})?;
        client.set_online(true);
        settled(&client).await?;
        client.call(ask::SignOutOthers { phrase })?;
        let standing = settled(&client).await?;
        if standing.access == Access::SignedOut {
            return Err(Exit::Refused.because(StaffError::SignedOut));
        }
        let text = "Your other devices are signed out. `swarmpost restore` signs one in again, and `swarmpost device` links a new one.";
        output.result("signed_out", &json!({ "by_phrase": given.phrase }), text)?;
        if standing.holds_phrase {
            output.note("A device that holds your phrase can do the same. `swarmpost phrase --forget` takes it off this one.");
        }
        output.note("Telling your contacts and groups. Each group shuts those devices out when one of its admins connects, and its posts wait until then.");
        Ok(client.flush().await?)
    };
    given.patience.run(&client, None, work).await
}

/// Asks for the phrase first, since nothing else can bring the identity back afterwards.
pub async fn forget_phrase(session: &Session, patience: Patience) -> anyhow::Result<()> {
    let passphrase = session.is_locked().then(secrets::passphrase).transpose()?;
    let home = Home::unlock(&session.folder, passphrase.as_deref())?;
    let without = home.without_phrase().ok_or_else(|| {
        Exit::BadInput.because("this identity is from before 0.5.0, and its key is its phrase. Only a new address can do without")
    })?;
    if home.identity().account().is_some() {
        if Secrets::open()?.identity()?.address() != home.identity().address() {
            return Err(Exit::BadInput.because(StaffError::ForeignPhrase));
        }
        let client = session.connect(&home)?;
        if !client.call(ask::GetStanding {})?.phrase_pinned {
            client.call(ask::PinPhrase {})?;
            client.set_online(true);
            if !patience.run(&client, None, async { Ok(settled(&client).await?) }).await?.phrase_pinned {
                return Err(Exit::Refused.because(StaffError::Taken));
            }
        }
        without.set_passphrase(passphrase.as_deref())?;
    }
    session.connect(&home)?.renew_identity(&without)?;
    session.output.result(
        "phrase_forgotten",
        &json!({}),
        "The phrase is off this device, and can overrule it. Keep the paper safe.",
    )
}

/// Sends a new home's request to enrol, if it has one and the network is there.
pub async fn ask_to_enrol(session: &Session, home: &Home) -> anyhow::Result<()> {
    let client = session.connect(home)?;
    client.set_online(true);
    let sending = async { Ok(tokio::time::timeout(PASSING_WAIT, client.flush()).await) };
    let is_sent = matches!(link::until_interrupted(&client, sending).await?, Some(Ok(Ok(()))));
    session.output.note(match is_sent {
        true => "You have asked to enrol. Once the registrar has synced, `swarmpost sync` brings your colleagues and teams.",
        false => "Your request to enrol is queued. `swarmpost sync` sends it, and later brings your colleagues and teams.",
    });
    Ok(())
}

/// The client for a command that writes. A device that has heard of its revocation first looks whether that has ended.
pub async fn writer(session: &Session) -> anyhow::Result<Handle> {
    let client = session.offline()?;
    if client.call(ask::GetStanding {})?.access == Access::Revoked {
        client.call(ask::CheckLock {})?;
        client.set_online(true);
        let look = async {
            // Their teams come back by invitation.
            if settled(&client).await?.access == Access::SignedIn { client.fetch().await } else { Ok(()) }
        };
        // Whatever comes of it, the command goes by what the device then knows.
        tokio::time::timeout(PASSING_WAIT, look).await.ok();
        client.set_online(false);
    }
    Ok(client)
}

/// Says why the swarm has refused this device's key, if that is what `error` is.
pub async fn explain(session: &Session, error: anyhow::Error) -> anyhow::Error {
    if !matches!(error.downcast_ref(), Some(Error::Declined(Refusal::NotOwner))) {
        return error;
    }
    let look = async {
        let client = session.online(Receive::Manual)?;
        client.call(ask::CheckLock {})?;
        link::until_interrupted(&client, async {
            Ok(tokio::time::timeout(PASSING_WAIT, settled(&client)).await??)
        })
        .await
    };
    match look.await {
        Ok(Some(Standing { access: Access::Revoked, .. })) => {
            Exit::Refused.because(StaffError::YouAreRevoked)
        }
        Ok(Some(Standing { access: Access::SignedOut, .. })) => Exit::Refused.because(StaffError::SignedOut),
        Ok(Some(Standing { phrase_pinned: true, holds_phrase: false, .. })) => {
            Exit::Refused.because(StaffError::PhraseForgotten)
        }
        Ok(Some(Standing { phrase_pinned: true, .. })) => {
            Exit::Refused.because("another of your devices had locked the mailbox; run this again")
        }
        _ => error,
    }
}

/// What a sync has to say of enrolling.
pub fn report_enrolment(client: &Handle, output: Output) -> anyhow::Result<()> {
    match client.call(ask::GetStanding {})?.enrolment {
        Enrolment::Waiting => output.note("The registrar has yet to answer your request to enrol."),
        Enrolment::Rebuffed { reason, .. } => {
            return Err(Exit::Refused.because(format!("not enrolled: {reason}")));
        }
        _ => {}
    }
    Ok(())
}

/// The lines that `status` has for it.
pub fn describe(standing: &Standing) -> String {
    let staff = match &standing.enrolment {
        Enrolment::None => None,
        Enrolment::Registrar => {
            standing.staff_list.as_ref().map(|id| format!("you are the registrar of list {id}"))
        }
        Enrolment::Waiting => Some("the registrar has yet to answer".to_owned()),
        Enrolment::Rebuffed { reason, .. } => Some(format!("not enrolled: {reason}")),
        Enrolment::Enrolled { you } => Some(format!("enrolled as {} ({})", you.name, you.id)),
        Enrolment::Revoked => Some(StaffError::YouAreRevoked.to_string()),
    };
    let device = match standing.access {
        Access::SignedOut => Some(StaffError::SignedOut.to_string()),
        Access::SignedIn if staff.is_some() && standing.holds_phrase => Some(HOLDS_PHRASE.to_owned()),
        _ => None,
    };
    let lines = [("Staff     ", staff), ("Device    ", device)];
    lines.into_iter().filter_map(|(title, text)| Some(format!("\n{title} {}", text?))).collect()
}

pub(super) async fn settled(client: &Handle) -> Result<Standing, Error> {
    let look = || client.check_health().and_then(|()| client.call(ask::GetStanding {}));
    client.until(|| Ok(Some(look()?).filter(|standing| !standing.lock_open))).await
}
