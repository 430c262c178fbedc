//! What waits to be sent: listing it, cancelling it, and sending a message again.

use serde_json::json;
use swarmpost_client::Row;
use swarmpost_client::requests as ask;
use swarmpost_client::social::Unqueued;

use super::{owed, session::Session, words};

pub fn outbox(session: &Session) -> anyhow::Result<()> {
    let client = session.offline()?;
    let rows =
        [client.call(ask::UnreportedFailures {})?, client.call(ask::Outbox { conversation: None })?].concat();
    let owed = client.call(ask::ListOwed { group: None })?;
    let unqueued = client.call(ask::ListUnqueued {})?;
    if rows.is_empty() && owed.is_empty() && unqueued.is_empty() && !session.output.is_json() {
        session.output.note("The outbox is empty.");
    }
    client.each_line(&rows, |line| session.output.result("message", &line, words::message(&line, None)))?;
    for Unqueued { text, file_name, problem, .. } in unqueued {
        let reason = problem.map_or("it is still to be prepared".to_owned(), |problem| problem.text);
        let words =
            format!("Not sent, from the chat page: {:?}. {reason:?}", file_name.as_ref().unwrap_or(&text));
        session.output.result(
            "unqueued",
            &json!({ "text": text, "file": file_name, "reason": reason }),
            words,
        )?;
    }
    owed.iter().try_for_each(|one| session.output.result("owed", one, owed::describe(one)))
}

pub fn resend(session: &Session, row: Row) -> anyhow::Result<()> {
    let client = session.offline()?;
    client.call(ask::Resend { row })?;
    let line = client.call(ask::GetLine { row })?;
    session.output.result("message", &line, format!("#{row} is queued again; `sync` sends it"))
}

pub fn cancel(session: &Session, row: Row) -> anyhow::Result<()> {
    let client = session.offline()?;
    let (tried, line) = (client.call(ask::Cancel { row })?, client.call(ask::GetLine { row })?);
    let doubt = if line.resend.is_some() {
        ", but it was saved before"
    } else if tried {
        ", but an earlier attempt may have arrived"
    } else {
        ""
    };
    session.output.result("cancelled", &line, format!("#{row} cancelled{doubt}"))
}
