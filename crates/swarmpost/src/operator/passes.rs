//! Invites, and the pass that they carry.

use clap::Subcommand;
use serde_json::json;
use swarmpost_facts::Decision;
use swarmpost_map::{Network, PassRecord};

use super::{going_back, log, session::Session};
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
            session.merge(Exit::Unreachable).await?;
            let network = session.network().await?;
            let (old, new) = (network.roster.newest_pass_epoch(), network.next_pass_epoch());
            session.decide([Decision::StartPass(PassRecord::derive(&session.operator.key, new))]).await?;
            session.remember().await?;
            output.note(format!(
                "This invite has pass {new}. Once workers have it, run `swarmpost network pass revoke {old}`."
            ));
            invite(session, output).await
        }
        Command::Revoke { number } => {
            session.merge(Exit::Unreachable).await?;
            let network = session.network().await?;
            if !was_a_pass(&mut session, &network, number).await? {
                return Err(Exit::Refused
                    .because(format!("there is no pass {number}; see `swarmpost network pass list`")));
            }
            let passes = network.roster.passes.iter().filter(|pass| pass.epoch == number);
            session.decide(passes.copied().map(Decision::RevokePass)).await?;
            session.remember().await?;
            output.result("revoked", &json!({ "pass": number }), format!("Pass {number} is revoked."))
        }
    }
}

/// Passes count up from 1, until a new history makes their numbers leap.
async fn was_a_pass(session: &mut Session, network: &Network, number: u32) -> anyhow::Result<bool> {
    if network.map.about.history.is_none() {
        return Ok((1..=network.roster.newest_pass_epoch()).contains(&number));
    }
    let revocation = format!("revoked pass {number}");
    Ok(network.roster.passes.iter().any(|pass| pass.epoch == number)
        || session.facts.rulings().knows_pass(number)
        || log::fetch(session).await?.changes.iter().any(|change| change.what == revocation))
}

pub async fn invite(mut session: Session, output: Output) -> anyhow::Result<()> {
    let mut network = session.noted_network().await?;
    // An earlier release's folder has only its maps to go by, until its first merge.
    let (rulings, maps) = (session.facts.rulings(), going_back::known_maps(&session).unwrap_or_default());
    let is_revoked = |pass| rulings.revokes(pass) || maps.iter().any(|map| map.roster.has_revoked(pass));
    // It has gone back to a backup, and could not be told yet.
    if network.roster.passes.iter().any(is_revoked) {
        session.merge(Exit::Unreachable).await?;
        network = session.network().await?;
    }
    let pass = PassRecord::derive(&session.operator.key, network.roster.newest_pass_epoch());
    if !network.roster.passes.contains(&pass) {
        return Err(
            Exit::Refused.because("another key started the newest pass; run `swarmpost network pass rotate`")
        );
    }
    let invite = network.invite(session.operator.newest_pass(&network));
    if invite.relays.is_empty() {
        return Err(Exit::Unhealthy.because("no relay has started yet; see `swarmpost network status`"));
    }
    output.result(
        "invite",
        &json!({ "invite": invite.to_string(), "pass": network.roster.newest_pass_epoch() }),
        invite,
    )
}
