//! The product's own groups, set up with no mail: their records and their members' lists are put in the swarms, and
//! each device then finds its groups as one that is restored from its phrase does.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use swarmpost_base::{MailboxId, SigningKey, system_random};
use swarmpost_client::Tx;
use swarmpost_client::social::testing::name_hash;
use swarmpost_envelope::{Address, Identity};
use swarmpost_group::account::{AccountRecord, AccountState, Claim, Fact, Use};
use swarmpost_group::{Charter, Entry, Group, Intent, MembershipId, Wish};
use swarmpost_wire::{
    held::Held,
    keeping::Keeping,
    mail::{Op, Reply, Request},
    record::{Known, Shelves},
};

use super::courier::{Courier, Depot};
use super::staff;
use crate::plan::{Bystander, Population};
use crate::scenario::Role;

pub const AT_ONCE: usize = 256;
/// An admin makes a group's changes in so many syncs, as in one working day.
const ROUNDS: usize = 3;

/// A record, and what its swarm says of it.
pub type Fetched = (Held, Option<Keeping>);

/// The groups that one process has to do with, each as its founder sees it.
pub struct Groups(BTreeMap<usize, Founded>);

struct Founded {
    charter: Charter,
    group: Group,
    memberships: HashMap<Address, MembershipId>,
}

/// Puts the first record of each of `groups`, with all its members in it, and with the all-staff list the book.
pub async fn found(depot: &Depot, people: &Population, groups: impl Iterator<Item = usize>) -> Result<()> {
    let found = async |number: usize| {
        let (planned, founder, charter) =
            (&people.groups[number], people.founder(number), people.charter(number));
        let address = |&worker: &usize| people.identity(worker).address();
        let bystanders = (0..planned.spec.left()).map(Bystander::Leaver);
        let bystanders = bystanders.chain((0..planned.spec.others).map(Bystander::Other));
        let bystanders = bystanders.chain(planned.spec.role.map(|_| Bystander::Auditor));
        let mut members = Vec::from_iter(planned.members.iter().map(address));
        members.extend(bystanders.map(|which| people.bystander(number, which).address()));
        // Leavers' leaves are then all over the tree.
        members.sort();
        let is_list = planned.spec.role == Some(Role::AllStaff);
        let posters = is_list.then(|| Wish::AddPosters(planned.writers().iter().map(address).collect()));
        let wishes = Vec::from_iter([Wish::Add(members)].into_iter().chain(posters));
        let empty = Group::founding(&founder, charter.nonce, &people.group_name(number), is_list);
        let (group, key) = depot.run(move |_| async move { next(&empty, &founder, wishes) }).await?;
        let book = is_list.then(|| staff::first_book(people, &group)).transpose()?;
        let book = async {
            let Some((mailbox, held, key)) = book else { return Ok(()) };
            depot.run(move |courier| async move { upload(&courier, mailbox, &held, 0, &key).await }).await
        };
        let record = depot
            .run(move |courier| async move { upload(&courier, group.mailbox, &group.held, 0, &key).await });
        tokio::try_join!(record, book).map(drop)
    };
    stream::iter(groups).map(found).buffer_unordered(AT_ONCE).try_collect().await
}

/// The group after one more record, with the key that uploads that.
pub(super) fn next(group: &Group, founder: &Identity, wishes: Vec<Wish>) -> Result<(Group, SigningKey)> {
    let made_at = group.held.id().number;
    let intents = Vec::from_iter(wishes.into_iter().map(|wish| Intent { id: rand::random(), made_at, wish }));
    // Only all-staff is for announcements, and its registrar gives it no roll.
    let changed = match group.state.announce {
        true => group.change_as_registrar(founder, &intents, &mut system_random()),
        false => group.change(founder, &intents, 0, &mut system_random()),
    };
    let whole = changed.filter(|changed| changed.carried.len() == intents.len());
    let (held, key) = whole.and_then(|changed| changed.next).context("a group cannot be changed")?;
    Ok((Group::open(group.mailbox, held, founder, MembershipId::FIRST.leaf)?, key))
}

/// The record of `mailbox` with these shelves, and what its swarm says of it.
pub async fn download(courier: &Courier, mailbox: MailboxId, shelves: Shelves) -> Result<Fetched> {
    download_onto(courier, mailbox, Held::default(), shelves).await
}

async fn download_onto(
    courier: &Courier,
    mailbox: MailboxId,
    held: Held,
    shelves: Shelves,
) -> Result<Fetched> {
    let op = Op::GetRecord(Known { shelves, id: held.id() });
    let (mut record, mut slots, mut keeping) = (None, Vec::new(), None);
    for reply in courier.ask(&Request { mailbox, op }, None).await?.0 {
        let Reply::Record(page) = reply else { bail!("a record came with {reply:?}") };
        (keeping, record) = (page.keeping(), record.or(page.record));
        slots.extend(page.slots);
    }
    Ok((held.followed_by(record.context("a swarm has lost a record")?, slots), keeping))
}

impl Groups {
    /// Records are sealed afresh each time, so a process must ask for those that others have made.
    pub async fn fetch(depot: &Depot, people: &Population, groups: BTreeSet<usize>) -> Result<Self> {
        let fetch = |number: usize| {
            let (founder, charter) = (people.founder(number), people.charter(number));
            depot.run(move |courier| async move {
                let (held, _) = download(&courier, charter.mailbox, Shelves::ALL).await?;
                let group = Group::open(charter.mailbox, held, &founder, MembershipId::FIRST.leaf)?;
                let memberships =
                    group.roster().context("a swarm has lost part of a record")?.into_iter().collect();
                Ok((number, Founded { charter, group, memberships }))
            })
        };
        stream::iter(groups).map(fetch).buffer_unordered(AT_ONCE).try_collect().await.map(Self)
    }

    /// Has people join and leave each of `groups`, as its table says. The book follows the all-staff list.
    pub async fn change(
        &self,
        depot: &Depot,
        people: &Population,
        groups: &[usize],
        book: Option<&Held>,
    ) -> Result<()> {
        let change = async |&number: &usize| {
            let (spec, founder) = (people.groups[number].spec, people.founder(number));
            let (mut group, mut uploads) = (self.get(number).clone(), Vec::new());
            let mut book = book.filter(|_| spec.role == Some(Role::AllStaff)).cloned();
            for round in 0..ROUNDS {
                let leavers = Vec::from_iter((round..spec.left()).step_by(ROUNDS).map(Bystander::Leaver));
                let joiners = Vec::from_iter((round..spec.joined()).step_by(ROUNDS).map(Bystander::Joiner));
                let addresses = |all: &[Bystander]| {
                    Vec::from_iter(all.iter().map(|&which| people.bystander(number, which).address()))
                };
                let wishes = [Wish::Remove(addresses(&leavers)), Wish::Add(addresses(&joiners))];
                for wish in wishes.into_iter().filter(|wish| !wish.people().is_empty()) {
                    let (base, key);
                    (base, (group, key)) = (group.held.id().number, next(&group, &founder, vec![wish])?);
                    uploads.push((group.mailbox, group.held.clone(), base, key));
                }
                if let Some(book) = book.as_mut().filter(|_| !leavers.is_empty() || !joiners.is_empty()) {
                    let (mailbox, held, key) =
                        staff::next_book(people, &group, book, &[leavers, joiners].concat())?;
                    uploads.push((mailbox, held.clone(), std::mem::replace(book, held).id().number, key));
                }
            }
            let all = depot.run(move |courier| async move {
                for (mailbox, held, base, key) in uploads {
                    upload(&courier, mailbox, &held, base, &key).await?;
                }
                Ok(())
            });
            all.await
        };
        stream::iter(groups).map(change).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// The read keys of those of `groups` that have put somebody out, once every process has made its changes.
    pub async fn next_keys(
        &self,
        depot: &Depot,
        people: &Population,
        groups: BTreeSet<usize>,
    ) -> Result<BTreeMap<usize, SigningKey>> {
        let fetch = |number: usize| {
            let (founder, Group { mailbox, held, .. }) = (people.founder(number), self.get(number).clone());
            depot.run(move |courier| async move {
                let (held, _) = download_onto(&courier, mailbox, held, Shelves::ALL).await?;
                Ok((number, Group::open(mailbox, held, &founder, MembershipId::FIRST.leaf)?.read_key()))
            })
        };
        let changed = groups.into_iter().filter(|&number| people.groups[number].spec.left() > 0);
        stream::iter(changed).map(fetch).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// A member's list, as their client knows it.
    pub fn known_list(&self, member: &Identity, groups: &[usize]) -> (MailboxId, Known) {
        let (list, records) = self.list(member, groups);
        (
            list.mailbox(),
            Known { id: records.last().map(Held::id).unwrap_or_default(), shelves: Shelves::ALL },
        )
    }

    pub fn get(&self, group: usize) -> &Group {
        &self.0[&group].group
    }

    /// Puts each person's list of their groups in its swarm.
    pub async fn put_lists(
        &self,
        depot: &Depot,
        all: impl Iterator<Item = (Identity, &[usize])>,
    ) -> Result<()> {
        let put = |(member, groups): (Identity, &[usize])| {
            let (list, records) = self.list(&member, groups);
            depot.run(move |courier| async move {
                for (base, held) in (0..).zip(records) {
                    upload(&courier, list.mailbox(), &held, base, list.key()).await?;
                }
                Ok(())
            })
        };
        stream::iter(all).map(put).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// Gives a client its list and the keys of `groups`, by answering its requests as the swarms would. A member of staff
    /// finds their lock and the book among the `others`.
    pub fn hand_over(
        &self,
        tx: &Tx,
        member: &Identity,
        groups: &[usize],
        others: &[(MailboxId, &Fetched)],
    ) -> Result<()> {
        let (list, lists) = self.list(member, groups);
        if lists.is_empty() {
            return Ok(());
        }
        let no_lock = Held::default();
        let listed = lists.last().map(|held| (list.mailbox(), held));
        let records = groups.iter().map(|&group| self.get(group)).map(|group| (group.mailbox, &group.held));
        let records = records.chain(listed).chain([(member.mailbox(), &no_lock)]);
        let mut records = HashMap::<_, _>::from_iter(records.map(|(mailbox, held)| (mailbox, (held, None))));
        records.extend(others.iter().map(|&(mailbox, (held, keeping))| (mailbox, (held, *keeping))));
        tx.groups().read_list_again()?;
        while let names = tx.jobs().tasks(0)?
            && !names.is_empty()
        {
            for (name, _) in names {
                let Some(task) = tx.jobs().task(name)? else { continue };
                match (&task.request.op, records.get(&task.request.mailbox)) {
                    (Op::GetRecord(known), Some((held, keeping))) => {
                        let pages = held.pages(known, held.id().number).with_keeping(*keeping);
                        tx.jobs().take_record(&task, pages.collect())?;
                    }
                    // It renews a lease that began a moment ago.
                    (Op::PutRecord(put), Some((held, _))) if put.record.id() == held.id() => {
                        tx.jobs().take_reply(&task, &Reply::RecordPut)?;
                    }
                    _ => bail!("a device that was handed its groups has more to do: {name:?}"),
                }
            }
        }
        let read = tx.incoming().mailboxes()?.iter().filter(|mailbox| mailbox.shared).count();
        ensure!(read == groups.len(), "a device reads {read} of its {} groups", groups.len());
        Ok(())
    }

    /// A member's list, with its records in turn. They come out the same every time.
    fn list(&self, member: &Identity, groups: &[usize]) -> (AccountRecord, Vec<Held>) {
        let entry = |group: &usize| {
            let Founded { charter, group, memberships } = &self.0[group];
            let (name, memberships) = (group.state.name.clone(), [memberships[&member.address()]].into());
            Entry { charter: *charter, name, memberships, left: BTreeSet::new() }
        };
        let name = |text: String, owner, used: fn(String) -> Use| {
            Fact::Name(Claim { name: name_hash(member, &text), owner, version: 1, used: used(text) })
        };
        let mut state = AccountState::default();
        for (group, entry) in groups.iter().map(|group| (group, entry(group))) {
            let founder = Some(entry.charter.founder).filter(|founder| *founder != member.address());
            let called =
                entry.charter.registrar().map_or(format!("founder {group}"), |_| "the registrar".into());
            state.merge(founder.map(|founder| name(called, founder.0, Use::Contact)));
            state.merge([
                name(entry.name.clone(), entry.charter.conversation(), Use::Given),
                Fact::Group { entry, named_in: 0 },
            ]);
        }
        let list = AccountRecord::of(member);
        let next = |held: &Held| list.with(held, &state);
        let records = std::iter::successors(next(&Held::default()), next).collect();
        (list, records)
    }
}

async fn upload(
    courier: &Courier,
    mailbox: MailboxId,
    held: &Held,
    base: u32,
    key: &SigningKey,
) -> Result<()> {
    let puts = held.upload(base, Shelves::default()).into_iter();
    let requests = Vec::from_iter(puts.map(|put| Request { mailbox, op: Op::PutRecord(put.into()) }));
    courier.ask_in_order(&requests, key).await
}
