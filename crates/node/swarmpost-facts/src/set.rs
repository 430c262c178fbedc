//! A set of facts, which only grows.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{PublicKey, SigningKey, WallTime};

use crate::{Decision, Fact, FactId, Rulings};

/// All the facts that one folder, or the directory, has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Facts(BTreeMap<(WallTime, FactId), Fact>);

impl Facts {
    /// Oldest first, so that no fact comes before one that its signer had.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Fact> {
        self.0.values()
    }

    /// Whether `fact` is one of them.
    pub fn contains(&self, fact: &Fact) -> bool {
        self.0.get(&(fact.at, fact.id())) == Some(fact)
    }

    /// Those that `other` lacks, oldest first.
    pub fn missing_from(&self, other: &Self) -> Vec<Fact> {
        self.0.iter().filter(|(key, _)| !other.0.contains_key(key)).map(|(_, fact)| fact.clone()).collect()
    }

    /// Equal for equal sets.
    pub fn digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        self.0.keys().for_each(|(_, id)| _ = hasher.update(&id.0));
        hasher.finalize().into()
    }

    /// What they come to.
    pub fn rulings(&self) -> Rulings {
        Rulings::of(self)
    }

    /// Signs `decisions` as later than all of these, whatever the clock says. They are not added.
    pub fn sign(
        &self,
        key: &SigningKey,
        salt: &[u8; 32],
        now: WallTime,
        decisions: impl IntoIterator<Item = Decision>,
    ) -> Vec<Fact> {
        let last = self.0.last_key_value().map_or(now, |((at, _), _)| now.max(*at));
        let sign = |(step, decision)| Fact::sign(key, salt, WallTime(last.0.saturating_add(step)), &decision);
        (1..).zip(decisions).map(sign).collect()
    }

    /// Adds those of `offered` that were signed by one of `keys`, or by a key that one of them has succeeded.
    /// A seized directory node can therefore plant nothing in the operator's folder.
    pub fn merge_trusted(
        &mut self,
        offered: impl IntoIterator<Item = Fact>,
        salt: &[u8; 32],
        keys: impl IntoIterator<Item = PublicKey>,
    ) {
        let news = Fact::genuine(offered.into_iter().filter(|fact| !self.contains(fact)).collect(), salt);
        let trusted = reached(self.iter().chain(&news), keys, succeeded);
        self.extend(news.into_iter().filter(|fact| trusted.contains(&fact.signer)));
    }

    /// Those that count in a network that `operator` administers: by that key, its appointed heirs and its forerunners.
    pub fn under(&self, operator: PublicKey) -> Self {
        let heirs = reached(self.iter(), [operator], appointed);
        let trusted = reached(self.iter(), heirs.iter().copied(), succeeded);
        // A key that has been replaced cannot take the network back.
        let signers = |fact| if succeeded(fact).is_some() { &heirs } else { &trusted };
        let counting = self.0.iter().filter(|(_, fact)| signers(fact).contains(&fact.signer));
        Self(counting.map(|(place, fact)| (*place, fact.clone())).collect())
    }
}

fn succeeded(fact: &Fact) -> Option<PublicKey> {
    if let Decision::Succeed(key) = fact.decision()? { Some(key) } else { None }
}

fn appointed(fact: &Fact) -> Option<PublicKey> {
    if let Decision::Appoint(key) = fact.decision()? { Some(key) } else { None }
}

/// `keys`, and every key that is `named` in a fact by one that has been reached.
fn reached<'a>(
    facts: impl Iterator<Item = &'a Fact>,
    keys: impl IntoIterator<Item = PublicKey>,
    named: fn(&Fact) -> Option<PublicKey>,
) -> BTreeSet<PublicKey> {
    let links = Vec::from_iter(facts.filter_map(|fact| Some((fact.signer, named(fact)?))));
    let (mut reached, mut next) = (BTreeSet::new(), Vec::from_iter(keys));
    while let Some(key) = next.pop() {
        if reached.insert(key) {
            next.extend(links.iter().filter(|(signer, _)| *signer == key).map(|(_, named)| named));
        }
    }
    reached
}

/// For facts that have been checked.
impl Extend<Fact> for Facts {
    fn extend<T: IntoIterator<Item = Fact>>(&mut self, facts: T) {
        self.0.extend(facts.into_iter().map(|fact| ((fact.at, fact.id()), fact)));
    }
}

impl FromIterator<Fact> for Facts {
    fn from_iter<T: IntoIterator<Item = Fact>>(facts: T) -> Self {
        let mut set = Self::default();
        set.extend(facts);
        set
    }
}
