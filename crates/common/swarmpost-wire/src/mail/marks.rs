//! A backlog's marks, which go ahead of its pages, and those pages without them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::MessageId;
#[cfg(doc)]
use swarmpost_base::padding::stored_len;

use super::{Item, ItemKind, Page};

/// The end of a backlog, which follows on a branch of the circuit. Its frames depend only on what the member holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// The number just before the first item.
    pub after: u64,
    /// For each frame, the [`MessageId::mark`] of each item on the pages that begin in it.
    pub frames: Vec<Vec<[u8; 6]>>,
}

impl Marks {
    /// The most items in all.
    pub const ITEMS_MAX: u16 = 4096;
}

/// A page without the marks that its reader has, so that those cost nothing in the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmarked {
    /// Without its items.
    pub(super) page: Page,
    /// The start of each ID, and for a head without parts its length in steps, if that fits. Otherwise 0.
    pub(super) items: Vec<([u8; 10], u8)>,
    /// The kind and length of each of those others.
    others: Vec<(ItemKind, usize)>,
    /// End to end.
    bodies: Bytes,
}

impl Unmarked {
    const PLAIN: ItemKind = ItemKind::Head { parts: 0 };
    /// Every [stored length](stored_len) is a multiple of this.
    const STEP_BYTES: usize = 64;

    /// Takes the marks out.
    pub fn of(page: &Page) -> Self {
        let (mut items, mut others) = (Vec::with_capacity(page.items.len()), Vec::new());
        let mut bodies = Vec::with_capacity(page.items.iter().map(|item| item.body.len()).sum());
        for Item { id, kind, body } in &page.items {
            let is_usual = *kind == Self::PLAIN && body.len() % Self::STEP_BYTES == 0;
            let steps = u8::try_from(body.len() / Self::STEP_BYTES).ok().filter(|_| is_usual).unwrap_or(0);
            items.push((*id.0.first_chunk().expect("an ID has 16 bytes"), steps));
            others.extend((steps == 0).then_some((*kind, body.len())));
            bodies.extend_from_slice(body);
        }
        let page = Page { items: Vec::new(), saved_at: Vec::new(), handed_over: Vec::new(), ..*page };
        Self { page, items, others, bodies: bodies.into() }
    }

    /// Puts them back, if `mark_of` knows each item's number.
    pub fn with_marks(&self, mark_of: impl Fn(u64) -> Option<[u8; 6]>) -> Option<Page> {
        let before = self.page.after.checked_add(self.page.gone())?;
        let (mut others, mut bodies) = (self.others.iter(), self.bodies.clone());
        let items = (1..).zip(&self.items).map(|(place, &(start, steps))| {
            let id = [&start[..], &mark_of(before.checked_add(place)?)?].concat().try_into().ok()?;
            let (kind, len) = if steps == 0 {
                *others.next()?
            } else {
                (Self::PLAIN, usize::from(steps) * Self::STEP_BYTES)
            };
            (len <= bodies.len()).then(|| Item { id: MessageId(id), kind, body: bodies.split_to(len) })
        });
        Some(Page { items: items.collect::<Option<_>>()?, ..self.page.clone() })
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::codec;
    use swarmpost_base::limits::HEAD_BYTES_MAX;

    use super::*;

    #[test]
    fn a_page_comes_back_whole_from_its_unmarked_form_unless_that_is_cut_short() {
        let shapes = [(0, 256), (3, 960), (0, 0), (0, HEAD_BYTES_MAX), (0, 100), (0, 320)];
        let items = (1..).zip(shapes).map(|(n, (parts, len))| Item {
            id: MessageId([n; 16]),
            kind: ItemKind::Head { parts },
            body: vec![n; len].into(),
        });
        let page = Page { after: 10, expired: 2, items: items.collect(), ..Page::default() };
        let mark_of = |number| Some([number as u8 - 12; 6]);
        let unmarked: Unmarked = codec::decode(&codec::encode(&Unmarked::of(&page))).unwrap();
        assert_eq!(unmarked.with_marks(mark_of), Some(page));
        let short = Unmarked { bodies: unmarked.bodies.slice(1..), ..unmarked.clone() };
        assert_eq!(short.with_marks(mark_of), None);
        assert_eq!(Unmarked { others: Vec::new(), ..unmarked }.with_marks(mark_of), None);
    }
}
