//! The operator's changes, and the rules that refuse one.

use swarmpost_base::{NodeId, WallTime};
use swarmpost_facts::Fact;
use swarmpost_map::{History, Network, NodeRecord, NodeState, Roster};

use crate::admin::{CARDS_MAX, CHANGED_MEANWHILE, Request, Response};
use crate::fleet::Fleet;
use crate::state::Draft;
use crate::{decisions, warrant};

/// How far the operator's clock may be from the directory's, in milliseconds, when it numbers a history.
const CLOCK_ERROR_MAX: u64 = 3_600_000;
/// Why a node that the leader cannot hear is not lost yet.
pub(crate) const STILL_HEARD: &str =
    "too few of its nodes find that node silent. Stop the node, or mend its link to the directory's leader";

impl Draft {
    /// Makes the whole change, or none of it. `base` is the version that this draft follows.
    pub fn grant(&mut self, request: &Request, fleet: &Fleet, base: &Network) -> Result<Response, String> {
        self.grant_with(request, None, fleet, base)
    }

    /// As [`Draft::grant`]. The warrant is kept only if it is used, so that a refused request permits nothing later.
    pub fn grant_with(
        &mut self,
        request: &Request,
        warrant: Option<&Fact>,
        fleet: &Fleet,
        base: &Network,
    ) -> Result<Response, String> {
        let mut draft = self.clone();
        let mut response = Response::Done;
        match request {
            Request::Admit(cards) | Request::AdmitAs(_, cards) if cards.len() > CARDS_MAX => {
                return Err(format!("at most {CARDS_MAX} nodes can be admitted at once"));
            }
            Request::Admit(cards) => response = Response::Admitted(draft.admit(cards, None, fleet)?),
            Request::AdmitAs(duty, cards) => {
                response = Response::Admitted(draft.admit(cards, Some(*duty), fleet)?)
            }
            Request::Retire(nodes) => draft.retire(nodes, fleet)?,
            Request::CancelRetire(nodes) => nodes.iter().try_for_each(|&node| draft.cancel_retire(node))?,
            Request::Decide(facts) => draft.decide(facts, base.signers(), fleet)?,
            Request::Merge(facts) => draft.merge(facts, base.signers(), fleet)?,
            Request::DeclareLost(nodes) => {
                nodes.iter().try_for_each(|&node| draft.declare_lost(node, fleet))?
            }
            Request::AcceptLoss(shards) => {
                shards.iter().try_for_each(|&shard| draft.accept_loss(shard, fleet))?
            }
            Request::NewHistory(lost, history) => draft.begin_history(history, *lost, base)?,
            // The rest change nothing in the log.
            _ => {}
        }
        if (&draft.map, &draft.roster, &draft.ledger) != (&self.map, &self.roster, &self.ledger) {
            draft.changes.extend(in_words(request, &self.roster, &draft.roster));
            warrant.into_iter().try_for_each(|warrant| draft.take_warrant(warrant))?;
        }
        if let Some(what) = warrant::lacking_in_draft(&draft, base) {
            return Err(decisions::unsigned(what));
        }
        // The roster does not show that a lost node is retiring.
        if !draft
            .ledger
            .leaving
            .difference(&self.ledger.leaving)
            .all(|&it| warrant::may_retire(it, base, &draft.decided.rulings))
        {
            return Err(decisions::unsigned("the nodes"));
        }
        *self = draft;
        Ok(response)
    }

    pub fn record(&mut self, node: NodeId) -> Result<&mut NodeRecord, String> {
        self.roster.nodes.get_mut(&node).ok_or_else(|| format!("there is no node {node}"))
    }

    fn begin_history(&mut self, history: &History, lost: u64, base: &Network) -> Result<(), String> {
        let about = &mut self.map.about;
        if about.history.as_ref() == Some(history) {
            return Ok(());
        }
        if !about.operator.is_some_and(|operator| history.is_by(operator, &self.map.salt)) {
            return Err("the history is not signed by the operator's key".to_owned());
        }
        // One that started far ahead could not be followed by the next. But the last may have, if every clock was fast.
        let (now, error) = (History::start_at(self.now), History::start_at(WallTime(CLOCK_ERROR_MAX)));
        if !(now.saturating_sub(error)..=now.max(self.version).max(lost).saturating_add(error))
            .contains(&history.start)
        {
            return Err(
                "this machine's clock is over an hour from the directory's; put it right first".to_owned()
            );
        }
        if history.start < self.version || history.signers != *base.signers() {
            return Err(CHANGED_MEANWHILE.to_owned());
        }
        (self.version, about.history) = (history.start, Some(history.clone()));
        Ok(())
    }

    fn declare_lost(&mut self, node: NodeId, fleet: &Fleet) -> Result<(), String> {
        self.record(node)?;
        if fleet.is_up(node) {
            return Err(format!("{node} is running and reporting; retire it instead"));
        }
        self.call_lost(node, fleet).then_some(()).ok_or_else(|| STILL_HEARD.to_owned())
    }

    /// Returns whether `node` is lost now. That takes the word of most signers.
    pub fn call_lost(&mut self, node: NodeId, fleet: &Fleet) -> bool {
        let Some(record) = self.roster.nodes.get_mut(&node) else { return false };
        if let Some(jury) = self.jury.as_ref().filter(|_| record.state != NodeState::Lost) {
            let Some(proof) = fleet.silences.proof(node, jury) else { return false };
            self.silences.extend(proof);
        }
        record.state = NodeState::Lost;
        true
    }
}

/// The lines for `network log`, for a request that has changed `before` into `after`.
fn in_words(request: &Request, before: &Roster, after: &Roster) -> Vec<String> {
    fn all(items: &[impl ToString]) -> String {
        items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
    }
    vec![match request {
        Request::Admit(_) | Request::AdmitAs(..) => {
            let changed = after.nodes.iter().filter(|(node, record)| before.nodes.get(node) != Some(record));
            let line = |(node, record): (&NodeId, &NodeRecord)| {
                let verb = if before.nodes.contains_key(node) { "updated" } else { "admitted" };
                let (host, address) = (&after.hosts[&record.host].name, record.contact.address);
                format!("{verb} {node}: {} on {host}, {address}", record.role)
            };
            return changed.map(line).collect();
        }
        Request::Retire(nodes) => format!("began to retire {}", all(nodes)),
        Request::CancelRetire(nodes) => format!("cancelled the retirement of {}", all(nodes)),
        Request::DeclareLost(nodes) => format!("declared lost {}", all(nodes)),
        Request::AcceptLoss(shards) => format!("accepted the loss of mail in {}", all(shards)),
        Request::NewHistory(..) => "began a new history of maps".to_owned(),
        _ => return Vec::new(),
    }]
}
