//! Finding a location, and removing it. The samples were drawn by ImageMagick and FFmpeg, and tagged by ExifTool.

use swarmpost_base::testing::noise;
use swarmpost_pack::testing::{from_phone, picture};
use swarmpost_pack::{Location, PhotoError, holds_location, location, photo, without_metadata};

fn sample(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn holds(file: &[u8], bytes: &[u8]) -> bool {
    file.windows(bytes.len()).any(|found| found == bytes)
}

fn with_segment(marker: u8, contents: &[u8]) -> Vec<u8> {
    let length = (contents.len() as u16 + 2).to_be_bytes();
    [&[0xff, 0xd8, 0xff, marker], &length[..], contents, &picture(64, 48)[2..]].concat()
}

#[test]
fn a_location_is_found_in_exif_and_xmp_but_not_in_zeros_or_other_files() {
    let (plain, xmp) = (picture(64, 48), &b"<exif:GPSLatitude>4,51N</exif:GPSLatitude>"[..]);
    assert!(holds_location(&from_phone(&plain, 4)) && holds_location(&[&plain, xmp].concat()));
    assert!(!holds_location(&plain) && !holds_location(&from_phone(&plain, 0)) && !holds_location(xmp));
}

#[test]
fn a_location_is_found_in_the_compressed_text_of_a_png() {
    let with_text = |keyword: &str, text: String| {
        let mut file = Vec::new();
        let mut encoder = png::Encoder::new(&mut file, 1, 1);
        encoder.add_ztxt_chunk(keyword.into(), text).unwrap();
        encoder.write_header().unwrap().write_image_data(&[0]).unwrap();
        file
    };
    let raw_profile = |degrees| {
        let photo = from_phone(&picture(64, 48), degrees);
        let exif = exif::Reader::new().read_from_container(&mut std::io::Cursor::new(photo)).unwrap();
        let digits = data_encoding::HEXLOWER.encode(&[b"Exif\0\0", exif.buf()].concat());
        with_text("Raw profile type exif", format!("\nexif\n{:8}\n{digits}\n", digits.len() / 2))
    };
    assert!(holds_location(&with_text("XML:com.adobe.xmp", "<exif:GPSLatitude>4,51N ".repeat(9))));
    assert!(holds_location(&raw_profile(4)));
    assert!(
        !holds_location(&raw_profile(0)) && !holds_location(&with_text("Comment", "the north well".into()))
    );
}

#[test]
fn a_location_is_found_however_it_is_wrapped_repeated_or_appended() {
    let (plain, located) = (picture(64, 48), from_phone(&picture(64, 48), 4));
    let utf16: Vec<u8> = "exif:GPSLatitude=4".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let present = [
        from_phone(&located, 0),
        [&plain[..], &located].concat(),
        [&plain[..], &[0; 99], &located].concat(),
        [plain.clone(), sample("located.mp4")].concat(),
        [&b"\xff\xd8\xff\xff"[..], &located[2..]].concat(),
        with_segment(0xed, &located[4..100]),
        with_segment(0xfe, &utf16),
        with_segment(0xfe, b"taken at 4.8517, 31.5825"),
    ];
    let encoded = data_encoding::BASE64.encode(&located[..90]);
    let unknown = [
        with_segment(0xe5, &noise(1, 99)),
        with_segment(0xe1, b"Exif\0\0MM\0*\xff\xff\xff\xff"),
        with_segment(0xe1, format!("http://ns.adobe.com/xap/1.0/\0<GImage:Data>{encoded}").as_bytes()),
        [plain.clone(), noise(1, 99)].concat(),
    ];
    for (files, verdict) in [(&present[..], Location::Present), (&unknown, Location::Unknown)] {
        for (number, file) in files.iter().enumerate() {
            assert_eq!(location(file), verdict, "{number}");
            let bare = without_metadata(file).unwrap();
            assert!(image::load_from_memory(&bare).unwrap() == image::load_from_memory(&plain).unwrap());
            assert!(bare.len() <= plain.len() + 2 * 36, "only the orientation is left of {number}");
        }
    }
    assert_eq!(location(&[&plain[..], &plain].concat()), Location::Absent);
}

#[test]
fn pictures_and_videos_lose_their_location_and_nothing_else() {
    for name in ["plain.heic", "plain.mp4", "frag.mp4", "pcm.mov", "plain.tif"] {
        assert_eq!(location(&sample(name)), Location::Absent, "{name}");
    }
    for name in ["located.heic", "located.mp4", "located.mov", "located.png", "located.webp", "located.gif"] {
        let bare = without_metadata(&sample(name)).unwrap();
        assert_eq!(
            (location(&sample(name)), location(&bare)),
            (Location::Present, Location::Absent),
            "{name}"
        );
        assert!(!holds(&bare, b"4.85") && !holds(&bare, b"4,51") && !holds(&bare, b"\x88\x25"), "{name}");
        assert!(!holds_location(&photo(&sample(name)).unwrap().bytes));
        if let Ok(pixels) = image::load_from_memory(&sample(name)) {
            assert!(image::load_from_memory(&bare).unwrap() == pixels, "{name}");
        }
    }
    for (located, plain) in
        [("located.heic", "plain.heic"), ("located.mov", "plain.mp4"), ("pcm.mov", "pcm.mov")]
    {
        let plain = sample(plain);
        let at = plain.windows(4).position(|name| name == b"mdat").unwrap();
        let length = u32::from_be_bytes(plain[at - 4..at].try_into().unwrap()) as usize;
        assert!(
            holds(&without_metadata(&sample(located)).unwrap(), &plain[at + 4..at - 4 + length]),
            "{located}"
        );
    }
}

#[test]
fn what_cannot_be_read_is_not_clean() {
    let tracked = sample("tracked.mp4");
    assert!(holds_location(&tracked) && holds(&tracked, b"N4 51 E31 34"));
    assert!(!holds(&without_metadata(&tracked).unwrap(), b"N4 51"));
    for (file, error) in [
        (sample("other.mkv"), PhotoError::Format),
        (sample("located.tif"), PhotoError::Format),
        (sample("plain.mp4")[..1000].to_vec(), PhotoError::Damaged),
        (sample("plain.heic")[..600].to_vec(), PhotoError::Damaged),
    ] {
        assert_eq!((holds_location(&file), without_metadata(&file)), (true, Err(error)));
    }
    assert!(!holds_location(b"The wide road, at latitude 4.8517, 31.5825"));
}

/// A TIFF's header, and one field of bytes.
fn tiff_with(tag: u16, value: &[u8]) -> Vec<u8> {
    let field =
        [&tag.to_le_bytes()[..], &[7, 0], &(value.len() as u32).to_le_bytes(), &[26, 0, 0, 0]].concat();
    [&b"II*\0\x08\0\0\0\x01\0"[..], &field, &[0; 4], value].concat()
}

#[test]
fn a_picture_or_video_of_any_other_format_is_not_clean() {
    let starts: [&[u8]; 10] = [
        b"FUJIFILMCCD-RAW 0201",
        b"IIRO",
        b"IIU\0",
        b"II+\0",
        b"FOVb",
        b"\x8aMNG\r\n\x1a\n",
        b"id=ImageMagick",
        b"nut/multimedia container",
        b"\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01\x02",
        &[&b"G"[..], &[0; 187]].concat().repeat(8),
    ];
    for start in starts {
        assert!(holds_location(&[start, &[0; 9]].concat()), "{start:?}");
    }
    assert!(holds_location(&sample("located.ogv")));
    let in_unknown_format = [&b"\x01\x02\x03\x04\0"[..], &from_phone(&picture(64, 48), 4)].concat();
    assert_eq!(location(&in_unknown_format), Location::Present);
}

#[test]
fn tables_sound_and_noise_are_not_taken_for_pictures() {
    let wide: Vec<u8> = "G".repeat(95).encode_utf16().chain([65; 400]).flat_map(u16::to_le_bytes).collect();
    for file in
        [b"MOVIMIENTO;REGI\xd3N\n".to_vec(), b"G".repeat(999), wide, sample("voice.opus"), noise(1, 99_999)]
    {
        assert_eq!(location(&file), Location::Absent);
    }
}

#[test]
fn a_field_that_is_not_read_is_not_clean() {
    let city = b"\x1c\x02\x5a\0\x04Goma";
    // IPTC, Photoshop's resources, a maker's note, and a tag that nobody knows.
    for tag in [33723, 34377, 37500, 60000] {
        let in_jpeg = with_segment(0xe1, &[b"Exif\0\0", &tiff_with(tag, city)[..]].concat());
        assert_eq!([location(&tiff_with(tag, city)), location(&in_jpeg)], [Location::Unknown; 2], "{tag}");
        assert!(!holds(&without_metadata(&in_jpeg).unwrap(), b"Goma"));
    }
    let colour_profile = 34675;
    assert_eq!(location(&tiff_with(colour_profile, &noise(1, 99))), Location::Absent);

    let mut file = Vec::new();
    let mut encoder = png::Encoder::new(&mut file, 1, 1);
    encoder.add_text_chunk("Location".into(), "Goma".into()).unwrap();
    encoder.write_header().unwrap().write_image_data(&[0]).unwrap();
    assert_eq!(location(&file), Location::Present);
}

#[test]
fn the_frames_of_a_motion_jpeg_lose_their_location_and_keep_their_pixels() {
    let video = sample("located-frames.mov");
    let bare = without_metadata(&video).unwrap();
    assert_eq!((location(&video), location(&bare)), (Location::Present, Location::Absent));
    assert!(holds(&video, b"Exif") && !holds(&bare, b"Exif") && !holds(&bare, b"\x88\x25"));
    let frames: Vec<_> = memchr::memmem::find_iter(&video, b"\xff\xd8\xff").collect();
    assert_eq!(frames.len(), 2);
    for at in frames {
        assert!(
            image::load_from_memory(&bare[at..]).unwrap() == image::load_from_memory(&video[at..]).unwrap()
        );
    }
}

#[test]
fn metadata_among_a_videos_samples_is_never_called_removed() {
    let mut video = sample("plain.mp4");
    let at = memchr::memmem::find(&video, b"mdat").unwrap() + 40;
    video[at..at + 6].copy_from_slice(b"\x9a\x66MDPM");
    assert!(holds_location(&video) && without_metadata(&video).is_err());
}

#[test]
fn a_video_keeps_sound_that_is_counted_in_packets() {
    for name in ["pcm_mulaw.mov", "adpcm_ima_wav.mov", "adpcm_ms_96k.mov"] {
        let video = sample(name);
        let data =
            memchr::memmem::find(&video, b"mdat").unwrap()..memchr::memmem::rfind(&video, b"moov").unwrap();
        assert!(without_metadata(&video).unwrap()[data.clone()] == video[data], "{name}");
    }
}

#[test]
fn a_place_is_found_under_other_names_in_a_drawing_and_in_frames_that_are_not_followed() {
    for name in ["xmpDM:shotLocation", "exif:GPSAreaInformation", "dc:coverage", "dwc:locality"] {
        let xmp = format!("http://ns.adobe.com/xap/1.0/\0<{name}>Goma</{name}>");
        assert_eq!(location(&with_segment(0xe1, xmp.as_bytes())), Location::Present, "{name}");
    }
    assert!(holds_location(b"<?xml version='1.0'?><svg><image href='data:image/jpeg;base64,/9j/'/></svg>"));
    assert!(!holds_location(b"<svg><path d='M4.8517,31.5825'/></svg>"));
    for (name, codec) in [("plain.mp4", b"tiff"), ("frag.mp4", b"png ")] {
        let mut video = sample(name);
        let at = memchr::memmem::find(&video, b"stsd").unwrap() + 16;
        video[at..at + 4].copy_from_slice(codec);
        assert!(holds_location(&video) && without_metadata(&video).is_err(), "{name}");
    }
}
