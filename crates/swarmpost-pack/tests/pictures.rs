//! Photos, previews and locations.

use std::io::Cursor;

use image::{DynamicImage, ImageFormat, RgbImage, Rgba, RgbaImage};
use swarmpost_pack::testing::{from_phone, picture};
use swarmpost_pack::{PhotoError, holds_location, is_preview, photo, preview};

fn pixels(file: &[u8]) -> RgbImage {
    image::load_from_memory(file).unwrap().into_rgb8()
}

fn encoded(picture: impl Into<DynamicImage>, format: ImageFormat) -> Vec<u8> {
    let mut file = Cursor::new(Vec::new());
    picture.into().write_to(&mut file, format).unwrap();
    file.into_inner()
}

#[test]
fn a_photo_and_a_preview_are_scaled_upright_and_without_metadata() {
    let original = from_phone(&picture(3000, 2000), 4);
    let (photo, preview) = (photo(&original).unwrap(), preview(&original).unwrap());
    assert_eq!(pixels(&photo).dimensions(), (854, 1280));
    assert!(pixels(&preview).height() >= 96 && preview.len() <= 1100);
    for file in [photo, preview] {
        assert!(!file.windows(4).any(|bytes| bytes == b"Exif"));
        let pixels = pixels(&file);
        let is_red = |x| pixels.get_pixel(x, 5).0[0] > 128;
        assert!(!is_red(5) && is_red(pixels.width() - 5));
    }
}

#[test]
fn a_small_picture_is_not_enlarged_and_transparency_turns_white() {
    for format in [ImageFormat::Png, ImageFormat::WebP] {
        for (width, height) in [(300, 200), (1, 1)] {
            let clear = encoded(RgbaImage::from_pixel(width, height, Rgba([0; 4])), format);
            let photo = pixels(&photo(&clear).unwrap());
            assert_eq!(photo.dimensions(), (width, height));
            assert!(photo.iter().all(|value| *value > 250));
        }
    }
    assert_eq!(pixels(&photo(&picture(9000, 2)).unwrap()).dimensions(), (1280, 1));
}

#[test]
fn other_formats_damage_and_bombs_are_refused() {
    assert_eq!(photo(b"\0\0\0\x18ftypheic\0\0\0\0mif1heic"), Err(PhotoError::Format));
    let mut file = picture(320, 240);
    assert_eq!(photo(&file[..file.len() / 2]), Err(PhotoError::Damaged));
    let frame = file.windows(2).position(|bytes| bytes == b"\xff\xc0").unwrap();
    file[frame + 5..frame + 9].fill(0x3f);
    assert_eq!(photo(&file), Err(PhotoError::TooLarge));
}

#[test]
fn a_strangers_preview_must_be_small_in_pixels_too() {
    let mut preview = preview(&picture(320, 240)).unwrap();
    let frame = preview.windows(2).position(|bytes| bytes == b"\xff\xc0").unwrap();
    preview[frame + 5] = 0x3f;
    assert!(!is_preview(&preview) && !is_preview(b"<svg/>"));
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
