//! What a picture may cost its sender. Memory is the process's, so this file has one test.

use std::io::Write;

use swarmpost_pack::{Location, PhotoError, location, photo, preview};

/// One of the kernel's figures for this process, in MiB.
fn memory(name: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() >> 10
}

/// How far `work` raises this process's memory, in MiB.
fn peak<T>(work: impl FnOnce() -> T) -> (T, usize) {
    // This starts the highest mark again.
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let (before, result) = (memory("VmRSS:"), work());
    (result, memory("VmHWM:").saturating_sub(before))
}

fn screenshot(width: u32, height: u32) -> Vec<u8> {
    let mut file = Vec::new();
    let mut encoder = png::Encoder::new(&mut file, width, height);
    encoder.set_color(png::ColorType::Rgba);
    encoder.set_compression(png::Compression::Fastest);
    let mut rows = encoder.write_header().unwrap();
    let mut stream = rows.stream_writer().unwrap();
    for row in 0..height {
        stream.write_all(&[200, (row / 16 % 8 * 30) as u8, 90, 255].repeat(width as usize)).unwrap();
    }
    stream.finish().unwrap();
    rows.finish().unwrap();
    file
}

/// A PNG with a colour profile of so many MiB of zeros.
fn with_empty_profile(png: &[u8], mebibytes: usize) -> Vec<u8> {
    let mut packer = flate2::write::ZlibEncoder::new(b"iCCPx\0\0".to_vec(), flate2::Compression::fast());
    (0..mebibytes).for_each(|_| packer.write_all(&vec![0; 1 << 20]).unwrap());
    let (chunk, (header, rest)) = (packer.finish().unwrap(), png.split_at(33));
    [header, &(chunk.len() as u32 - 4).to_be_bytes(), &chunk, &crc32fast::hash(&chunk).to_be_bytes(), rest]
        .concat()
}

fn boxed(name: &[u8], contents: &[u8]) -> Vec<u8> {
    [&(8 + contents.len() as u32).to_be_bytes(), name, contents].concat()
}

/// A TIFF whose fields all point at `body`.
fn tiff(fields: u16, body: &[u8]) -> Vec<u8> {
    let (length, start) = ((body.len() as u32).to_le_bytes(), (14 + 12 * u32::from(fields)).to_le_bytes());
    let list = (0..fields)
        .flat_map(|number| [&(50_000 + number).to_le_bytes()[..], &[1, 0], &length, &start].concat());
    [&b"II*\0\x08\0\0\0"[..], &fields.to_le_bytes(), &list.collect::<Vec<_>>(), &[0; 4], body].concat()
}

/// A HEIC whose items all point at `body`.
fn heic(items: u16, body: &[u8]) -> Vec<u8> {
    let brand = boxed(b"ftyp", b"heic\0\0\0\0mif1heic");
    let (start, length) = ((brand.len() as u32 + 8).to_be_bytes(), (body.len() as u32).to_be_bytes());
    let mut kinds = [&[0; 4][..], &items.to_be_bytes()].concat();
    let mut places = [&[0, 0, 0, 0, 0x44, 0][..], &items.to_be_bytes()].concat();
    for id in (1..=items).map(u16::to_be_bytes) {
        kinds.extend(boxed(b"infe", &[&[2, 0, 0, 0][..], &id, b"\0\0mime\0"].concat()));
        places.extend([&id[..], &[0, 0, 0, 1], &start, &length].concat());
    }
    let list = [vec![0; 4], boxed(b"iinf", &kinds), boxed(b"iloc", &places)].concat();
    [brand, boxed(b"mdat", body), boxed(b"meta", &list)].concat()
}

/// A WebP whose Exif chunk claims to be `claimed` bytes long.
fn webp(claimed: u32) -> Vec<u8> {
    let start = b"WEBPVP8X\x0a\0\0\0\x08\0\0\0\x07\0\0\x07\0\0VP8L\x0f\0\0\0/\x07\xc0\x01\0\x07\x10\xf5\x8f\xfe\x07\x22\xa2\xff\x01\0";
    let chunks = [&start[..], b"EXIF", &claimed.to_le_bytes(), b"II*\0\x08\0\0\0\0\0\0\0\0\0"].concat();
    [&b"RIFF"[..], &(chunks.len() as u32).to_le_bytes(), &chunks].concat()
}

#[test]
fn no_picture_takes_more_memory_than_is_promised() {
    // Memory that is set aside and never touched still aborts a small machine.
    let before = memory("VmPeak:");
    assert!(photo(&webp(14)).is_ok());
    assert_eq!((photo(&webp(0xff00_000e)), preview(&webp(0xff00_000e))), (Err(PhotoError::Damaged), None));
    assert!(memory("VmPeak:") - before < 512, "a WebP's damaged length was set aside");

    let body = b"ab cd efg ".repeat(100_000);
    for (name, file) in [("TIFF", tiff(1000, &body)), ("HEIC", heic(1000, &body))] {
        let (found, taken) = peak(|| location(&file));
        assert!(taken < 64 && found == Location::Unknown, "a {name} took {taken} MiB, and is {found:?}");
    }
    let file = with_empty_profile(&screenshot(64, 48), 400);
    let (_, taken) = peak(|| (photo(&file), preview(&file)));
    assert!(taken < 64, "a colour profile took {taken} MiB");
    // The first is about the longest that is scaled.
    for (width, height) in [(1080, 13_000), (1080, 30_000), (11_000, 11_000)] {
        let file = screenshot(width, height);
        let (made, taken) = peak(|| photo(&file));
        assert!(taken <= 512 && made.is_ok(), "{width} by {height} took {taken} MiB");
    }
}
