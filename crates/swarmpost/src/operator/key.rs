//! `network replace-key`.

use std::fs::File;

use swarmpost_directory::admin::AdminError;
use swarmpost_local::Operator;
use swarmpost_node::files;

use super::{passes, recovery, session::Session};
use crate::{exit::Exit, output::Output};

pub async fn replace(mut session: Session, output: Output) -> anyhow::Result<()> {
    // Changing the passes takes the lock itself.
    drop(lock_and_catch_up(&mut session).await?);
    recovery::catch_up_passes(&mut session, output).await?;
    let lock = lock_and_catch_up(&mut session).await?;
    let next = Operator::prepare_next_key(&session.folder)?;
    session.persist(Exit::Unknown, async |operator| operator.hand_over(&next).await).await?;
    Operator::adopt_next_key(&session.folder)?;
    drop(lock);
    session.remember().await?;
    output.note(
        "operator.key is replaced, and the old key no longer works. Back the new one up, with replaced-keys/.\n\
         The old key can still work out the earlier passes. Once workers have this invite, revoke them.",
    );
    passes::invite(session, output).await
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
