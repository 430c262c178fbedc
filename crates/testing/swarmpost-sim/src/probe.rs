//! Single requests to a chosen member, through a real guard and middle, with no retries.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use swarmpost_base::{Extras, NodeId, SigningKey};
use swarmpost_map::Duty;
use swarmpost_onion::{Hop, Path, ReadError, ReplyReader};
use swarmpost_service::LinkEvent;
use swarmpost_wire::custody::STUB;
use swarmpost_wire::link::{Breakage, Down, Hello, LinkId, StreamId, duty_of};
use swarmpost_wire::mail::{Fetch, Item, ItemKind, NotSaved, Op, Refusal, Reply, Request};

use crate::ledger::{Reading, Verdict};
use crate::links::{Arrival, Owner};
use crate::{World, copies::Witness};

/// How long [`World::finish`] waits.
const REPLY_WAIT: Duration = Duration::from_secs(10);

/// One request and its replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exchange(usize);

pub(crate) struct Probe {
    request: Request,
    /// Until the stream ends.
    open: Option<(LinkId, ReplyReader)>,
    replies: Vec<Reply>,
    /// Of the last reply.
    extras: Extras,
    /// How much had been seen to expire when the request was made.
    expired_through: u64,
}

impl World {
    /// Sends one request to `member`, signed by `owner` if given. No time passes.
    pub fn ask(&mut self, member: NodeId, request: Request, owner: Option<&SigningKey>) -> Exchange {
        let extras = matches!(request.op, Op::Send(_) | Op::Probe(_)).then(crate::stubs::asking_for_a_stub);
        self.ask_with(member, request, &extras.unwrap_or_default(), owner)
    }

    /// The same with chosen extras.
    pub fn ask_with(
        &mut self,
        member: NodeId,
        request: Request,
        extras: &Extras,
        owner: Option<&SigningKey>,
    ) -> Exchange {
        let (exchange, mailbox, now) = (Exchange(self.probes.len()), request.mailbox, self.time());
        let duty = duty_of(&request.op);
        let open = self.choose_path(duty, member).map(|(guard, path)| {
            let sealed =
                swarmpost_onion::seal_with(&request, extras, owner, &[path], false, &mut self.random);
            let (onion, reader) = sealed.expect("the request fits in an onion");
            let pass = self.pass();
            let link = self.open_link(
                Owner::Probe(exchange),
                guard,
                Hello { pass, duty, map_version: None, is_returning: false },
            );
            self.send_up(link, LinkEvent::Onion(StreamId(0), onion));
            (link, reader)
        });
        let account = self.ledger.account(mailbox);
        match &request.op {
            Op::Send(items) if open.is_some() => {
                for (item, pieces) in heads(items) {
                    self.ledger.attempt(mailbox, item.id, pieces, Some(digest(&item.body)), now);
                }
            }
            // Any other cursor must be refused, so it excuses no loss.
            Op::Drop { through, cursor } if account.cursor(cursor.number) == *cursor => {
                account.dropped_through = account.dropped_through.max(*through);
            }
            _ => {}
        }
        let expired_through = self.ledger.account(mailbox).expired_through;
        self.probes.push(Probe {
            request,
            open,
            replies: Vec::new(),
            extras: Extras::default(),
            expired_through,
        });
        exchange
    }

    /// The replies so far.
    pub fn replies(&self, exchange: Exchange) -> &[Reply] {
        &self.probes[exchange.0].replies
    }

    /// The extras of the last reply.
    pub fn extras(&self, exchange: Exchange) -> &Extras {
        &self.probes[exchange.0].extras
    }

    /// Whether the stream has ended, cleanly or not.
    pub fn has_ended(&self, exchange: Exchange) -> bool {
        self.probes[exchange.0].open.is_none()
    }

    /// Runs until the stream ends, or for ten seconds, and returns its replies.
    pub fn finish(&mut self, exchange: Exchange) -> Vec<Reply> {
        self.run_until(REPLY_WAIT, |world| world.has_ended(exchange));
        self.abandon(exchange);
        self.replies(exchange).to_vec()
    }

    /// Hangs up. The request still arrives, but no more replies do: this is how to lose an acknowledgment.
    pub fn abandon(&mut self, exchange: Exchange) {
        if let Some((link, _)) = self.probes[exchange.0].open.take() {
            self.send_up(link, LinkEvent::Closed);
        }
    }

    fn choose_path(&mut self, duty: Duty, member: NodeId) -> Option<(NodeId, Path)> {
        let network = self.network.clone();
        let [guards, middles] = [duty, Duty::Middle].map(|duty| {
            let relays = network.map.relays_with(duty).map(|(relay, _)| relay);
            relays.filter(|relay| self.is_awake(*relay)).collect::<Vec<_>>()
        });
        let guard = self.pick(&guards)?;
        let middle = Hop::from_map(&network.map, self.pick(&middles)?)?;
        Some((guard, Path { middle, member: Hop::from_map(&network.map, member)? }))
    }

    pub(crate) fn reach_probe(&mut self, exchange: Exchange, arrival: Arrival, witness: Option<Witness>) {
        let Some((_, reader)) = &mut self.probes[exchange.0].open else { return };
        match arrival {
            Arrival::Notice(_) | Arrival::Delivered(_) | Arrival::Echo => return,
            // A busy guard says how long to wait.
            Arrival::Down(_, Down::Taken { .. } | Down::Delayed) => return,
            Arrival::Down(_, Down::Spare) => {
                self.fail("a guard used a spare route that it was not given".into())
            }
            Arrival::Down(_, Down::Reply { route, sealed, last }) => {
                match (reader.read(route, &sealed), witness) {
                    (Ok(replies), Some(witness)) => {
                        self.probes[exchange.0].extras = reader.extras().clone();
                        for reply in replies {
                            let verdict = self.judge(exchange, &reply, &witness);
                            self.check(verdict);
                            self.probes[exchange.0].replies.push(reply);
                        }
                        if !last {
                            return;
                        }
                    }
                    (Ok(_), None) if reader.is_queued() => return,
                    (Ok(_), None) => self.fail("a reply came from no member".into()),
                    (Err(ReadError::Damaged), _) => self.fail("a reply was damaged on the way".into()),
                    (Err(ReadError::Middle(_)), _) => {}
                }
            }
            Arrival::Down(_, Down::Broken(Breakage::NoRoute | Breakage::Busy { .. })) => {
                let verdict = self.refuse_from(exchange, 0);
                self.check(verdict);
            }
            Arrival::Down(_, Down::Broken(Breakage::Lost)) | Arrival::Closed => {}
        }
        self.abandon(exchange);
    }

    fn judge(&mut self, exchange: Exchange, reply: &Reply, witness: &Witness) -> Verdict {
        let probe = &self.probes[exchange.0];
        let mailbox = probe.request.mailbox;
        match (&probe.request.op, reply) {
            (Op::Send(items), Reply::Sent { saved, rest }) => {
                let saved = usize::from(*saved);
                if saved > items.len() || rest.is_none() != (saved == items.len()) {
                    return Err(format!("{reply:?} does not account for {} items", items.len()));
                }
                for (item, _) in heads(&items[..saved]) {
                    self.ledger.saved(mailbox, item.id, witness)?;
                    self.ledger.stubs.extend(probe.extras.get(STUB).map(|stub| ((mailbox, item.id), stub)));
                    self.ledger.renewed(mailbox, item.id, probe.expired_through, witness.time);
                }
                if matches!(rest, Some(NotSaved::Refused(_))) {
                    self.refuse_from(exchange, saved)
                } else {
                    Ok(())
                }
            }
            (Op::Probe(items), Reply::Probed(found)) => {
                let mut saved =
                    items.iter().zip(found).filter(|(item, found)| **found && item.part.is_none());
                saved.try_for_each(|(item, _)| self.ledger.saved(mailbox, item.id, witness))
            }
            (_, Reply::Page(page)) if witness.is_from_before_loss(&mailbox, page.end) => Ok(()),
            (Op::Fetch(fetch), Reply::Page(page)) => {
                let cursor = probe.replies.last().and_then(next_of).unwrap_or(fetch.cursor.number);
                if page.after != cursor {
                    return Err(format!("ordered: a page after {} answered cursor {cursor}", page.after));
                }
                self.ledger.account(mailbox).note_mark(page.loss)?;
                if !page.items.is_empty() {
                    self.ledger.account(mailbox).hand_out(page.cursor())?;
                }
                let messages: Vec<_> =
                    page.items.iter().map(|item| (item.id, Some(digest(&item.body)))).collect();
                let (after, expired, end) = (page.after, page.gone(), page.end);
                self.ledger
                    .page(mailbox, &Reading { after, expired, messages: &messages, end, time: witness.time })
            }
            (
                Op::Fetch(Fetch { cursor, .. }) | Op::Drop { cursor, .. },
                Reply::Declined(Refusal::Diverged),
            ) if self.ledger.mailboxes[&mailbox].cursor(cursor.number) == *cursor => {
                Err(format!("ordered: cursor {} was handed out, and is now said to diverge", cursor.number))
            }
            (_, Reply::Part { id, index, body: None }) => {
                self.ledger.part_missing(mailbox, *id, *index, witness.time)
            }
            (_, Reply::Declined(_)) => self.refuse_from(exchange, 0),
            _ => Ok(()),
        }
    }

    fn refuse_from(&mut self, exchange: Exchange, first: usize) -> Verdict {
        let Request { mailbox, op: Op::Send(items) } = &self.probes[exchange.0].request else {
            return Ok(());
        };
        heads(&items[first..]).try_for_each(|(item, _)| self.ledger.refused(*mailbox, item.id))
    }
}

/// The cursor number after a page.
pub(crate) fn next_of(reply: &Reply) -> Option<u64> {
    if let Reply::Page(page) = reply { Some(page.next()) } else { None }
}

/// Each head, with the number of items that make up its message.
fn heads(items: &[Item]) -> impl Iterator<Item = (&Item, usize)> {
    items.iter().filter_map(|item| match item.kind {
        ItemKind::Head { parts } | ItemKind::LabelledHead { parts } => Some((item, usize::from(parts) + 1)),
        ItemKind::Part { .. } => None,
    })
}

fn digest(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    bytes.hash(&mut hasher);
    hasher.finish()
}
