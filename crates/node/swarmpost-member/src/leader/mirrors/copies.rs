//! A leader as another shard's mirror: it lists, takes and gives back that shard's records.

use swarmpost_base::{MailboxId, NodeId, ShardId};
use swarmpost_wire::mail::Refusal;

use super::letters::{Answer, Letter, Piece, Question, Summary};
use crate::command::Command;
use crate::leader::Desk;
use crate::note::Note;

const LISTED_AT_ONCE: usize = 512;

impl Desk<'_> {
    /// The answer waits for a commit, so that no leader which has been deposed speaks for a mirror.
    pub(super) fn answer(&mut self, asker: NodeId, letter: &Letter, question: &Question) {
        let answer = self.adopt_rules().and_then(|()| {
            let answer = self.find_answer(letter.from, question);
            Ok((self.confirm_quorum()?, answer))
        });
        let mirrors = &mut self.leader.mirrors;
        match answer {
            Ok((index, answer)) => mirrors.answers.push_back((index, (asker, letter.answer(answer)))),
            Err(_) => mirrors.letters.push((asker, letter.answer(Answer::Elsewhere(None)))),
        }
    }

    fn find_answer(&mut self, home: ShardId, question: &Question) -> Answer {
        let map = &self.network.map;
        match question {
            Question::List(after) => {
                let is_wanted =
                    |mailbox: &MailboxId| Some(*mailbox) > *after && map.shard_of(mailbox) == home;
                let mut all = Vec::from_iter(self.ledger.leases().filter(|(mailbox, _)| is_wanted(mailbox)));
                all.sort_unstable_by_key(|(mailbox, _)| *mailbox);
                let mut rest =
                    all.iter().filter_map(|(name, lease)| Some((*name, Summary::of(&lease.held)?)));
                let copies = rest.by_ref().take(LISTED_AT_ONCE).collect();
                let epochs = self.custody().map(|custody| custody.epochs.clone()).unwrap_or_default();
                let history = super::history_with_proofs(self.age().history, &epochs);
                Answer::Listed { history, copies, is_all: rest.next().is_none() }
            }
            Question::Give(transfer) => {
                transfer.piece(self.ledger.held(&transfer.mailbox)).map_or(Answer::Refused, Answer::Given)
            }
            Question::Take(piece) => {
                let mailbox = &piece.transfer.mailbox;
                // A swarm that was given up may still be running.
                let is_old =
                    Note::of(self.held(mailbox)).is_some_and(|own| own.order > piece.summary.note.order);
                if is_old || map.shard_of(mailbox) != home {
                    Answer::Refused
                } else {
                    self.take_piece(piece, false)
                }
            }
        }
    }

    /// Logs a piece of a record that another shard has. If it `must_descend`, it replaces only an ancestor.
    pub(super) fn take_piece(&mut self, piece: &Piece, must_descend: bool) -> Answer {
        let Piece { transfer, put, summary } = piece;
        let (mailbox, is_whole) = (transfer.mailbox, transfer.since == 0);
        let mut next = self.held(&mailbox).clone();
        let note = put.last.then(|| summary.note.encode());
        if !put.is_valid() || next.apply_copy(put, is_whole).is_err() {
            return Answer::Mismatch;
        }
        if let Some(note) = &note {
            if next.lacking().0 & !summary.lacking.0 != 0 {
                return Answer::Mismatch;
            }
            if must_descend && !next.follows(self.held(&mailbox)) {
                return Answer::Refused;
            }
            next.set_note(note.clone());
        }
        let put = Box::new(put.clone());
        let copy = |at, reserved| Command::Copy { mailbox, at, reserved, put, is_whole, note };
        match self.propose_record(&mailbox, next, copy) {
            Ok(()) => Answer::Taken,
            Err(Refusal::RecordFull | Refusal::DiskFull) => Answer::Refused,
            Err(_) => Answer::Elsewhere(None),
        }
    }
}
