//! Warnings about mail that is gone or soon will be. The store keeps what is yet to be told, whichever command learnt it.

use std::{collections::BTreeSet, time::Duration};

use serde_json::json;
use swarmpost_base::WallTime;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{Missed, Owed};
use swarmpost_client::{Error, Handle, Row};

use super::groups;
use super::words::{count, time};
use crate::output::Output;

/// A worker may be days from the next link, so the warning has to come early.
const EXPIRY_WARNING: Duration = Duration::from_hours(4 * 24);
const EXPIRY_REMINDER: Duration = Duration::from_hours(24);

/// Says each thing once, however often it is asked to look.
pub struct Warnings {
    output: Output,
    /// What has been told, while a full disk keeps that out of the store.
    unrecorded: Option<Missed>,
    /// Likewise, the messages that have failed.
    failed: BTreeSet<Row>,
    /// The questions and troubles of groups that were last told.
    standing: (Vec<Owed>, Vec<(String, String)>),
    /// When it last warned of files that will expire, and how many have waited ever since.
    expiring: Option<(WallTime, u64)>,
    /// Whether it has told of strangers' mail that still waits for room.
    is_crowded: bool,
}

impl Warnings {
    pub fn new(output: Output) -> Self {
        Self {
            output,
            unrecorded: None,
            failed: BTreeSet::new(),
            standing: Default::default(),
            expiring: None,
            is_crowded: false,
        }
    }

    pub fn tell(&mut self, client: &Handle) -> Result<(), Error> {
        self.tell_missed(client)?;
        self.tell_failed(client)?;
        self.tell_of_groups(client)?;
        self.tell_lasting(client)
    }

    /// All but the mail that was missed, also by a removal, which is left for a command that fetches.
    pub fn tell_lasting(&mut self, client: &Handle) -> Result<(), Error> {
        if !client.call(ask::HasGroupEvents {})?.1 {
            self.tell_of_groups(client)?;
        }
        self.tell_crowded(client)?;
        self.tell_expiring(client)
    }

    fn tell_crowded(&mut self, client: &Handle) -> Result<(), Error> {
        let number = client.call(ask::GetStatus {})?.crowded_out;
        if !std::mem::replace(&mut self.is_crowded, number > 0) && number > 0 {
            let text = format!(
                "warning: the disk is nearly full, so {} from strangers will wait in the swarm; make room before they expire",
                count(number, "message")
            );
            self.output.notice("crowded", &json!({ "count": number }), text);
        }
        Ok(())
    }

    fn tell_missed(&mut self, client: &Handle) -> Result<(), Error> {
        self.record(client)?;
        let Some(missed) = client.call(ask::Untold {})? else { return Ok(()) };
        let kinds = [
            ("expired", missed.expired, "expired before you could fetch"),
            ("dropped", missed.dropped, "dropped by another of your devices before this one fetched"),
            ("unopened", missed.unopened, "from a newer Swarmpost, to be opened when you upgrade"),
        ];
        for (kind, number, what) in kinds.into_iter().filter(|(_, number, _)| *number > 0) {
            let text = format!("warning: {} {what}", count(number, "message"));
            self.output.notice(kind, &json!({ "count": number }), text);
        }
        if missed.losses > 0 {
            let text = "warning: a swarm that holds your mail has given some up after a failure. You get all that it still has; ask for anything that you were expecting";
            self.output.notice("loss", &json!({}), text);
        }
        self.unrecorded = Some(missed);
        self.record(client)
    }

    fn tell_failed(&mut self, client: &Handle) -> Result<(), Error> {
        let rows = client.call(ask::UnmentionedFailures {})?;
        for &row in &rows {
            if self.failed.insert(row) {
                let why = why_failed(client, row)?;
                let text = format!("warning: #{row} was {why}");
                self.output.notice("failed", &json!({ "row": row, "reason": why }), text);
            }
        }
        if !rows.is_empty() {
            client.call(ask::MarkMentioned { rows })?;
        }
        self.failed.clear();
        Ok(())
    }

    fn record(&mut self, client: &Handle) -> Result<(), Error> {
        if let Some(missed) = &self.unrecorded {
            client.call(ask::MarkTold { missed: missed.clone() })?;
        }
        self.unrecorded = None;
        Ok(())
    }

    fn tell_of_groups(&mut self, client: &Handle) -> Result<(), Error> {
        let (has_events, _) = client.call(ask::HasGroupEvents {})?;
        let standing = (client.call(ask::Questions {})?, client.call(ask::GroupsInTrouble {})?);
        if has_events || standing != self.standing {
            groups::tell_news(client, self.output)?;
            self.standing = standing;
        }
        Ok(())
    }

    fn tell_expiring(&mut self, client: &Handle) -> Result<(), Error> {
        let ask::Status { progress, now, .. } = client.call(ask::GetStatus {})?;
        let files = progress.files_waiting;
        let Some(at) = progress.files_expire_at.filter(|at| *at - now < EXPIRY_WARNING) else {
            self.expiring = None;
            return Ok(());
        };
        let recent = self.expiring.filter(|(then, before)| now - *then < EXPIRY_REMINDER && files <= *before);
        if recent.is_none() {
            let text = format!(
                "warning: files that you have not fetched start to expire at {}; `swarmpost history --waiting` lists them",
                time(at)
            );
            self.output.notice("expiring", &json!({ "files": files, "first_at": at }), text);
        }
        self.expiring = Some((recent.map_or(now, |(then, _)| then), files));
        Ok(())
    }
}

/// To follow a message, or a count of them, of which `row` is one.
pub fn why_failed(client: &Handle, row: Row) -> Result<String, Error> {
    Ok(match client.call(ask::IsIdTaken { row })? {
        true => {
            format!("not sent; another of your devices has sent a different message under the ID of #{row}")
        }
        false => {
            "damaged on this device and not sent; run `swarmpost repair`, and see `swarmpost history`".into()
        }
    })
}
