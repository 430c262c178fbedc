//! Finding messages by their words. The index only narrows down which are opened, and each hit is checked against
//! the message itself.

mod excerpt;
pub(crate) mod folding;

use std::collections::{BTreeMap, btree_map::Entry};

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_store::{Body, Grams, Listed, Phase, Segment};

use self::{excerpt::excerpt, folding::fold};
use crate::features::revisions::Stands;
use crate::social::{InputError, Line};
use crate::{Error, Result, Row, Tx};

const WORDS_BYTES_MAX: usize = 1000;
/// One step reads about this much, so that mail keeps moving during a long search.
const STEP_BYTES: usize = 6 << 20;
/// Nor does it leave many more segments than this to be indexed.
const STEP_SEGMENTS: usize = 16;
/// What opening a message counts for, besides its text.
const OPENING_BYTES: usize = 256;
/// About what a segment's index takes in the store and its log.
const SEGMENT_BYTES: u64 = 1 << 20;
/// What clings to a word that is quoted, or pasted from a sentence.
const PUNCTUATION: &str = "\"'“”„«»「」(),.;:!?¿¡،؛؟。、।";

/// A message that has every word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hit {
    /// The message.
    #[serde(flatten)]
    pub line: Line,
    /// Its conversation's key, in hexadecimal.
    pub conversation: String,
    /// Some text before one of the words, that word as it was written, and some after.
    pub excerpt: [String; 3],
}

/// One step of a search.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hits {
    /// The latest in the order of display comes first.
    pub hits: Vec<Hit>,
    /// The row before which nothing has been searched yet, unless the search is over.
    pub next: Option<Row>,
    /// What had to be read whole, and is worth [`Tx::index`].
    #[serde(skip)]
    pub unindexed: Vec<Segment>,
}

impl Tx<'_> {
    /// At most `limit` messages `before` a row whose text or file's name has all of `words`, even inside longer ones.
    /// It leaves out what blocked people wrote, and words that have been corrected or withdrawn. It may stop early: see [`Hits::next`].
    pub fn search(&self, words: &str, before: Option<Row>, limit: u32) -> Result<Hits> {
        let words = parse(words)?;
        let (index, grams) = (self.db.search_index(), Grams::of(&words));
        let growing = Segment::of(self.db.messages().next_row()?);
        let (mut found, mut candidates, mut bytes) = (Hits::default(), BTreeMap::new(), 0);
        let (mut last, mut unread) = (before, None);
        let is_cut = index.walk_back(before, |row| {
            let segment = Segment::of(row);
            if found.hits.len() >= limit as usize
                || bytes >= STEP_BYTES
                || found.unindexed.len() > STEP_SEGMENTS
            {
                unread = Some(segment);
                return Ok(false);
            }
            last = Some(row);
            let rows = match candidates.entry(segment) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    let rows = index.candidates(segment, &grams)?;
                    found.unindexed.extend((rows.is_none() && segment < growing).then_some(segment));
                    new.insert(rows)
                }
            };
            if rows.as_ref().is_none_or(|rows| rows.binary_search(&row).is_ok()) {
                let listed = self.listed(row)?;
                let text = self.folded_text(&listed)?;
                bytes += OPENING_BYTES + text.len();
                if words.iter().all(|word| text.contains(word.as_str()))
                    && !self.is_left_out(&listed, &words)?
                {
                    let (line, conversation) =
                        (self.line(self.entry(row)?)?, HEXLOWER.encode(&listed.conversation.0));
                    found.hits.push(Hit { excerpt: excerpt(&line.text, &words), conversation, line });
                }
            }
            Ok::<_, Error>(true)
        })?;
        // A search that ends after a few of a segment's messages is quicker than indexing them all.
        found.unindexed.retain(|segment| Some(*segment) != unread);
        Ok(Hits { next: is_cut.then(|| last.unwrap_or(Row(i64::MAX))), ..found })
    }

    /// Spares later searches from reading these segments, until one of their messages changes.
    pub fn index(&self, segments: &[Segment]) -> Result<()> {
        self.check_room(SEGMENT_BYTES * segments.len() as u64)?;
        for segment in segments {
            let mut indexing = self.db.search_index().begin(*segment);
            for row in segment.rows().map(Row) {
                if let Some(listed) = self.db.messages().get(row)? {
                    indexing.add(row, &self.folded_text(&listed)?);
                    // Its text may yet become readable with no change to its parts.
                    if has_long_text(&listed) && listed.phase != Phase::Done {
                        indexing.add_unknown(row);
                    }
                }
            }
            self.db.search_index().keep(indexing)?;
        }
        Ok(())
    }

    /// All that a message can be found by. It depends only on its record and its parts, whose changes reset the index.
    fn folded_text(&self, listed: &Listed) -> Result<String> {
        let (Body::Chat { text, file_name, .. } | Body::FileDeleted { text, file_name, .. }) =
            &listed.record.body
        else {
            return Ok(String::new());
        };
        let mut folded = if has_long_text(listed) { fold(&self.long_text(listed.row)?) } else { fold(text) };
        if let Some(name) = file_name {
            folded.extend([" ", &fold(name)]);
        }
        Ok(folded)
    }

    fn long_text(&self, row: Row) -> Result<String> {
        match self.line_as_written(&self.entry(row)?) {
            Err(Error::Incomplete | Error::Unpack) => Ok(String::new()),
            line => Ok(line?.text),
        }
    }

    /// A note to oneself is found by its sent half, and a corrected file by its name alone.
    fn is_left_out(
        &self,
        Listed { row, conversation, record, .. }: &Listed,
        words: &[String],
    ) -> Result<bool> {
        let is_gone = match (self.what_stands(conversation, record)?, &record.body) {
            (Stands::Whole, _) => false,
            // An earlier order is part of a call's record, and its line says that it no longer stands.
            _ if self.safety_calls().is_past(record)? => false,
            (
                Stands::FileOnly,
                Body::Chat { file_name: Some(name), .. } | Body::FileDeleted { file_name: Some(name), .. },
            ) => {
                let name = fold(name);
                !words.iter().all(|word| name.contains(word.as_str()))
            }
            _ => true,
        };
        Ok(self.is_hidden(*row)?
            || is_gone
            || record.to.is_none() && (self.is_blocked(&record.from)? || self.other_half(*row)?.is_some()))
    }
}

fn has_long_text(listed: &Listed) -> bool {
    matches!(listed.record.body, Body::Chat { parts: Some(parts), .. } if parts.text_bytes > 0)
}

fn parse(words: &str) -> Result<Vec<String>> {
    let bare = |word: &str| match word.trim_matches(|mark| PUNCTUATION.contains(mark)) {
        "" => word.to_owned(),
        bare => bare.to_owned(),
    };
    let words =
        (words.len() <= WORDS_BYTES_MAX).then(|| Vec::from_iter(fold(words).split_whitespace().map(bare)));
    Ok(words.filter(|words| !words.is_empty()).ok_or(InputError::SearchWords(WORDS_BYTES_MAX))?)
}
