//! Photos and previews.

use std::io::Cursor;

use image::{
    DynamicImage, ImageDecoder, ImageEncoder, ImageFormat, ImageReader, Rgb, RgbImage, Rgba, RgbaImage,
};
use swarmpost_pack::testing::{from_phone, picture};
use swarmpost_pack::{PhotoError, holds_location, is_preview, preview};

fn photo(file: &[u8]) -> Result<Vec<u8>, PhotoError> {
    swarmpost_pack::photo(file).map(|photo| photo.bytes)
}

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
fn a_small_picture_is_not_enlarged_and_transparency_is_kept() {
    for format in [ImageFormat::Png, ImageFormat::WebP] {
        for (width, height, scaled) in [(300, 200, (300, 200)), (1, 1, (1, 1)), (3000, 2000, (1280, 854))] {
            let mut logo = image::load_from_memory(&picture(width, height)).unwrap().into_rgba8();
            logo.enumerate_pixels_mut()
                .filter(|(x, ..)| *x <= width / 2)
                .for_each(|(.., pixel)| *pixel = Rgba([0; 4]));
            let photo =
                image::load_from_memory(&photo(&encoded(logo, format)).unwrap()).unwrap().into_rgba8();
            assert_eq!((photo.dimensions(), photo.get_pixel(0, 0).0[3]), (scaled, 0));
        }
    }
    let clear = encoded(RgbaImage::from_pixel(300, 200, Rgba([0; 4])), ImageFormat::Png);
    assert!(pixels(&preview(&clear).unwrap()).iter().all(|value| *value > 250));
}

#[test]
fn a_long_screenshot_stays_wide_enough_to_read() {
    assert_eq!(pixels(&photo(&picture(1080, 8400)).unwrap()).dimensions(), (960, 7466));
    assert_eq!(pixels(&photo(&picture(1080, 2400)).unwrap()).dimensions(), (576, 1280));
    assert_eq!(pixels(&photo(&picture(9000, 2)).unwrap()).dimensions(), (9000, 2));
}

#[test]
fn a_photo_never_costs_more_than_its_original_and_still_loses_its_metadata() {
    let stripes =
        RgbImage::from_fn(1080, 1200, |x, y| Rgb([if (x / 2 + y / 3) % 3 == 0 { 0 } else { 255 }; 3]));
    let drawn = encoded(stripes, ImageFormat::Png);
    assert!(photo(&[&drawn, &b"exif:GPSLatitude"[..]].concat()).unwrap() == drawn);

    let lean = from_phone(&photo(&picture(2000, 1500)).unwrap(), 4);
    let again = photo(&lean).unwrap();
    assert!(again.len() < lean.len() && pixels(&again) == pixels(&lean) && !holds_location(&again));
    let turn = |file| {
        ImageReader::new(Cursor::new(file))
            .with_guessed_format()
            .unwrap()
            .into_decoder()
            .unwrap()
            .orientation()
            .unwrap()
    };
    assert_eq!(turn(&again), turn(&lean));
}

#[test]
fn an_animation_keeps_its_frames() {
    let mut file = Vec::new();
    let mut encoder = png::Encoder::new(&mut file, 400, 300);
    encoder.set_color(png::ColorType::Rgb);
    encoder.set_animated(2, 0).unwrap();
    let (mut writer, frame) = (encoder.write_header().unwrap(), pixels(&picture(400, 300)));
    (0..2).for_each(|_| writer.write_image_data(&frame).unwrap());
    writer.finish().unwrap();
    assert!(photo(&file).unwrap() == file);
}

#[test]
fn colours_survive_the_loss_of_their_profile() {
    let mut file = Vec::new();
    let mut encoder = image::codecs::jpeg::JpegEncoder::new_with_quality(&mut file, 100);
    encoder.set_icc_profile(moxcms::ColorProfile::new_display_p3().encode().unwrap()).unwrap();
    // sRGB's purest red, as Display P3 writes it.
    encoder.encode_image(&RgbImage::from_pixel(2000, 1500, Rgb([234, 51, 35]))).unwrap();
    let photo = pixels(&photo(&file).unwrap());
    let [red, green, blue] = photo.get_pixel(9, 9).0;
    assert!(photo.width() == 1280 && red > 245 && green < 16 && blue < 16, "{red} {green} {blue}");
}

#[test]
fn a_progressive_picture_counts_the_memory_that_its_decoder_hides() {
    let mut file = include_bytes!("samples/progressive.jpg").to_vec();
    assert!(photo(&file).is_ok());
    // 150 megapixels, whose result alone is within the limit.
    let frame = file.windows(2).position(|bytes| bytes == b"\xff\xc2").unwrap();
    file[frame + 5..frame + 9].fill(0x30);
    assert_eq!((photo(&file), preview(&file)), (Err(PhotoError::TooLarge), None));
}

#[test]
fn other_formats_damage_and_bombs_are_refused() {
    assert_eq!(photo(include_bytes!("samples/plain.tif")), Err(PhotoError::Format));
    assert_eq!(photo(b"\0\0\0\x18ftypheic\0\0\0\0mif1heic"), Err(PhotoError::Damaged));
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
fn an_orientation_in_xmp_or_late_in_a_png_is_followed() {
    let xmp = br#"<x:xmpmeta><rdf:Description tiff:Orientation="6"/></x:xmpmeta>"#;
    let exif = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0";
    let jpeg = picture(1500, 1000);
    let png = encoded(pixels(&jpeg), ImageFormat::Png);
    let in_png = |name: &[u8], contents: &[u8]| {
        let (named, (before, end)) = ([name, contents].concat(), png.split_at(png.len() - 12));
        let [length, sum] = [contents.len() as u32, crc32fast::hash(&named)].map(u32::to_be_bytes);
        [before, &length, &named, &sum, end].concat()
    };
    let segment = [&b"http://ns.adobe.com/xap/1.0/\0"[..], xmp].concat();
    let files = [
        [b"\xff\xd8\xff\xe1", &(segment.len() as u16 + 2).to_be_bytes()[..], &segment, &jpeg[2..]].concat(),
        in_png(b"iTXt", &[&b"XML:com.adobe.xmp\0\0\0\0\0"[..], xmp].concat()),
        in_png(b"eXIf", exif),
    ];
    for file in files {
        assert_eq!(pixels(&photo(&file).unwrap()).dimensions(), (853, 1280));
        let bare = swarmpost_pack::without_metadata(&file).unwrap();
        assert!(bare.windows(exif.len()).any(|bytes| bytes == exif));
        assert!(!bare.windows(7).any(|bytes| bytes == b"xmpmeta"));
    }
}
