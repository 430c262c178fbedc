//! `staff`: a worker's colleagues, and all that a registrar does.

use std::io::{IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use encoding_rs::Encoding;
use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{Colleague, ColleagueState, DifferenceKind, Enrolment, OwedKind};
use swarmpost_client::{Error, Handle};

use super::link::{self, Patience};
use super::{invites, owed, send::BRIEF_WAIT, session::Session, words::count};
use crate::{exit::Exit, output::Output, web_app::App};

const SHEET_BYTES_MAX: u64 = 32 << 20;
/// A first import adds everybody, and a person is shown only so many.
const ADDITIONS_SHOWN: usize = 20;
const FAILURES_SHOWN: usize = 20;

#[derive(Subcommand)]
pub enum StaffCommand {
    /// List your colleagues, or as the registrar all the staff
    List {
        /// Only those with each of these words in their name, ID or office, or for the registrar their teams
        search: Vec<String>,
    },
    /// Become the registrar of the people in a spreadsheet, or apply its changes
    #[command(after_help = "Example:\n  swarmpost --home registrar staff import staff.csv --invites invites")]
    Import(Import),
    /// End a person's mailbox, groups and name, or their unused invite
    Revoke(One),
    /// Let a revoked person back in, at the same address
    Reinstate(One),
    /// Revoke a person's address for good, and write an invite whose user takes over their name and teams
    Replace {
        #[command(flatten)]
        one: One,
        /// Where to write it
        #[arg(long, value_name = "FOLDER")]
        invites: PathBuf,
        /// The web app's address, so that each printed code is a link that opens it
        #[arg(long, value_name = "URL", value_parser = App::parse)]
        app: Option<App>,
    },
}

#[derive(Args)]
pub struct Import {
    /// A CSV file with the columns id, name, office and teams. Teams are separated by `;`. `-` is standard input
    file: PathBuf,
    /// Where to write each unused invite under its ID, and sheet.html with a code for each
    #[arg(long, value_name = "FOLDER", required_unless_present = "dry_run")]
    invites: Option<PathBuf>,
    /// The web app's address, so that each printed code is a link that opens it
    #[arg(long, value_name = "URL", value_parser = App::parse)]
    app: Option<App>,
    /// Show the differences, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Agree to revoke so many people whom the file lacks
    #[arg(long, value_name = "COUNT")]
    revoke: Option<usize>,
    /// The file's encoding, such as windows-1252, unless it starts with a byte order mark
    #[arg(long, value_name = "NAME", default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
    #[command(flatten)]
    waiting: Waiting,
}

#[derive(Args)]
pub struct One {
    /// From the spreadsheet
    id: String,
    #[command(flatten)]
    waiting: Waiting,
}

#[derive(Args, Clone, Copy)]
struct Waiting {
    /// Wait until it is in force
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    patience: Patience,
}

pub async fn staff(session: &Session, command: StaffCommand) -> anyhow::Result<()> {
    let (client, output) = (session.offline()?, session.output);
    let lets_in = matches!(command, StaffCommand::Reinstate(_));
    let (done, person, waiting) = match command {
        StaffCommand::List { search } => return list(&client, output, search.join(" ")),
        StaffCommand::Import(given) => {
            let done = import(&client, output, given).await;
            client.close().await;
            return done;
        }
        StaffCommand::Revoke(One { id, waiting }) => {
            // It beats whatever the book has, so it waits for that only if this device lacks the row.
            let person = match client.call(ask::RevokeStaff { id: id.clone() }) {
                Err(Error::Input(_)) => {
                    check_briefly(&client).await?;
                    client.call(ask::RevokeStaff { id })?
                }
                person => person?,
            };
            ("Revoked", person, waiting)
        }
        StaffCommand::Reinstate(One { id, waiting }) => {
            check_briefly(&client).await?;
            ("Reinstated", client.call(ask::ReinstateStaff { id })?, waiting)
        }
        StaffCommand::Replace { one: One { id, waiting }, invites, app } => {
            invites::make_folder(&invites)?;
            check_briefly(&client).await?;
            let person = client.call(ask::ReplaceStaff { id })?;
            invites::write(&client, &invites, &person.id, std::slice::from_ref(&person.id), app.as_ref())?;
            output.note(format!("The new invite is {}.", invites.join(&person.id).display()));
            ("Replaced", person, waiting)
        }
    };
    let is_in_force = waiting.see_through(&client, output, lets_in, Some(&person.id)).await?;
    // The book may have had another address for them.
    let rows = client.call(ask::ListStaff { search: person.id.clone(), limit: u32::MAX })?;
    let person = rows.into_iter().find(|row| row.id == person.id).unwrap_or(person);
    let text =
        format!("{done} {} ({}){}", person.name, person.id, if is_in_force { "." } else { ": queued." });
    let fields = json!({ "change": done.to_lowercase(), "person": person, "in_force": is_in_force });
    output.result("staff_changed", &fields, text)
}

/// Reads the staff from the network. Another of the registrar's devices may have changed it, or this home may be an old copy.
pub async fn check(client: &Handle) -> anyhow::Result<()> {
    client.call(ask::CheckStaff {})?;
    client.set_online(true);
    Ok(client.until(|| Ok(client.call(ask::IsStaffChecked {})?.then_some(()))).await?)
}

/// The same before a change that is queued if the network does not answer.
async fn check_briefly(client: &Handle) -> anyhow::Result<()> {
    tokio::time::timeout(BRIEF_WAIT, check(client)).await.unwrap_or(Ok(()))
}

fn list(client: &Handle, output: Output, search: String) -> anyhow::Result<()> {
    let (enrolment, people) = (
        client.call(ask::GetStanding {})?.enrolment,
        client.call(ask::ListStaff { search, limit: u32::MAX })?,
    );
    let is_registrar = enrolment == Enrolment::Registrar;
    let people =
        Vec::from_iter(people.iter().filter(|one| is_registrar || one.state == ColleagueState::Enrolled));
    if people.is_empty() && !output.is_json() {
        output.note(match enrolment {
            Enrolment::None => {
                "This home has no organisation. A personal invite from a registrar gives it one."
            }
            Enrolment::Waiting => "The registrar has yet to answer. `swarmpost sync` looks again.",
            _ => "Nobody.",
        });
    }
    people.into_iter().try_for_each(|one| output.result("colleague", one, describe(one)))
}

fn describe(one: &Colleague) -> String {
    let mark = |team: &String| match one.missing_from.contains(team) {
        true => format!("{team} (not in its group)"),
        false => team.clone(),
    };
    let teams = Vec::from_iter(one.teams.iter().flatten().map(mark)).join("; ");
    let state = match one.state {
        ColleagueState::Revoking => "(revocation not yet in force)",
        ColleagueState::Reinstating => "(reinstatement not yet in force)",
        ColleagueState::Replacing => "(replacement not yet in force)",
        ColleagueState::Invited if one.queued => "(invited; change not yet in force)",
        ColleagueState::Invited => "(invited)",
        ColleagueState::Revoked => "(revoked)",
        ColleagueState::Enrolled if one.contested => {
            "(a second device has tried this invite: ask them, or `staff replace`)"
        }
        ColleagueState::Enrolled if one.queued => "(change not yet in force)",
        ColleagueState::Enrolled => "",
    };
    let cells = [&one.id, &one.called, &one.office, &teams, state];
    Vec::from_iter(cells.into_iter().filter(|cell| !cell.is_empty())).join("  ")
}

async fn import(client: &Handle, output: Output, given: Import) -> anyhow::Result<()> {
    let sheet = read_sheet(&given.file, given.encoding)
        .map_err(|error| Exit::BadInput.because(format!("{error:#}")))?;
    let checked = given.waiting.patience.stay(client, check(client)).await;
    checked.context("the file was not compared with the staff, so nothing has changed")?;
    let folder = given.invites.filter(|_| !given.dry_run);
    let import = match folder {
        None => client.call(ask::CompareStaff { sheet })?,
        Some(_) => {
            let revoking = agree_to_revoke(client, output, &sheet, given.revoke)?;
            client.call(ask::ImportStaff { sheet, revoking })?
        }
    };
    let total = |kind| import.differences.iter().filter(|one| one.change == kind).count();
    let [added, changed, revoked] =
        [DifferenceKind::Added, DifferenceKind::Changed, DifferenceKind::Revoked].map(total);
    for one in &import.differences {
        let (mark, what) = match one.change {
            DifferenceKind::Added if added > ADDITIONS_SHOWN && !output.is_json() => continue,
            DifferenceKind::Added => ('+', "added".to_owned()),
            DifferenceKind::Changed => ('~', one.details.join("; ")),
            DifferenceKind::Revoked => ('-', "revoked, since the file lacks them".to_owned()),
            DifferenceKind::StillRevoked => {
                ('!', "stays revoked, until `swarmpost staff reinstate`".to_owned())
            }
        };
        output.result("staff_difference", one, format!("{mark} {}  {}: {what}", one.id, one.name))?;
    }
    let mut text =
        format!("{added} added, {changed} changed, {revoked} revoked and {} unchanged.", import.unchanged);
    let mut is_in_force = false;
    if let Some(folder) = &folder {
        invites::make_folder(folder)
            .and_then(|()| invites::write(client, folder, "sheet", &import.invited, given.app.as_ref()))
            .context("the staff is imported, but its invites are not written; import it again")?;
        text += &format!(" {} in {}.", count(import.invited.len() as u64, "unused invite"), folder.display());
        is_in_force = given.waiting.see_through(client, output, true, None).await?;
    } else {
        text += " That is what an import would do; nothing has changed.";
    }
    let fields = json!({
        "added": added, "changed": changed, "revoked": revoked, "unchanged": import.unchanged,
        "invites": import.invited.len(), "applied": folder.is_some(), "in_force": is_in_force,
    });
    output.result("staff_imported", &fields, text)
}

/// Asks whoever is at the terminal about those whom the file lacks, unless they have `given` their number. Returns how many
/// it is agreed to revoke.
fn agree_to_revoke(
    client: &Handle,
    output: Output,
    sheet: &str,
    given: Option<usize>,
) -> anyhow::Result<Option<usize>> {
    if given.is_some() || output.is_json() || !std::io::stdin().is_terminal() {
        return Ok(given);
    }
    let mut missing = client.call(ask::CompareStaff { sheet: sheet.to_owned() })?.differences;
    missing.retain(|one| one.change == DifferenceKind::Revoked);
    if !missing.is_empty() {
        missing.iter().for_each(|one| output.note(format!("- {}  {}", one.id, one.name)));
        eprint!("The file lacks those above. To revoke them, type \"revoke\": ");
        if std::io::stdin().lines().next().transpose()?.is_none_or(|answer| answer.trim() != "revoke") {
            return Err(Exit::BadInput.because("nothing has changed"));
        }
    }
    Ok(Some(missing.len()))
}

fn parse_encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label(name.as_bytes()).ok_or("give a name such as utf-8, windows-1252 or windows-1256")
}

fn read_sheet(path: &Path, encoding: &'static Encoding) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    let mut read = || {
        let source: Box<dyn Read> =
            if path == "-" { Box::new(std::io::stdin()) } else { Box::new(std::fs::File::open(path)?) };
        source.take(SHEET_BYTES_MAX + 1).read_to_end(&mut bytes)
    };
    read().with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.len() as u64 <= SHEET_BYTES_MAX, "the file is longer than 32 MiB");
    ensure!(
        ![&b"PK\x03\x04"[..], b"\xd0\xcf\x11\xe0"].iter().any(|start| bytes.starts_with(start)),
        "that is a workbook. Open it, and save its sheet as \"CSV UTF-8\""
    );
    let (text, used, has_errors) = encoding.decode(&bytes);
    ensure!(
        !has_errors,
        "line {} of the file is not {} text. Save it as \"CSV UTF-8\", or name its encoding, as in --encoding windows-1252",
        text.split('\u{fffd}').next().unwrap_or_default().matches('\n').count() + 1,
        used.name()
    );
    Ok(text.into_owned())
}

impl Waiting {
    /// Connects, and returns whether all changes are in force. With `--wait` it fails if not. It always fails if a change
    /// cannot be made: any, or one for the person with this `id`.
    async fn see_through(
        self,
        client: &Handle,
        output: Output,
        lets_in: bool,
        id: Option<&str>,
    ) -> anyhow::Result<bool> {
        // Invitations may be thousands, so a command that only shuts out does not wait for them.
        let left = || {
            let owed = client.call(ask::ListOwed { group: None })?;
            Ok::<_, Error>(owed.into_iter().filter(|one| !(one.held && one.kind == OwedKind::Staff)).find(
                |one| {
                    matches!(one.kind, OwedKind::Change | OwedKind::Staff)
                        || lets_in && one.kind == OwedKind::Invitations
                },
            ))
        };
        if left()?.is_none() {
            return check_failures(client, id).map(|()| true);
        }
        client.set_online(true);
        let work = async {
            tokio::select! {
                flushed = client.flush() => flushed,
                done = client.until(|| Ok(left()?.is_none().then_some(()))) => done,
            }
            .map_err(anyhow::Error::from)
        };
        if self.wait {
            self.patience.run(client, None, work).await?;
        } else {
            link::until_interrupted(client, async { Ok(tokio::time::timeout(BRIEF_WAIT, work).await) })
                .await?;
        }
        check_failures(client, id)?;
        match left()? {
            Some(left) if self.wait => {
                Err(Exit::Refused.because(format!("not in force: {}", owed::describe(&left))))
            }
            Some(_) => {
                output.note("The changes are queued. `swarmpost sync` brings them into force.");
                Ok(false)
            }
            None => Ok(true),
        }
    }
}

fn check_failures(client: &Handle, id: Option<&str>) -> anyhow::Result<()> {
    let mut failures = client.call(ask::ListStaffFailures {})?;
    failures.retain(|failure| id.is_none_or(|id| id == failure.id));
    let mut texts = Vec::from_iter(failures.iter().take(FAILURES_SHOWN).map(|failure| failure.text.as_str()));
    texts.extend((failures.len() > FAILURES_SHOWN).then_some("`swarmpost outbox` has the rest"));
    if texts.is_empty() {
        Ok(())
    } else {
        Err(Exit::Refused.because(format!("not in force: {}", texts.join("; "))))
    }
}
