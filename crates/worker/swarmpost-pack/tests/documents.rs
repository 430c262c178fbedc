//! Pictures inside documents and archives.
//!
//! Each sample holds one JPEG of 10 kB, with or without a position, and most have coordinates in their text. They were
//! saved by LibreOffice, XlsxWriter (xlsx), Chromium (pdf), ReportLab (ascii85, inline), qpdf (attached, locked) and tar.

use std::io::{Cursor, Write};

use flate2::Compression;
use flate2::write::{GzEncoder, ZlibEncoder};
use memchr::memmem;
use swarmpost_pack::Location::{Absent, Present, Unknown};
use swarmpost_pack::testing::{from_phone, gunzipped, picture};
use swarmpost_pack::{is_container, location, without_metadata};
use zip::{ZipWriter, write::SimpleFileOptions};

const KINDS: &str = "pdf ascii85.pdf attached.pdf docx xlsx pptx odt doc xls ppt.gz rtf.gz fodt.gz tar.gz";

fn stored(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn sample(name: &str) -> Vec<u8> {
    let file = stored(&format!("documents/{name}"));
    if name.ends_with(".gz") { gunzipped(&file) } else { file }
}

fn zipped(file: &[u8], copies: usize) -> Vec<u8> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    zip.start_file("0", SimpleFileOptions::default()).unwrap();
    zip.write_all(file).unwrap();
    (1..copies).for_each(|copy| zip.deep_copy_file("0", &copy.to_string()).unwrap());
    zip.finish().unwrap().into_inner()
}

fn compound(name: &str, stream: &[u8]) -> Vec<u8> {
    let mut file = cfb::CompoundFile::create(Cursor::new(Vec::new())).unwrap();
    file.create_stream(name).unwrap().write_all(stream).unwrap();
    file.into_inner().into_inner()
}

fn deflated(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

/// A PDF with more streams, which its index does not list.
fn pdf_with(keys: &str, stream: &[u8], copies: usize) -> Vec<u8> {
    let start = format!("99 0 obj\n<<{keys}/Length 98 0 R>>\nstream\n");
    let object = [start.as_bytes(), stream, b"\nendstream\nendobj\n"].concat();
    [sample("plain.pdf"), object.repeat(copies), b"%%EOF\n".into()].concat()
}

#[test]
fn a_photos_position_is_found_in_each_kind_of_document_and_the_same_without_one_is_clean() {
    for kind in KINDS.split(' ') {
        for (name, verdict) in [(format!("located.{kind}"), Present), (format!("plain.{kind}"), Absent)] {
            for file in [sample(&name), zipped(&stored(&format!("documents/{name}")), 1)] {
                assert_eq!(location(&file), verdict, "{name}");
                assert!(is_container(&file) && without_metadata(&file).is_err(), "{name}");
            }
        }
    }
}

#[test]
fn a_file_inside_is_judged_as_it_is_by_itself() {
    for name in ["located.png", "located.gif", "located.webp", "located.tif", "located.heic", "located.mov"] {
        let records = [b"before", &stored(name)[..], b"and after"].concat();
        assert_eq!(location(&compound("Data", &records)), Present, "{name}");
    }
    for name in ["located.png", "located.mov", "other.mkv", "plain.mp4", "plain.tif", "voice.opus"] {
        let file = stored(name);
        let attached = pdf_with("/Type/EmbeddedFile/Filter/FlateDecode", &deflated(&file), 1);
        assert_eq!([location(&zipped(&file, 1)), location(&attached)], [location(&file); 2], "{name}");
    }
}

#[test]
fn a_document_is_found_among_the_records_of_an_old_office_file() {
    for (name, verdict) in [("located", Present), ("plain", Absent)] {
        for kind in ["xlsx", "ascii85.pdf"] {
            let object = [b"before", &sample(&format!("{name}.{kind}"))[..], b"and after"].concat();
            let object = compound("Package", &object);
            let slide = [&b"\x10\0\x11\x10"[..], &[1; 8], &deflated(&object)].concat();
            assert_eq!([location(&object), location(&compound("Slides", &slide))], [verdict; 2], "{kind}");
        }
    }
}

#[test]
fn a_position_is_found_beside_its_picture_and_in_a_picture_that_was_deleted() {
    let xmp = |name| format!("<x:xmpmeta><rdf:RDF><{name}>4.8517, 31.5825</{name}></rdf:RDF></x:xmpmeta>");
    assert_eq!(location(&pdf_with("", xmp("exif:GPSLatitude").as_bytes(), 1)), Present);
    assert_eq!(location(&pdf_with("", xmp("stRef:location").as_bytes(), 1)), Absent);
    let photo = from_phone(&picture(64, 48), 4);
    let keys = "/Subtype/Image/Filter[/FlateDecode/DCTDecode]";
    assert_eq!(location(&pdf_with(keys, &deflated(&photo), 1)), Present);
    assert_eq!(location(&[sample("plain.doc"), photo].concat()), Present);
}

#[test]
fn the_padding_of_a_thumbnail_from_office_for_the_mac_is_no_metadata() {
    let padded = |padding: &[u8]| location(&zipped(&[&picture(64, 48), padding].concat(), 1));
    assert_eq!([padded(b"y\x94\xa4"), padded(b"Goma")], [Absent, Unknown]);
}

#[test]
fn what_is_damaged_locked_or_not_opened_is_not_clean() {
    for kind in ["pdf", "attached.pdf", "docx", "odt", "doc", "xls", "ppt.gz", "tar.gz"] {
        let file = sample(&format!("plain.{kind}"));
        assert_eq!(location(&file[..file.len() / 2]), Unknown, "{kind}");
    }
    for (kind, before) in [("docx", "word/media/"), ("attached.pdf", "/EmbeddedFile ")] {
        let mut file = sample(&format!("plain.{kind}"));
        let at = memmem::find(&file, before.as_bytes()).unwrap() + 2000;
        file[at] ^= 1;
        assert_eq!(location(&file), Unknown, "{kind}");
    }
    for (kind, word) in [
        ("ascii85", "3 0 obj"),
        ("ascii85", "DCT"),
        ("ascii85", "/Fil"),
        ("ascii85", "stream\ns4"),
        ("attached", "10351 /Fil"),
    ] {
        let mut file = sample(&format!("located.{kind}.pdf"));
        let at = memmem::find(&file, word.as_bytes()).unwrap() + word.len() - 1;
        file[at] = b'z';
        assert_eq!(location(&file), Unknown, "{word}");
    }
    let mut locked_zip = zipped(b"a report", 1);
    let flags = memmem::find(&locked_zip, b"PK\x01\x02").unwrap() + 8;
    locked_zip[flags] |= 1;
    let files = [
        locked_zip,
        sample("locked.pdf"),
        sample("inline.pdf"),
        pdf_with("/Filter/FlateDecode", &deflated(&sample("plain.rtf.gz"))[..999], 1),
        pdf_with("/Filter/Other", b"abc", 1),
        pdf_with("/Subtype/Image/Filter 7 0 R", b"abc", 1),
        compound("EncryptedPackage", b"abc"),
        compound("WordDocument", &[1; 99]),
        compound("Workbook", b"\x2f\0\x02\0\x01\0"),
        b"7z\xbc\xaf\x27\x1c\0\x04".into(),
    ];
    for (number, file) in files.iter().enumerate() {
        assert_eq!(location(file), Unknown, "{number}");
    }
}

#[test]
fn what_is_past_a_limit_is_not_clean() {
    let nested = |depth| (0..depth).fold(b"a report".to_vec(), |file, _| zipped(&file, 1));
    assert_eq!([6, 7].map(|depth| location(&nested(depth))), [Absent, Unknown]);

    let text = b"well,1\r\n".repeat(1 << 19);
    assert_eq!([60, 65].map(|copies| location(&zipped(&text, copies))), [Absent, Unknown]);
    let in_pdf = |copies| location(&pdf_with("/Filter/FlateDecode", &deflated(&text), copies));
    assert_eq!([60, 65].map(in_pdf), [Absent, Unknown]);
    assert_eq!([60_000, 66_000].map(|parts| location(&pdf_with("", b"q", parts))), [Absent, Unknown]);
    let terabytes = (0..3).fold(text.clone(), |file, _| zipped(&file, 100));
    assert_eq!(location(&terabytes), Unknown);

    let mut png = Vec::new();
    let mut encoder = png::Encoder::new(&mut png, 1, 1);
    encoder.add_ztxt_chunk("Comment".into(), String::from_utf8(text).unwrap()).unwrap();
    encoder.write_header().unwrap().write_image_data(&[0]).unwrap();
    assert_eq!([1, 65].map(|copies| location(&zipped(&png, copies))), [Absent, Unknown]);
}

#[test]
fn the_start_of_a_damaged_stream_is_not_taken_for_all_of_it() {
    // Each says "test". The damaged one has a stray byte, or its filter's end mark, before more.
    let streams: [(&str, &[u8], &[u8]); 6] = [
        ("ASCII85Decode", b"FCfN8~>", b"FCfN8\x7fFCfN8~>"),
        ("A85", b"FCf\nN8", b"FCfN8~>FCfN8~>"),
        ("ASCIIHexDecode", b"7465 7374>", b"7465>7374>"),
        ("RunLengthDecode", b"\x01te\x01st\x80", b"\x01te\x80st\x80"),
        ("LZWDecode", b"\x80\x1d\x0c\xa7\x33\xa4\x04", b"\x80\x1d\x3f\xe7\x33\xa4\x04"),
        ("LZW", b"\x80\x1d\x0c\xa7\x33\xa4\x04", b"\x80\x1d\x20\x27\x33\xa4\x04 and then much more"),
    ];
    let verdicts = streams.map(|(filter, whole, damaged)| {
        let keys = format!("/Type/EmbeddedFile/Filter/{filter}");
        [whole, damaged].map(|stream| location(&pdf_with(&keys, stream, 1)))
    });
    assert_eq!(verdicts, [[Absent, Unknown]; 6]);
}

#[test]
fn a_picture_is_found_beside_a_pdf_in_its_strings_after_a_zip_and_as_a_cover() {
    let boxed = |name: &str, contents: &[u8]| {
        [&(contents.len() as u32 + 8).to_be_bytes(), name.as_bytes(), contents].concat()
    };
    let (located, pdf) = (stored("located.png"), sample("plain.pdf"));
    for (png, verdict) in [(without_metadata(&located).unwrap(), Absent), (located, Present)] {
        let link = format!("(data:image/png;base64,{})", data_encoding::BASE64.encode(&png)).into_bytes();
        let cover = boxed("covr", &boxed("data", &[b"\0\0\0\x0e\0\0\0\0", &png[..]].concat()));
        let words = boxed("udta", &boxed("meta", &[&[0; 4], &boxed("ilst", &cover)[..]].concat()));
        let files = [
            [&pdf[..], &png].concat(),
            [b"Subject: Pump\n\n", &pdf[..], &link].concat(),
            [&pdf[..], &png, &pdf].concat(),
            [&pdf[..], b"99 0 obj\n", &link, b"\nendobj\n%%EOF\n"].concat(),
            pdf_with("/Filter/FlateDecode", &deflated(&link), 1),
            [zipped(b"notes", 1), png].concat(),
            [stored("plain.mp4"), words].concat(),
        ];
        assert_eq!(files.map(|file| location(&file)), [verdict; 7]);
    }
}

#[test]
fn nothing_in_a_hand_made_pdf_or_zip_goes_unread() {
    let (located, pdf, zip) = (stored("located.png"), sample("plain.pdf"), zipped(b"notes", 1));
    let base64 = |bytes: &[u8]| data_encoding::BASE64.encode(bytes).into_bytes();
    let with_object = |object: &[u8]| [&pdf[..], b"99 0 obj\n", object, b"\nendobj\n%%EOF\n"].concat();
    let between = |bytes: &[u8]| [&pdf[..], bytes, &pdf].concat();
    for (png, verdict) in [(without_metadata(&located).unwrap(), Absent), (located, Present)] {
        let escaped = |&byte: &u8| match byte {
            b'(' | b')' | b'\\' => vec![b'\\', byte],
            b'\r' => b"\\r".into(),
            _ => vec![byte],
        };
        let string = [b"(", &Vec::from_iter(png.iter().flat_map(escaped))[..], b")"].concat();
        let octal = format!("({})", String::from_iter(png.iter().map(|byte| format!("\\{byte:o}\\\r\n"))));
        // The zeros keep the picture from being stored as it is.
        let padded = [&png[..], &[0; 9999]].concat();
        let mut gzip = GzEncoder::new(Vec::new(), Compression::default());
        gzip.write_all(&padded).unwrap();
        let (gzip, zlib) = (gzip.finish().unwrap(), deflated(&padded));
        let mut unlisted = zip.clone();
        let (list, end) = (memmem::find(&zip, b"PK\x01\x02").unwrap(), zip.len());
        unlisted[end - 6..end - 2].copy_from_slice(&((list + zlib.len()) as u32).to_le_bytes());
        unlisted.splice(list..list, zlib.clone());
        let files = [
            with_object(&string),
            with_object(octal.as_bytes()),
            with_object(format!("<{}>", data_encoding::HEXUPPER.encode(&zlib)).as_bytes()),
            pdf_with("/Type/ObjStm/Filter/FlateDecode", &deflated(&string), 1),
            pdf_with("/Filter/FlateDecode", &deflated(&string), 1),
            pdf_with("/Filter/FlateDecode", &deflated(&base64(&zlib)), 1),
            pdf_with("/Filter/FlateDecode", &[deflated(b"q"), zlib.clone()].concat(), 1),
            pdf_with("", &gzip, 1),
            between(&base64(&png)),
            between(&base64(&zlib)),
            between(&gzip),
            [&zip[..], &png, b"PK\x05\x06"].concat(),
            [&zip[..], &gzip, &zip[end - 22..]].concat(),
            unlisted,
        ];
        assert_eq!(files.map(|file| location(&file)), [verdict; 14]);
    }
}

#[test]
fn dense_data_between_a_pdfs_objects_is_not_clean() {
    let packed = deflated(&sample("located.rtf.gz"));
    let file = [&sample("plain.pdf")[..], b"99 0 obj\n", &packed[9..], b"\nendobj\n%%EOF\n"].concat();
    assert_eq!(location(&file), Unknown);
}

#[test]
fn zeros_after_a_document_are_no_cause_for_a_question() {
    for file in [sample("plain.pdf"), sample("plain.docx"), Vec::new()] {
        let verdicts = [1, 512, 5000, 60_000].map(|zeros| location(&[file.clone(), vec![0; zeros]].concat()));
        assert_eq!(verdicts, [Absent; 4]);
    }
}

/// `file` as gzip, bzip2, xz, and zstd with a window of 2 GiB.
fn compressed(file: &[u8]) -> [Vec<u8>; 4] {
    let mut gzip = GzEncoder::new(Vec::new(), Compression::fast());
    let mut bzip2 = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    let mut xz = lzma_rust2::XzWriter::new(Vec::new(), lzma_rust2::XzOptions::with_preset(0)).unwrap();
    let mut zstd = zstd::Encoder::new(Vec::new(), 1).unwrap();
    for packer in [&mut gzip as &mut dyn Write, &mut bzip2, &mut xz, &mut zstd] {
        packer.write_all(file).unwrap();
    }
    let mut zstd = zstd.finish().unwrap();
    if !file.is_empty() {
        zstd[5] = (31 - 10) << 3;
    }
    [gzip.finish().unwrap(), bzip2.finish().unwrap(), xz.finish().unwrap(), zstd]
}

#[test]
fn archives_that_are_empty_or_end_in_zeros_are_read() {
    let photo = from_phone(&picture(64, 48), 2);
    let (start, end) = photo.split_at(20);
    for (kind, zeros) in (0..4).flat_map(|kind| [0, 1, 5000].map(|zeros| (kind, vec![0; zeros]))) {
        let of = |files: &[&[u8]], after: &[u8]| {
            let streams = files.iter().flat_map(|file| compressed(file)[kind].clone());
            location(&[&Vec::from_iter(streams), &zeros, after].concat())
        };
        let verdicts =
            [of(&[b"a report"], b""), of(&[b""], b""), of(&[start, end], b""), of(&[b"a report"], b"more")];
        assert_eq!(verdicts, [Absent, Absent, Present, Unknown], "{kind} with {} zeros", zeros.len());
    }
    let empty = zipped(b"", 0);
    assert_eq!([location(&empty), location(&[empty, photo].concat())], [Absent, Present]);
}

#[test]
fn a_pdfs_index_is_not_taken_for_a_dump_of_a_file() {
    let index = b"xref\n98 2\n0000000760 00000 n \n0000001000 00000 n \n%%EOF\n";
    assert_eq!(location(&[&sample("plain.pdf")[..], b"99 0 obj\n1\nendobj\n", index].concat()), Absent);
}

/// pyHanko signed it with keys of 4,096 bits, and kept 40 kB for the signature.
#[test]
fn a_signed_pdf_is_clean() {
    assert_eq!(location(&sample("signed.pdf.gz")), Absent);
}

/// apksigner signed it with a key of 4,096 bits.
#[test]
fn a_zips_signing_block_is_clean_but_hides_nothing() {
    let signed = sample("signed.apk.gz");
    let mark = memmem::find(&signed, b"APK Sig Block 42").unwrap();
    let with = |at: usize, bytes: &[u8]| [&signed[..at], bytes, &signed[at + bytes.len()..]].concat();
    let (picture, dense) = (deflated(&stored("located.png")), &stored("documents/located.rtf.gz")[99..3999]);
    // Zeros lie before the block, and at its end.
    let files =
        [signed.clone(), with(mark - 8 - picture.len(), &picture), with(99, dense), with(mark - 8, b"\x01")];
    assert_eq!(files.map(|file| location(&file)), [Absent, Present, Unknown, Unknown]);
}
