//! Who has answered one of the worker's own calls.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_envelope::Address;
use swarmpost_staff::Entry;
use swarmpost_staff::export::{Cell, Sheet};
use swarmpost_store::{Among, Record};

use super::called::People;
use super::heard::Heard;
use super::judging::Verdict;
use super::versions::{Order, Step, Version, Wording};
use super::{Answer, Call, Position, SafetyCall, SafetyCalls, UNKNOWN_GROUP, words_of};
use crate::people::contacts::About;
use crate::social::search::folding::fold;
use crate::{Result, Row};

/// [`BoardEntry::has_written`] looks at least this far back, since the order may be gone, or have come after the mail.
const RECENT_ROWS: i64 = 10_000;
/// Whoever has seen an order can make up people who need help.
const UNKNOWN_PEOPLE_MAX: usize = 20;

/// What is known of a person, in the order of a board.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Safety {
    /// They have said so.
    NeedsHelp,
    /// Nothing shows that they have the words in force.
    Silent,
    /// Nor can they get them: they are on the team's list, but have not enrolled or are out of its group.
    Unreachable,
    /// A device of theirs has those words, and they have not answered them.
    HasIt,
    /// They have said so, under those words.
    Safe,
}

impl Safety {
    /// For a person to read.
    pub fn words(self) -> &'static str {
        ["needs help", "silent", "unreachable", "has it", "safe"][self as usize]
    }
}

/// How many are in each state of [`Safety`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Headcount {
    pub needs_help: u32,
    pub silent: u32,
    pub unreachable: u32,
    pub has_it: u32,
    pub safe: u32,
}

/// Why a board may lack answers or people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gap {
    /// The caller's mailbox has been too full to take answers since the call.
    MailboxWasFull,
    /// This device has missed some of the caller's mail, or has yet to sync.
    MissedMail,
    /// A lock is being read, which may change what an answer counts for.
    Checking,
    /// A member has a correction that this device lacks.
    LaterVersion,
    /// This device cannot name everybody who was called.
    UnknownPeople,
    /// Somebody is silent, and may get the order as a plain post, since its caller can no longer call the roll.
    NotCaller,
}

impl Gap {
    /// For a person to read.
    pub fn words(self) -> &'static str {
        match self {
            Self::MailboxWasFull => {
                "Answers may be missing, calls for help too: your mailbox has been too full to take them."
            }
            Self::MissedMail => {
                "Answers may be missing: this device has missed some mail, or has yet to sync."
            }
            Self::Checking => "Answers may change: a sign-out or a revocation is being checked.",
            Self::LaterVersion => "Answers may change: a member has a later version of the order.",
            Self::UnknownPeople => {
                "People may be missing: this device does not know everybody who was called."
            }
            Self::NotCaller => "Answers may be missing: you can no longer call the roll in that group.",
        }
    }
}

/// Who has answered a call. The field names are its JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Board {
    /// The call.
    pub call: SafetyCall,
    /// The order's versions that this device knows, oldest first.
    pub versions: Vec<BoardVersion>,
    /// Of everybody, whoever is listed.
    pub counts: Headcount,
    /// Whether a call for help has brought it back after it was deleted. It then has only those who have replied since.
    pub partial: bool,
    /// Whether answers or people may be missing.
    pub incomplete: bool,
    /// Why.
    pub gaps: Vec<Gap>,
    /// Whether the caller's mailbox has been too full to take answers since the call. The board is then `incomplete`.
    pub mailbox_was_full: bool,
    /// How many calls for help from unknown addresses are neither listed nor counted, since there are too many.
    pub unknown_left_out: u32,
    /// By state, members first, and then by name. Of those who have not answered, any who have written come first.
    pub people: Vec<BoardEntry>,
    /// How many more would be listed but for the limit.
    pub left_out: u32,
}

/// One version of a board's order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BoardVersion {
    /// From 1.
    pub number: u32,
    /// By the caller's clock.
    pub issued_at: WallTime,
    /// Unless it has been deleted. Escape it before showing it.
    pub text: Option<String>,
    /// How many have it, and no later one.
    pub held_by: u32,
}

/// One person on a board. Escape its texts before showing them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BoardEntry {
    /// Where they stand.
    pub state: Safety,
    /// Theirs, unless they have yet to enrol.
    pub address: Option<String>,
    /// Present for a contact or a colleague.
    pub name: Option<String>,
    /// From the organisation's spreadsheet.
    pub staff_id: Option<String>,
    /// Likewise.
    pub office: Option<String>,
    /// The latest [`BoardVersion::number`] that a device of theirs has.
    pub version: Option<u32>,
    /// The latest that they have answered.
    pub answered_version: Option<u32>,
    /// Whether they have an earlier version, and not the one in force.
    pub behind: bool,
    /// By their own clock.
    pub answered_at: Option<WallTime>,
    /// It may be empty.
    pub note: String,
    /// If they gave one.
    pub position: Option<Position>,
    /// Whether they are in the group. Anybody else is listed if they are on its team's list, were called, or need help.
    pub member: bool,
    /// Whether a device of theirs says that they are safe, but did not know of their call for help, or has been revoked.
    pub disputed: bool,
    /// Whether they have not answered, but have sent the caller a message since. Earlier releases can do no more.
    pub has_written: bool,
    /// Whether their address has been revoked, so that the answer may be a thief's.
    pub revoked: bool,
    /// Earlier words with the note or position that their call for help lacks. If they are revoked, or while their lock
    /// is being read, their other calls for help too.
    pub earlier: Vec<Answer>,
    /// Whether the call for help is from a device that had been signed out, so that it may be a thief's.
    pub signed_out: bool,
}

impl BoardEntry {
    /// Its flags and earlier answers, for a person to read.
    pub fn remarks(&self) -> String {
        let all = [
            (self.address.is_none(), "has not enrolled"),
            (self.address.is_some() && !self.member, "not in the group"),
            (self.disputed, "a revoked or uninformed device of theirs says safe"),
            (self.has_written, "has written to you since"),
            (self.revoked && self.answered_at.is_none(), "revoked"),
            (self.revoked && self.answered_at.is_some(), "revoked, so this may be a thief's word"),
            (self.signed_out, "from a signed-out device, so this may be a thief's word"),
        ];
        let earlier = self.earlier.iter().map(|said| {
            let place = said.position.map(|it| format!(" at {},{}", it.latitude, it.longitude));
            format!("also said {:?}{}", said.note, place.unwrap_or_default())
        });
        let behind = self.version.filter(|_| self.behind).map(|it| format!("has only version {it}"));
        let is_outdated = !matches!(self.state, Safety::NeedsHelp | Safety::Safe);
        let was_safe =
            self.answered_version.filter(|_| is_outdated).map(|it| format!("said safe to version {it}"));
        let flags = all.into_iter().filter(|(holds, _)| *holds).map(|(_, words)| words.to_owned());
        Vec::from_iter(behind.into_iter().chain(was_safe).chain(flags).chain(earlier)).join(", and ")
    }
}

/// A board's versions, each with its wording. The first has none if this device never had it.
fn numbered<'a>(call: &Call, order: &'a Order) -> (Vec<Option<&'a Wording>>, Vec<BoardVersion>) {
    let lacks_first = order.asking().next().is_none_or(|it| it.since != Version::FIRST);
    let wordings = Vec::from_iter(lacks_first.then_some(None).into_iter().chain(order.asking().map(Some)));
    let describe = |(number, it): (u32, &Option<&Wording>)| BoardVersion {
        number,
        issued_at: it.filter(|_| number > 1).map_or(call.called_at, |it| it.since.time()),
        text: it.and_then(|it| it.post.as_ref()).map(|post| words_of(&post.message.text).to_owned()),
        held_by: 0,
    };
    let versions = (1..).zip(&wordings).map(describe).collect();
    (wordings, versions)
}

/// Leaves one address for each row whose invite has been replaced: one that needs help, and of equals the row's holder.
fn fold_replaced(all: &mut Vec<(Verdict, Heard)>, staff: &BTreeMap<Address, Entry>) {
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    let is_replaced = |person| staff.get(&person).is_some_and(|entry| !entry.former.is_empty());
    for one in all.extract_if(.., |(_, heard)| is_replaced(heard.person)) {
        rows.entry(&staff[&one.1.person].id).or_default().push(one);
    }
    for mut same in rows.into_values() {
        same.sort_by_key(|(verdict, Heard { person, .. })| {
            let at = verdict.shown.as_ref().map(|given| given.at);
            (verdict.state() == Safety::NeedsHelp, !staff[person].former.contains(person), at)
        });
        let Some((mut verdict, heard)) = same.pop() else { continue };
        let needs_help = verdict.state() == Safety::NeedsHelp;
        for given in same.into_iter().filter_map(|(other, _)| other.shown).filter(|_| needs_help) {
            verdict.is_disputed |= !given.needs_help;
            verdict.recalled.extend(Some(given).filter(|given| given.needs_help && given.has_details()));
        }
        all.push((verdict, heard));
    }
}

impl SafetyCalls<'_> {
    /// The board of one of the worker's own calls. It lists `limit` people in each state, of those who match `search`.
    pub fn board(self, number: u32, search: &str, limit: u32) -> Result<Board> {
        let (tx, call, search) = (self.0, self.own(number)?, fold(search.trim()));
        let People { named: members, lacks_some: lacks_members } = self.members(&call)?;
        let (departed, staff) = (self.departed(&call)?, tx.staff().by_address()?);
        // Without its order, a call has no group to be out of.
        let is_in_group = |person: &Address| call.group == UNKNOWN_GROUP || members.contains(person);
        let (contacts, writers) = (self.contacts()?, self.writers(&call)?);
        let mut all = self.heard(call.id)?;
        let team = tx.team_entries(&call.group)?;
        let mut listed = BTreeSet::from_iter(team.iter().flatten().filter_map(|entry| entry.active()));
        let called = all.iter().filter(|it| it.was_called).map(|it| it.person);
        listed.extend(called.chain(departed.named).chain(members.iter().copied()));
        listed.remove(&call.caller);
        let unheard = &listed - &BTreeSet::from_iter(all.iter().map(|heard| heard.person));
        all.extend(unheard.into_iter().map(Heard::nothing_from));
        // Few are in question, and weighing each person's replies would make a large board slow.
        let mut in_question = BTreeSet::from_iter(tx.locks().latest_keys()?.into_keys());
        in_question.extend(tx.locks().open()?);
        let is_revoked = |person: &Address| match staff.get(person) {
            Some(entry) => Ok(entry.active() != Some(*person)),
            None => tx.staff().is_revoked_unlisted(person),
        };
        let judge = |heard: Heard| match in_question.contains(&heard.person) || is_revoked(&heard.person)? {
            true => self.judge(&heard).map(|verdict| (verdict, heard)),
            false => Ok((Verdict::unquestioned(&heard), heard)),
        };
        let mut all = all.into_iter().map(judge).collect::<Result<Vec<_>>>()?;
        let is_unchecked = all.iter().any(|(verdict, _)| verdict.is_unchecked);
        // A device may not know who was a member when they asked for help, so that is not required.
        all.retain(|(verdict, heard)| listed.contains(&heard.person) || verdict.shown.is_some());
        let is_unplaced = |(verdict, heard): &(Verdict, Heard)| {
            verdict.state() == Safety::Safe && !is_in_group(&heard.person) && !listed.contains(&heard.person)
        };
        let mut may_omit_departed = false;
        if all.iter().any(is_unplaced) {
            // They may have gone before this device had the order. The record names only the latest to go.
            let departed = tx.groups().departed(&call.group)?;
            let omitted = all.extract_if(.., |it| is_unplaced(it) && !departed.contains(&it.1.person));
            may_omit_departed = omitted.count() > 0 && !self.was_started_here(call.id)?;
        }
        let surplus = self.surplus_unknowns(&call, &self.in_need(&call)?)?;
        all.retain(|(it, heard)| (it.has_it || !call.is_partial) && !surplus.contains(&heard.person));
        fold_replaced(&mut all, &staff);
        // A row that waits for its new holder is listed by its former one only while they need help.
        let mut unenrolled = BTreeMap::from_iter(
            team.iter().flatten().filter(|it| it.holder.is_none() && !call.is_partial).map(|it| (&it.id, it)),
        );
        all.retain(|(verdict, heard)| match staff.get(&heard.person) {
            Some(entry) if verdict.state() == Safety::NeedsHelp => {
                unenrolled.remove(&entry.id);
                true
            }
            entry => entry.is_none_or(|entry| !unenrolled.contains_key(&entry.id)),
        });

        let order = self.order(&call)?;
        let (wordings, mut versions) = numbered(&call, &order);
        let number_in = |named: &BTreeSet<Version>| {
            let is_seen =
                |it: &Option<&Wording>| named.iter().any(|named| it.is_none_or(|it| it.is_seen_in(*named)));
            wordings.iter().rposition(is_seen).map(|place| place as u32 + 1)
        };
        // Another of the caller's devices has corrected the order, or a cancelled correction had left already.
        let is_later = |it: &Version| it.step() == Some(Step::Correction) && *it > order.version();
        let lacks_version =
            all.iter().any(|(it, heard)| members.contains(&heard.person) && it.had.iter().any(is_later));

        let (mut counts, mut found, nothing) = ([0; 5], Vec::new(), Verdict::default());
        let enrolled = all.iter().map(|(verdict, it)| (verdict, Some(it.person), staff.get(&it.person)));
        for (verdict, person, entry) in
            enrolled.chain(unenrolled.into_values().map(|entry| (&nothing, None, Some(entry))))
        {
            let is_member = person.as_ref().is_some_and(is_in_group);
            let state = match verdict.state_under(&order) {
                Safety::Silent if !is_member => Safety::Unreachable,
                state => state,
            };
            counts[state as usize] += 1;
            number_in(&verdict.had).into_iter().for_each(|number| versions[number as usize - 1].held_by += 1);
            let name =
                person.and_then(|person| contacts.get(&person)).or(entry.map(|entry| &entry.details.name));
            if !search.is_empty() {
                let note = verdict.shown.as_ref().map(|given| given.answer().note);
                let texts = [name, entry.map(|it| &it.id), entry.map(|it| &it.details.office), note.as_ref()];
                let text = fold(&Vec::from_iter(texts.into_iter().flatten().map(String::as_str)).join(" "));
                let address = person.filter(|_| search.starts_with("sp1")).map(|it| tx.address_text(&it));
                let is_address = address.transpose()?.is_some_and(|address| address.starts_with(&search));
                if !is_address && !search.split_whitespace().all(|word| text.contains(word)) {
                    continue;
                }
            }
            let has_written = verdict.shown.is_none() && person.is_some_and(|it| writers.contains(&it));
            let place = (
                state,
                !has_written,
                !is_member,
                name.is_none(),
                name.map(|it| it.to_lowercase()),
                (person, entry.map(|entry| &entry.id)),
            );
            found.push((place, verdict, person, name, entry));
        }
        found.sort_unstable_by(|one, other| one.0.cmp(&other.0));

        let (mut people, states) = (Vec::new(), found.chunk_by(|one, other| one.0.0 == other.0.0));
        for ((state, is_quiet, is_outside, ..), verdict, person, name, entry) in
            states.flat_map(|all| all.iter().take(limit as usize))
        {
            let given = verdict.shown.as_ref();
            let answer = given.map(|given| given.answer()).unwrap_or_default();
            let revoked = person.as_ref().map_or(Ok(false), is_revoked)?;
            let others = verdict.others.iter().filter(|_| revoked || verdict.is_unchecked);
            let mut earlier = Vec::new();
            for said in others.chain(&verdict.recalled).map(|it| it.answer()) {
                if !earlier.contains(&said) {
                    earlier.push(said);
                }
            }
            people.push(BoardEntry {
                state: *state,
                address: person.map(|person| tx.address_text(&person)).transpose()?,
                name: name.cloned(),
                staff_id: entry.map(|entry| entry.id.clone()),
                office: entry.map(|entry| entry.details.office.clone()),
                version: number_in(&verdict.had),
                answered_version: number_in(&verdict.answered),
                behind: !verdict.had.is_empty() && !order.is_seen_in(verdict.had.iter().copied()),
                answered_at: given.map(|given| given.at),
                note: answer.note,
                position: answer.position,
                member: !is_outside,
                disputed: verdict.is_disputed,
                has_written: !is_quiet,
                revoked,
                signed_out: verdict.is_signed_out,
                earlier,
            });
        }
        let ([needs_help, silent, unreachable, has_it, safe], left_out) =
            (counts, (found.len() - people.len()) as u32);
        let counts = Headcount { needs_help, silent, unreachable, has_it, safe };
        let mailbox_was_full = self.may_have_refused(&call)?;
        let gaps = [
            (mailbox_was_full, Gap::MailboxWasFull),
            (self.may_have_missed(call.id)?, Gap::MissedMail),
            (is_unchecked, Gap::Checking),
            (lacks_version, Gap::LaterVersion),
            (lacks_members || departed.lacks_some || may_omit_departed, Gap::UnknownPeople),
            (silent > 0 && !self.are_heeded_in(&call.group)?, Gap::NotCaller),
        ];
        let gaps = Vec::from_iter(gaps.into_iter().filter_map(|(holds, gap)| holds.then_some(gap)));
        Ok(Board {
            call: self.describe(&call)?,
            versions,
            counts,
            partial: call.is_partial,
            unknown_left_out: surplus.len() as u32,
            mailbox_was_full,
            incomplete: !gaps.is_empty(),
            gaps,
            people,
            left_out,
        })
    }

    /// The whole board, as CSV.
    pub fn export(self, number: u32) -> Result<String> {
        let headings =
            "state,name,id,office,answered (UTC),note,latitude,longitude,remarks,address,version,as of (UTC)";
        let mut sheet = Sheet::default();
        sheet.add(headings.split(',').map(Cell::Text));
        let board = self.board(number, "", u32::MAX)?;
        let gaps = [
            (board.incomplete, "answers may be missing."),
            (board.gaps.contains(&Gap::UnknownPeople), "people may be missing."),
            (board.partial, "people are missing, since this roll call was deleted."),
            (board.unknown_left_out > 0, "calls for help from unknown addresses are missing."),
        ];
        let gaps =
            Vec::from_iter(gaps.into_iter().filter_map(|(holds, words)| holds.then_some(words))).join(" ");
        if board.people.is_empty() && !gaps.is_empty() {
            sheet.add(headings.split(',').map(|it| Cell::Text(if it == "remarks" { &gaps } else { "" })));
        }
        for one in board.people {
            let [name, id, office] =
                [&one.name, &one.staff_id, &one.office].map(|text| Cell::Text(text.as_deref().unwrap_or("")));
            sheet.add([
                Cell::Text(one.state.words()),
                name,
                id,
                office,
                Cell::Time(one.answered_at),
                Cell::Text(&one.note),
                Cell::Number(one.position.map(|it| it.latitude)),
                Cell::Number(one.position.map(|it| it.longitude)),
                Cell::Text(format!("{gaps} {}", one.remarks()).trim()),
                Cell::Text(one.address.as_deref().unwrap_or("")),
                Cell::Number(one.version.map(f64::from)),
                Cell::Time(board.call.as_of),
            ]);
        }
        Ok(sheet.finish())
    }

    /// As the board counts them.
    pub(super) fn count_in_need(self, call: &Call) -> Result<u32> {
        let all = self.in_need(call)?;
        let (mut rows, mut others) = (BTreeSet::new(), 0);
        for heard in &all {
            match self.0.colleague(&heard.person)? {
                Some(colleague) => _ = rows.insert(colleague.id),
                None => others += 1,
            }
        }
        Ok((rows.len() + others - self.surplus_unknowns(call, &all)?.len()) as u32)
    }

    fn in_need(self, call: &Call) -> Result<Vec<Heard>> {
        let mut all = Vec::new();
        for person in self.askers_in(call.id)? {
            let heard = self.heard_from(call.id, person)?;
            if self.judge(&heard)?.state() == Safety::NeedsHelp {
                all.push(heard);
            }
        }
        Ok(all)
    }

    /// Those past the first few who ask for help, and are not known as members, former members, contacts or colleagues.
    fn surplus_unknowns(self, call: &Call, in_need: &[Heard]) -> Result<BTreeSet<Address>> {
        let (tx, mut unknown) = (self.0, Vec::new());
        for Heard { person, was_called, .. } in in_need {
            if !was_called && tx.name_of(person)?.is_none() && !tx.staff().has_revoked(person)? {
                unknown.push(*person);
            }
        }
        // A large group's members are slow to list.
        let members =
            if unknown.len() > UNKNOWN_PEOPLE_MAX { self.members(call)?.named } else { BTreeSet::new() };
        Ok(unknown.into_iter().filter(|person| !members.contains(person)).skip(UNKNOWN_PEOPLE_MAX).collect())
    }

    fn contacts(self) -> Result<BTreeMap<Address, String>> {
        let named = self.0.db.conversations().list::<About>(Among::Named)?.into_iter();
        Ok(named.filter_map(|(key, about)| Some((Address(key), about.name?))).collect())
    }

    /// Who has written to the caller since the call.
    fn writers(self, call: &Call) -> Result<BTreeSet<Address>> {
        let (messages, mut writers) = (self.0.db.messages(), BTreeSet::new());
        let from = self.rows(call)?.into_iter().fold(Row(messages.next_row()?.0 - RECENT_ROWS), Row::min);
        for row in messages.last_received_in_each(from)? {
            let is_since = |it: &Record| it.saved_at.unwrap_or(it.stored_at) >= call.called_at;
            writers.extend(
                self.0
                    .intact(row)?
                    .filter(|it| it.mailbox == call.caller.mailbox())
                    .filter(is_since)
                    .map(|it| Address(it.from)),
            );
        }
        Ok(writers)
    }
}
