//! Who is in a group follows from its events, and its record holds the result. If a swarm loses some records and takes
//! others in their place, the group is the union of both lines' events.
//!
//! A device keeps the [`Lost`] steps until a record lists them. `journal/decisions/groups/group-merge.md` weighs the rules:
//!
//! 1. An ending beats every grant that was made without knowing of it.
//! 2. The lost line came first. Whoever it put out of office has no say in the other.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::codec;
use swarmpost_envelope::Address;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{HISTORY, RecordId};

use crate::EventKind::{
    self, Closed, Demoted, Joined, Left, PosterAdded, PosterRemoved, Promoted, Removed, Renamed,
};
use crate::{Event, Group, IntentId, Outcome, Step, Wish};

/// What a step can list beside 200 people. Any more lost steps take another record.
const LISTED_AT_ONCE: usize = 128;
/// In place of a record's number, for a lost step that none lists.
const UNMERGED: u32 = u32::MAX;

/// Steps that were in force until a swarm lost them, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    steps: Vec<LostStep>,
    /// The group's name and admins after the last.
    name: String,
    admins: BTreeSet<Address>,
    /// Whether the lines parted before either's history begins.
    is_adrift: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LostStep {
    /// The same on every device. The record that merges the step lists this among its intents.
    id: IntentId,
    /// The number of the last record before it that the swarm kept.
    after: u32,
    events: Vec<Event>,
    intents: Vec<Outcome>,
}

/// What the next record must do, so that it holds the union.
#[derive(Debug, Default)]
pub struct Merge {
    /// Grants that may have been overtaken or forged. Only a person can say whether they stand.
    pub doubtful: Vec<Wish>,
    pub(crate) changes: BTreeMap<EventKind, BTreeSet<Address>>,
    pub(crate) name: Option<String>,
    pub(crate) listed: Vec<Outcome>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    Membership,
    Office,
    Posting,
}

/// What one event says of one person's right.
#[derive(Clone, Copy)]
struct Fact {
    kind: EventKind,
    /// The record of the swarm's line that made or merged it.
    number: u32,
    /// The last record of that line that its author knew.
    after: u32,
}

/// Each right's facts, in the order of their line.
type Facts = BTreeMap<(Address, Right), Vec<Fact>>;

/// The fact that stands, of the last one that was `lost` and those of the `swarm`'s line.
fn decide(lost: Option<&Fact>, swarm: &[Fact]) -> Option<Fact> {
    let Some(lost) = lost else { return swarm.last().copied() };
    let rivals = || swarm.iter().filter(|fact| fact.number > lost.after);
    // Whoever has ended the right in the same way, or comes after the merge, gives it back knowingly.
    let is_known = rivals().any(|fact| fact.kind == lost.kind || fact.number > lost.number);
    let last = rivals().next_back().filter(|last| is_known || !last.kind.gives());
    Some(*last.unwrap_or(lost))
}

impl Lost {
    /// Adds the steps of `old` that `new` lacks. Returns the last record that they share, unless `new` may follow from `old`.
    pub fn gather(&mut self, old: &Group, new: &Group) -> Option<u32> {
        let head = old.held.id();
        if new.held.descends_from(head) || lineage(&new.held).all(|one| one.number > head.number) {
            return None;
        }
        let ids = BTreeMap::from_iter(lineage(&old.held).map(|id| (id.number, id)));
        let shared = ids.values().rfind(|id| new.held.descends_from(**id));
        let unlisted = ids.keys().next().map_or(0, |first| first.saturating_sub(1));
        let after = shared.map_or(unlisted.min(new.held.id().number), |id| id.number);
        let mut steps = Vec::new();
        for Step { number, by, mut events, intents, .. } in old.steps() {
            for event in events.iter_mut().filter(|event| event.kind == Closed) {
                event.people.push(by);
                // Whoever was alone has not agreed to close the group for anybody else.
                if old.state.count == 1 {
                    event.kind = Left;
                }
            }
            let id = ids.get(&number).filter(|_| number > after).map(name_of);
            steps.extend(id.map(|id| LostStep { id, after, events, intents }));
        }
        let unnamed = unnamed_events(old, new, after, &steps);
        if let Some(last) = steps.last_mut() {
            last.events.extend(unnamed);
        }
        steps.into_iter().filter(|step| !step.events.is_empty()).for_each(|step| self.add(step));
        self.name.clone_from(&old.state.name);
        self.admins = admins(old);
        self.is_adrift |= shared.is_none();
        Some(after)
    }

    /// Adds an ending that followed record `after`, and whose own record this device cannot open.
    pub(crate) fn add_ending(&mut self, after: u32, kind: EventKind, people: Vec<Address>) {
        let (id, events) = (name_of(&(after, kind, &people)), vec![Event { kind, people, others: 0 }]);
        self.add(LostStep { id, after, events, intents: Vec::new() });
    }

    /// Whether `group` has every step.
    pub fn is_in(&self, group: &Group) -> bool {
        self.steps.is_empty() || !Union::of(self, group, None).merged_in.contains(&UNMERGED)
    }

    /// Those whose removal `group` lacks, and who may therefore read its posts.
    pub fn readmitted(&self, group: &Group) -> Vec<Address> {
        if self.steps.is_empty() {
            return Vec::new();
        }
        let (union, listed) = (Union::of(self, group, None), &group.state.listed);
        let is_back = |person: &Address| {
            let fact = union.decide(&(*person, Right::Membership));
            fact.is_some_and(|fact| fact.kind == Removed && fact.number == UNMERGED)
                && (listed.is_empty() || listed.contains(person))
        };
        union.lost.keys().filter(|key| key.1 == Right::Membership).map(|key| key.0).filter(is_back).collect()
    }

    /// All that a record may list when it merges these steps.
    pub(crate) fn ids(&self) -> impl Iterator<Item = IntentId> {
        self.steps.iter().flat_map(|step| step.intents.iter().map(|(id, _)| *id).chain([step.id]))
    }

    /// What `me`, an admin of `group`, must change. If a former admin may have made its record, `trusted` is the last
    /// one before that, and nothing counts that no admin in good standing has signed.
    pub fn merge(&self, group: &Group, trusted: Option<&Group>, me: Address) -> Option<Merge> {
        let (union, mut merge) = (Union::of(self, group, trusted), Merge::default());
        group.roster().and(trusted.map_or(Some(Vec::new()), Group::roster))?;
        let (has, had) = (rights(group), trusted.map(rights));
        let mut subjects = BTreeSet::from_iter(union.lost.keys().chain(union.swarm.keys()));
        subjects.extend(had.iter().flat_map(|had| had.keys().chain(has.keys())));

        let (mut doubtful, mut left_out) = ([const { Vec::new() }; 3], None);
        for key @ &(person, right) in subjects {
            let [grant, ending] = right.kinds();
            let was_held = had.as_ref().is_some_and(|had| had.contains_key(key));
            let unchanged = Fact { kind: if was_held { grant } else { ending }, number: 0, after: 0 };
            let (fact, since) = (union.decide(key).unwrap_or(unchanged), has.get(key));
            let is_owed = match since {
                _ if left_out == Some(person) => false,
                // A new membership, which no earlier leave ends.
                Some(since) if fact.kind.gives() => fact.kind == Joined && *since <= fact.after,
                None if fact.kind.gives() => !union.may_lack_endings,
                // It is told even if it is so already, to overtake the intents that did not know of it.
                _ => {
                    since.is_some()
                        || fact.number == UNMERGED && (right == Right::Membership || fact.kind == ending)
                }
            };
            let is_held =
                if is_owed { fact.kind.gives() } else { since.is_some() && left_out != Some(person) };
            let is_unproven = since.is_some_and(|since| union.unsigned.contains(since)) && fact.number == 0;
            let may_be_overtaken = fact.kind.gives() && fact.number == UNMERGED && union.may_lack_endings;
            if !is_held && (is_unproven || may_be_overtaken) {
                doubtful[right as usize].push(person);
            }
            if is_owed {
                // An admin who was put out and added again loses only their office.
                let kind = if right != Right::Membership && !fact.kind.gives() { ending } else { fact.kind };
                merge.changes.entry(kind).or_default().insert(person);
            }
            if right == Right::Membership {
                left_out = (!is_held).then_some(person);
            }
        }
        let [added, promoted, posters] = doubtful;
        merge.doubtful = vec![Wish::Add(added), Wish::Promote(promoted), Wish::AddPosters(posters)];
        merge.doubtful.retain(|wish| !wish.people().is_empty());

        let missing = self.steps.iter().zip(&union.merged_in).filter(|(_, number)| **number == UNMERGED);
        let mut missing = Vec::from_iter(missing.map(|(step, _)| step));
        let is_renamed = missing.iter().flat_map(|step| &step.events).any(|event| event.kind == Renamed);
        let named_in = group.state.named_in;
        if named_in <= union.after || !union.sound.contains(&named_in) || union.merged_in.contains(&named_in)
        {
            merge.name = is_renamed.then_some(&self.name).or(trusted.map(|one| &one.state.name)).cloned();
        }
        // Out of office, `me` could neither invite anybody nor bridge a later fork. So that takes the next record.
        if trusted.is_some() || merge.changes.contains_key(&Joined) {
            merge
                .changes
                .iter_mut()
                .filter(|(kind, _)| !kind.gives())
                .for_each(|(_, all)| _ = all.remove(&me));
            missing
                .retain(|step| step.events.iter().all(|one| one.kind.gives() || !one.people.contains(&me)));
        }
        let intents = missing.iter().flat_map(|step| step.intents.iter().copied());
        merge.listed =
            missing.iter().map(|step| (step.id, Ok(()))).chain(intents).take(LISTED_AT_ONCE).collect();
        Some(merge)
    }

    /// Whether `step` merged some of these, and nothing else. All that it did then follows from what is known here.
    fn is_merged_by(&self, step: &Step) -> bool {
        step.intents.first().is_some_and(|(first, _)| self.steps.iter().any(|lost| lost.id == *first))
            && step.intents.iter().all(|(listed, _)| self.ids().any(|id| id == *listed))
    }

    fn add(&mut self, step: LostStep) {
        if self.steps.iter().all(|known| known.id != step.id) {
            self.steps.push(step);
        }
    }
}

/// The facts of both lines.
struct Union {
    lost: Facts,
    /// Without those that only repeat a lost one, or whose author had no say.
    swarm: Facts,
    /// The last record that both lines share.
    after: u32,
    /// For each lost step, the record that has it.
    merged_in: Vec<u32>,
    /// The records whose grants count.
    sound: BTreeSet<u32>,
    /// Those whose endings count, though no admin in good standing has signed them.
    unsigned: BTreeSet<u32>,
    /// Whether the swarm's line may have ended rights without naming whose.
    may_lack_endings: bool,
}

impl Union {
    fn of(lost: &Lost, group: &Group, trusted: Option<&Group>) -> Self {
        let after = lost.steps.iter().map(|step| step.after).min().unwrap_or(0);
        let mut steps = group.steps();
        let is_cut = steps.first().is_some_and(|first| first.number > after + 1);
        steps.retain(|step| step.number > after);
        let unsigned = sift(&mut steps, lost, group, trusted);
        let sound = || steps.iter().filter(|step| !unsigned.contains(&step.number));

        let listings = sound().flat_map(|step| step.intents.iter().map(|(id, _)| (*id, step.number)));
        let restored = lineage(&group.held).map(|id| (name_of(&id), id.number));
        let listings = BTreeMap::from_iter(listings.chain(restored));
        let mut union = Self {
            lost: Facts::new(),
            swarm: Facts::new(),
            after,
            merged_in: lost
                .steps
                .iter()
                .map(|step| listings.get(&step.id).map_or(UNMERGED, |at| *at))
                .collect(),
            sound: sound().map(|step| step.number).collect(),
            may_lack_endings: is_cut || lost.is_adrift,
            unsigned,
        };
        for (step, &number) in lost.steps.iter().zip(&union.merged_in) {
            for (key, kind) in subjects(&step.events) {
                union.lost.entry(key).or_default().push(Fact { kind, number, after: step.after });
            }
        }
        steps.retain(|step| !lost.is_merged_by(step));
        for step in &steps {
            let is_sound = union.sound.contains(&step.number);
            let counted = subjects(&step.events).filter(|(_, kind)| is_sound || !kind.gives());
            counted.for_each(|(key, kind)| union.hear(key, kind, step.number));
            union.may_lack_endings |= step.events.iter().any(|event| event.others > 0 && !event.kind.gives());
        }
        // A step names 200 people, and the record says which step gave each right.
        steps.retain(|step| trusted.is_none() || union.sound.contains(&step.number));
        for (key, since) in rights(group) {
            if steps.binary_search_by_key(&since, |step| step.number).is_ok() {
                union.hear(key, key.1.kinds()[0], since);
            }
        }
        union
    }

    fn hear(&mut self, key: (Address, Right), kind: EventKind, number: u32) {
        let mut lost = self.lost.get(&key).into_iter().flatten();
        if !lost.any(|fact| fact.number == number && fact.kind.gives() == kind.gives()) {
            self.swarm.entry(key).or_default().push(Fact { kind, number, after: number - 1 });
        }
    }

    fn decide(&self, key: &(Address, Right)) -> Option<Fact> {
        decide(self.lost.get(key).and_then(|all| all.last()), self.swarm.get(key).map_or(&[], Vec::as_slice))
    }
}

/// Takes out of the swarm's `steps` those whose authors had no say. Returns which of the others are not signed.
fn sift(steps: &mut Vec<Step>, lost: &Lost, group: &Group, trusted: Option<&Group>) -> BTreeSet<u32> {
    let merges = Vec::from_iter(steps.iter().filter(|step| trusted.is_none() && lost.is_merged_by(step)));
    // A record that may be followed was last in doubt before a device that knew less merged it.
    let until = if trusted.is_some() { u32::MAX } else { merges.last().map_or(0, |step| step.number) };
    let listed = BTreeSet::from_iter(merges.iter().flat_map(|step| &step.intents).map(|(id, _)| *id));
    let (mut admins, mut former) = (trusted.map_or_else(|| lost.admins.clone(), admins), BTreeSet::new());
    for step in &lost.steps {
        let ended = subjects(&step.events)
            .filter(|((_, right), kind)| *right != Right::Posting && !kind.gives())
            .map(|((person, _), _)| person);
        if trusted.is_some() || listed.contains(&step.id) {
            former.extend(ended)
        } else {
            admins.extend(ended.filter(|one| !former.contains(one)))
        }
    }
    let (signed, mut unsigned) =
        (if until > 0 { group.signed_steps() } else { BTreeSet::new() }, BTreeSet::new());
    steps.retain_mut(|step| {
        if step.number >= until || trusted.is_none() && lost.is_merged_by(step) {
            return true;
        }
        if !admins.contains(&step.by) {
            // A leave is its leaver's wish, whoever wrote it down.
            step.events.retain(|event| event.kind == Left);
            unsigned.extend((!step.events.is_empty()).then_some(step.number));
            return !step.events.is_empty();
        }
        if signed.contains(&step.number) {
            // Even one whom the lost line put out: a device that knew less of it has let their steps stand.
            let promoted = step.events.iter().filter(|event| event.kind == Promoted);
            admins.extend(promoted.flat_map(|event| &event.people));
        } else {
            unsigned.insert(step.number);
        }
        true
    });
    unsigned
}

/// What the record `old` holds the result of, though its lost `steps` had no room to name it.
fn unnamed_events(old: &Group, new: &Group, after: u32, steps: &[LostStep]) -> Vec<Event> {
    let (head, events) = (old.held.id().number, || steps.iter().flat_map(|step| &step.events));
    if after + steps.len() as u32 >= head && events().all(|event| event.others == 0) {
        return Vec::new();
    }
    let named = BTreeMap::from_iter(steps.iter().flat_map(|step| subjects(&step.events)));
    let (had, has_roster, authors) = (rights(old), old.roster().is_some(), old.authors());
    let given = had.iter().filter(|(_, since)| **since > after).map(|(key, _)| (*key, key.1.kinds()[0]));
    let is_ended = |&((person, right), since): &((Address, Right), u32)| match right {
        _ if had.contains_key(&(person, right)) => false,
        Right::Office | Right::Posting => since <= after,
        // The roll of an announcement group has only its admins.
        Right::Membership => {
            has_roster && since <= after
                || !old.state.announce
                    && authors.has_ended(&person, head)
                    && !authors.has_ended(&person, after)
        }
    };
    let ended = rights(new).into_iter().filter(is_ended).map(|(key, _)| (key, key.1.kinds()[1]));
    let mut unnamed = BTreeMap::<_, Vec<_>>::new();
    for (key, kind) in given.chain(ended) {
        if named.get(&key).is_none_or(|last| last.gives() != kind.gives()) {
            unnamed.entry(kind).or_default().push(key.0);
        }
    }
    unnamed.into_iter().map(|(kind, people)| Event { kind, people, others: 0 }).collect()
}

impl Right {
    /// The events that give it, and by which an admin ends it.
    fn kinds(self) -> [EventKind; 2] {
        match self {
            Self::Membership => [Joined, Removed],
            Self::Office => [Promoted, Demoted],
            Self::Posting => [PosterAdded, PosterRemoved],
        }
    }
}

impl EventKind {
    pub(crate) fn gives(self) -> bool {
        matches!(self, Joined | Promoted | PosterAdded)
    }
}

/// Each right that `events` give or end, in order.
fn subjects(events: &[Event]) -> impl Iterator<Item = ((Address, Right), EventKind)> {
    events.iter().flat_map(|event| {
        let rights: &[Right] = match event.kind {
            Joined => &[Right::Membership],
            Promoted | Demoted => &[Right::Office],
            PosterAdded | PosterRemoved => &[Right::Posting],
            _ => &[Right::Membership, Right::Office, Right::Posting],
        };
        event.people.iter().flat_map(move |one| rights.iter().map(move |right| ((*one, *right), event.kind)))
    })
}

/// The rights that this member can see in a record, each with the record that gave it.
fn rights(group: &Group) -> BTreeMap<(Address, Right), u32> {
    let members = group
        .roster()
        .into_iter()
        .flatten()
        .map(|(one, membership)| ((one, Right::Membership), membership.joined));
    let posters = group.terms.posters.iter().map(|one| ((one.address, Right::Posting), one.since));
    members
        .chain(posters)
        .chain(group.state.admins.iter().map(|one| ((one.address, Right::Office), one.since)))
        .collect()
}

fn admins(group: &Group) -> BTreeSet<Address> {
    group.state.admins.iter().map(|admin| admin.address).collect()
}

/// A record, after the ancestors that it lists.
pub(crate) fn lineage(held: &Held) -> impl Iterator<Item = RecordId> {
    let listed = held.slots().on(HISTORY);
    let listed =
        listed.filter_map(|slot| Some(RecordId { number: slot.index, tag: *slot.data.first_chunk()? }));
    listed.chain(held.leave_notes().into_iter().map(|(parent, _)| parent)).chain([held.id()])
}

fn name_of(step: &impl Serialize) -> IntentId {
    let hash = blake3::derive_key("swarmpost 5 lost step", &codec::encode(step));
    *hash.first_chunk().expect("a hash has 32 bytes")
}
