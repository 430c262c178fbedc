//! Turning what an operator's folder held up to release 0.4.0 into facts.

use swarmpost_base::{NodeId, PublicKey, SigningKey, WallTime};
use swarmpost_map::{Genesis, Network};

use crate::{Decision, Fact, Facts, KeyStart, Name, Setting};

/// What such a folder remembers.
#[derive(Default)]
pub struct Folder {
    /// The maps that it kept, by rising version.
    pub maps: Vec<Network>,
    /// The text of `evicted`: lines of `node n12` or `host NAME`, a tab, and the keys that had retired by then.
    pub evicted: String,
    /// The keys in `monitor-keys`, the present one last.
    pub monitor_keys: Vec<PublicKey>,
}

impl Folder {
    /// Adds it to `facts`. Settings are added only with the network's `present` map, which may come from a backup.
    pub fn add_to(
        &self,
        facts: &mut Facts,
        key: &SigningKey,
        genesis: &Genesis,
        present: Option<&Network>,
        now: WallTime,
    ) {
        let (_, first) = genesis.first_version();
        let mut add = |decide: &dyn Fn(&crate::Rulings) -> Vec<Decision>| {
            facts.extend(facts.sign(key, &genesis.salt, now, decide(&facts.rulings())));
        };
        for map in &self.maps {
            add(&|rulings| rulings.witness_bars(&first, &map.roster));
        }
        for (name, keys) in self.evicted.lines().filter_map(eviction) {
            if keys.is_empty() {
                self.maps
                    .iter()
                    .for_each(|map| add(&|rulings| Vec::from_iter(rulings.evict_retired(&name, map))));
            } else {
                add(&|rulings| Vec::from_iter(rulings.evict_among(&name, keys.iter().copied())));
            }
        }
        let Some(present) = present else { return };
        // Even a setting that has its first value may have had another in some backup.
        add(&|rulings| {
            rulings
                .unexplained_settings(present)
                .map(|setting| Decision::SawSetting(present.version, setting))
                .collect()
        });
        // These are older than any decision that was made as a fact.
        let rulings = facts.rulings();
        let is_decided = |kind: &Setting| rulings.claims_about(kind).any(|claim| claim.is_decided());
        let lost = self.lost_settings(present).into_iter().filter(|setting| !is_decided(setting));
        let lost = Vec::from_iter(
            lost.map(|setting| Fact::sign(key, &genesis.salt, WallTime(0), &rulings.set(setting))),
        );
        facts.extend(lost);
    }

    /// What a restore has undone. Nothing is taken from mail or workers, since `present` may have been changed since.
    fn lost_settings(&self, present: &Network) -> Vec<Setting> {
        let lost =
            self.maps.iter().filter(|map| map.version > present.version || present.has_forked_from(map));
        let (policies, policy) = (lost.clone().map(|map| &map.roster.policy), &present.roster.policy);
        let retention =
            policies.clone().map(|lost| lost.retention).max().filter(|time| *time > policy.retention);
        let bytes = policies
            .map(|lost| lost.mailbox_bytes_max)
            .max()
            .filter(|bytes| *bytes > policy.mailbox_bytes_max);
        let name = lost.clone().rev().find_map(|map| map.map.about.dns_name.clone());
        let name = name.filter(|_| present.map.about.dns_name.is_none());

        let mut lost_monitors = lost.filter_map(|map| map.roster.monitor);
        let monitor =
            self.monitor_keys.last().copied().or(lost_monitors.clone().next_back()).filter(|last| {
                present.roster.monitor.is_none_or(|key| {
                    key != *last
                        && (self.monitor_keys.contains(&key) || lost_monitors.any(|lost| lost == *last))
                })
            });
        let (name, monitor) = (name.map(Some).map(Setting::DnsName), monitor.map(Some).map(Setting::Monitor));
        [retention.map(Setting::Retention), bytes.map(Setting::MailboxBytes), name, monitor]
            .into_iter()
            .flatten()
            .collect()
    }
}

fn eviction(line: &str) -> Option<(Name, Vec<KeyStart>)> {
    let (name, keys) = line.split_once('\t').unwrap_or((line, ""));
    let name = match name.split_once(' ')? {
        ("node", number) => Name::Node(NodeId(number.strip_prefix('n')?.parse().ok()?)),
        ("host", host) => Name::Host(host.to_owned()),
        _ => return None,
    };
    let keys = keys.split(' ').filter_map(|digits| u64::from_str_radix(digits, 16).ok());
    Some((name, keys.map(|key| KeyStart(key.to_be_bytes())).collect()))
}
