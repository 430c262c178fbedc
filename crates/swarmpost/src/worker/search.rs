//! Finding messages by their words.

use clap::Args;
use swarmpost_client::Row;
use swarmpost_client::requests as ask;

use super::{session::Session, words};

#[derive(Args)]
pub struct Search {
    /// A message must have them all, in its text or its file's name. Letter case and accents do not matter
    #[arg(required = true)]
    words: Vec<String>,
    /// How many messages to show
    #[arg(long, value_name = "COUNT", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Show messages from before the one with this number
    #[arg(long, value_name = "ROW")]
    before: Option<i64>,
}

pub fn search(session: &Session, search: Search) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let words = match search.words.join(" ") {
        words if words == "-" => std::io::read_to_string(std::io::stdin())?,
        words => words,
    };
    let (mut before, mut left, mut last) = (search.before.map(Row), search.limit, Row(0));
    loop {
        // The one more shows whether any are left out.
        let found =
            client.call(ask::Search { words: words.clone(), before, limit: left.saturating_add(1) })?;
        for hit in found.hits {
            if left == 0 {
                output.note(format!("There are earlier matches: give `--before {last}`."));
                return Ok(());
            }
            let mut brief = hit.line.clone();
            brief.text = hit.excerpt.concat();
            output.result("message", &hit, words::message(&brief, None))?;
            (left, last) = (left - 1, hit.line.row);
        }
        before = found.next;
        if before.is_none() {
            break;
        }
    }
    if left == search.limit && !output.is_json() {
        output.note("No message has those words.");
    }
    Ok(())
}
