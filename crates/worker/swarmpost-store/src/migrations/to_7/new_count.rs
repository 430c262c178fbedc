//! A running count of the messages that no program has had. For somebody who only uses the chat page, that is all of them.

use super::Step;
use crate::{Result, Transaction};

pub(crate) const STEP: Step = Step { schema: include_str!("new_count.sql"), tallied: &[], convert };

fn convert(tx: &Transaction) -> Result<()> {
    tx.run("UPDATE tally SET count = (SELECT count(*) FROM messages WHERE new) WHERE name = 'new'", [])
}
