//! Messages, times and names, for a person to read.

use indicatif::DecimalBytes;
use jiff::{Timestamp, tz::TimeZone};
use swarmpost_base::WallTime;
use swarmpost_client::social::{Doubt, FileState, Line, LineState, Quote, Receipt};
use swarmpost_client::{Error, Kind, Row};

/// A heading, and under it the text. That is indented, so that nothing in it can pass for another message's heading.
pub fn message(line: &Line, path: Option<&str>) -> String {
    let mut heading = format!("#{}  {}  ", line.row, time(line.written_at));
    if line.state == LineState::Received {
        heading += line.from_name.as_ref().unwrap_or(&line.from);
        heading.extend(line.group.as_ref().map(|group| format!(" in {group}")));
        let name = line.doubted_name.as_deref().unwrap_or("its owner");
        match line.doubt {
            Some(Doubt::Revoked) => heading += &format!("  (revoked; this address was that of {name})"),
            Some(Doubt::SignedOut) => heading += &format!("  (from a device that {name} has signed out)"),
            Some(Doubt::Unchecked) => heading += &format!("  (not known to be from {name})"),
            None => {}
        }
        heading += if line.request { "  (request)" } else { "" };
    } else {
        let to = line.group.as_ref().or(line.to_name.as_ref()).or(line.to.as_ref());
        heading += &format!("you to {}  ({})", to.map_or("a group", String::as_str), state(line));
    }
    let revised = || named(line.revises.as_ref().and_then(|it| it.row));
    heading += &match line.kind {
        Kind::Message => String::new(),
        Kind::Timer => "  (a change of timer)".into(),
        Kind::Receipt => "  (a receipt)".into(),
        Kind::Correction => format!("  CORRECTS {}", revised()),
        Kind::Withdrawal => format!("  WITHDRAWS {}", revised()),
    };
    heading.extend(line.disappears_after.map(|seconds| format!("  (disappears after {})", period(seconds))));
    heading += if line.urgent && !line.superseded { "  URGENT" } else { "" };
    heading.extend(line.may_acknowledge.then(|| format!("  (confirm with `swarmpost got-it {}`)", line.row)));
    heading += match (line.superseded, line.withdrawn, &line.former_text) {
        (false, ..) => "",
        (_, true, _) => "  WITHDRAWN",
        (_, _, Some(_)) => "  SUPERSEDED by a correction",
        _ => "  SUPERSEDED: this order no longer stands",
    };
    heading.extend(line.revised_by.map(|row| format!(": see #{row}")));
    heading
        .extend(line.former_text.iter().flat_map(|text| text.lines()).map(|text| format!("\n  was: {text}")));
    heading.extend(line.reply_to.as_ref().map(quote));
    let file = line.file.as_ref().map(|file| {
        let place = match (file.state, path, file.expires_at) {
            (_, Some(path), _) => path.to_owned(),
            (FileState::Deleted, ..) => "deleted".to_owned(),
            (FileState::Lost, ..) => {
                format!(
                    "no longer available{}",
                    file.reason.as_ref().map(|why| format!(": {why}")).unwrap_or_default()
                )
            }
            (FileState::Waiting, _, Some(at)) => {
                format!("`swarmpost save {}` fetches it until {}", line.row, time(at))
            }
            _ if line.state != LineState::Received => "attached".to_owned(),
            _ => format!("`swarmpost save {}`", line.row),
        };
        format!("\n  + {} ({}): {place}", file.name, DecimalBytes(file.bytes))
    });
    heading.extend(line.text.lines().map(|text| format!("\n    {text}")).chain(file));
    heading
}

fn quote(quote: &Quote) -> String {
    let words = match &quote.file {
        _ if quote.row.is_none() => String::new(),
        _ if quote.withdrawn => ", which is withdrawn".into(),
        _ if quote.superseded => ", which no longer stands".into(),
        Some(name) if quote.text.is_empty() => format!(": {name}"),
        _ => format!(": {}", Vec::from_iter(quote.text.split_whitespace()).join(" ")),
    };
    format!("\n  > in reply to {}{words}", named(quote.row))
}

fn named(row: Option<Row>) -> String {
    row.map_or("a message that is not on this device".to_owned(), |row| format!("#{row}"))
}

/// In the largest unit that is exact.
pub fn period(seconds: u32) -> String {
    let mut units = [(86_400, "day"), (3600, "hour"), (60, "minute")].into_iter();
    let (size, unit) = units.find(|(size, _)| seconds.is_multiple_of(*size)).unwrap_or((1, "second"));
    count(u64::from(seconds / size), unit)
}

pub fn state(line: &Line) -> String {
    let latest = latest_state(line);
    match (line.resend, &line.reason) {
        _ if let Some(receipt) = line.receipt => match receipt {
            Receipt::Delivered => "delivered".into(),
            Receipt::Acknowledged => "delivered, and they said \"Got it\"".into(),
            Receipt::Expired if line.may_resend => {
                format!("expired, not confirmed; `swarmpost resend {}` sends it again", line.row)
            }
            Receipt::Expired => "expired, not confirmed".into(),
        },
        (None, _) => latest,
        (Some(LineState::Unknown), Some(reason)) if line.sending_again => format!("sending again: {reason}"),
        _ if line.sending_again => format!("sending again, but {latest}"),
        _ => format!("saved before; its resend is {latest}"),
    }
}

fn latest_state(line: &Line) -> String {
    match line.latest_state() {
        LineState::Received => "received",
        LineState::Queued => "queued",
        LineState::Unknown if let Some(reason) = &line.reason => {
            return format!("unknown: one try got no answer, and now {reason}");
        }
        LineState::Unknown => "unknown: no answer yet",
        LineState::Refused => return format!("refused: {}", line.reason.as_deref().unwrap_or_default()),
        LineState::Saved => "saved",
        LineState::Cancelled if line.reason.is_some() => "cancelled, but it may have been delivered",
        LineState::Cancelled => "cancelled",
        LineState::Failed if let Some(reason) = &line.reason => return format!("not sent: {reason}"),
        LineState::Failed => "damaged on this device",
    }
    .to_owned()
}

/// What to say, if `error` means that the guards do not let this device in.
pub fn turned_away(error: &Error) -> Option<String> {
    match error {
        Error::BadPass => Some(format!("{error}, and give it to `swarmpost rejoin`")),
        Error::Outdated => Some(error.to_string()),
        _ => None,
    }
}

/// In the device's time zone. A sender's clock may say anything.
pub fn time(at: WallTime) -> String {
    let stamp = i64::try_from(at.0).ok().and_then(|at| Timestamp::from_millisecond(at).ok());
    stamp.map_or("no date".to_owned(), |stamp| {
        stamp.to_zoned(TimeZone::system()).strftime("%Y-%m-%d %H:%M").to_string()
    })
}

pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
