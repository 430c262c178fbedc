//! The mail that a read has brought. It is taken whenever its file is opened, but only a read that goes on from the
//! cursor moves that.

use std::collections::BTreeMap;

use swarmpost_base::{Extras, MailboxId, WallTime};
use swarmpost_wire::courier::READ_AT;
use swarmpost_wire::custody::FIRST_NEW;
use swarmpost_wire::mail::{Page, Refusal, Reply};

use super::answers::GROWTH;
use super::{Answer, Courier, Errand, State, Unseal};
use crate::Result;
use crate::letters::incoming::Source;

impl Courier<'_> {
    /// Takes a read's pages and parts. Returns whether they reached the mailbox's end, if they have moved its cursor.
    pub(super) fn take_mailbox(
        self,
        errand: &Errand,
        answer: &Answer,
        unseal: Unseal,
        packed_at: WallTime,
        state: &mut State,
    ) -> Result<Option<bool>> {
        let (tx, incoming) = (self.0, self.0.incoming().by(Source::Carried));
        let Some((ref mailbox, asked)) = errand.read() else { return Ok(None) };
        let Some(stored) = tx.db.mailboxes().find(mailbox)? else { return Ok(None) };
        let followed = self.followed(mailbox)?;
        if followed.is_some() && answer.replies.contains(&Reply::Declined(Refusal::NotOwner)) {
            incoming.fetch_refused(mailbox)?;
        }
        let chunks = Vec::from_iter(answer.replies.iter().filter_map(|it| match it {
            Reply::Collected(chunk) => Some(chunk.clone()),
            _ => None,
        }));
        let (former_reader, former_keys) = self.former_keys(errand, &stored.keys, &answer.records())?.unzip();
        let former_keys = former_keys.unwrap_or_default();
        let mut replies = followed.map(|it| unseal(&it.key, &chunks)).unwrap_or_default();
        // It may be of another history, so all of its pages move the cursor or none.
        let is_current = !replies.is_empty() && reaches(&replies, stored.cursor.number);
        if let Some(key) = former_reader.filter(|_| replies.is_empty()) {
            replies = unseal(&key, &chunks);
        }
        let (mut is_end, mut date, mut bytes) = (None, None, 0);
        for (reply, extras) in &replies {
            match reply {
                Reply::Page(page) => {
                    let read_at = extras.get(READ_AT);
                    let page = &aged(page, tx.wall() - read_at.unwrap_or_default().max(packed_at));
                    if !is_current {
                        incoming.take_aside(mailbox, page, &former_keys)?;
                        continue;
                    }
                    incoming.note_fork(mailbox, extras.get(FIRST_NEW))?;
                    if incoming.take_page_with(mailbox, page, &former_keys)?.is_none() {
                        return Ok(None);
                    }
                    date = date.max(if page.end { read_at } else { page.saved_at.last().copied() });
                    is_end = Some(page.end);
                    bytes += page.items.iter().map(|item| item.body.len() as u64).sum::<u64>();
                }
                Reply::Declined(Refusal::Diverged) if is_current && asked.number > 0 => {
                    incoming.diverged(mailbox, asked)?
                }
                _ => {}
            }
        }
        self.take_parts(mailbox, &replies, is_current)?;
        // Only now, since word of a sign-out casts doubt on all that has come with it.
        date.map_or(Ok(()), |date| incoming.note_collected(mailbox, date, packed_at))?;
        if let Some(is_end) = is_end {
            let (mut pressing, mut others) = (0, 0);
            for file in tx.downloading().wanted()?.into_iter().filter(|file| file.mailbox == *mailbox) {
                *(if self.is_pressing(&file)? { &mut pressing } else { &mut others }) += file.bytes_left;
            }
            // Text comes before the other files, so those count for little.
            let files = pressing + others.min(bytes.max(1 << 16));
            state.bytes.insert(*mailbox, if is_end { bytes + files } else { bytes * GROWTH });
        }
        Ok(is_end)
    }

    fn take_parts(self, mailbox: &MailboxId, replies: &[(Reply, Extras)], is_current: bool) -> Result<()> {
        let (downloading, mut files) = (self.0.downloading(), BTreeMap::<_, BTreeMap<_, _>>::new());
        let mut order = Vec::new();
        for (reply, _) in replies {
            // An old word that a part is gone may be from before its sender sent it again.
            if let Reply::Part { id, index, body } = reply
                && (body.is_some() || is_current)
            {
                order.extend((!files.contains_key(id)).then_some(*id));
                files.entry(*id).or_default().insert(*index, body.as_deref());
            }
        }
        for id in order {
            self.0.revive_file(mailbox, id, files[&id].values().flatten().count())?;
            for file in downloading.wanted()?.into_iter().filter(|file| file.mailbox == *mailbox) {
                if downloading.item(file.row)? == Some(id) {
                    let mut parts = files[&id].iter();
                    parts.try_for_each(|(index, body)| {
                        downloading.store_part(file.row, *index, *body, false)
                    })?;
                }
            }
        }
        Ok(())
    }
}

/// Whether a read's pages, if it has any, neither begin after a cursor nor end before it.
fn reaches(replies: &[(Reply, Extras)], cursor: u64) -> bool {
    let mut pages =
        replies.iter().filter_map(|(it, _)| if let Reply::Page(page) = it { Some(page) } else { None });
    let Some(first) = pages.next() else { return true };
    (first.after..=pages.next_back().unwrap_or(first).next()).contains(&cursor)
}

/// A page as its member would give it after so long on the road.
fn aged(page: &Page, time: std::time::Duration) -> Page {
    let seconds = if page.items.is_empty() { 0 } else { time.as_secs().try_into().unwrap_or(u32::MAX) };
    Page {
        age_seconds: page.age_seconds.saturating_add(seconds),
        expires_in_seconds: page.expires_in_seconds.saturating_sub(seconds),
        ..page.clone()
    }
}
