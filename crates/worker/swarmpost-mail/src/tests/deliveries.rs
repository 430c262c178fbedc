//! A message is apart from its deliveries.

use swarmpost_envelope::Packed;

use super::*;

impl Device {
    /// Has the swarm answer what the outbox asks of the peer's mailbox.
    pub(super) fn answer(&self, find: impl Fn(MessageId) -> Option<Found>) {
        self.with(|tx| {
            let questions = tx.outgoing().questions(&peer().mailbox())?;
            questions
                .iter()
                .try_for_each(|question| tx.outgoing().take_answer(question, find(question.item.id)))
        });
    }

    fn send(&self, message: &Message, compress: bool, label: Option<&str>) -> Row {
        self.with(|tx| {
            tx.post_packed(&peer().address().0, Packed::with_compression(message, compress)?, label)
        })
    }

    /// The states of a message and of its latest delivery.
    fn states(&self, row: Row) -> [State; 2] {
        let entry = self.with(|tx| tx.entry(row));
        [entry.state.clone(), entry.latest_state().clone()]
    }
}

/// The peer's mailbox, by a swarm's rules.
#[derive(Default)]
struct Swarm {
    heads: Vec<Item>,
    parts: Vec<Item>,
    dropped: usize,
}

impl Swarm {
    fn find(&self, head: &Parcel) -> Option<Found> {
        let with =
            |ids: std::ops::RangeInclusive<_>| self.heads.iter().position(|held| ids.contains(&held.id));
        let id = head.item.id;
        let at = with(id..=id).or(with(id.under_same_label()).filter(|_| head.is_labelled))?;
        Some(Found { id: self.heads[at].id, is_dropped: at < self.dropped })
    }

    /// Takes all of a sender's outbox. Its heads are acknowledged only if the answer `arrives`.
    fn serve(&mut self, sender: &Device, arrives: bool) {
        let mailbox = peer().mailbox();
        sender.with(|tx| {
            let out = tx.outgoing();
            while let questions @ [_, ..] = &out.questions(&mailbox)?[..] {
                questions.iter().try_for_each(|question| out.take_answer(question, self.find(question)))?;
            }
            for part in out.unsaved_parts(&mailbox, 100)? {
                let part = out.part_parcel(part.place, part.index)?.unwrap();
                out.mark_saved(&part)?;
                self.parts.push(part.item);
            }
            while let Some(place) = out.ready_heads(&mailbox, 1)?.pop() {
                let head = out.head_parcel(&mailbox, place)?.unwrap();
                let found = self.find(&head);
                self.heads.extend(found.is_none().then(|| head.item.clone()));
                match found {
                    _ if !arrives => return out.doubt(head.row),
                    Some(other) if other.id != head.item.id => out.mark_taken(&head, other.id)?,
                    _ => out.mark_saved(&head)?,
                }
            }
            Ok(())
        });
    }

    fn drop_all(&mut self) {
        self.dropped = self.heads.len();
        self.parts.clear();
    }

    fn show(&self, reader: &Device) {
        let after = reader.cursor() as usize;
        let (dropped, items) =
            (self.dropped.saturating_sub(after) as u64, self.heads[after.max(self.dropped)..].to_vec());
        let page = Page {
            after: after as u64,
            dropped,
            items,
            end: true,
            expires_in_seconds: 60,
            ..Page::default()
        };
        reader.with(|tx| tx.incoming().take_page(&peer().mailbox(), &page));
    }

    /// Gives a reader all that it can get, and returns its messages.
    fn deliver(&self, reader: &Device) -> Vec<Message> {
        self.show(reader);
        reader.with(|tx| {
            tx.set_low_data(false)?;
            while let Some(MissingParts { row, id, parts }) = tx.downloading().oldest()? {
                let kind = ItemKind::Part { index: parts[0].0 };
                let part = self.parts.iter().find(|part| (part.id, part.kind) == (id, kind));
                tx.downloading().store_part(row, parts[0].0, part.map(|part| &part.body[..]), false)?;
            }
            let content = |row| Ok(Message { label: None, ..tx.content(row)? });
            tx.db.messages().rows()?.into_iter().map(content).collect()
        })
    }
}

/// A device of the peer's that fetches no file unasked.
fn reader() -> Device {
    let store = Store::in_memory(peer(), &TestNetwork::new(4, 1, 5, 1).invite, &mut Random::seed_from_u64(2));
    let reader = Device { store: store.unwrap(), ..Device::new() };
    reader.with(|tx| tx.set_low_data(true));
    reader
}

fn survey() -> Message {
    Message::file("survey.csv", data_encoding::HEXLOWER.encode(&swarmpost_base::testing::noise(1, 20_000)))
}

fn notice_drop(reader: &Device) {
    reader.with(|tx| tx.incoming().take_look(&peer().mailbox(), &Page { dropped: 1, ..Page::default() }));
}

#[test]
fn a_saved_message_stays_so_whatever_becomes_of_a_resend() {
    let (device, text) = (Device::new(), Message::text("first"));
    let row = device.send(&text, true, Some("x"));
    device.save_all();
    device.send(&text, true, Some("x"));
    assert_eq!(device.states(row), [State::Saved, State::Unknown]);
    device.with(|tx| tx.cancel(row));
    assert_eq!(device.states(row), [State::Saved, State::Abandoned]);

    let (mut swarm, other) = (Swarm::default(), Device::new());
    other.send(&Message::text("second"), true, Some("x"));
    swarm.serve(&other, true);
    device.with(|tx| tx.resend(row));
    swarm.serve(&device, true);
    assert_eq!(device.states(row), [State::Saved, State::Failed]);
    assert_eq!(device.with(|tx| tx.summary()).failed, 0);
}

#[test]
fn a_dropped_file_comes_once_whoever_resends_it_and_however_it_is_packed() {
    for case in 0..16 {
        let [is_labelled, is_other_device, compress, is_noticed] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let (mut swarm, first, other, reader) = (Swarm::default(), Device::new(), Device::new(), reader());
        let row = first.send(&survey(), true, is_labelled.then_some("x"));
        let printed = first.with(|tx| tx.line(tx.entry(row)?)).id;
        swarm.serve(&first, true);
        swarm.show(&reader);
        let sender = if is_other_device { &other } else { &first };
        for drops in [true, true, false] {
            if drops {
                swarm.drop_all();
            }
            sender.send(&survey(), compress, Some(&printed));
            swarm.serve(sender, true);
        }
        assert_eq!(swarm.heads.len(), 3, "case {case}: only a drop makes room for another copy");
        if is_noticed {
            notice_drop(&reader);
        }
        assert!(swarm.deliver(&reader) == [survey()], "case {case}");
        let newcomer = self::reader();
        assert!(swarm.deliver(&newcomer) == [survey()], "case {case}");
        for device in [reader, newcomer] {
            assert_eq!(device.with(|tx| tx.line(tx.entry(Row(1))?)).id, printed);
        }
    }
}

#[test]
fn a_retry_undoes_no_drop_but_a_resend_does_though_the_first_try_is_unknown() {
    for is_resent in [false, true] {
        let (mut swarm, sender) = (Swarm::default(), Device::new());
        let row = sender.send(&survey(), true, Some("x"));
        swarm.serve(&sender, false);
        swarm.drop_all();
        if is_resent {
            sender.send(&survey(), true, Some("x"));
        }
        swarm.serve(&sender, true);
        assert_eq!(sender.states(row), [State::Saved, State::Saved]);
        assert_eq!(swarm.deliver(&reader()).len(), usize::from(is_resent));
    }
}

#[test]
fn a_blocked_sender_does_not_bring_a_lost_file_back() {
    let (mut swarm, sender, reader) = (Swarm::default(), Device::new(), reader());
    let row = sender.send(&survey(), true, None);
    swarm.serve(&sender, true);
    swarm.show(&reader);
    swarm.drop_all();
    notice_drop(&reader);
    reader.with(|tx| tx.set_blocked(&sender.store.identity().address(), true));
    sender.with(|tx| tx.resend(row));
    swarm.serve(&sender, true);
    swarm.show(&reader);
    assert_eq!(reader.state(Row(1)), State::Lost);
}

#[test]
fn under_an_id_of_the_first_release_the_same_file_is_hidden_and_another_is_shown() {
    for (again, count) in [(survey(), 1), (photo(), 2)] {
        let (sender, to) = (Device::new(), Destination::Person(peer().address()));
        let identity = sender.store.identity();
        let released = identity.message_id(&peer().address().0, "x");
        let mut parts =
            swarmpost_envelope::seal(identity, &to, released, Stamp::default(), &survey().with_label("x"))
                .unwrap();
        let mut swarm = Swarm { heads: Vec::from_iter(parts.pop()), parts, dropped: 0 };
        let row = sender.send(&again, true, Some("x"));
        swarm.serve(&sender, true);
        assert_eq!(sender.state(row), State::Saved);
        assert!(swarm.deliver(&reader()) == [survey(), photo()][..count]);
    }
}

#[test]
fn a_reference_finds_its_message_on_both_sides() {
    let (mut swarm, sender, reader) = (Swarm::default(), Device::new(), reader());
    let row = sender.send(&Message::text("a"), true, None);
    swarm.serve(&sender, true);
    swarm.show(&reader);
    let message = sender.with(|tx| tx.entry(row)).reference();
    assert_eq!(sender.with(|tx| tx.row_of(&peer().address().0, message)), Some(row));
    let find = |named| reader.with(|tx| tx.row_of(&message.author.0, named));
    assert_eq!([message, MessageRef { author: peer().address(), ..message }].map(find), [Some(Row(1)), None]);
}
