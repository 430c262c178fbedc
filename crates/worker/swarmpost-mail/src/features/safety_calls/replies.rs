//! What a member says, and which of their answers is in force.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;

use super::{CallId, Label, SafetyCallError, Version};

pub(super) const NOTE_BYTES_MAX: usize = 500;
/// A step is about a metre.
const STEPS_IN_DEGREE: i32 = 100_000;
/// Of one person's answers to one call: how many may stand side by side, and how many one may name.
const STANDING_MAX: usize = 16;
const NAMES_MAX: usize = 32;
/// From so many names on, a device's answers form a run. See [`Given::name_after`].
const NAMES_BEFORE_RUNS: usize = NAMES_MAX / 2;

/// A place, in degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// North of the equator.
    #[serde(deserialize_with = "any_number")]
    pub latitude: f64,
    /// East of Greenwich.
    #[serde(deserialize_with = "any_number")]
    pub longitude: f64,
}

impl std::str::FromStr for Position {
    type Err = SafetyCallError;

    /// Takes `-1.68, 29.23` and `-1,68 29,23`. It refuses `-1,68`, which may be one number with a decimal comma.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.replace('−', "-").replace(';', " ");
        let words = text.split_whitespace().map(|word| word.trim_matches(','));
        let numbers = match Vec::from_iter(words.filter(|word| !word.is_empty()))[..] {
            [both] if both.contains('.') => both.split_once(',').filter(|(_, east)| !east.contains(',')),
            [north, east] => Some((north, east)),
            _ => None,
        };
        let (north, east) = numbers.ok_or(SafetyCallError::BadPosition)?;
        let degrees = |text: &str| text.replace(',', ".").parse().map_err(|_| SafetyCallError::BadPosition);
        Ok(Self { latitude: degrees(north)?, longitude: degrees(east)? })
    }
}

/// JSON writes 29.0 as a whole number, which CBOR does not take for a fraction.
fn any_number<'a, D: serde::Deserializer<'a>>(from: D) -> Result<f64, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Any {
        Number(f64),
    }
    Any::deserialize(from).map(|Any::Number(number)| number)
}

/// A person's answer to a roll call. The field names are its JSON.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// Otherwise they are safe.
    pub needs_help: bool,
    /// As they wrote it: escape it before showing it. It may be empty.
    #[serde(default)]
    pub note: String,
    /// Present only if they chose to give it.
    pub position: Option<Position>,
}

/// A notice to the caller. Without an answer it is a receipt.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub(super) call: CallId,
    pub(super) word: Word,
}

/// What a reply says. New variants go at the end.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Word {
    /// A device has the order's first words.
    HasFirst,
    Answer(Given),
    Has(Version),
    /// Its sender keeps a hash and a sealed copy, but not the salt. So those cannot test a guess at a note or position.
    Salted(Given, [u8; 8]),
}

impl Word {
    pub fn receipt(version: Version) -> Self {
        if version == Version::FIRST { Self::HasFirst } else { Self::Has(version) }
    }

    pub fn given(&self) -> Option<&Given> {
        match self {
            Self::Answer(given) | Self::Salted(given, _) => Some(given),
            Self::HasFirst | Self::Has(_) => None,
        }
    }

    /// Of the order that its sender had.
    pub fn version(&self) -> Version {
        match self {
            Self::Has(version) => *version,
            other => other.given().map_or(Version::FIRST, |given| given.version),
        }
    }

    /// As the caller keeps it. An answer that is past the limits counts as a receipt.
    pub fn checked(self) -> Self {
        match self.given().filter(|given| given.check().is_ok()) {
            Some(given) => Self::Answer(given.clone()),
            None => Self::receipt(self.version()),
        }
    }
}

/// An [`Answer`], as it travels and rests.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "StoredGiven", into = "StoredGiven")]
pub(super) struct Given {
    pub needs_help: bool,
    pub at: WallTime,
    /// A random name and a turn, for itself and each answer that its author knew of. Its own turn is the highest.
    turns: BTreeMap<u32, u64>,
    note: String,
    position: Option<[i32; 2]>,
    /// Of the order that its author had been shown.
    pub version: Version,
}

#[derive(Serialize, Deserialize)]
struct StoredGiven(Gist, WallTime, BTreeMap<u32, u64>, String, Option<[i32; 2]>);

/// The first two answer [`Version::FIRST`], and are all that releases up to 0.6.0 wrote.
#[derive(Serialize, Deserialize)]
enum Gist {
    Safe,
    NeedsHelp,
    SafeUnder(Version),
    NeedsHelpUnder(Version),
}

impl From<StoredGiven> for Given {
    fn from(StoredGiven(gist, at, turns, note, position): StoredGiven) -> Self {
        let (needs_help, version) = match gist {
            Gist::Safe => (false, Version::FIRST),
            Gist::NeedsHelp => (true, Version::FIRST),
            Gist::SafeUnder(version) => (false, version),
            Gist::NeedsHelpUnder(version) => (true, version),
        };
        Self { needs_help, at, turns, note, position, version }
    }
}

impl From<Given> for StoredGiven {
    fn from(Given { needs_help, at, turns, note, position, version }: Given) -> Self {
        let gist = match (needs_help, version) {
            (false, Version::FIRST) => Gist::Safe,
            (true, Version::FIRST) => Gist::NeedsHelp,
            (false, version) => Gist::SafeUnder(version),
            (true, version) => Gist::NeedsHelpUnder(version),
        };
        Self(gist, at, turns, note, position)
    }
}

impl Given {
    pub fn check(&self) -> Result<(), SafetyCallError> {
        let is_within = |steps: i32, degrees: i32| steps.unsigned_abs() <= (degrees * STEPS_IN_DEGREE) as u32;
        if self.note.len() > NOTE_BYTES_MAX || self.turns.len() > NAMES_MAX {
            Err(SafetyCallError::LongNote)
        } else if self.position.is_none_or(|[north, east]| is_within(north, 90) && is_within(east, 180)) {
            Ok(())
        } else {
            Err(SafetyCallError::BadPosition)
        }
    }

    pub fn answer(&self) -> Answer {
        let degrees =
            self.position.map(|both| both.map(|steps| f64::from(steps) / f64::from(STEPS_IN_DEGREE)));
        let position = degrees.map(|[latitude, longitude]| Position { latitude, longitude });
        Answer { needs_help: self.needs_help, note: self.note.clone(), position }
    }

    pub fn under(self, version: Version) -> Self {
        Self { version, ..self }
    }

    pub fn has_details(&self) -> bool {
        !self.note.is_empty() || self.position.is_some()
    }

    /// If this is a call for help: the last of those among `all` since a "safe" that has the note, and the last that has
    /// the position, that this lacks.
    pub fn completed_by<'a>(&self, all: impl Iterator<Item = &'a Self>) -> Vec<Self> {
        if !self.needs_help {
            return Vec::new();
        }
        let (mut needs, safe): (Vec<_>, Vec<_>) = all.partition(|it| it.needs_help);
        let last_safe = safe.iter().map(|it| it.turn()).max();
        needs.retain(|it| Some(it.turn()) >= last_safe);
        needs.sort_by_key(|it| (it.turn(), it.at));
        let note = needs.iter().rfind(|it| self.note.is_empty() && !it.note.is_empty());
        let position = needs.iter().rfind(|it| self.position.is_none() && it.position.is_some());
        let mut both = Vec::from_iter(note.into_iter().chain(position).copied().cloned());
        both.dedup();
        both
    }

    pub fn without_details(&self) -> Self {
        Self { note: String::new(), position: None, ..self.clone() }
    }

    pub fn turn_and_name(&self) -> Option<(u64, u32)> {
        self.named().max()
    }

    /// Whether it has both a note and a position.
    pub fn has_all_details(&self) -> bool {
        !self.note.is_empty() && self.position.is_some()
    }

    /// The turn and name of each answer that it names.
    pub fn named(&self) -> impl Iterator<Item = (u64, u32)> {
        self.turns.iter().map(|(name, turn)| (*turn, *name))
    }

    pub fn turn(&self) -> u64 {
        self.turn_and_name().map_or(0, |(turn, _)| turn)
    }

    /// The name of the next answer of the device that gave this one, once there have been too many to name each.
    ///
    /// Names then rise with their turns, and the last of such a run stands for all of it. Until then they are random,
    /// since a copy of the device would go on with the same run.
    pub fn name_after(&self, last_name: u32) -> Option<u32> {
        let is_last = self.turn_and_name().is_some_and(|(_, name)| name == last_name);
        (is_last && self.turns.len() >= NAMES_BEFORE_RUNS).then_some(last_name.wrapping_add(1))
    }

    /// Whether release 0.5.0 may have given it. That counts turns from 0, and later ones from 1.
    pub fn may_be_released(&self) -> bool {
        self.turns.values().any(|turn| *turn == 0)
    }

    /// Whether its author knew of the other, which may be an answer to another call.
    pub fn knows_of(&self, other: &Self) -> bool {
        other.turn_and_name().is_some_and(|(_, name)| self.turns.contains_key(&name))
    }

    /// No clock has a say, and nor has the device, which may be a copy.
    pub fn replaces(&self, other: &Self) -> bool {
        self.turn_and_name() > other.turn_and_name()
            && other.turn_and_name().is_some_and(|(turn, name)| {
                self.turns.get(&name) >= Some(&turn)
                    || self.turns.iter().any(|(last, at)| ends_run((*last, *at), (name, turn)))
            })
    }
}

/// Whether two names with their turns are of one run, in which the first is the later.
fn ends_run((last, last_turn): (u32, u64), (name, turn): (u32, u64)) -> bool {
    last_turn > turn && u64::from(last.wrapping_sub(name)) == last_turn - turn
}

/// Those of one person's answers that no other has replaced. They come to the same in any order.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Answers(pub Vec<Given>);

impl<'a> FromIterator<&'a Given> for Answers {
    /// In the order of their turns, since an answer names only so many of those before it.
    fn from_iter<T: IntoIterator<Item = &'a Given>>(all: T) -> Self {
        let (mut all, mut answers) = (Vec::from_iter(all), Self::default());
        all.sort_by_cached_key(|given| given.turn_and_name());
        all.into_iter().for_each(|given| answers.add(given.clone()));
        answers
    }
}

impl Answers {
    /// Where two devices answered apart, a call for help stands.
    pub fn in_force(&self) -> Option<&Given> {
        self.0.last()
    }

    pub fn needs_help(&self) -> bool {
        self.in_force().is_some_and(|given| given.needs_help)
    }

    pub fn versions(&self) -> impl Iterator<Item = Version> {
        self.0.iter().map(|given| given.version)
    }

    /// Whether another device said "safe" without knowing of that call.
    pub fn is_disputed(&self) -> bool {
        self.needs_help() && !self.0[0].needs_help
    }

    pub fn add(&mut self, new: Given) {
        if new.check().is_err() {
            return;
        }
        self.0.retain(|old| !new.replaces(old));
        if !self.0.iter().any(|old| *old == new || old.replaces(&new)) {
            self.0.insert(self.0.partition_point(|old| *old < new), new);
            self.0.drain(..self.0.len().saturating_sub(STANDING_MAX));
        }
    }

    pub fn without_details(&self) -> Self {
        Self::from_iter(&Vec::from_iter(self.0.iter().map(Given::without_details)))
    }

    /// A bare call for help that stands just behind the one in force. So it hides no note, and outlasts a "safe" that
    /// knows only of that one.
    pub fn seconded(&self, name: u32) -> Option<Given> {
        let (need, others) = self.0.split_last().filter(|(last, _)| last.needs_help)?;
        let bare = Answer { needs_help: true, ..Answer::default() };
        Self(others.into()).next(&bare, name, WallTime(need.at.0.saturating_sub(1))).ok()
    }

    /// What replaces them all, under the latest version that they answer.
    pub fn next(&self, answer: &Answer, name: u32, at: WallTime) -> Result<Given, SafetyCallError> {
        let mut turns = BTreeMap::new();
        for (name, turn) in self.0.iter().flat_map(|given| &given.turns) {
            turns.insert(*name, *turn.max(turns.get(name).unwrap_or(turn)));
        }
        let mut latest = Vec::from_iter(turns);
        latest.sort_by_key(|(_, turn)| std::cmp::Reverse(*turn));
        let own = (name, latest.first().map_or(1, |(_, last)| last.saturating_add(1)));
        if latest.len() >= NAMES_BEFORE_RUNS {
            latest.retain(|earlier| !ends_run(own, *earlier));
        }
        let turns = latest.into_iter().take(NAMES_MAX - 1).chain([own]).collect();
        let steps = |degrees: f64| match degrees.is_finite() {
            true => (degrees * f64::from(STEPS_IN_DEGREE)).round() as i32,
            false => i32::MAX,
        };
        let position = answer.position.map(|it| [it.latitude, it.longitude].map(steps));
        let (note, version) = (answer.note.trim().into(), self.versions().max().unwrap_or_default());
        let given = Given { needs_help: answer.needs_help, at, turns, note, position, version };
        given.check().map(|()| given)
    }
}

impl Reply {
    /// See [`crate::social::testing::safety_reply`].
    pub(crate) fn made_up(
        label: &str,
        answer: Option<&Answer>,
        at: WallTime,
    ) -> Result<Self, SafetyCallError> {
        let call = Label::parse(Some(label), at).ok_or(SafetyCallError::BadOrder)?.id;
        let given = answer.map(|answer| Answers::default().next(answer, 0, at)).transpose()?;
        Ok(Self { call, word: given.map_or(Word::HasFirst, Word::Answer) })
    }
}
