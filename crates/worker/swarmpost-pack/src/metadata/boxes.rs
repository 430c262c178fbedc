//! What HEIF, AVIF, MP4 and QuickTime need in order to be shown. They are all made of ISO/IEC 14496-12's boxes.

use std::ops::Range;

use super::{Content, Metadata, frames, samples, take_number};

/// How many boxes, runs of samples or extents are followed. Hours of video have fewer.
pub(super) const LISTED_MAX: usize = 1 << 20;

const XMP_UUID: &[u8] = b"\xbe\x7a\xcf\xcb\x97\xa9\x42\xe8\x9c\x71\x99\x94\x91\xe3\xaf\xac";
/// An Exif item with no field.
const EMPTY_EXIF: &[u8] = b"\0\0\0\0MM\0*\0\0\0\x08";
const EMPTY_XMP: &[u8] = b"<x:xmpmeta xmlns:x='adobe:ns:meta/'></x:xmpmeta>";

#[derive(Clone, Copy)]
pub(super) struct Box<'a> {
    pub name: &'a [u8],
    pub contents: &'a [u8],
    /// Where in the file it starts, and where its contents do.
    start: usize,
    contents_start: usize,
}

impl<'a> Box<'a> {
    /// The box at the front of `bytes`, which lie at `start` in the file.
    fn first(bytes: &'a [u8], start: usize) -> Option<Self> {
        let mut rest = bytes;
        let (length, name) = (take_number(&mut rest, 4)?, rest.split_off(..4)?);
        let length = match length {
            0 => bytes.len(),
            1 => take_number(&mut rest, 8)?,
            _ => length,
        };
        let header = bytes.len() - rest.len();
        Some(Self { name, contents: bytes.get(header..length)?, start, contents_start: start + header })
    }

    fn end(&self) -> usize {
        self.contents_start + self.contents.len()
    }

    /// The boxes that fill it, after `skipped` bytes of its own.
    fn children(&self, skipped: usize) -> Option<Vec<Self>> {
        let (mut children, mut at) = (Vec::new(), skipped);
        // QuickTime may end a list with four zeros.
        while !matches!(self.contents.get(at..)?, [] | [0, 0, 0, 0]) {
            let child = Self::first(&self.contents[at..], self.contents_start + at)?;
            at = child.end() - self.contents_start;
            children.push(child);
            (children.len() <= LISTED_MAX).then_some(())?;
        }
        Some(children)
    }

    pub fn child(&self, name: &[u8]) -> Option<Self> {
        self.children(0)?.into_iter().find(|child| child.name == name)
    }
}

struct Walk<'a, 'm> {
    file: &'a [u8],
    found: &'m mut Metadata<'a>,
    /// The data that some item or track accounts for.
    used: Vec<Range<usize>>,
    /// Whether a track holds something other than pictures or sound.
    has_other_tracks: bool,
    /// Whether a track's frames are pictures in their own right.
    has_pictures: bool,
}

pub(super) fn walk<'a>(file: &'a [u8], found: &mut Metadata<'a>) -> Option<()> {
    let mut walk = Walk { file, found, used: Vec::new(), has_other_tracks: false, has_pictures: false };
    let (mut data, mut at, mut is_fragmented) = (Vec::new(), 0, false);
    while let Some(part) = Box::first(&file[at..], at) {
        match part.name {
            b"ftyp" | b"styp" | b"sidx" | b"mfra" => {}
            b"moof" => is_fragmented = true,
            b"mdat" => data.push(part),
            b"moov" => walk.movie(part)?,
            b"meta" => walk.items(part, &mut data)?,
            _ => walk.free(part)?,
        }
        at = part.end();
        (data.len() <= LISTED_MAX).then_some(())?;
    }
    // Without an index of its contents, this is a recording that was cut off.
    (!walk.used.is_empty() || is_fragmented).then_some(())?;
    walk.found.add(at..file.len(), Content::Opaque(&file[at..]))?;
    if is_fragmented {
        // Fragments mix their tracks in ways that are not followed here.
        return (!walk.has_other_tracks && !walk.has_pictures).then_some(());
    }
    // A file whose data stops short would otherwise be blanked, and called clean.
    let data: Vec<_> = data.iter().map(|data| data.contents_start..data.end()).collect();
    walk.used.iter().all(|used| used.is_empty() || used.end <= at).then_some(())?;
    walk.add_unused(data)
}

impl<'a> Walk<'a, '_> {
    /// Notes a box as metadata, which becomes free space.
    fn free(&mut self, part: Box<'a>) -> Option<()> {
        let is_words = |part: &Box| matches!(part.name, [0xa9, ..] | b"meta" | b"name" | b"titl" | b"XMP_");
        let is_text = match part.name {
            b"udta" => part.children(0).is_some_and(|children| children.iter().all(is_words)),
            name => name == b"meta" || name == b"uuid" && part.contents.starts_with(XMP_UUID),
        };
        let content = match (part.name == b"udta" && part.child(b"loci").is_some(), is_text) {
            (true, _) => Content::Place,
            (_, true) => Content::Text(part.contents.into()),
            _ => Content::Opaque(part.contents),
        };
        let long_length = &self.file[part.start + 8..part.contents_start];
        self.found.replace(part.start + 4..part.end(), content, [b"free", long_length].concat())
    }

    /// A `moov`, or a `trak` or `mdia` in it.
    fn movie(&mut self, movie: Box<'a>) -> Option<()> {
        for part in movie.children(0)? {
            match (movie.name, part.name) {
                (b"moov", b"trak") => self.track(part)?,
                (b"trak", b"mdia") => self.movie(part)?,
                (_, b"mvhd" | b"tkhd" | b"mdhd") => {
                    let (start, dates) =
                        (part.contents_start + 4, if *part.contents.first()? == 1 { 16 } else { 8 });
                    part.contents.get(..4 + dates)?;
                    self.found.add(start..start + dates, Content::Placeless)?;
                }
                (_, b"iods" | b"mvex" | b"edts" | b"tref" | b"tapt" | b"hdlr" | b"elng" | b"minf") => {}
                _ => self.free(part)?,
            }
        }
        Some(())
    }

    fn track(&mut self, track: Box<'a>) -> Option<()> {
        let media = track.child(b"mdia")?;
        let kind = media.child(b"hdlr")?.contents.get(8..12)?;
        if !matches!(kind, b"vide" | b"soun" | b"pict" | b"auxv") {
            // Cameras keep their route as subtitles, or as timed data. Its samples now count as unused.
            self.has_other_tracks = true;
            return self.free(track);
        }
        let table = media.child(b"minf")?.child(b"stbl")?;
        let chunks = samples::chunks(table)?;
        if kind != b"soun" {
            let description = table.child(b"stsd")?.contents;
            let codec = description.get(12..16)?;
            (!frames::is_unread(codec)).then_some(())?;
            self.has_pictures |= frames::is_picture_codec(codec, description);
            chunks.iter().try_for_each(|chunk| frames::walk(self.file, chunk.clone(), self.found))?;
        }
        self.account_for(chunks)?;
        self.movie(track)
    }

    /// The `meta` of a HEIF or AVIF, which lists its pictures, and its Exif and XMP among them.
    fn items(&mut self, meta: Box<'a>, data: &mut Vec<Box<'a>>) -> Option<()> {
        let parts = meta.children(4).unwrap_or_default();
        let find = |name: &[u8]| parts.iter().find(|part| part.name == name).copied();
        let (Some(kinds), Some(places)) = (find(b"iinf"), find(b"iloc")) else {
            return self.free(meta);
        };
        for &part in &parts {
            match part.name {
                b"hdlr" | b"dinf" | b"pitm" | b"iinf" | b"iloc" | b"iref" | b"iprp" | b"grpl" => {}
                b"idat" => data.push(part),
                _ => self.free(part)?,
            }
        }
        let mut places = samples::extents(places, find(b"idat").map(|inner| inner.contents_start))?;
        for kind in kinds.children(if *kinds.contents.first()? == 0 { 6 } else { 8 })? {
            let mut fields = kind.contents;
            let id_bytes = if fields.split_off(..4)?[0] > 2 { 4 } else { 2 };
            let extents = places.remove(&take_number(&mut fields, id_bytes)?).unwrap_or_default();
            for at in &extents {
                let item = self.file.get(at.clone())?;
                match fields.get(2..6)? {
                    b"hvc1" | b"av01" | b"avc1" | b"vvc1" | b"grid" | b"iovl" | b"iden" | b"tmap" => {}
                    b"Exif" if extents.len() == 1 => {
                        let mut exif = item;
                        let skipped = take_number(&mut exif, 4)?;
                        self.found.replace(
                            at.clone(),
                            Content::Exif(exif.get(skipped..)?),
                            EMPTY_EXIF.into(),
                        )?;
                    }
                    b"mime" if extents.len() == 1 && str::from_utf8(item).is_ok() => {
                        let blank = [EMPTY_XMP, &vec![b' '; item.len()]].concat();
                        self.found.replace(at.clone(), Content::Text(item.into()), blank)?;
                    }
                    _ => self.found.add(at.clone(), Content::Opaque(item))?,
                }
            }
            self.account_for(extents)?;
        }
        Some(())
    }

    fn account_for(&mut self, data: Vec<Range<usize>>) -> Option<()> {
        self.used.extend(data);
        (self.used.len() <= LISTED_MAX).then_some(())
    }

    /// Editors leave old metadata among the data, and cameras hide their own there.
    fn add_unused(&mut self, mut data: Vec<Range<usize>>) -> Option<()> {
        data.sort_by_key(|data| data.start);
        self.used.sort_by_key(|used| used.start);
        let (mut used, mut at) = (self.used.iter().peekable(), 0);
        for data in data {
            at = at.max(data.start);
            while at < data.end {
                let next =
                    used.next_if(|used| used.start < data.end).map_or(data.end..data.end, Range::clone);
                if at < next.start {
                    self.found.add(at..next.start, Content::Opaque(&self.file[at..next.start]))?;
                }
                at = at.max(next.end);
            }
        }
        Some(())
    }
}
