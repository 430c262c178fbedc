//! An index that says which messages may hold a word. See `journal/decisions/device/search.md`.
//!
//! For each segment of rows it lists the messages that have each run of one to four characters, so it needs no notion
//! of where a script's words end. It is only a cache: triggers drop a segment whose messages change.

use std::ops::Range;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec;
use swarmpost_base::crypto::{Cipher, Nonce};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Result, Row, Transaction};

/// The triggers have this number too.
const ROW_BITS: u32 = 11;
const ROWS: usize = 1 << ROW_BITS;
/// A gram's hash fills the rest of 32 bits. These of its bits choose a slice, which is what a search reads.
const SLICE_BITS: u32 = 7;
const NAME_BITS: u32 = u32::BITS - ROW_BITS - SLICE_BITS;
const GRAM_CHARACTERS: usize = 4;
/// More would cost more to look up than they rule out.
const GRAMS_ASKED_MAX: usize = 12;
/// Bounds the memory that indexing takes, whatever was sent.
const POSTINGS_MAX: usize = 8 << 20;

/// One bit for each row of a segment.
type Bitmap = [u8; ROWS / 8];

/// A run of rows that are indexed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment(i64);

impl Segment {
    /// The one that a row is in.
    pub fn of(row: Row) -> Self {
        Self(row.0 >> ROW_BITS)
    }

    /// Its rows, whether or not they are in use.
    pub fn rows(self) -> Range<i64> {
        self.0 << ROW_BITS..(self.0 + 1) << ROW_BITS
    }

    fn slice(self, slice: u32) -> i64 {
        self.0 << SLICE_BITS | i64::from(slice)
    }
}

/// The sealed column of `search_segments`.
#[derive(Serialize, Deserialize)]
struct Header {
    key: [u8; 32],
    /// Secret, so that a slice's size says nothing of any one gram.
    seed: u64,
    /// The messages that may hold any word.
    unlisted: Vec<u16>,
}

impl Header {
    fn hash(&self, gram: &str) -> u32 {
        xxh3_64_with_seed(gram.as_bytes(), self.seed) as u32 >> ROW_BITS
    }
}

/// A segment's index, while it is being made.
pub struct Indexing {
    segment: Segment,
    header: Header,
    /// A gram's hash, and then the place of a message that has it.
    postings: Vec<u32>,
}

impl Indexing {
    /// Makes one of the segment's messages a candidate for every word.
    pub fn add_unknown(&mut self, row: Row) {
        self.header.unlisted.push((row.0 - self.segment.rows().start) as u16);
    }

    /// Lists the text of one of the segment's messages.
    pub fn add(&mut self, row: Row, text: &str) {
        let place = (row.0 - self.segment.rows().start) as u16;
        if self.postings.len() + GRAM_CHARACTERS * text.chars().count() > POSTINGS_MAX {
            return self.add_unknown(row);
        }
        for word in text.split_whitespace() {
            for rest in word.char_indices().map(|(start, _)| &word[start..]) {
                for (at, last) in rest.char_indices().take(GRAM_CHARACTERS) {
                    let hash = self.header.hash(&rest[..at + last.len_utf8()]);
                    self.postings.push(hash << ROW_BITS | u32::from(place));
                }
            }
        }
    }
}

/// What to look up for some words.
pub struct Grams<'a>(Vec<&'a str>);

impl<'a> Grams<'a> {
    /// Takes turns among the words, and within one begins with the grams that overlap least.
    pub fn of(words: &'a [String]) -> Self {
        let mut ranked = std::collections::BTreeMap::new();
        for (which, word) in words.iter().enumerate() {
            let edges = Vec::from_iter(word.char_indices().map(|(at, _)| at).chain([word.len()]));
            let length = GRAM_CHARACTERS.min(edges.len() - 1);
            for (at, gram) in edges.windows(length + 1).enumerate() {
                let overlaps = at % GRAM_CHARACTERS != 0 && gram[length] != word.len();
                ranked.insert((overlaps, at, which), &word[gram[0]..gram[length]]);
            }
        }
        Self(ranked.into_values().take(GRAMS_ASKED_MAX).collect())
    }
}

/// See [`Transaction::search_index`].
pub struct SearchIndex<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// Which messages may hold a word.
    pub fn search_index(&self) -> SearchIndex<'_> {
        SearchIndex(self)
    }
}

impl SearchIndex<'_> {
    /// Gives `visit` the rows that are shown before one, latest first, until it says to stop. Returns whether it did.
    ///
    /// A row that is not in use stands just after the last one before it that is.
    pub fn walk_back<E: From<Error>>(
        &self,
        before: Option<Row>,
        mut visit: impl FnMut(Row) -> Result<bool, E>,
    ) -> Result<bool, E> {
        let sql = "SELECT display + (row != ?1) FROM messages WHERE row <= ?1 ORDER BY row DESC LIMIT 1";
        let display = before.map_or(Ok(vec![i64::MAX]), |row| self.0.column(sql, [row]))?.pop();
        let mut place = (display.unwrap_or(i64::MIN), before.unwrap_or(Row(0)));
        let sql = "SELECT display, row FROM messages INDEXED BY messages_by_display
                   WHERE (display, row) < (?, ?) ORDER BY display DESC, row DESC LIMIT 1024";
        loop {
            let places: Vec<(i64, Row)> = self.0.rows(sql, place, |found| Ok(found.try_into()?))?;
            let Some(last) = places.last() else { return Ok(false) };
            place = *last;
            for (_, row) in places {
                if !visit(row)? {
                    return Ok(true);
                }
            }
        }
    }

    /// The rows that may have all of `grams`, in order. `None` if the segment's index is missing or damaged.
    pub fn candidates(&self, segment: Segment, grams: &Grams) -> Result<Option<Vec<Row>>> {
        let sql = "SELECT sealed FROM search_segments WHERE segment = ?";
        let header: Header = match self.0.unseal_first(sql, [segment.0]) {
            Ok(Some(header)) => header,
            Ok(None) | Err(Error::Damaged(_)) => return Ok(None),
            Err(error) => return Err(error),
        };
        let (cipher, mut left): (_, Bitmap) = (Cipher::aes_256_gcm_siv(&header.key), [u8::MAX; _]);
        for hash in grams.0.iter().map(|gram| header.hash(gram)) {
            let sql = "SELECT body FROM search_slices WHERE slice = ?";
            let body = self.0.column(sql, [segment.slice(hash >> NAME_BITS)])?.pop();
            let Some(listed) = body.and_then(|body| look_up(&cipher, body, hash)) else { return Ok(None) };
            left.iter_mut().zip(listed).for_each(|(left, listed)| *left &= listed);
            if left == [0; ROWS / 8] {
                break;
            }
        }
        let unlisted = bitmap(header.unlisted.into_iter());
        let bytes = left.into_iter().zip(unlisted).map(|(left, unlisted)| left | unlisted);
        let bytes = segment.rows().step_by(8).zip(bytes).filter(|(_, byte)| *byte != 0);
        let rows = |(first, byte): (i64, u8)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| Row(first + bit))
        };
        Ok(Some(bytes.flat_map(rows).collect()))
    }

    /// Starts a segment's index afresh. Add all of its messages, and [`SearchIndex::keep`] it in the same transaction.
    pub fn begin(&self, segment: Segment) -> Indexing {
        let (key, seed) = self.0.random(|random| (random.random(), random.random()));
        Indexing { segment, header: Header { key, seed, unlisted: Vec::new() }, postings: Vec::new() }
    }

    /// Stores it.
    pub fn keep(&self, Indexing { segment, header, mut postings }: Indexing) -> Result<()> {
        postings.sort_unstable();
        postings.dedup();
        let (cipher, mut rest) = (Cipher::aes_256_gcm_siv(&header.key), &postings[..]);
        for slice in 0..1 << SLICE_BITS {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|one| one >> (ROW_BITS + NAME_BITS) == slice));
            let grams = own.chunk_by(|one, next| one >> ROW_BITS == next >> ROW_BITS);
            let lists = Vec::from_iter(grams.map(|gram| (name(gram[0] >> ROW_BITS), encode_places(gram))));
            let body = cipher.seal(nonce(slice), &[], codec::encode(&lists));
            self.0.run("INSERT OR REPLACE INTO search_slices VALUES (?, ?)", (segment.slice(slice), body))?;
        }
        self.0.run("INSERT OR REPLACE INTO search_segments VALUES (?, ?)", (segment.0, self.0.seal(&header)))
    }
}

/// What tells a gram from the others of its slice.
fn name(hash: u32) -> u16 {
    (hash % (1 << NAME_BITS)) as u16
}

/// A key seals each slice once.
fn nonce(slice: u32) -> Nonce {
    [slice as u8; _]
}

fn bitmap(places: impl Iterator<Item = u16>) -> Bitmap {
    let mut bits: Bitmap = [0; _];
    places.for_each(|place| bits[usize::from(place) / 8] |= 1 << (place % 8));
    bits
}

/// The steps from each place to the next, if they are shorter than a bitmap.
fn encode_places(postings: &[u32]) -> Vec<u8> {
    let places = postings.iter().map(|posting| (*posting as usize % ROWS) as u16);
    let steps = places.clone().scan(0, |last, place| Some(place - std::mem::replace(last, place)));
    let steps = codec::encode(&Vec::from_iter(steps));
    if steps.len() < size_of::<Bitmap>() { steps } else { bitmap(places).into() }
}

fn look_up(cipher: &Cipher, mut slice: Vec<u8>, hash: u32) -> Option<Bitmap> {
    let lists: Vec<(u16, &[u8])> =
        codec::decode(cipher.open_in_place(nonce(hash >> NAME_BITS), &[], &mut slice)?).ok()?;
    let Some(&(_, list)) = lists.iter().find(|(gram, _)| *gram == name(hash)) else { return Some([0; _]) };
    list.try_into().ok().or_else(|| {
        let steps: Vec<u16> = codec::decode(list).ok()?;
        Some(bitmap(steps.into_iter().scan(0, |place, step| {
            *place += step;
            Some(*place)
        })))
    })
}
