//! SQLite's write-ahead log, as a crash leaves it: <https://www.sqlite.org/fileformat2.html#the_write_ahead_log>.
//!
//! SQLite takes the first frame that fails its checksum for a torn end, and silently drops all commits after it.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use swarmpost_system::FileExt;

use super::{PAGE_BYTES, word};

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES;

/// The committed pages of a log.
pub(crate) struct Log {
    file: File,
    /// Where the last version of each page is.
    offsets: BTreeMap<u32, u64>,
    /// Whether a frame is wrong that a later commit shows to have been fsynced.
    pub damaged: bool,
}

struct Frame {
    page: u32,
    offset: u64,
    commits: bool,
}

impl Log {
    /// Reads a log that nobody is writing.
    pub(crate) fn read(path: &Path) -> Option<Self> {
        let (file, mut header) = (File::open(path).ok()?, [0; HEADER_BYTES]);
        file.read_exact_at(&mut header, 0).ok()?;
        let big_endian = header[3] & 1 == 1;
        let mut sums = add([0, 0], &header[..24], big_endian);
        let mut whole = sums == [word(&header, 24), word(&header, 28)];
        // The salt tells this log's frames from those that an earlier one left in the file.
        let mut salt = whole.then(|| header[16..24].to_vec());
        let (mut frames, mut sound, mut bytes) = (Vec::new(), 0, [0; FRAME_BYTES]);
        for at in (HEADER_BYTES as u64..file.metadata().ok()?.len()).step_by(FRAME_BYTES) {
            let read = file.read_exact_at(&mut bytes, at).is_ok();
            let ours = read && *salt.get_or_insert_with(|| bytes[8..16].to_vec()) == bytes[8..16];
            sums = add(add(sums, &bytes[..8], big_endian), &bytes[FRAME_HEADER_BYTES..], big_endian);
            whole &= ours && sums == [word(&bytes, 16), word(&bytes, 20)];
            sound += usize::from(whole);
            let offset = at + FRAME_HEADER_BYTES as u64;
            frames.extend(ours.then(|| Frame {
                page: word(&bytes, 0),
                offset,
                commits: word(&bytes, 4) != 0,
            }));
        }
        // A power cut tears only the last commit.
        let damaged = frames[sound..].iter().filter(|frame| frame.commits).count() > 1;
        frames.truncate(if damaged { frames.len() } else { sound });
        frames.truncate(frames.iter().rposition(|frame| frame.commits).map_or(0, |last| last + 1));
        Some(Self { file, offsets: frames.iter().map(|frame| (frame.page, frame.offset)).collect(), damaged })
    }

    pub(super) fn pages(&self) -> impl Iterator<Item = u32> {
        self.offsets.keys().copied()
    }

    pub(super) fn find(&self, page: u32) -> Option<(&File, u64)> {
        self.offsets.get(&page).map(|&offset| (&self.file, offset))
    }
}

fn add(sums: [u32; 2], bytes: &[u8], big_endian: bool) -> [u32; 2] {
    let word = |pair: &[u8], at| if big_endian { word(pair, at) } else { word(pair, at).swap_bytes() };
    bytes.chunks_exact(8).fold(sums, |[first, second], pair| {
        let first = first.wrapping_add(word(pair, 0)).wrapping_add(second);
        [first, second.wrapping_add(word(pair, 4)).wrapping_add(first)]
    })
}
