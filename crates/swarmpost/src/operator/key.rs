//! `network replace-key`.

use swarmpost_local::Operator;

use super::{passes, session::Session};
use crate::{exit::Exit, output::Output};

pub async fn replace(mut session: Session, output: Output) -> anyhow::Result<()> {
    let next = Operator::prepare_next_key(&session.folder)?;
    session.persist(Exit::Unknown, async |operator| operator.hand_over(&next).await).await?;
    Operator::adopt_next_key(&session.folder)?;
    session.remember().await?;
    output.note(
        "operator.key is replaced, and the old key no longer works. Back the new one up, with replaced-keys/.\n\
         The old key can still work out the earlier passes. Once workers have this invite, revoke them.",
    );
    passes::invite(session, output).await
}
