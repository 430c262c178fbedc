//! A rename to a name that another group has on this device. That one steps aside only when the rename is in force.

use swarmpost_base::PublicKey;
use swarmpost_group::Wish;
use swarmpost_group::tracker::{Archive, Decisions};

use super::{Groups, Kept};
use crate::Result;

/// The setting that holds each such group, with the name.
const WANTED: &str = "names that are wanted";

impl Groups<'_> {
    pub(super) fn want_name(self, key: &PublicKey, name: &str) -> Result<()> {
        let mut wanted = self.wanted()?;
        wanted.push((*key, name.to_owned()));
        self.0.set_setting(WANTED, &wanted)
    }

    /// Whether the worker may mean another group than `holder` by its `name`.
    pub(in crate::social) fn is_wanted_for_another(self, name: &str, holder: &PublicKey) -> Result<bool> {
        let is_same = |other: &str| self.0.name_hash(other) == self.0.name_hash(name);
        Ok(self.wanted()?.iter().any(|(key, wanted)| key != holder && is_same(wanted)))
    }

    /// Frees the name that a group has just taken, and forgets those that it no longer waits for.
    pub(super) fn settle_names(self, kept: &Kept, archive: &Archive, decisions: &Decisions) -> Result<()> {
        let (key, mut wanted) = (kept.key(), self.wanted()?);
        let waits = |name: &String| {
            let mut wishes =
                archive.wishes().chain(decisions.questions.iter().map(|question| &question.wish));
            wishes.any(|wish| matches!(wish, Wish::Rename(to) if to == name))
        };
        let is_in_force = |name: &String| *name == kept.tracker.entry.name;
        let over = Vec::from_iter(
            wanted.extract_if(.., |(of, name)| *of == key && (is_in_force(name) || !waits(name))),
        );
        if over.iter().any(|(_, name)| is_in_force(name)) {
            // The worker may have given it to something else meanwhile.
            self.0.unless_rejected(|| self.0.free_name(&kept.tracker.entry.name, &key))?;
        }
        if over.is_empty() { Ok(()) } else { self.0.set_setting(WANTED, &wanted) }
    }

    fn wanted(self) -> Result<Vec<(PublicKey, String)>> {
        Ok(self.0.setting(WANTED)?.unwrap_or_default())
    }
}
