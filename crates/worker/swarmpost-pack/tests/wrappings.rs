//! Pictures that are spelt out in a text, compressed, or kept in a format that is not known here.

use std::io::{Read, Write};

use data_encoding::{BASE32, BASE64, BASE64_MIME, BASE64URL, HEXLOWER, HEXUPPER};
use flate2::Compression;
use flate2::read::{DeflateEncoder, GzEncoder, ZlibEncoder};
use swarmpost_pack::Location::{Absent, Present, Unknown};
use swarmpost_pack::location;
use swarmpost_pack::testing::{from_phone, picture};

fn sample(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    noise
}

fn all_of(mut from: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    from.read_to_end(&mut bytes).unwrap();
    bytes
}

fn attached_in_outlook(file: &[u8]) -> Vec<u8> {
    let mut email = cfb::CompoundFile::create(std::io::Cursor::new(Vec::new())).unwrap();
    email.create_stream("__substg1.0_37010102").unwrap().write_all(file).unwrap();
    email.into_inner().into_inner()
}

fn form(field: &str) -> String {
    let data = format!(r#"<d xmlns="http://www.xfa.org/schema/xfa-data/1.0/">{field}</d>"#);
    format!("%PDF-1.7\n1 0 obj\n<</Length {}>>\nstream\n{data}\nendstream\nendobj\n%%EOF", data.len())
}

fn email(encoding: &str, body: &str) -> String {
    let headers =
        format!("Content-Transfer-Encoding: {encoding}\r\nContent-Disposition: attachment;\r\n name=a");
    format!(
        "Subject: Pump\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n{headers}\r\n\r\n{body}\r\n--b--"
    )
}

fn texts(file: &[u8]) -> Vec<(&'static str, String)> {
    let (line, lines) = (BASE64.encode(file), BASE64_MIME.encode(file));
    let page = |data: &str| format!(r#"<html><img src="data:a/b;base64,{data}"></html>"#);
    let quoted = page(&line).replace('=', "=3D");
    let quoted: Vec<_> = quoted.as_bytes().chunks(75).map(String::from_utf8_lossy).collect();
    let each = |spell: fn(u8) -> String| file.iter().copied().map(spell).collect::<String>();
    vec![
        ("base64 for URLs", format!(r#"{{"data":"{}"}}"#, BASE64URL.encode(file))),
        ("base64 twice", BASE64.encode(line.as_bytes())),
        ("base64 of a record", BASE64_MIME.encode(&[b"\x80\x04well\0", file].concat())),
        ("base64 of zlib", BASE64.encode(&all_of(ZlibEncoder::new(file, Compression::fast())))),
        ("base32", BASE32.encode(file)),
        ("numbers", format!("{file:?}")),
        ("signed numbers", each(|byte| format!("{},", byte as i8))),
        ("C", each(|byte| format!("{byte:#04x}, "))),
        ("spaced hexadecimal", each(|byte| format!("{byte:02X} "))),
        ("escapes", file.escape_ascii().to_string()),
        ("percent signs", each(|byte| format!("%{byte:02X}"))),
        ("quoted file", email("quoted-printable", &each(|byte| format!("={byte:02X}=\r\n")))),
        ("page", page(&line)),
        ("page with a logo", format!("<svg></svg>{}", page(&line))),
        ("CDATA", format!("<photo><![CDATA[{line}]]></photo>")),
        ("hexadecimal", format!("<photo>{}</photo>", HEXLOWER.encode(file))),
        ("SQL", format!("INSERT INTO wells VALUES (1, 0x{});", HEXUPPER.encode(file))),
        ("entities", page(&lines.replace('/', "&#x2F;").replace('+', "&#43;").replace('\r', "&#xD;"))),
        ("URL", format!("base64%2C{}", line.replace('/', "%2F").replace('+', "%2B"))),
        ("JSON", format!("{{\"photo\":{lines:?}}}").replace('/', r"\/").replace('+', r"\u002B")),
        ("table", format!("well;photo;state\n1;{line};dry\n")),
        ("base64 alone", lines.clone()),
        ("email", email("base64", &lines)),
        ("page in an email", email("BASE64", &BASE64_MIME.encode(page(&line).as_bytes()))),
        ("quoted page", email("quoted-printable", &quoted.join("=\r\n"))),
    ]
}

fn archives(file: &[u8]) -> Vec<(&'static str, Vec<u8>)> {
    let (mut tar, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_old());
    header.set_size(file.len() as u64);
    tar.append_data(&mut header, "a", file).unwrap();
    let tar = tar.into_inner().unwrap();
    let mut bzip2 = Vec::new();
    bzip2::read::BzEncoder::new(&tar[..], bzip2::Compression::fast()).read_to_end(&mut bzip2).unwrap();
    let mut xz = lzma_rust2::XzWriter::new(Vec::new(), lzma_rust2::XzOptions::with_preset(1)).unwrap();
    xz.write_all(&tar).unwrap();
    vec![
        ("bzip2", bzip2),
        ("xz", xz.finish().unwrap()),
        ("zstd", zstd::encode_all(&tar[..], 1).unwrap()),
        ("V7 tar", tar.clone()),
        ("zlib", all_of(ZlibEncoder::new(file, Compression::best()))),
        ("Deflate", all_of(DeflateEncoder::new(file, Compression::best()))),
        ("installer", all_of(b"#!/bin/sh\nexit\n".chain(GzEncoder::new(&tar[..], Compression::best())))),
        ("Outlook", attached_in_outlook(&all_of(GzEncoder::new(file, Compression::best())))),
        ("PDF form", form(&BASE64.encode(file)).into_bytes()),
        ("unknown format", [b"wells\0\x01", file].concat()),
    ]
}

#[test]
fn a_position_is_found_however_its_file_is_wrapped_and_the_same_without_one_is_clean() {
    let plain = picture(64, 48);
    let files = [
        (from_phone(&plain, 4), Present),
        (sample("located.mov"), Present),
        (sample("located.heic"), Present),
        (sample("located.png"), Present),
        (sample("plain.mp4"), Absent),
        (plain, Absent),
    ];
    let mut wrong = Vec::new();
    for (number, (file, verdict)) in files.into_iter().enumerate() {
        let mut wrapped = archives(&file);
        for (name, text) in texts(&file) {
            wrapped
                .push((name, format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()));
            wrapped.push((name, text.into_bytes()));
        }
        let verdicts = wrapped.iter().map(|(name, wrapped)| (number, *name, location(wrapped)));
        // Among escapes, nothing shows where a video ends.
        let is_unread = |name| number == 4 && matches!(name, "escapes" | "quoted file");
        wrong.extend(
            verdicts.filter(|&(_, name, found)| found != if is_unread(name) { Unknown } else { verdict }),
        );
    }
    assert_eq!(wrong, []);
}

#[test]
fn what_is_compressed_or_encrypted_in_another_way_is_not_clean() {
    let uuencoded = format!("begin 644 a.jpg\nM{}\n", "A".repeat(60));
    let starts: [&[u8]; 6] = [
        b"\x04\x22\x4d\x18",
        b"LZIP\x01",
        b"MSCF\0\0\0\0",
        b"\x1f\x9d\x90",
        b"Salted__",
        uuencoded.as_bytes(),
    ];
    assert_eq!(starts.map(|start| location(&[start, &noise(4096)].concat())), [Unknown; 6]);
    for (name, archive) in &archives(&noise(4096))[..4] {
        assert_eq!(location(&archive[..2000]), Unknown, "{name}");
    }
}

#[test]
fn dense_data_that_cannot_be_read_is_not_clean_whatever_its_format() {
    let photo = from_phone(&picture(320, 240), 4);
    let scrambled: Vec<u8> = photo.iter().map(|byte| byte.wrapping_mul(77) ^ 0x5a).collect();
    let in_base85 = |four: &[u8]| {
        let number = u32::from_be_bytes(four.try_into().unwrap());
        [4, 3, 2, 1, 0].map(|digit| b'!' + (number / 85u32.pow(digit) % 85) as u8)
    };
    let dumped = |(line, bytes)| format!("{:08x}: {}\n", 16 * line, HEXLOWER.encode(bytes));
    let files = [
        [&b"!BDN"[..], &[0; 20], &scrambled].concat(),
        photo.chunks_exact(4).flat_map(in_base85).collect(),
        photo.chunks(16).enumerate().map(dumped).collect::<String>().into(),
        sample("located.mov.gpg"),
        b"Subject: Pump\n\n-----BEGIN PGP MESSAGE-----\n\njA0E".into(),
        [&b"wells\0\x01"[..], &sample("other.mkv")].concat(),
    ];
    assert_eq!(files.map(|file| location(&file)), [Unknown; 6]);
}

#[test]
fn lists_of_ids_and_keys_a_recording_and_a_signed_email_are_clean() {
    let noise = noise(1 << 20);
    let signature =
        [&b"\x30\x80\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x02"[..], &[b'a'; 300], &noise[..4096]].concat();
    let key = |key| format!("ssh-rsa AAAAB3NzaC1yc2EAAAADAQABAAABAQ{} a@b\n", BASE64.encode(key));
    let files = [
        [&b"ID3\x04\0\0\0\0\0\0\0\0"[..], &noise].concat(),
        email("base64", &BASE64_MIME.encode(&signature)).into(),
        noise.chunks_exact(255).map(key).collect::<String>().into(),
    ];
    assert_eq!(files.map(|file| location(&file)), [Absent; 3]);
    for ids in noise.chunks(1 << 15) {
        let list: String = ids.chunks_exact(30).map(|id| format!("org/{}\n", BASE64.encode(id))).collect();
        assert_eq!(location(list.as_bytes()), Absent);
    }
}

#[test]
fn a_position_is_found_in_brotli_and_in_a_photos_sidecar() {
    let sidecar = b"<x:xmpmeta><rdf:RDF><exif:GPSLatitude>1,40.8S</exif:GPSLatitude></rdf:RDF></x:xmpmeta>";
    assert_eq!([location(&sample("located.mov.br")), location(sidecar)], [Present; 2]);
}

#[test]
fn what_only_looks_like_the_start_of_a_picture_is_clean() {
    let tokens = |token: &[u8]| format!("{},{}\n", BASE64.encode(token), HEXLOWER.encode(token));
    let files = [
        noise(32 * 100_000).chunks(32).map(tokens).collect::<String>().into_bytes(),
        "A GIF starts with GIF89a and a JPEG with /9j/ or ffd8ff when it is written in letters "
            .repeat(9)
            .into(),
        [&noise(999)[..], b"\xff\xd8\xff\xe3\x12\x34abc", &noise(99_999)].concat(),
        BASE64_MIME.encode(&noise(1 << 20)).into(),
        format!("{:?}", noise(1 << 20)).into(),
        format!("<audio src='data:audio/ogg;base64,{}'>", BASE64.encode(&sample("voice.opus"))).into(),
    ];
    assert_eq!(files.map(|file| location(&file)), [Absent; 6]);
    assert!(noise(20 << 20).chunks(4096).all(|key| location(key) == Absent));
}

#[test]
fn a_signature_of_any_size_is_clean_unless_it_encloses_what_cannot_be_read() {
    const KIND: &[u8] = b"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07";
    let signature = |length: &[u8], after_type: &[u8], rest: &[u8]| {
        let start = [b"\x30\x80", KIND, b"\x02\xa0\x80\x30\x80\x02\x01\x01\x31\0\x30"].concat();
        location(&[&start, length, KIND, b"\x01", after_type, &[b'a'; 300], rest].concat())
    };
    let (large, padded) = (noise(50_000), [noise(9000), vec![0; 50_000]].concat());
    let located = [&large[..], &sample("located.png")].concat();
    assert_eq!([signature(b"\x0b", b"", &large), signature(b"\x80", b"\0\0", &large)], [Absent; 2]);
    assert_eq!([&padded, &large].map(|rest| signature(b"\x80", b"\xa0\x80", rest)), [Absent, Unknown]);
    assert_eq!(signature(b"\x0b", b"", &located), Present);
}

/// As `openssl cms -stream` writes it, but for the size of the pieces. Its certificates are noise.
fn signed_in_pieces(content: &[u8]) -> Vec<u8> {
    const KIND: &[u8] = b"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07";
    let start: [&[u8]; 5] =
        [b"\x30\x80", KIND, b"\x02\xa0\x80\x30\x80\x02\x01\x01\x31\0\x30\x80", KIND, b"\x01\xa0\x80\x24\x80"];
    let pieces = content.chunks(250).flat_map(|piece| [&[4, 0x81, piece.len() as u8], piece].concat());
    [start.concat(), pieces.collect(), b"\0\0\0\0\0\0\xa0\x80".into(), noise(5000)].concat()
}

#[test]
fn what_a_signature_encloses_is_judged_as_it_is_by_itself() {
    let names = ["located.tar.gz", "plain.tar.gz", "located.pdf", "plain.pdf", "../located.mov.gpg"];
    let files = names.map(|name| signed_in_pieces(&sample(&format!("documents/{name}"))));
    assert_eq!(files.each_ref().map(|file| location(file)), [Present, Absent, Present, Absent, Unknown]);
    assert_eq!(location(&files[1][..6000]), Unknown);
}

#[test]
fn a_file_that_is_encrypted_for_a_certificate_is_not_taken_for_noise() {
    let start = b"\x30\x80\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x03";
    assert_eq!(location(&[&start[..], &noise(9000)].concat()), Unknown);
}
