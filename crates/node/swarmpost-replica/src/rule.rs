//! When a set of votes or acknowledgments is enough, given that some disks may have gone back in time.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, limits::CRASHES_TOLERATED};

use crate::incarnations::Incarnation;
use crate::membership::Membership;
use crate::wire::Position;

/// How far a copy says that it can be trusted. The nonce is drawn afresh whenever the copy may have forgotten something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It has passed this incarnation. It holds everything that it has acknowledged since, and remembers its votes.
    Current(Incarnation),
    /// It was current in `incarnation` and stopped cleanly, and its watermark is still in memory.
    Resumed { nonce: u64, incarnation: Position },
    /// The same, but only the note on its disk says so.
    Clean { nonce: u64, incarnation: Position },
    /// Its disk may be an old one.
    Suspect(u64),
    /// It began empty, so it is known to be one of the bad disks.
    Refilling(u64),
}

impl Standing {
    pub fn nonce(self) -> u64 {
        match self {
            Self::Current(Incarnation { nonce, .. })
            | Self::Resumed { nonce, .. }
            | Self::Clean { nonce, .. }
            | Self::Suspect(nonce)
            | Self::Refilling(nonce) => nonce,
        }
    }

    pub fn is_current(self) -> bool {
        matches!(self, Self::Current(_))
    }

    /// Whether it rests on an incarnation.
    pub fn is_vouched_for(self) -> bool {
        !matches!(self, Self::Suspect(_) | Self::Refilling(_))
    }
}

/// One voter's part in a count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It voted, or holds the entry.
    Yes(Standing),
    /// It did not, and is known to have lost its disk.
    Bad,
    /// It did not.
    Silent,
}

/// Whether `answer` amounts to a quorum in each half of the configuration.
pub fn suffices(membership: &Membership, answer: impl Fn(NodeId) -> Answer) -> bool {
    membership.halves().all(|voters| half_suffices(voters, &answer))
}

/// Raft's own rule, which trusts every disk.
pub fn is_majority(membership: &Membership, counts: impl Fn(NodeId) -> bool) -> bool {
    membership.halves().all(|voters| voters.iter().filter(|voter| counts(**voter)).count() > voters.len() / 2)
}

fn half_suffices(voters: &BTreeSet<NodeId>, answer: impl Fn(NodeId) -> Answer) -> bool {
    let (mut yes, mut current, mut resumed, mut vouched_for, mut known_bad, mut silent) = (0, 0, 0, 0, 0, 0);
    for voter in voters {
        match answer(*voter) {
            Answer::Yes(standing) => {
                yes += 1;
                current += usize::from(standing.is_current());
                resumed += usize::from(matches!(standing, Standing::Resumed { .. }));
                vouched_for += usize::from(standing.is_vouched_for());
                known_bad += usize::from(matches!(standing, Standing::Refilling(_)));
            }
            Answer::Bad => known_bad += 1,
            Answer::Silent => silent += 1,
        }
    }
    let majority = voters.len() / 2 + 1;
    // A backup of a stopped member holds its note, so each resumed member may have a clean twin, or be followed by one.
    current + resumed.min(1) >= majority
        || vouched_for > majority
        || (yes >= majority && outweighs_bad_disks(voters.len(), silent, known_bad))
}

/// The suspect rule: every earlier majority must include a voter that has answered now and has a good disk.
fn outweighs_bad_disks(voters: usize, silent: usize, known_bad: usize) -> bool {
    let tolerated = CRASHES_TOLERATED.min((voters - 1) / 2);
    silent + tolerated.max(known_bad) <= voters / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter a voter: `c`urrent, `R`esumed, `C`lean, `s`uspect and `r`efilling ones say yes; `b` is bad,
    /// and `-` is silent.
    fn enough(voters: &str) -> bool {
        let ids: Vec<_> = (1..=voters.len() as u32).map(NodeId).collect();
        suffices(&Membership::founding(&ids), |voter| match voters.as_bytes()[voter.0 as usize - 1] {
            b'c' => Answer::Yes(Standing::Current(Incarnation::default())),
            b'R' => Answer::Yes(Standing::Resumed { nonce: 1, incarnation: Position::default() }),
            b'C' => Answer::Yes(Standing::Clean { nonce: 1, incarnation: Position::default() }),
            b's' => Answer::Yes(Standing::Suspect(1)),
            b'r' => Answer::Yes(Standing::Refilling(1)),
            b'b' => Answer::Bad,
            _ => Answer::Silent,
        })
    }

    #[test]
    fn a_majority_of_current_members_suffices() {
        assert!(["c", "cc-", "ccc--", "cccc--", "cccc---"].into_iter().all(enough));
        assert!(!["c--", "cc---", "ccc---", "ccc----"].into_iter().any(enough));
    }

    #[test]
    fn suspects_need_five_of_five_or_six_and_six_of_seven() {
        assert!(["s", "sss", "sssss", "sssss-", "ssssss-"].into_iter().all(enough));
        assert!(!["ss-", "ssss-", "ssss--", "sssss--"].into_iter().any(enough));
    }

    #[test]
    fn current_members_earn_no_discount_beside_suspects() {
        assert!(!["cs-", "ccss-", "cccs--", "cccss--"].into_iter().any(enough));
    }

    #[test]
    fn lost_and_empty_voters_are_the_bad_disks_and_not_silent() {
        assert!(["ssssb", "sssbb", "sssrr", "sssrb", "ssb"].into_iter().all(enough));
        assert!(!["sssb-", "ssrrr", "ccrrb", "ssbbb", "srr"].into_iter().any(enough));
    }

    #[test]
    fn one_resumed_member_completes_a_bare_majority_but_two_or_a_clean_one_do_not() {
        assert!(["ccR--", "cccR---"].into_iter().all(enough));
        assert!(!["cRR--", "ccC--", "CCC--", "ccRR---"].into_iter().any(enough));
    }

    #[test]
    fn members_that_stopped_cleanly_need_a_majority_and_one_more_that_is_no_suspect() {
        assert!(["CCCC-", "ccCR-", "CCCCC-", "CCCCC--"].into_iter().all(enough));
        assert!(!["CCCs-", "ccCs-", "CCCC--", "CCCCs--"].into_iter().any(enough));
    }

    #[test]
    fn each_half_of_a_joint_configuration_must_suffice() {
        let mut joint = Membership::founding(&[1, 2, 3].map(NodeId));
        joint.outgoing = [4, 5, 6].map(NodeId).into();
        let with = |yes: &[u32]| {
            suffices(&joint, |id| {
                if yes.contains(&id.0) {
                    Answer::Yes(Standing::Current(Incarnation::default()))
                } else {
                    Answer::Silent
                }
            })
        };
        assert!(with(&[1, 2, 4, 5]));
        assert!(!with(&[1, 2, 3, 4]) && !with(&[1, 4, 5, 6]));
    }
}
