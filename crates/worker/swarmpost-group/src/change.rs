//! How an admin's wishes become the next record.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use swarmpost_base::{SigningKey, codec};
use swarmpost_envelope::{Address, DeviceKeys};
use swarmpost_wire::held::Held;
use swarmpost_wire::overruled::Overruled;
use swarmpost_wire::record::{SUCCESSIONS, SUCCESSIONS_MAX, Succession, TAKES_LEAVE_NOTES};

use crate::bridge::STOPGAP;
use crate::charter::{admin_key, first_admin_secret};
use crate::draft::Draft;
use crate::group::{post_key, read_key, seal_body};
use crate::moves::followed;
use crate::review::{Review, carry_forward};
use crate::terms::{TermsSlot, post_key_place};
use crate::tree::{Holder, Shape, Start, Tree, write_start};
use crate::{
    ADMINS_MAX, Admin, Charter, Event, EventKind, Group, Intent, IntentId, LISTED_MAX, LatestKeys,
    MEMBERS_MAX, Mark, MembershipId, Merge, NAME_BYTES_MAX, Outcome, POSTERS_MAX, Question, Rejection,
    Secret, State, Step, Terms, Wish,
};

/// The most intents that one record carries out, so that its step fits a slot.
const INTENTS_MAX: usize = 64;

/// What comes of some intents.
#[derive(Debug, Default)]
pub struct Changed {
    /// The intents, each without what has been overtaken. They take the place of those that were given.
    pub intents: Vec<Intent>,
    /// What has been overtaken, and is not so already.
    pub questions: Vec<Question>,
    /// People who were to be added, and whom another admin has added meanwhile. That one's invitation may never leave.
    pub admitted: Vec<(Address, MembershipId)>,
    /// Intents that are over, whatever becomes of `next`: in force already, or rejected.
    pub settled: Vec<Outcome>,
    /// The next record, if one is needed, and the key that reads under it.
    pub next: Option<(Held, SigningKey)>,
    /// The intents that are over once `next` is in force. It lists the rejected ones too, or a backup could bring them
    /// back at a better time. Any others wait for the record after it.
    pub carried: Vec<Outcome>,
}

/// What goes into a record besides its changes.
pub(crate) struct Plan<'a> {
    pub me: &'a DeviceKeys,
    /// A new one calls for a record by itself.
    pub mark: Option<Mark>,
    /// The swarm's word on the oldest record whose posts it holds.
    pub oldest: u32,
    /// Where newcomers begin, if any post has been stored.
    pub start: Option<Start>,
    /// The charter's.
    pub nonce: Option<[u8; 16]>,
    /// Lost steps that the author knew, and so is not overtaken by.
    pub known: Vec<IntentId>,
    pub keys: &'a LatestKeys,
    /// See [`Charter::registrar`].
    pub registrar: Option<Address>,
    /// Whether it is a team, and somebody from outside the staff is to be added.
    pub adds_guest: bool,
    /// The dispute that it ends.
    pub overruled: Option<Overruled>,
}

impl<'a> Plan<'a> {
    /// A record that keeps the mark of `group`.
    pub fn after(group: &Group, me: &'a DeviceKeys, oldest: u32) -> Self {
        static NONE: LatestKeys = LatestKeys::new();
        Self {
            me,
            mark: group.mark(),
            oldest,
            start: None,
            nonce: None,
            known: Vec::new(),
            keys: &NONE,
            registrar: None,
            adds_guest: false,
            overruled: None,
        }
    }
}

impl Group {
    /// A group before its first record, in which its founder has yet to be admitted.
    pub fn founding(founder: &DeviceKeys, nonce: [u8; 16], name: &str, announce: bool) -> Self {
        let admins = vec![Admin { address: founder.address(), since: 1 }];
        let name = name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned();
        Self {
            mailbox: Charter::new(founder, nonce).mailbox,
            held: Held::default(),
            membership: MembershipId::FIRST,
            state: State { name, announce, admins, ..State::default() },
            terms: Terms::default(),
            followed: None,
            post_seed: None,
            shape: Shape::default(),
            key: (0, Secret([0; 32])),
            signed_key: Secret([0; 32]),
            notes: Vec::new(),
            doubted: BTreeSet::new(),
            admin_secret: Some(first_admin_secret(founder, &nonce)),
            overruled: Vec::new(),
        }
    }

    /// Whether this record replaced the key of posts.
    pub(crate) fn has_new_key(&self) -> bool {
        self.held.id().number > 1 && self.key.0 == self.held.id().number
    }

    /// Carries out `intents` as `me`, in order where the order matters. `oldest` is the swarm's word on the oldest record whose posts it holds.
    ///
    /// `None` if this admin lacks part of the tree.
    pub fn change(
        &self,
        me: &DeviceKeys,
        intents: &[Intent],
        oldest: u32,
        random: &mut impl CryptoRng,
    ) -> Option<Changed> {
        self.change_by(&Plan::after(self, me, oldest), intents, random)
    }

    /// The same for a team or an all-staff list, as its `registrar`.
    pub fn change_as_registrar(
        &self,
        registrar: &DeviceKeys,
        intents: &[Intent],
        random: &mut impl CryptoRng,
    ) -> Option<Changed> {
        let plan = Plan { registrar: Some(registrar.address()), ..Plan::after(self, registrar, 0) };
        self.change_by(&plan, intents, random)
    }

    pub(crate) fn change_by(
        &self,
        plan: &Plan,
        intents: &[Intent],
        random: &mut impl CryptoRng,
    ) -> Option<Changed> {
        let (me, mut changed) = (plan.me.address(), Changed::default());
        let review = Review::new(self, intents.iter().map(|intent| intent.id).chain(plan.known.clone()));
        let reopens = self.admin_secret.is_some()
            && plan.registrar == Some(me)
            && intents.first().is_some_and(|intent| intent.wish == Wish::Reopen);
        let mut work = if self.is_admin() || reopens {
            Some(Work { registrar: plan.registrar, ..Work::on(self, me)? })
        } else {
            None
        };
        let admin_since =
            self.state.admins.iter().find(|admin| admin.address == me).map_or(0, |admin| admin.since);
        let (mut intents, mut open) = (intents.to_vec(), Vec::new());
        for intent in &mut intents {
            carry_forward(self, &mut changed.questions, &intent.wish);
            let names_a_membership = matches!(intent.wish, Wish::Release(..) | Wish::Close(..));
            let outcome = match (review.listing(&intent.id), &work) {
                (Some((_, outcome)), _) => outcome,
                (None, None) => Err(Rejection::NotAdmin),
                // It is from an earlier term as admin, at whose end it was rejected.
                _ if admin_since > intent.made_at.max(1) && !names_a_membership => Err(Rejection::NotAdmin),
                // A removal needs no history: a membership says since when it has been held.
                _ if !review.reaches_back_to(intent.made_at) && !intent.wish.shuts_out() => {
                    Err(Rejection::Outdated)
                }
                (None, Some(work)) => {
                    let mut struck = intent.wish.clone();
                    changed.questions.extend(review.narrow(intent));
                    struck.strike(intent.wish.people());
                    if let Wish::Add(people) = struck {
                        changed.admitted.extend(
                            people.into_iter().filter_map(|one| Some((one, *review.membership(&one)?))),
                        );
                    }
                    intent.made_at = self.held.id().number;
                    open.push((Turn::of(&intent.wish, &open, work), &*intent));
                    continue;
                }
            };
            if outcome.is_ok() {
                // A copy of this device carried it out, and held the same part.
                changed.questions.extend(review.narrow(intent));
            }
            changed.settled.push((intent.id, outcome));
        }
        open.sort_by_key(|(turn, _)| *turn);
        let mut carrying = None;
        for (turn, Intent { id, wish, .. }) in open {
            let has_room = changed.carried.len() < INTENTS_MAX
                && carrying.is_none_or(|carrying| carrying == turn && turn != Turn::Last);
            let Some(work) = work.as_mut().filter(|_| has_room) else { break };
            match work.grant(wish) {
                Ok(()) if work.events.is_empty() && !matches!(wish, Wish::Renew | Wish::KeepRoll) => {
                    changed.settled.push((*id, Ok(())))
                }
                outcome => {
                    changed.carried.push((*id, outcome));
                    carrying = Some(turn);
                }
            }
        }
        changed.intents = intents;
        if let Some(work) = work.filter(|work| {
            !work.events.is_empty()
                || !changed.carried.is_empty()
                || self.needs_record()
                || self.has_outdated_leaves(plan.keys)
                || plan.mark != self.mark()
        }) {
            changed.next = Some(work.finish(self, plan, None, changed.carried.clone(), random)?);
        }
        Some(changed)
    }

    /// The next record, which has the union of both lines. With the `trusted` record that `merge` was made by, it has a new
    /// admin key, and a bridge to that.
    pub fn merged(
        &self,
        me: &DeviceKeys,
        merge: Merge,
        trusted: Option<&Self>,
        oldest: u32,
        random: &mut impl CryptoRng,
    ) -> Option<(Held, SigningKey)> {
        self.merged_by(Plan::after(self, me, oldest), merge, trusted, random)
    }

    pub(crate) fn merged_by(
        &self,
        plan: Plan,
        merge: Merge,
        trusted: Option<&Self>,
        random: &mut impl CryptoRng,
    ) -> Option<(Held, SigningKey)> {
        let mut work = Work::on(self, plan.me.address())?;
        // The lost records may have given the keys to somebody whom they then put out.
        work.new_key = true;
        work.new_admin_secret |= trusted.is_some();
        work.merge(&merge);
        // A former admin may have forged the mark.
        let plan = Plan { mark: self.mark().filter(|_| trusted.is_none()), ..plan };
        work.finish(self, &plan, trusted, merge.listed, random)
    }

    /// The next record, with a new key and the changes of `merge`.
    pub(crate) fn rekeyed(
        &self,
        plan: &Plan,
        merge: &Merge,
        random: &mut impl CryptoRng,
    ) -> Option<(Held, SigningKey)> {
        let mut work = Work { new_key: true, ..Work::on(self, plan.me.address())? };
        work.merge(merge);
        work.finish(self, plan, None, Vec::new(), random)
    }
}

/// When an intent is carried out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// A removal that no earlier intent concerns. It does not share a record with what may be megabytes.
    First,
    InOrder,
    /// Stepping down, after which its author could do nothing more, nor read the memberships of those whom they added.
    Last,
}

impl Turn {
    fn of(wish: &Wish, earlier: &[(Self, &Intent)], work: &Work) -> Self {
        let concerns =
            |(turn, other): &(Self, &Intent)| *turn != Self::First && other.wish.shares_people(wish);
        match wish.shuts_out() {
            _ if wish.ousts(&work.me) => Self::Last,
            true if work.number > 1 && !earlier.iter().any(concerns) => Self::First,
            _ => Self::InOrder,
        }
    }
}

/// The group as the wishes so far leave it.
struct Work {
    me: Address,
    registrar: Option<Address>,
    number: u32,
    state: State,
    terms: Terms,
    holders: Vec<Option<Holder>>,
    leaves: BTreeMap<Address, u16>,
    empty: BTreeSet<u16>,
    to_write: BTreeSet<u16>,
    newcomers: Vec<u16>,
    events: Vec<Event>,
    successions: usize,
    new_key: bool,
    new_admin_secret: bool,
}

impl Work {
    fn on(group: &Group, me: Address) -> Option<Self> {
        let holders = group.holders_in_tree()?;
        let numbered = || holders.iter().zip(0..=u16::MAX);
        let mut work = Self {
            me,
            registrar: None,
            terms: group.terms.clone(),
            number: group.held.id().number.checked_add(1)?,
            state: State { needs_renewal: false, ..group.state.clone() },
            leaves: numbered().filter_map(|(holder, leaf)| Some(((*holder)?.address, leaf))).collect(),
            empty: numbered().filter(|(holder, _)| holder.is_none()).map(|(_, leaf)| leaf).collect(),
            holders,
            to_write: BTreeSet::new(),
            newcomers: Vec::new(),
            events: Vec::new(),
            successions: group.held.slots().on(SUCCESSIONS).count(),
            new_key: false,
            new_admin_secret: group.state.needs_renewal,
        };
        group.believed_leavers().for_each(|leaver| work.put_out(leaver));
        if work.number == 1 {
            work.new_key = true;
            work.admit(me);
            work.tell(EventKind::Created, &[]);
        }
        Some(work)
    }

    fn is_admin(&self, person: &Address) -> bool {
        self.state.admins.iter().any(|admin| admin.address == *person)
    }

    /// Changes nobody's membership if it fails.
    fn grant(&mut self, wish: &Wish) -> Result<(), Rejection> {
        let those = |people: &[Address], keep: &dyn Fn(&Address) -> bool| {
            let mut seen = BTreeSet::new();
            people.iter().copied().filter(|person| keep(person) && seen.insert(*person)).collect::<Vec<_>>()
        };
        let is_member = |person: &Address| self.leaves.contains_key(person);
        let (kind, people) = match wish {
            Wish::Remove(_) | Wish::Demote(_)
                if self.registrar.is_some_and(|it| it != self.me && wish.ousts(&it)) =>
            {
                return Err(Rejection::StaysWithRegistrar);
            }
            Wish::Add(people) => (EventKind::Joined, those(people, &|person| *person != self.me)),
            Wish::Remove(people) => (EventKind::Removed, those(people, &is_member)),
            Wish::Release(person, joined) | Wish::Close(person, joined) => {
                let holder = self.holder(person);
                (
                    EventKind::Left,
                    those(&[*person], &|_| holder.is_some_and(|holder| holder.joined == *joined)),
                )
            }
            Wish::Promote(people) | Wish::AddPosters(people) if !people.iter().all(is_member) => {
                return Err(Rejection::NotAMember);
            }
            Wish::Promote(people) => (EventKind::Promoted, those(people, &|person| !self.is_admin(person))),
            Wish::Demote(people) => (EventKind::Demoted, those(people, &|person| self.is_admin(person))),
            Wish::AddPosters(people) => {
                (EventKind::PosterAdded, those(people, &|one| !self.terms.has_poster(one)))
            }
            Wish::RemovePosters(people) => {
                (EventKind::PosterRemoved, those(people, &|one| self.terms.has_poster(one)))
            }
            Wish::SetTimer(timer) if Some(*timer) > self.terms.timer => {
                self.terms.timer = Some(*timer);
                // A swarm takes posts for any record that has the same key.
                self.new_key = true;
                self.tell(EventKind::TimerSet, &[]);
                return Ok(());
            }
            Wish::SetTimer(timer) if self.terms.timer.is_some_and(|it| it.seconds != timer.seconds) => {
                return Err(Rejection::OtherTimer);
            }
            Wish::Rename(name) => return self.rename(name),
            Wish::KeepRoll => {
                // Its posters must hear that it has guests.
                self.new_key |= !std::mem::replace(&mut self.terms.has_roll, true);
                return Ok(());
            }
            Wish::Reopen if self.state.closed => {
                // Any of them may have been revoked since.
                let others = Vec::from_iter(self.leaves.keys().copied().filter(|one| *one != self.me));
                self.admit(self.me);
                self.promote(self.me);
                (self.state.closed, self.new_key) = (false, true);
                self.tell(EventKind::Promoted, &[self.me]);
                return self.grant(&Wish::Remove(others));
            }
            Wish::Reopen | Wish::SetTimer(_) | Wish::Renew => return Ok(()),
        };
        let admins = self.state.admins.len();
        let admins_named = people.iter().filter(|person| self.is_admin(person)).count();
        let newcomers = people.iter().filter(|person| !is_member(person)).count();
        match kind {
            _ if people.is_empty() => return Ok(()),
            EventKind::Joined if self.leaves.len() + newcomers > MEMBERS_MAX => {
                return Err(Rejection::TooManyMembers);
            }
            EventKind::Joined if people.iter().any(|person| person.sealing_key().is_none()) => {
                return Err(Rejection::BadInput);
            }
            EventKind::Joined => people.iter().for_each(|person| self.admit(*person)),
            EventKind::Promoted if admins + people.len() > ADMINS_MAX => {
                return Err(Rejection::TooManyAdmins);
            }
            // Every admin but the last must still be removable.
            EventKind::Promoted if self.successions + admins + people.len() > SUCCESSIONS_MAX => {
                return Err(Rejection::TooManySuccessions);
            }
            EventKind::Promoted => people.iter().for_each(|person| self.promote(*person)),
            EventKind::PosterAdded if self.terms.posters.len() + people.len() > POSTERS_MAX => {
                return Err(Rejection::TooManyPosters);
            }
            EventKind::PosterAdded => people.iter().for_each(|person| self.add_poster(*person)),
            EventKind::PosterRemoved => people.iter().for_each(|person| self.remove_poster(person)),
            EventKind::Left if admins_named == admins => {
                if self.leaves.len() > 1 && !matches!(wish, Wish::Close(..)) {
                    // All of the leaver's devices know the old membership as given up.
                    self.admit(self.me);
                    return Err(Rejection::LastAdmin);
                }
                self.state.admins.clear();
                self.state.closed = true;
                self.tell(EventKind::Closed, &[]);
                return Ok(());
            }
            _ if admins_named == admins => return Err(Rejection::LastAdmin),
            EventKind::Demoted => people.iter().for_each(|person| self.demote(person)),
            _ => people.iter().for_each(|person| self.put_out(person)),
        }
        self.tell(kind, &people);
        Ok(())
    }

    /// A grant past a limit is left out. Nothing stops an ending, but that the group needs an admin.
    fn merge(&mut self, Merge { changes, name, .. }: &Merge) {
        let (me, mut going) = (self.me, Vec::new());
        for (&kind, people) in changes.iter().filter(|(kind, _)| !kind.gives()) {
            let is_plain = |person: &Address| *person != me || kind == EventKind::PosterRemoved;
            let others = Vec::from_iter(people.iter().copied().filter(is_plain));
            let end = match kind {
                EventKind::Demoted => Self::demote,
                EventKind::PosterRemoved => Self::remove_poster,
                _ => Self::put_out,
            };
            others.iter().for_each(|person| end(self, person));
            if !others.is_empty() {
                self.tell(kind, &others);
            }
            let joined = self.holder(&me).map_or(0, |holder| holder.joined);
            going.extend((others.len() < people.len()).then(|| match kind {
                EventKind::Demoted => Wish::Demote(vec![me]),
                EventKind::Closed => Wish::Close(me, joined),
                _ => Wish::Release(me, joined),
            }));
        }
        let given = |kind| Vec::from_iter(changes.get(&kind).into_iter().flatten().copied());
        let promotions = given(EventKind::Promoted).into_iter().map(|person| Wish::Promote(vec![person]));
        let posters = given(EventKind::PosterAdded).into_iter().map(|person| Wish::AddPosters(vec![person]));
        let wishes = [Wish::Add(given(EventKind::Joined))].into_iter().chain(promotions).chain(posters);
        wishes.chain(name.clone().map(Wish::Rename)).chain(going).for_each(|wish| _ = self.grant(&wish));
    }

    fn holder(&self, person: &Address) -> Option<Holder> {
        self.holders[usize::from(*self.leaves.get(person)?)]
    }

    fn rename(&mut self, name: &str) -> Result<(), Rejection> {
        if name.len() > NAME_BYTES_MAX {
            return Err(Rejection::BadInput);
        }
        if name != self.state.name {
            (self.state.name, self.state.named_in) = (name.to_owned(), self.number);
            self.tell(EventKind::Renamed, &[]);
        }
        Ok(())
    }

    fn admit(&mut self, address: Address) {
        let leaf =
            self.leaves.get(&address).copied().or_else(|| self.empty.pop_first()).unwrap_or_else(|| {
                self.holders.push(None);
                (self.holders.len() - 1) as u16
            });
        let moved = self.holder(&address).and_then(|old| old.moved);
        self.holders[usize::from(leaf)] = Some(Holder { address, joined: self.number, moved });
        if self.leaves.insert(address, leaf).is_none() {
            self.newcomers.push(leaf);
        }
        self.to_write.insert(leaf);
    }

    fn put_out(&mut self, person: &Address) {
        self.demote(person);
        self.remove_poster(person);
        if let Some(leaf) = self.leaves.remove(person) {
            self.holders[usize::from(leaf)] = None;
            self.empty.insert(leaf);
            self.to_write.insert(leaf);
            self.new_key = true;
        }
    }

    fn add_poster(&mut self, address: Address) {
        self.terms.posters.push(Admin { address, since: self.number });
        // A registrar puts its own revoked staff out, so it asks for a roll only if there are guests.
        self.terms.has_roll |= self.state.announce && self.registrar.is_none();
    }

    fn remove_poster(&mut self, person: &Address) {
        // They have the posting key, which follows from the group's.
        self.new_key |= self.state.announce && self.terms.has_poster(person);
        self.terms.posters.retain(|poster| poster.address != *person);
    }

    fn promote(&mut self, address: Address) {
        self.state.admins.push(Admin { address, since: self.number });
        self.to_write.extend(self.leaves.get(&address));
    }

    fn demote(&mut self, person: &Address) {
        if self.is_admin(person) {
            self.state.admins.retain(|admin| admin.address != *person);
            self.to_write.extend(self.leaves.get(person));
            // They have the posting key, which follows from the group's.
            self.new_key |= self.state.announce;
            // An altered program could keep a secret of its own choosing, so the next admin replaces it.
            if *person == self.me { self.state.needs_renewal = true } else { self.new_admin_secret = true }
        }
    }

    /// Seals leaves to the keys that their holders have moved to. Their other devices knew all that a removed member would.
    fn follow_moves(&mut self, keys: &LatestKeys, may_change_secret: bool) {
        for (address, &leaf) in self.leaves.iter().filter(|(address, _)| keys.contains_key(address)) {
            let Some(holder) = &mut self.holders[usize::from(leaf)] else { continue };
            let Some(moved) = holder.next_key(keys, self.number) else { continue };
            holder.moved = Some(moved);
            self.to_write.insert(leaf);
            self.new_key |= !self.newcomers.contains(&leaf);
            // A founder's first secret follows from their address's key, too.
            self.new_admin_secret |=
                may_change_secret && self.state.admins.iter().any(|admin| admin.address == *address);
        }
    }

    /// Members have been shown each leave note. So they are told of a doubted leaver who stays, and not again of one who goes.
    fn tell_who_stays(&mut self, doubted: &BTreeSet<Address>) {
        self.events.retain(|event| {
            !matches!((event.kind, &event.people[..]), (EventKind::Left, [one]) if doubted.contains(one))
        });
        let staying = Vec::from_iter(doubted.iter().copied().filter(|one| self.leaves.contains_key(one)));
        if !staying.is_empty() {
            // Whoever wrote the note chose the key.
            self.new_key = true;
            self.tell(EventKind::Joined, &staying);
        }
    }

    fn tell(&mut self, kind: EventKind, people: &[Address]) {
        let room = LISTED_MAX - self.events.iter().map(|event| event.people.len()).sum::<usize>();
        let (named, others) = people.split_at(people.len().min(room));
        self.events.push(Event { kind, people: named.to_vec(), others: others.len() as u32 });
    }

    fn finish(
        mut self,
        group: &Group,
        plan: &Plan,
        lost: Option<&Group>,
        intents: Vec<Outcome>,
        random: &mut impl CryptoRng,
    ) -> Option<(Held, SigningKey)> {
        let (mailbox, mut draft) = (&group.mailbox, Draft::after(&group.held));
        draft.put_mark(plan.mark);
        draft.carry(plan)?;
        // A lost record may have given the key to somebody whom no admin remembers.
        self.new_key |= plan.mark != group.mark();
        // A post to a team reads nothing first, unless its author knows of a guest.
        self.new_key |= plan.adds_guest && !self.newcomers.is_empty();
        let mut admin_secret = group.admin_secret.clone()?;
        // It shuts out their other devices and backups now. Room is kept for every admin's going.
        let has_room = self.successions + self.state.admins.len() + 1 < SUCCESSIONS_MAX;
        self.follow_moves(plan.keys, has_room);
        self.tell_who_stays(&group.doubted);
        if self.state.needs_renewal && !self.new_admin_secret && has_room {
            self.new_admin_secret = true;
            draft.extras.push((STOPGAP, Default::default()));
        }
        if self.new_admin_secret {
            let old = admin_key(&std::mem::replace(&mut admin_secret, Secret::generate(random)));
            let succession = Succession::new(mailbox, &old, admin_key(&admin_secret).public());
            draft.put(SUCCESSIONS, self.successions as u32, codec::encode(&succession));
            self.to_write.extend((0..=u16::MAX).take(self.holders.len()));
        }
        if let Some(lost) = lost {
            lost.write_bridge(&mut draft, &group.held, admin_key(&admin_secret).public())?;
        }
        let tree = Tree { mailbox, admin_secret: &admin_secret, shape: Shape::of(&self.holders) };
        let with_role = |holder: Holder| (holder, self.is_admin(&holder.address));
        let leaves = self.to_write.iter().map(|&leaf| (leaf, self.holders[usize::from(leaf)].map(with_role)));
        tree.write(&mut draft, leaves, random)?;
        if let Some(start) = plan.start {
            self.newcomers.iter().for_each(|&leaf| write_start(&mut draft, leaf, start));
        }

        let mut key = group.key.clone();
        let old_key = (self.new_key || self.new_admin_secret)
            .then(|| std::mem::replace(&mut key, (self.number, Secret::generate(random))))
            .filter(|_| self.number > 1);
        let step = Step { number: self.number, by: self.me, events: self.events, intents, old_key };
        for note in &group.notes {
            draft.put_ancestor(note.parent, &note.step.seal(&note.key));
        }
        draft.put_history(&step.seal(&key.1), plan.oldest);
        group.sign_step(&mut draft, &step, &key.1, plan.me);
        if let (Some(Mark::Disputed(_)), Some(nonce)) = (plan.mark, plan.nonce) {
            group.claim(&mut draft, nonce, &step);
        }
        if !self.state.announce || self.terms.has_roll {
            group.write_roll(&mut draft, &step, &key.1, self.leaves.keys())?;
        }
        let poster = match self.state.closed {
            true => post_key(&Secret::generate(random), None),
            false => post_key(&key.1, Some(&admin_secret).filter(|_| self.state.announce)),
        };
        let give = |one: &Admin| {
            let leaf_key = tree.key_of_leaf(&draft.slots, *self.leaves.get(&one.address)?)?;
            Some(leaf_key.seal(&post_key_place(self.number), &Secret(*poster.seed())))
        };
        let posters = self.terms.posters.iter().filter(|_| self.state.announce);
        let post_keys: Vec<_> = posters.map(give).collect::<Option<_>>()?;
        let lists_moves = self.leaves.len() <= LISTED_MAX && (!self.state.announce || !post_keys.is_empty());
        let followed = lists_moves.then(|| followed(self.holders.iter().flatten()));
        TermsSlot { followed, terms: self.terms, post_keys }.write(&mut draft, &key.1);
        self.state.count = self.leaves.len() as u32;
        self.state.listed =
            if self.leaves.len() > LISTED_MAX { Vec::new() } else { self.leaves.into_keys().collect() };
        if !self.state.closed {
            draft.extras.push((TAKES_LEAVE_NOTES, Default::default()));
        }
        let body = seal_body(tree.shape, &tree.root_key(&draft.slots)?, self.number, &key, &self.state);
        let reader = read_key(&key.1);
        Some((draft.sign(mailbox, &admin_key(&admin_secret), reader.public(), poster.public(), body), reader))
    }
}
