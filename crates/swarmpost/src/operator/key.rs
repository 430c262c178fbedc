//! `network replace-key`.

use std::fs::File;

use swarmpost_base::SigningKey;
use swarmpost_directory::admin::{AdminError, Request};
use swarmpost_facts::{Decision, Fact};
use swarmpost_local::Operator;
use swarmpost_map::PassRecord;
use swarmpost_node::files;

use super::{passes, session::Session};
use crate::{exit::Exit, output::Output};

pub async fn replace(mut session: Session, output: Output) -> anyhow::Result<()> {
    // Merging takes the lock itself.
    drop(lock_and_catch_up(&mut session).await?);
    session.merge(Exit::Unreachable).await?;
    let lock = lock_and_catch_up(&mut session).await?;
    let next = Operator::prepare_next_key(&session.folder)?;
    hand_over(&mut session, &next).await?;
    Operator::adopt_next_key(&session.folder)?;
    drop(lock);
    session.remember().await?;
    output.note(
        "operator.key is replaced, and the old key no longer works. Back the new one up, with replaced-keys/.\n\
         The old key can still work out the earlier passes. Once workers have this invite, revoke them.",
    );
    passes::invite(session, output).await
}

/// Makes `key` the network's operator, with a pass that derives from it, since it cannot work out the earlier ones.
async fn hand_over(session: &mut Session, key: &SigningKey) -> anyhow::Result<()> {
    let pass = PassRecord::derive(key, session.network().await?.next_pass_epoch());
    // The new key's own facts count only once it is appointed.
    let Operator { key: present, genesis, .. } = &session.operator;
    let appointment = Fact::timeless(present, &genesis.salt, &Decision::Appoint(key.public()));
    session.ask(Request::Merge(vec![appointment.clone()])).await?;
    session.facts.extend([appointment]);
    let facts =
        session.sign(key, [Decision::Succeed(session.operator.key.public()), Decision::StartPass(pass)]);
    let request = Request::Decide(facts.clone());
    let attempt = async |operator: &mut Operator| {
        let asked = operator.ask(&request).await;
        // The old key is refused once the change is made, so only the new one can learn whether it was.
        let mut successor = operator.clone();
        successor.key = key.clone();
        match (successor.network().await, asked) {
            (Ok(network), _) if network.operator() == Some(key.public()) => Ok(successor),
            (Err(AdminError::Refused(_)), Err(error)) => Err(error),
            _ => Err(AdminError::Unavailable("it has not confirmed the new key".to_owned())),
        }
    };
    session.operator = session.persist(Exit::Unknown, attempt).await?;
    session.facts.extend(facts);
    Ok(())
}

/// Takes up the key of an earlier run, if that ended after the network had been handed over.
async fn lock_and_catch_up(session: &mut Session) -> anyhow::Result<File> {
    let lock = files::lock_folder(&session.folder)?;
    let earlier = Operator::next_key(&session.folder)?;
    let is_taken = async |operator: &mut Operator| match (operator.status().await, &earlier) {
        (Err(AdminError::Refused(_)), Some(key)) => {
            let mut successor = operator.clone();
            successor.key = key.clone();
            successor.status().await?;
            *operator = successor;
            Ok(true)
        }
        (answer, _) => answer.map(|_| false),
    };
    if session.persist(Exit::Unreachable, is_taken).await? {
        Operator::adopt_next_key(&session.folder)?;
    }
    Ok(lock)
}
