//! What needs the worker, each with the command that leads to it.

use std::io::IsTerminal;

use swarmpost_client::requests as ask;
use swarmpost_client::social::{Need, NeedKind};
use swarmpost_client::{Error, Handle};

use super::{session::Session, words::count};
use crate::output::Output;

pub fn list(session: &Session) -> anyhow::Result<()> {
    let (needs, output) = (session.offline()?.call(ask::ListNeeds {})?, session.output);
    if needs.is_empty() && !output.is_json() {
        output.note("Nothing needs you.");
    }
    print(&needs, output)
}

pub fn print(needs: &[Need], output: Output) -> anyhow::Result<()> {
    needs.iter().try_for_each(|need| output.result("need", need, describe(need)))
}

/// Puts on standard error those that are `wanted`. Returns all.
pub fn tell(client: &Handle, output: Output, wanted: impl Fn(&Need) -> bool) -> Result<Vec<Need>, Error> {
    let needs = client.call(ask::ListNeeds {})?;
    for need in needs.iter().filter(|need| wanted(need)) {
        // Standard error often ends in a log, where no mail belongs.
        let is_seen = !output.is_json() && std::io::stderr().is_terminal();
        let need = Need { text: if is_seen { need.text.clone() } else { String::new() }, ..need.clone() };
        output.notice("need", &need, format!("needs you: {}", describe(&need)));
    }
    Ok(needs)
}

fn describe(need: &Need) -> String {
    let (Need { name, count: many, .. }, number) = (need, need.roll_call.unwrap_or_default());
    let heading = match need.kind {
        NeedKind::Help => {
            let name = if name.is_empty() { "a roll call of yours" } else { name };
            format!("{many} in need of help in {name}. See `swarmpost roll-call board {number}`")
        }
        NeedKind::MailboxFull => {
            "your mailbox is full. Run `swarmpost sync`, and then `swarmpost drop`".to_owned()
        }
        NeedKind::RollCall => format!(
            "a roll call in {name}. Answer `swarmpost roll-call safe {number}` or `swarmpost roll-call need-help {number}`"
        ),
        NeedKind::RefusedAnswer => {
            format!("your answer in {name} is refused. See `swarmpost roll-call list`")
        }
        NeedKind::Urgent => format!(
            "{} from {name}. See `swarmpost history`, and then `swarmpost mark-read`, with that name",
            count((*many).into(), "urgent message")
        ),
        NeedKind::Refused => {
            format!("{} to {name}. See `swarmpost outbox`", count((*many).into(), "refused message"))
        }
    };
    heading
        + &need
            .row
            .filter(|_| !need.text.is_empty())
            .map(|row| format!("\n    #{row}  {}", need.text))
            .unwrap_or_default()
}
