//! The identity: making, showing, protecting and restoring it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use qrcode::{QrCode, render::unicode::Dense1x2};
use serde_json::json;
use swarmpost_base::NetworkId;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{Enrolment, InputError, StaffError};
use swarmpost_client::{Error, Founder, Home, Identity, Invite, Options, Receive};
use swarmpost_staff::Code;
use tokio::time::Instant;

use super::secrets::{Secrets, first_passphrase};
use super::{backup, files, session::Session, staff};
use crate::exit::Exit;

/// How long a new invite has to show which network it is for.
const REJOIN_WAIT: Duration = Duration::from_secs(60);
/// The same relays have just answered, so a second trial needs little more time than the first took.
const SECOND_TRIAL_GRACE: Duration = Duration::from_secs(5);

#[derive(Args, Default)]
pub struct Join {
    /// The invite from the network's operator, or a file that holds it
    #[arg(long, value_name = "FILE_OR_TEXT")]
    invite: String,
    /// Protect the key and your mail with a passphrase from the terminal or standard input. If SWARMPOST_PASSPHRASE_FILE is set, that is used unasked
    #[arg(long)]
    passphrase: bool,
}

#[derive(Args)]
pub struct Restore {
    /// The invite from the network's operator, or a file that holds it [default: the backup's]
    #[arg(long, value_name = "FILE_OR_TEXT", required_unless_present = "backup")]
    invite: Option<String>,
    /// Add the history in this file, from `swarmpost backup`. Given alone, it changes nothing else in a home that is there
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    /// Protect the key and your mail with a passphrase from the terminal or standard input. If SWARMPOST_PASSPHRASE_FILE is set, that is used unasked
    #[arg(long)]
    passphrase: bool,
}

impl Join {
    /// Reads the invite and the passphrase.
    pub(super) fn for_new_home(&self, session: &Session) -> anyhow::Result<(Invite, Option<String>)> {
        if Home::exists(&session.folder) {
            return Err(Error::HomeExists(session.folder.clone()).into());
        }
        Ok((
            read_invite(&self.invite)?,
            first_passphrase(self.passphrase, || Secrets::open()?.new_passphrase())?,
        ))
    }

    pub fn with(invite: &str) -> Self {
        Self { invite: invite.into(), ..Self::default() }
    }
}

pub async fn init(session: &Session, join: Join) -> anyhow::Result<()> {
    let (invite, passphrase) = join.for_new_home(session)?;
    let identity = Identity::of_new_account(&mut swarmpost_base::system_random());
    let home = Home::create(&session.folder, identity, &invite, passphrase.as_deref())?;
    print_address(session, &home, false)?;
    session.output.note(
        "That is your address. Now write down the words from `swarmpost phrase`: only they can restore it.",
    );
    if Code::of(&invite).is_some() { super::devices::ask_to_enrol(session, &home).await } else { Ok(()) }
}

pub fn restore(session: &Session, given: Restore) -> anyhow::Result<()> {
    let (invite, mut secrets) = (given.invite.as_deref().map(read_invite).transpose()?, Secrets::open()?);
    let identity = secrets.identity()?;
    let backed_up = given.backup.as_deref().map(|file| backup::check(file, &identity)).transpose()?;
    let home = if invite.is_none() && !given.passphrase && Home::exists(&session.folder) {
        // Its passphrase stays, and so does a linked device's lack of the phrase.
        session.unlock()?
    } else {
        let is_locked = Home::has_passphrase(&session.folder);
        let passphrase = first_passphrase(given.passphrase || is_locked, || {
            if is_locked {
                session
                    .output
                    .note("This home stays locked. After the phrase, give its passphrase or a new one.");
            }
            secrets.new_passphrase()
        })?;
        restore_key(session, identity.clone(), invite.or(backed_up).ok_or(Error::NoInvite)?, passphrase)?
    };
    given
        .backup
        .map_or(Ok(()), |file| backup::read(&session.connect(&home)?, session.output, &file, &identity))
}

fn restore_key(
    session: &Session,
    identity: Identity,
    invite: Invite,
    passphrase: Option<String>,
) -> anyhow::Result<Home> {
    let reclaimed = Home::reclaim(&session.folder, identity.clone());

    let is_personal = Code::of(&invite).is_some();
    let (home, note) = match reclaimed {
        Some(home) => {
            // A damaged store cannot tell, and must not keep its owner from the key.
            if call(session, &home, ask::IsOwnNetwork { invite: invite.to_string() })
                .is_ok_and(|is_own| is_own != Some(true))
            {
                return Err(Exit::BadInput.because(
                    "that invite is not for this home's network; give the one that it joined with, or use another --home",
                ));
            }
            home.set_passphrase(passphrase.as_deref())?;
            session.connect(&home)?.renew_identity(&home)?;
            call(session, &home, ask::NoteRestored {})?;
            let lock = if passphrase.is_some() { "under the new passphrase" } else { "without a passphrase" };
            (
                home,
                format!("The key is written anew, {lock}. Your mail, contacts and invite are as they were."),
            )
        }
        None => (
            Home::found(
                &session.folder,
                &Founder { identity, invite, is_restored: true, grant: None },
                passphrase.as_deref(),
            )?,
            "Restored. `swarmpost fetch` brings back your contacts, blocks and groups, and the mail that has not expired."
                .to_owned(),
        ),
    };

    if passphrase.is_some() {
        files::lock_away(session, &home)?;
    }
    print_address(session, &home, false)?;
    session.output.note(note);
    if is_personal {
        session.output.note("Restoring enrols nobody. If this address is not enrolled yet, give that invite to `swarmpost rejoin`.");
    }
    Ok(home)
}

pub fn read_invite(file_or_text: &str) -> anyhow::Result<Invite> {
    let file = Path::new(file_or_text);
    let invite = match file.exists() {
        true => swarmpost_system::text::read_text(file).and_then(|text| Ok(text.parse()?)),
        false => file_or_text.parse().map_err(|error| anyhow::anyhow!("--invite names no file, and {error}")),
    };
    invite.map_err(|error| Exit::BadInput.because(error))
}

pub fn address(session: &Session, qr: bool) -> anyhow::Result<()> {
    print_address(session, &session.unlock()?, qr)
}

pub(super) fn print_address(session: &Session, home: &Home, qr: bool) -> anyhow::Result<()> {
    // With a damaged store, the form without a check of the network reaches the same mailbox.
    let address =
        call(session, home, ask::OwnAddress {}).unwrap_or_else(|_| home.identity().address().to_string());
    let mut text = address.clone();
    if qr {
        // Capitals make a smaller code. Blocks are drawn in the text's colour, which is light in most terminals.
        let code = QrCode::new(address.to_uppercase())?;
        let picture = code.render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build();
        text = format!("{picture}\n{address}");
    }
    session.output.result("address", &json!({ "address": address }), text)
}

fn call<R: swarmpost_client::Request>(
    session: &Session,
    home: &Home,
    request: R,
) -> anyhow::Result<R::Answer> {
    Ok(session.connect(home)?.call(request)?)
}

pub fn phrase(session: &Session) -> anyhow::Result<()> {
    let phrase = session.unlock()?.identity().phrase().ok_or_else(|| {
        Exit::BadInput.because("this device has forgotten the phrase; only your paper has it")
    })?;
    session.output.note("Whoever has these words can read your mail and write as you. Keep them on paper. `swarmpost phrase --forget` then takes them off this device.");
    session.output.result("phrase", &json!({ "phrase": *phrase }), &*phrase)
}

pub fn passphrase(session: &Session, remove: bool) -> anyhow::Result<()> {
    let home = session.unlock()?;
    home.set_passphrase((!remove).then(|| Secrets::open()?.new_passphrase()).transpose()?.as_deref())?;
    if !remove {
        files::lock_away(session, &home)
            .context("the passphrase is set, but files in `downloads` are still readable")?;
    }
    let text =
        if remove { "The passphrase is removed." } else { "Your key and mail now need the passphrase." };
    session.output.result("passphrase", &json!({ "set": !remove }), text)
}

/// The invite is tried first on a store that is thrown away, so that a wrong one cannot cut the worker off.
pub async fn rejoin(session: &Session, invite: &str) -> anyhow::Result<()> {
    let (invite, home) = (read_invite(invite)?, session.unlock()?);
    let client = session.connect(&home)?;
    let foreign =
        || Exit::BadInput.because("that invite is for another network; use `init` with another --home");
    let is_own = |invite: &Invite| client.call(ask::IsOwnNetwork { invite: invite.to_string() });
    if is_own(&invite)? == Some(false) {
        return Err(foreign());
    }
    let started = Instant::now();
    let network = network_of(&home, &invite, REJOIN_WAIT).await?;
    let network = network
        .ok_or_else(|| Exit::Unreachable.because("no relay in that invite answered; the old one is kept"))?;
    let is_own = match is_own(&Invite { network: Some(network), ..invite.clone() })? {
        Some(is_own) => is_own,
        // This home has only the directory's old keys. On its own network, the new relays' map traces back to them.
        None => {
            let by_old_keys = Invite {
                relays: invite.relays.clone(),
                pass: invite.pass,
                ..client.call(ask::GetInvite {})?.parse()?
            };
            network_of(&home, &by_old_keys, 3 * started.elapsed() + SECOND_TRIAL_GRACE).await?.is_some()
        }
    };
    if !is_own {
        return Err(foreign());
    }
    let set = |invite: &Invite| client.call(ask::SetInvite { invite: invite.to_string() });
    // Another device may have made this address a registrar since this one last read the list.
    let is_first =
        Code::of(&invite).is_some() && client.call(ask::GetStanding {})?.enrolment == Enrolment::None;
    match if is_first { Err(Error::Input(StaffError::RoleUnread.into())) } else { set(&invite) } {
        Err(Error::Input(InputError::Staff(StaffError::RoleUnread))) => {
            // The old invite may no longer reach the network.
            let old = client.call(ask::GetInvite {})?.parse()?;
            set(&Code::taken_from(&invite))?;
            client.set_receive(Receive::Manual);
            let silent =
                |_| Exit::Unreachable.because("your swarm did not answer, so you have not asked to enrol");
            tokio::time::timeout(REJOIN_WAIT, staff::check(&client)).await.map_err(silent)??;
            if let Err(error) = set(&invite) {
                if matches!(error, Error::Input(_)) {
                    set(&Code::taken_from(&old))?;
                }
                return Err(error.into());
            }
        }
        done => done?,
    }
    session.output.result("rejoined", &json!({}), "The new invite works, and replaces the old one.")
}

/// The network whose map `invite` leads to, if one arrives within `wait`.
async fn network_of(home: &Home, invite: &Invite, wait: Duration) -> Result<Option<NetworkId>, Error> {
    let trial = swarmpost_client::Client::in_memory(home.identity().clone(), invite, Options::default())?;
    tokio::time::timeout(wait, trial.connected()).await.ok().transpose()?;
    let network = trial.map().map().map(|map| map.network_id());
    trial.close().await;
    Ok(network)
}
