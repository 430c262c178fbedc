//! `repair`, and its account of what a damaged store has lost.

use serde::Serialize;
use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::{Error, Home, Row, Salvage};

use super::{account::read_invite, session::Session, words::count};

/// `--json` has all of the rows.
const ROWS_LISTED_MAX: usize = 20;

pub fn repair(session: &Session, invite: Option<&str>) -> anyhow::Result<()> {
    #[derive(Serialize)]
    struct Repaired<'a> {
        rebuilt: bool,
        #[serde(flatten)]
        salvage: &'a Salvage,
    }
    let (home, invite) = (session.unlock()?, invite.map(read_invite).transpose()?);
    let salvage = match check(session, &home) {
        Err(Error::Damaged(_)) => {
            session.leave();
            Some(home.rebuild(invite.as_ref())?)
        }
        checked => checked.and_then(|()| session.connect(&home)?.call(ask::UntoldSalvage {}))?,
    };
    let Some(salvage) = &salvage else {
        let text = "The store is sound. Nothing was changed.";
        return session.output.result("repair", &json!({ "rebuilt": false }), text);
    };
    session.output.result("repair", &Repaired { rebuilt: true, salvage }, describe(salvage))?;
    Ok(session.connect(&home)?.call(ask::NoteSalvageTold {})?)
}

pub fn check(session: &Session, home: &Home) -> Result<(), Error> {
    session.connect(home)?.call(ask::CheckStore {})
}

fn describe(salvage: &Salvage) -> String {
    let mut text = format!(
        "The store is rebuilt, with {}, of which {} in the outbox.",
        count(salvage.messages, "message"),
        salvage.unsent
    );
    text += if salvage.is_whole() { " Nothing was lost." } else { " What could not be saved:" };
    let amount = |lost: Option<u64>| match lost {
        Some(0) => String::new(),
        Some(lost) => lost.to_string(),
        None => "an unknown number".to_owned(),
    };
    let history = salvage.lost_messages.map(|all| all.saturating_sub(salvage.lost_unsent.unwrap_or(0)));
    let losses = [
        ("Unsent messages", amount(salvage.lost_unsent), "Send again whatever `swarmpost history` lacks."),
        (
            "Files of unsent messages",
            rows(&salvage.failed),
            "Send these again; under the same --id they arrive once.",
        ),
        ("Your copy of unsent messages", rows(&salvage.unreadable), "They are still sent as you wrote them."),
        (
            "Messages in your history",
            amount(history),
            "`swarmpost fetch` prints again those that the swarm still has.",
        ),
        (
            "Files that you received",
            rows(&salvage.refetched_files),
            "They are fetched again if the swarm still has them.",
        ),
        ("Other files", rows(&salvage.lost_files), "Their captions are kept."),
        (
            "Names and blocks of people and groups",
            amount(salvage.lost_names),
            "Sync, then add again those that are missing.",
        ),
        (
            "Settings",
            amount(salvage.lost_settings),
            "Check `swarmpost status` for low-data mode, and `swarmpost disk-budget`.",
        ),
        (
            "Records of what an --id stood for",
            amount(salvage.lost_ids),
            "Give each new message an --id that you have not used.",
        ),
        (
            "Invitations and answers to groups",
            amount(salvage.lost_notices),
            "Add again whoever has not been invited, and leave again what you had left.",
        ),
        ("Entries in groups' logs", amount(salvage.lost_events), "The groups themselves are as they were."),
        (
            "Names that you once used",
            amount(salvage.lost_reserved_names),
            "A stranger's group may now take one.",
        ),
        (
            "Notes of the files in `downloads`",
            amount(salvage.lost_copies),
            "`swarmpost delete` names such a file, and leaves it.",
        ),
        (
            "Keys of groups",
            salvage.lost_keys.join(", "),
            "Sync; if they do not return, ask the admin to add you again.",
        ),
        (
            "Perhaps changes to groups, or a leave",
            salvage.lost_members.join(", "),
            "Sync, check `swarmpost group members`, and ask again for what is missing.",
        ),
    ];
    for (what, which, advice) in losses.iter().filter(|(_, which, _)| !which.is_empty()) {
        text += &format!("\n  {what}: {which}. {advice}");
    }
    text.extend(
        salvage.set_aside.iter().map(|file| format!("\nThe damaged file is kept as {}.", file.display())),
    );
    text
}

fn rows(rows: &[Row]) -> String {
    let mut listed: Vec<_> = rows.iter().take(ROWS_LISTED_MAX).map(|row| format!("#{row}")).collect();
    listed.extend((rows.len() > listed.len()).then(|| format!("and {} more", rows.len() - ROWS_LISTED_MAX)));
    listed.join(", ")
}
