//! Merging the folder's facts with the directory's, and adding decisions to both.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context;
use swarmpost_base::{SigningKey, WallTime};
use swarmpost_directory::admin::{self, AdminError, FactsPage, Request, Response};
use swarmpost_facts::{Decision, Fact, Facts};
use swarmpost_local::Operator;
use swarmpost_map::{Network, Roster};
use tokio::time::timeout;

use super::session::{self, Session};
use super::{fact_file, going_back, released, words};
use crate::exit::Exit;

/// The directory's side of a merge.
struct Theirs {
    facts: Facts,
    /// See [`FactsPage`].
    is_sure: bool,
}

impl Session {
    /// Merges, if the directory can take changes now. A command that must work on an ailing network then goes on without.
    pub async fn try_to_merge(&mut self) -> bool {
        if self.is_monitor() {
            return false;
        }
        if let Err(error) = self.load_facts() {
            self.note_once(format!("Your decisions were not compared with the directory's: {error:#}"));
            return false;
        }
        let (answer_wait, merge_wait) = (self.timeout / 10, self.timeout / 2);
        let Ok(Ok(theirs)) = timeout(answer_wait, fetch(&mut self.operator, &self.facts)).await else {
            return false;
        };
        if !theirs.is_sure {
            return false;
        }
        let has_given = timeout(merge_wait, self.merge_with(theirs)).await;
        self.try_to_save_facts();
        matches!(has_given, Ok(Ok(true)))
    }

    /// Returns once the folder and the directory have the same facts, and the map follows them.
    pub async fn merge(&mut self, on_silence: Exit) -> anyhow::Result<()> {
        self.load_facts()?;
        let mut theirs = self.fetch(on_silence).await?;
        if !theirs.is_sure {
            // This waits until it has heard from the fleet, in which it need not count the evicted.
            let mut evictions = self.facts.missing_from(&theirs.facts);
            evictions.retain(|fact| fact.decision().is_some_and(|decision| decision.evicts()));
            let batch = admin::batches(&evictions).last().unwrap_or_default();
            self.ask(Request::Merge(batch.to_vec())).await?;
            theirs = self.fetch(on_silence).await?;
        }
        self.merge_with(theirs).await?;
        self.try_to_save_facts();
        Ok(())
    }

    /// Has the directory carry out all of `decisions`, or none.
    pub async fn decide(&mut self, decisions: impl IntoIterator<Item = Decision>) -> anyhow::Result<()> {
        self.decide_after(WallTime(0), decisions).await
    }

    /// The same, in place of a fact of the time `earlier`, which only another folder may have.
    pub async fn decide_after(
        &mut self,
        earlier: WallTime,
        decisions: impl IntoIterator<Item = Decision>,
    ) -> anyhow::Result<()> {
        let facts =
            self.facts.sign(&self.operator.key, &self.operator.genesis.salt, now().max(earlier), decisions);
        self.ask(Request::Decide(facts.clone())).await?;
        self.facts.extend(facts);
        Ok(())
    }

    pub fn sign(&self, key: &SigningKey, decisions: impl IntoIterator<Item = Decision>) -> Vec<Fact> {
        self.facts.sign(key, &self.operator.genesis.salt, now(), decisions)
    }

    /// Keeps what has been decided in the folder, and returns the map that shows it.
    pub async fn remember(&mut self) -> anyhow::Result<Network> {
        let folder = self.folder.display().to_string();
        self.save_facts().with_context(|| format!("the change is made, but cannot be noted in {folder}"))?;
        self.noted_network().await
    }

    /// As [`Session::remember`], for a command that must also work from a folder that cannot be written.
    pub async fn try_to_remember(&mut self) -> anyhow::Result<Network> {
        if let Err(error) = self.save_facts() {
            self.output.note(format!("The change cannot be noted in {}: {error:#}", self.folder.display()));
        }
        self.noted_network().await
    }

    /// The newest roster, as it will be once the directory has this folder's facts. A merge may have had to wait.
    pub async fn ruled_roster(&mut self) -> anyhow::Result<Roster> {
        let Network { mut map, mut roster, .. } = self.network().await?;
        self.facts.rulings().apply(&mut map.about, &mut roster);
        Ok(roster)
    }

    /// The newest map, which the folder then counts as seen.
    pub async fn noted_network(&mut self) -> anyhow::Result<Network> {
        let network = self.network().await?;
        going_back::note_map(self, &network);
        Ok(network)
    }

    /// Says whether the directory lacked any.
    async fn merge_with(&mut self, mut theirs: Theirs) -> anyhow::Result<bool> {
        let keys = session::keys_in(&self.folder)?;
        let (present, genesis) = (&keys[0], self.operator.genesis.clone());
        let trusted = || keys.iter().map(SigningKey::public);
        let lost = self.facts.missing_from(&theirs.facts).len();
        self.facts.merge_trusted(theirs.facts.iter().cloned(), &genesis.salt, trusted());

        // A release without facts replaced the key, or the fact is lost.
        let (answered, rulings) = (self.operator.key.public(), self.facts.rulings());
        if rulings.heir_of(answered) != rulings.heir_of(present.public()) {
            self.facts.extend(self.sign(present, [Decision::Succeed(answered)]));
        }
        // A key that 0.5.0 replaced has appointed nobody.
        let heirs = Vec::from_iter(self.facts.rulings().line_from(answered).skip(1).map(Decision::Appoint));
        self.facts.extend(heirs.iter().map(|heir| Fact::timeless(&self.operator.key, &genesis.salt, heir)));
        let mut is_converted = false;
        if let Some(old) = released::read(self)? {
            let network = self.network().await?;
            let is_newest = theirs.is_sure && network.roster.founded;
            is_converted = is_newest;
            old.add_to(&mut self.facts, present, &genesis, is_newest.then_some(&network), now());
        }
        let is_behind = !self.facts.missing_from(&theirs.facts).is_empty();
        if is_behind {
            // Repeating the lost changes can make the very same maps, so a restore is noted first.
            let status = self.glance().await?;
            going_back::is_seen(self, &status).await?;
            self.give(&mut theirs).await?;
        }
        if lost > 0 {
            self.output
                .note(format!("Gave the directory {} that it lacked.", words::count(lost, "decision")));
        }
        if theirs.is_sure {
            let network = self.noted_network().await?;
            self.facts.merge_trusted(
                swarmpost_facts::published_in(&network.roster),
                &genesis.salt,
                trusted(),
            );
            self.facts.extend(self.sign(present, self.facts.rulings().witness(&genesis, &network)));
            self.give(&mut theirs).await?;
        }
        if is_converted && self.save_facts().is_ok() {
            released::remove(self)?;
        }
        Ok(is_behind)
    }

    async fn give(&mut self, theirs: &mut Theirs) -> anyhow::Result<()> {
        let missing = self.facts.missing_from(&theirs.facts);
        for batch in admin::batches(&missing) {
            self.ask(Request::Merge(batch.to_vec())).await?;
        }
        if !missing.is_empty() {
            // They may have handed the network to a later key.
            self.fall_back_to_earlier_key().await?;
        }
        theirs.facts.extend(missing);
        Ok(())
    }

    async fn fetch(&mut self, on_silence: Exit) -> anyhow::Result<Theirs> {
        let own = self.facts.clone();
        self.persist(on_silence, async |operator| fetch(operator, &own).await).await
    }

    pub fn load_facts(&mut self) -> anyhow::Result<()> {
        fact_file::read_into(&mut self.facts, &self.folder, &self.operator.genesis.salt).map(drop)
    }

    fn try_to_save_facts(&mut self) {
        if let Err(error) = self.save_facts() {
            let (folder, cause) = (self.folder.display(), words::cause(&error));
            self.note_once(format!("Your decisions cannot be noted in {folder}: {cause}"));
        }
    }

    fn save_facts(&mut self) -> anyhow::Result<()> {
        fact_file::save(&mut self.facts, &self.folder, &self.operator.genesis.salt, self.output)
    }
}

async fn fetch(operator: &mut Operator, own: &Facts) -> Result<Theirs, AdminError> {
    let (unless, mut fetched) = (own.digest(), Vec::new());
    loop {
        let page = match operator.ask(&Request::Facts { unless, skip: fetched.len() as u64 }).await {
            Ok(Response::Facts(page)) => page,
            Ok(_) => return Err(AdminError::Unavailable("its answer makes no sense".to_owned())),
            Err(error) => return Err(error),
        };
        let FactsPage { facts, is_sure } = page;
        match facts {
            None => return Ok(Theirs { facts: own.clone(), is_sure }),
            Some(more) if !more.is_empty() => fetched.extend(more),
            Some(_) => return Ok(Theirs { facts: fetched.into_iter().collect(), is_sure }),
        }
    }
}

pub fn now() -> WallTime {
    WallTime(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
