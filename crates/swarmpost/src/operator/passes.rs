//! Invites, and the pass that they carry.

use clap::Subcommand;
use serde_json::json;
use swarmpost_directory::admin::Request;
use swarmpost_map::PassRecord;

use super::{going_back, log, recovery, session::Session};
use crate::{exit::Exit, output::Output};

#[derive(Subcommand)]
pub enum Command {
    /// The passes that guards accept
    List,
    /// Start a new pass and print its invite. Earlier passes work until they are revoked
    Rotate,
    /// Shut out every worker whose invite has this pass
    Revoke { number: u32 },
}

pub async fn run(mut session: Session, command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::List => {
            let network = session.network().await?;
            network.roster.passes.iter().try_for_each(|PassRecord { epoch, .. }| {
                let newest = *epoch == network.roster.newest_pass_epoch();
                let text = format!("pass {epoch}{}", if newest { " (in new invites)" } else { "" });
                output.result("pass", &json!({ "pass": epoch, "newest": newest }), text)
            })
        }
        Command::Rotate => {
            recovery::catch_up_passes(&mut session, output).await?;
            let network = session.network().await?;
            let (old, new) = (network.roster.newest_pass_epoch(), network.next_pass_epoch());
            session.ask(Request::AddPass(PassRecord::derive(&session.operator.key, new))).await?;
            session.remember().await?;
            output.note(format!(
                "This invite has pass {new}. Once workers have it, run `swarmpost network pass revoke {old}`."
            ));
            invite(session, output).await
        }
        Command::Revoke { number } => {
            if is_skipped(&mut session, number).await? {
                return Err(Exit::Refused
                    .because(format!("there is no pass {number}; see `swarmpost network pass list`")));
            }
            session.ask(Request::RevokePass(number)).await?;
            session.remember().await?;
            output.result("revoked", &json!({ "pass": number }), format!("Pass {number} is revoked."))
        }
    }
}

/// After a new history the numbers leap, and the directory takes any in the gap for a pass that is revoked already.
async fn is_skipped(session: &mut Session, number: u32) -> anyhow::Result<bool> {
    let network = session.network().await?;
    if network.map.about.history.is_none() || network.roster.passes.iter().any(|pass| pass.epoch == number) {
        return Ok(false);
    }
    let revocation = format!("revoked pass {number}");
    Ok(log::fetch(session).await?.changes.iter().all(|change| change.what != revocation))
}

pub async fn invite(mut session: Session, output: Output) -> anyhow::Result<()> {
    // Before the network's map, so that another command's change is not taken for a lost one.
    let known = going_back::known_maps(&session).unwrap_or_default();
    let network = session.network().await?;
    let pass = PassRecord::derive(&session.operator.key, network.roster.newest_pass_epoch());
    if known.iter().any(|map| map.roster.has_revoked(&pass)) {
        return Err(Exit::Refused.because(format!(
            "pass {} was revoked, and the network has gone back to a backup; run `swarmpost network new-history`",
            pass.epoch
        )));
    }
    if !network.roster.passes.contains(&pass) {
        return Err(
            Exit::Refused.because("another key started the newest pass; run `swarmpost network pass rotate`")
        );
    }
    let invite = network.invite(session.operator.newest_pass(&network));
    if invite.relays.is_empty() {
        return Err(Exit::Unhealthy.because("no relay has started yet; see `swarmpost network status`"));
    }
    session.try_to_remember(&network, output);
    output.result(
        "invite",
        &json!({ "invite": invite.to_string(), "pass": network.roster.newest_pass_epoch() }),
        invite,
    )
}
