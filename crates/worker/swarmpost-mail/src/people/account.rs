//! This device's copy of the state that the worker's devices share. Conversations are named after it.

use swarmpost_base::{PublicKey, codec};
use swarmpost_group::account::{AccountState, Claim, Claims, Fact, Subject, Use};

use crate::{Result, Tx};

/// Facts are stored by topic, and each name is one.
const DEVICES: [u8; 32] = [0; 32];
const OTHERS: [u8; 32] = [1; 32];

impl Tx<'_> {
    pub(crate) fn account(&self) -> Result<AccountState> {
        Ok(self.db.account().all()?.into_iter().collect())
    }

    pub(crate) fn fact(&self, subject: &Subject) -> Result<Option<Fact>> {
        let (topic, subject) = self.place_of(subject);
        Ok(self.db.account().get(&topic, &subject)?)
    }

    /// Merges facts in, and returns what has changed.
    pub(crate) fn merge_facts(&self, facts: impl IntoIterator<Item = Fact>) -> Result<AccountState> {
        let mut news = AccountState::default();
        for fact in facts {
            let (topic, subject) = self.place_of(&fact.subject());
            let old = self.db.account().get::<Fact>(&topic, &subject)?;
            let new = old.as_ref().unwrap_or(&fact).merged(&fact);
            if old.as_ref() != Some(&new) {
                self.db.account().put(&topic, &subject, &new)?;
                news.merge([new]);
            }
        }
        Ok(news)
    }

    /// Merges in what has happened on this device, and has the others told.
    pub(crate) fn share(&self, facts: impl IntoIterator<Item = Fact>) -> Result<()> {
        if self.merge_facts(facts)?.facts().next().is_some() { self.groups().list_has_news() } else { Ok(()) }
    }

    /// Whether the worker is known to have had more than one device.
    pub fn has_other_devices(&self) -> Result<bool> {
        Ok(!self.device_facts()?.is_empty())
    }

    pub(crate) fn device_facts(&self) -> Result<Vec<Fact>> {
        Ok(self.db.account().on(&DEVICES)?)
    }

    pub(crate) fn claims(&self, name: &str) -> Result<Claims> {
        let mut claims = self.claims_by_hash(&self.name_hash(name))?;
        claims.0.extend(self.claims_by_hash(&self.former_hash(name))?.0);
        Ok(claims)
    }

    pub(crate) fn claims_by_hash(&self, name: &[u8; 32]) -> Result<Claims> {
        let facts = self.db.account().on(name)?;
        let claim = |fact| if let Fact::Name(claim) = fact { Some(claim) } else { None };
        Ok(Claims(facts.into_iter().filter_map(claim).collect()))
    }

    /// Records what the worker has decided of a name.
    pub(crate) fn decide_name(&self, name: &str, owner: &PublicKey, used: Use) -> Result<()> {
        let choice = self.claims(name)?.choice(self.name_hash(name), *owner, used, self.wall().0);
        self.decide(Fact::Name(choice))
    }

    /// A claim that outweighs no decision of the worker's.
    pub(crate) fn unasked_claim(&self, name: &str, owner: &PublicKey, used: Use) -> Fact {
        Fact::Name(Claim { name: self.name_hash(name), owner: *owner, version: 0, used })
    }

    pub(crate) fn decide_block(&self, person: PublicKey, is_blocked: bool) -> Result<()> {
        let last = match self.fact(&Subject::Block(person))? {
            Some(Fact::Block { version, .. }) => version,
            _ => 0,
        };
        let version = self.wall().0.max(last.saturating_add(1));
        self.share(self.places_of_decision(person, version, is_blocked)?)?;
        self.decide(Fact::Block { person, version, is_blocked })
    }

    fn place_of(&self, subject: &Subject) -> ([u8; 32], [u8; 16]) {
        let topic = match subject {
            Subject::Name(name, _) => *name,
            Subject::Device(_) | Subject::Presence(..) => DEVICES,
            _ => OTHERS,
        };
        let hash = self.identity().derive_secret("swarmpost 5 subject", &codec::encode(subject));
        (topic, *hash.first_chunk().expect("a secret has 32 bytes"))
    }
}
