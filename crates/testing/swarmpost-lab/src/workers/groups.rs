//! The product's own groups, set up with no mail: their records and their members' lists are put in the swarms, and
//! each device then finds its groups as one that is restored from its phrase does.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use swarmpost_base::{MailboxId, SigningKey, system_random};
use swarmpost_client::Client;
use swarmpost_client::social::testing::name_hash;
use swarmpost_envelope::{Address, Identity};
use swarmpost_group::account::{AccountRecord, AccountState, Claim, Fact, Use};
use swarmpost_group::{Charter, Entry, Group, Intent, MembershipId, Wish};
use swarmpost_wire::{
    held::Held,
    mail::{Op, Reply, Request},
    record::{Known, Shelves},
};

use super::courier::{Courier, Depot};
use crate::plan::Population;

const AT_ONCE: usize = 256;

/// The groups that one process has to do with, each as its founder sees it.
pub struct Groups(BTreeMap<usize, Founded>);

struct Founded {
    charter: Charter,
    group: Group,
    memberships: HashMap<Address, MembershipId>,
}

/// Puts the first record of each of `groups`, with all its members in it.
pub async fn found(depot: &Depot, people: &Population, groups: impl Iterator<Item = usize>) -> Result<()> {
    let found = |group: usize| {
        let (founder, charter) = (people.founder(group), people.charter(group));
        let members = people.groups[group].members.iter().map(|&member| people.identity(member).address());
        let leaver = people.groups[group].spec.changed.then(|| people.passer_by(group, 0).address());
        let intents = [Intent { id: [1; 8], made_at: 0, wish: Wish::Add(members.chain(leaver).collect()) }];
        depot.run(move |courier| async move {
            let empty = Group::founding(&founder, charter.nonce, &format!("group {group}"), false);
            let changed = empty.change(&founder, &intents, 0, &mut system_random());
            let (held, key) =
                changed.and_then(|changed| changed.next).context("a group cannot be founded")?;
            upload(&courier, charter.mailbox, &held, 0, &key).await
        })
    };
    stream::iter(groups).map(found).buffer_unordered(AT_ONCE).try_collect().await
}

impl Groups {
    /// Records are sealed afresh each time, so a process must ask for those that others have made.
    pub async fn fetch(depot: &Depot, people: &Population, groups: BTreeSet<usize>) -> Result<Self> {
        let fetch = |number: usize| {
            let (founder, charter) = (people.founder(number), people.charter(number));
            depot.run(move |courier| async move {
                let op = Op::GetRecord(Known { shelves: Shelves::ALL, ..Known::default() });
                let (replies, _) = courier.ask(&Request { mailbox: charter.mailbox, op }, None).await?;
                let (mut record, mut slots) = (None, Vec::new());
                for reply in replies {
                    let Reply::Record(page) = reply else { bail!("a record came with {reply:?}") };
                    record = record.or(page.record);
                    slots.extend(page.slots);
                }
                let held = Held::default().followed_by(record.context("a swarm has lost a record")?, slots);
                let group = Group::open(charter.mailbox, held, &founder, MembershipId::FIRST.leaf)?;
                let memberships =
                    group.roster().context("a swarm has lost part of a record")?.into_iter().collect();
                Ok((number, Founded { charter, group, memberships }))
            })
        };
        stream::iter(groups).map(fetch).buffer_unordered(AT_ONCE).try_collect().await.map(Self)
    }

    /// Replaces one member, who is no worker, in each of `groups` that is to have changed. So it gets a new key.
    pub async fn change(&self, depot: &Depot, people: &Population, groups: &[usize]) -> Result<()> {
        let change = async |&number: &usize| {
            let [leaver, joiner] = [0, 1].map(|which| vec![people.passer_by(number, which).address()]);
            let intents = [(2, Wish::Remove(leaver)), (3, Wish::Add(joiner))];
            let intents = intents.map(|(id, wish)| Intent { id: [id; 8], made_at: 0, wish });
            let group = self.get(number);
            let changed = group.change(&people.founder(number), &intents, 0, &mut system_random());
            let (held, key) =
                changed.and_then(|changed| changed.next).context("a group cannot be changed")?;
            let (mailbox, base) = (group.mailbox, group.held.id().number);
            depot.run(move |courier| async move { upload(&courier, mailbox, &held, base, &key).await }).await
        };
        let changing = groups.iter().filter(|&&group| people.groups[group].spec.changed);
        stream::iter(changing).map(change).buffer_unordered(AT_ONCE).try_collect().await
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

    /// Gives a client its list and the keys of `groups`, by answering its requests as the swarms would.
    pub fn hand_over(&self, client: &Client, groups: &[usize]) -> Result<()> {
        let (list, lists) = self.list(client.identity(), groups);
        if lists.is_empty() {
            return Ok(());
        }
        let listed = lists.last().map(|held| (list.mailbox(), held));
        let records = groups.iter().map(|&group| self.get(group)).map(|group| (group.mailbox, &group.held));
        let records: HashMap<_, _> = records.chain(listed).collect();
        client.write(|tx| {
            tx.groups().read_list_again()?;
            while let names = tx.jobs().tasks(0)?
                && !names.is_empty()
            {
                for (name, _) in names {
                    let Some(task) = tx.jobs().task(name)? else { continue };
                    match (&task.request.op, records.get(&task.request.mailbox)) {
                        (Op::GetRecord(known), Some(held)) => tx
                            .jobs()
                            .take_record(&task, held.pages(known, held.id().number).collect())
                            .map(drop)?,
                        // It renews a lease that began a moment ago.
                        (Op::PutRecord(put), Some(held)) if put.record.id() == held.id() => {
                            tx.jobs().take_reply(&task, &Reply::RecordPut)?;
                        }
                        _ => bail!("a device that was handed its groups has more to do: {name:?}"),
                    }
                }
            }
            let read = tx.incoming().mailboxes()?.iter().filter(|mailbox| mailbox.record.is_some()).count();
            ensure!(read == groups.len(), "a device reads {read} of its {} groups", groups.len());
            Ok(())
        })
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
            state.merge(founder.map(|founder| name(format!("founder {group}"), founder.0, Use::Contact)));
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
    for put in held.upload(base, Shelves::default()) {
        courier.ask(&Request { mailbox, op: Op::PutRecord(put.into()) }, Some(key)).await?;
    }
    Ok(())
}
