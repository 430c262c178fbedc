//! An organisation, set up with no mail: the book and every worker's lock are put in the swarms as a registrar leaves
//! them, and each device then finds its organisation as one that is restored from its phrase does.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use swarmpost_base::{MailboxId, SigningKey};
use swarmpost_client::social::{ColleagueState, Enrolment, testing};
use swarmpost_client::{Client, Identity, Tx};
use swarmpost_group::{Group, Secret};
use swarmpost_staff::{Details, Entry, Holder, Registry, TeamMark, Teams};
use swarmpost_wire::held::Held;
use swarmpost_wire::lock::{Lock, Ruling};
use swarmpost_wire::mail::{Op, Request};
use swarmpost_wire::record::{Known, Shelves};

use super::courier::Depot;
use super::groups::{AT_ONCE, Fetched, Groups, download};
use super::witness::STALL_SECONDS;
use crate::plan::{Bystander, Population};
use crate::scenario::Role;

/// About so many rows fit one record of the book.
const ROWS_AT_ONCE: usize = 48;
/// When everybody enrolled, in seconds since 1970.
const ENROLLED_AT: u64 = 1_700_000_000;

/// What one process has of the organisation.
pub struct Staff {
    mailbox: MailboxId,
    book: Fetched,
    /// Those of its workers.
    locks: BTreeMap<usize, Fetched>,
}

/// A book to upload: where, and with which key.
type Book = (MailboxId, Held, SigningKey);

impl Staff {
    /// Enrols `workers`, if the scenario has staff. The book must be in its swarm.
    pub async fn enrol(depot: &Depot, people: &Population, workers: &[usize]) -> Result<Option<Self>> {
        if people.all_staff().is_none() {
            return Ok(None);
        }
        let by = Registry::of(&people.registrar()).organisation();
        let enrol = |&worker: &usize| {
            let me = people.identity(worker);
            depot.run(move |courier| async move {
                let (mailbox, rescue) = (me.mailbox(), SigningKey::from_seed(rand::random()));
                let lock = Lock::pinned(me.signing_key(), rescue.public()).employed(&mailbox, &rescue, by);
                courier.ask(&Request { mailbox, op: Op::Lock(lock.into()) }, None).await?;
                Ok((worker, download(&courier, mailbox, Shelves::default()).await?))
            })
        };
        let locks = stream::iter(workers).map(enrol).buffer_unordered(AT_ONCE).try_collect().await?;
        let book = depot.run(move |courier| async move {
            // A device that has not been told that the book is whole would ask for it at every waking.
            while download(&courier, by.book, Shelves::default())
                .await?
                .1
                .is_none_or(|it| it.whole_in.is_none())
            {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            download(&courier, by.book, Shelves::ALL).await
        });
        let book = tokio::time::timeout(Duration::from_secs_f64(STALL_SECONDS), book).await;
        Ok(Some(Self { mailbox: by.book, book: book.context("the book never came whole")??, locks }))
    }

    pub fn book(&self) -> &Held {
        &self.book.0
    }

    /// The book, as every client knows it at the start.
    pub fn known_book(&self) -> (MailboxId, Known) {
        (self.mailbox, Known { id: self.book.0.id(), shelves: swarmpost_staff::log::SHELVES })
    }

    /// Gives a worker's client its lock, the book and its groups.
    pub fn hand_over(&self, tx: &Tx, people: &Population, worker: usize, groups: &Groups) -> Result<()> {
        let is_thin = people.class(worker).thin_of.is_some();
        if is_thin {
            testing::forgo_book(tx)?;
        }
        tx.check_lock()?;
        let (held, keeping) = &self.book;
        let record = held.record().context("the book has no record")?;
        let bare = is_thin.then(|| (Held::default().followed_by(record.clone(), []), *keeping));
        let book = bare.as_ref().unwrap_or(&self.book);
        let me = people.identity(worker);
        let others = [(me.mailbox(), &self.locks[&worker]), (self.mailbox, book)];
        groups.hand_over(tx, &me, &people.workers[worker].groups, &others)?;
        let enrolment = tx.enrolment()?;
        ensure!(
            is_thin || matches!(enrolment, Enrolment::Enrolled { .. }),
            "a worker's enrolment is {enrolment:?}"
        );
        Ok(())
    }
}

/// Whether a whole worker's book has everybody who has joined or left, as it must after a fetch.
pub fn has_changes(client: &Client, people: &Population, worker: usize) -> Result<bool> {
    let Some(list) = people.all_staff().filter(|_| people.class(worker).thin_of.is_none()) else {
        return Ok(true);
    };
    let spec = people.groups[list].spec;
    let left = (0..spec.left()).map(|number| (Bystander::Leaver(number), ColleagueState::Revoked));
    let joined = (0..spec.joined()).map(|number| (Bystander::Joiner(number), ColleagueState::Enrolled));
    for (which, state) in left.chain(joined) {
        let address = people.bystander(list, which).address();
        if client.read(|tx| tx.colleague(&address))?.is_none_or(|row| row.state != state) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The book of all who are on the first record of the all-staff `list`.
pub fn first_book(people: &Population, list: &Group) -> Result<Book> {
    let number = people.all_staff().context("the scenario has no staff")?;
    let spec = people.groups[number].spec;
    let teams = (0..people.groups.len()).filter(|&group| people.groups[group].spec.role == Some(Role::Team));
    let teams = BTreeMap::from_iter(teams.map(|group| (group, people.charter(group).mailbox)));
    let (mut rows, mut marks) = (Vec::new(), Teams::new());
    for (worker, planned) in people.workers.iter().enumerate() {
        let entry = row(people.name(worker), &people.identity(worker));
        let own = planned.groups.iter().filter_map(|group| Some(TeamMark::new(teams.get(group)?, &entry.id)));
        marks.insert(entry.id.clone(), (entry.details.version, own.collect()));
        rows.push(entry);
    }
    let bystanders = (0..spec.left()).map(Bystander::Leaver).chain((0..spec.others).map(Bystander::Other));
    rows.extend(bystanders.map(|which| bystanders_row(people, number, which)));
    write(people, list, &Held::default(), rows, &marks)
}

/// The book once these have left or joined the `list`.
pub fn next_book(people: &Population, list: &Group, book: &Held, changed: &[Bystander]) -> Result<Book> {
    let number = people.all_staff().context("the scenario has no staff")?;
    let row = |&which: &Bystander| {
        let ruling = Ruling { serial: ENROLLED_AT + 1, is_revoked: true };
        let entry = bystanders_row(people, number, which);
        if matches!(which, Bystander::Leaver(_)) { Entry { ruling, ..entry } } else { entry }
    };
    write(people, list, book, changed.iter().map(row).collect(), &Teams::new())
}

fn write(
    people: &Population,
    list: &Group,
    book: &Held,
    mut rows: Vec<Entry>,
    marks: &Teams,
) -> Result<Book> {
    let (registry, mut book) = (Registry::of(&people.registrar()), book.clone());
    let key = Secret(list.seal_keys().pop().context("the all-staff list has no key")?.1);
    // Each record hashes the shelves that it changes, so it should change few.
    rows.sort_by_cached_key(|entry| registry.place(&entry.id));
    // A record takes only as many as fit. The rest wait for a later one, as they do in a registrar's queue.
    while !rows.is_empty() {
        let (before, waiting) = (book.id().number, rows.len());
        for some in rows.chunks(ROWS_AT_ONCE) {
            book = registry.with(&book, &key, 0, some, marks);
        }
        let written = registry.key(&book).rows(&book, before).entries;
        let written = BTreeMap::from_iter(written.iter().map(|it| (&it.id, it)));
        rows.retain(|entry| written.get(&entry.id).is_none_or(|&it| it.merged(entry) != *it));
        ensure!(rows.len() < waiting, "some rows did not fit the book");
    }
    Ok((registry.organisation().book, book, registry.admin().clone()))
}

fn bystanders_row(people: &Population, list: usize, which: Bystander) -> Entry {
    let id = match which {
        Bystander::Leaver(number) => format!("l{number}"),
        Bystander::Joiner(number) => format!("j{number}"),
        Bystander::Other(number) => format!("o{number}"),
        Bystander::Auditor => "auditor".into(),
    };
    row(id, &people.bystander(list, which))
}

fn row(id: String, person: &Identity) -> Entry {
    let (name, office) = (format!("Firstname Surname-{id}"), "Regional office".to_owned());
    let details = Details { version: ENROLLED_AT << 32, name, office, has_namesake: false };
    let holder = Holder { enrolled_at: ENROLLED_AT, address: person.address(), moves: Default::default() };
    Entry { id, details, holder: Some(holder), ..Entry::default() }
}

#[cfg(test)]
mod tests {
    use swarmpost_group::Wish;

    use super::*;
    use crate::plan::Plan;
    use crate::scenario::Scenario;
    use crate::workers::groups::next;

    #[test]
    fn the_whole_fleets_book_has_everybody_with_their_teams() {
        let scenario = Scenario::parse(include_str!("../../../../../scenarios/fleet-staff.toml")).unwrap();
        let people = Plan::new(scenario).population;
        let number = people.all_staff().unwrap();
        let founder = people.founder(number);
        let empty = Group::founding(&founder, people.charter(number).nonce, "All staff", true);
        let (list, _) = next(&empty, &founder, vec![Wish::Add(vec![people.identity(0).address()])]).unwrap();
        let (_, book, _) = first_book(&people, &list).unwrap();
        let rows = Registry::of(&people.registrar()).key(&book).rows(&book, 0);
        assert_eq!(rows.entries.len(), 60_000 + 41);
        assert_eq!(rows.teams.values().map(|(_, marks)| marks.len()).sum::<usize>(), 20_000 * 15);
    }
}
