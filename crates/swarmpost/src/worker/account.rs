//! The identity: making, showing, protecting and restoring it.

use std::io::{self, BufRead, IsTerminal, Read};
use std::{path::Path, time::Duration};

use clap::Args;
use qrcode::{QrCode, render::unicode::Dense1x2};
use serde_json::json;
use swarmpost_client::{Client, Error, Home, Identity, Invite, Options, StoreMode};
use swarmpost_envelope::PhraseError;

use super::session::{SECRET_BYTES_MAX, Session, new_passphrase};
use crate::exit::Exit;

/// How long a new invite has to show which network it is for.
const REJOIN_WAIT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Join {
    /// The invite from the network's operator, or a file that holds it
    #[arg(long, value_name = "FILE_OR_TEXT")]
    invite: String,
    /// Protect the key and your mail with a passphrase, read from the terminal or standard input
    #[arg(long)]
    passphrase: bool,
}

pub fn init(session: &Session, join: Join) -> anyhow::Result<()> {
    create(session, join, || Ok(Identity::generate(&mut swarmpost_base::system_random())))?;
    session.output.note(
        "That is your address. Now write down the words from `swarmpost phrase`: only they can restore it.",
    );
    Ok(())
}

pub fn restore(session: &Session, join: Join) -> anyhow::Result<()> {
    create(session, join, read_phrase)?;
    session.output.note("Restored. `swarmpost fetch` brings back the mail that has not expired.");
    Ok(())
}

fn create(
    session: &Session,
    join: Join,
    identity: impl FnOnce() -> anyhow::Result<Identity>,
) -> anyhow::Result<()> {
    if Home::exists(&session.folder) {
        return Err(Error::HomeExists(session.folder.clone()).into());
    }
    let (invite, identity) = (read_invite(&join.invite)?, identity()?);
    let passphrase = join.passphrase.then(new_passphrase).transpose()?;
    let address =
        Home::create(&session.folder, identity, &invite, passphrase.as_deref())?.identity().address();
    session.output.result("address", &json!({ "address": address.to_string() }), address)
}

/// Reads lines until there are enough words, so that a pasted list works and a passphrase can follow it.
fn read_phrase() -> anyhow::Result<Identity> {
    if io::stdin().is_terminal() {
        eprintln!("Type or paste the 24 words of your recovery phrase:");
    }
    let (mut input, mut typed) = (io::stdin().lock().take(SECRET_BYTES_MAX), String::new());
    loop {
        let ended = input.read_line(&mut typed).map_err(|error| Exit::BadInput.because(error))? == 0;
        match Identity::from_phrase(&typed) {
            Err(PhraseError::Count { found: ..24 }) if !ended => {}
            identity => return identity.map_err(|error| Exit::BadInput.because(error)),
        }
    }
}

fn read_invite(file_or_text: &str) -> anyhow::Result<Invite> {
    let file = Path::new(file_or_text);
    let invite = match file.exists() {
        true => swarmpost_node::files::read_text(file).and_then(|text| Ok(text.parse()?)),
        false => file_or_text.parse().map_err(|error| anyhow::anyhow!("--invite names no file, and {error}")),
    };
    invite.map_err(|error| Exit::BadInput.because(error))
}

pub fn address(session: &Session, qr: bool) -> anyhow::Result<()> {
    let address = session.unlock()?.identity().address().to_string();
    let mut text = address.clone();
    if qr {
        // Capitals make a smaller code. Blocks are drawn in the text's colour, which is light in most terminals.
        let code = QrCode::new(address.to_uppercase())?;
        let picture = code.render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build();
        text = format!("{picture}\n{address}");
    }
    session.output.result("address", &json!({ "address": address }), text)
}

pub fn phrase(session: &Session) -> anyhow::Result<()> {
    let phrase = session.unlock()?.identity().phrase();
    session.output.note("Whoever has these words can read your mail and write as you. Keep them on paper.");
    session.output.result("phrase", &json!({ "phrase": *phrase }), &*phrase)
}

pub fn passphrase(session: &Session, remove: bool) -> anyhow::Result<()> {
    let home = session.unlock()?;
    home.set_passphrase((!remove).then(new_passphrase).transpose()?.as_deref())?;
    let text =
        if remove { "The passphrase is removed." } else { "Your key and mail now need the passphrase." };
    session.output.result("passphrase", &json!({ "set": !remove }), text)
}

/// The invite is tried first on a store that is thrown away, so that a wrong one cannot cut the worker off.
pub async fn rejoin(session: &Session, invite: &str) -> anyhow::Result<()> {
    let (invite, client) = (read_invite(invite)?, session.offline()?);
    let trial = Client::in_memory(client.identity().clone(), &invite, Options::default())?;
    let connected = tokio::time::timeout(REJOIN_WAIT, trial.connected()).await;
    connected
        .map_err(|_| Exit::Unreachable.because("no relay in that invite answered; the old one is kept"))??;
    let network = |client: &Client| client.map().map().map(|map| map.salt);
    if network(&client).is_some_and(|old| Some(old) != network(&trial)) {
        return Err(
            Exit::BadInput.because("that invite is for another network; use `init` with another --home")
        );
    }
    trial.close().await;
    client.write(|tx| tx.set_invite(&invite))?;
    session.output.result("rejoined", &json!({}), "The new invite works, and replaces the old one.")
}

pub fn repair(session: &Session, invite: Option<&str>) -> anyhow::Result<()> {
    let (home, invite) = (session.unlock()?, invite.map(read_invite).transpose()?);
    match check_store(&home) {
        Err(Error::Damaged(_)) => home.rebuild(invite.as_ref())?,
        Err(error) => return Err(error.into()),
        Ok(()) => {
            return session.output.result(
                "repair",
                &json!({ "rebuilt": false }),
                "The store is sound. Nothing was changed.",
            );
        }
    }
    let text = "The damaged store is set aside. `swarmpost fetch` brings back the mail that has not expired.\n\
                Add your contacts again, and send again whatever was still in the outbox.";
    session.output.result("repair", &json!({ "rebuilt": true }), text)
}

/// Reads the whole store.
pub fn check_store(home: &Home) -> Result<(), Error> {
    home.store(StoreMode::Shared)?
        .read(Default::default(), |tx| tx.check_integrity().and_then(|()| tx.check_records()))
}
