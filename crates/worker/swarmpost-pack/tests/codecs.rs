//! Packing gives back every byte, and unpacking keeps to its limits.

use swarmpost_base::testing::noise;
use swarmpost_pack::testing::{from_phone, lepton_from, lepton_pieces, picture};
use swarmpost_pack::{Codec, Dictionary, RATIO_MAX};

#[test]
fn no_dictionary_ever_changes() {
    let hashes = (0..Dictionary::COUNT)
        .map(|number| blake3::hash(&Dictionary::numbered(number).unwrap().bytes()).to_hex()[..12].to_owned());
    assert_eq!(
        hashes.collect::<Vec<_>>().join(" "),
        "15f83b62e736 be0f207f687e 4ebb05c3ba9c 1fec6f162605 4514b120b1d5 026bafdc9d17 c644ee1b093d e1874097e8bf"
    );
}

#[test]
fn each_language_takes_its_own_dictionary_and_loses_a_quarter() {
    let texts = [
        r#"{"type":"Feature","properties":{"name":"Borehole 12","status":"broken"},"geometry":null}"#,
        "The nurse said that the children at the school need more water before the end of the week.",
        "L'infirmière a dit que les enfants de l'école ont besoin d'eau avant la fin de la semaine.",
        "La enfermera dijo que los niños de la escuela necesitan más agua antes del fin de semana.",
        "قالت الممرضة إن الأطفال في المدرسة يحتاجون إلى مزيد من المياه قبل نهاية الأسبوع.",
        "Muuguzi alisema kwamba watoto wa shule wanahitaji maji zaidi kabla ya mwisho wa wiki.",
        "Медсестра сказала, що дітям у школі потрібно більше води до кінця тижня.",
        "Enfimyè a te di timoun ki nan lekòl la bezwen plis dlo anvan fen semèn nan.",
    ];
    for (number, text) in (0..).zip(texts) {
        let (dictionary, block) = Dictionary::pack(text.as_bytes()).unwrap();
        assert_eq!(dictionary.number(), number);
        assert!(block.len() < text.len() * 3 / 4, "{} for {text}", block.len());
        assert_eq!(dictionary.unpack(&block, text.len()).unwrap(), text.as_bytes());
        assert_eq!(dictionary.unpack(&block, text.len() - 1), None);
    }
}

#[test]
fn noise_is_not_packed() {
    assert_eq!(Dictionary::pack(&noise(1, 3000)), None);
    assert_eq!(Codec::ALL.map(|codec| codec.pack(&noise(1, 50_000))), [None, None, None]);
}

#[test]
fn zeros_pack_to_the_largest_ratio_and_a_bomb_is_refused() {
    let zeros = vec![0; 4 << 20];
    let packed = Codec::Zstd.pack(&zeros).unwrap();
    assert_eq!(packed.len(), zeros.len() / RATIO_MAX);
    assert_eq!(Codec::Zstd.unpack(&packed[..packed.len() - 1], zeros.len()), None);
    assert_eq!(Codec::Zstd.unpack(&packed, zeros.len() - 1), None);
}

#[test]
fn a_jpeg_shrinks_and_keeps_its_metadata_and_what_follows_it() {
    let file = [from_phone(&picture(640, 480), 4), noise(1, 500)].concat();
    let packed = Codec::Lepton.pack(&file).unwrap();
    assert!(packed.len() < file.len() * 85 / 100);
    assert!(Codec::Lepton.unpack(&packed, file.len()).unwrap() == file);
    assert_eq!(Codec::Lepton.pack(&file[..file.len() / 2]), None);
}

#[test]
fn a_lepton_header_cannot_ask_for_gigabytes_or_a_vast_picture() {
    let file = picture(320, 240);
    let pieces = lepton_pieces(&file);
    let unpack = |change: &dyn Fn(&mut Vec<u8>)| {
        let mut pieces = pieces.clone();
        change(&mut pieces[1]);
        Codec::Lepton.unpack(&lepton_from(&pieces), file.len())
    };
    assert!(unpack(&|_| {}).unwrap() == file);
    let at = |bytes: &[u8]| pieces[1].windows(bytes.len()).position(|found| found == bytes).unwrap();
    let (frame, partition) = (at(b"\xff\xc0"), at(b"HH\x01"));
    assert_eq!(unpack(&|header| header[3..7].fill(0xff)), None);
    assert_eq!(unpack(&|header| header.extend(b"GRB\xff\xff\xff\xff")), None);
    assert_eq!(unpack(&|header| header[frame + 5..frame + 9].fill(0x3f)), None);
    assert_eq!(unpack(&|header| header.extend_from_within(partition..partition + 19)), None);
}

/// Files stay packed on a device for good. These are as the first release with each codec packed them.
#[test]
fn what_a_release_packed_still_unpacks() {
    let sample =
        |name| std::fs::read(format!("{}/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    for (codec, name, packed) in [
        (Codec::Lepton, "baseline.jpg", "baseline.lepton"),
        (Codec::Lepton, "progressive.jpg", "progressive.lepton"),
        (Codec::Zstd, "plain.tif", "plain.zstd"),
        (Codec::Ppmd, "plain.tif", "plain.ppmd"),
    ] {
        assert!(codec.unpack(&sample(packed), sample(name).len()) == Some(sample(name)), "{packed}");
    }
    let text = "The nurse said that the children at the school need more water.";
    assert_eq!(
        Dictionary::numbered(1).unwrap().unpack(&sample("english.block"), text.len()).unwrap(),
        text.as_bytes()
    );
}

#[test]
fn a_report_unpacks_at_the_quick_try_and_at_the_second_if_that_is_wrong() {
    let report: String = (0..300).map(|row| format!("well {row},dry,{}\n", row * row % 977)).collect();
    let packed = Codec::Ppmd.pack(report.as_bytes()).unwrap();
    for (wrong_tries, tries, works) in [(0, 1, true), (1, 2, true), (2, 2, false)] {
        let made = std::cell::Cell::new(0);
        let is_right =
            |plain: &[u8]| made.replace(made.get() + 1) >= wrong_tries && plain == report.as_bytes();
        let unpacked = Codec::Ppmd.unpack_to(&packed, report.len(), is_right);
        assert_eq!((made.get(), unpacked.is_some()), (tries, works));
    }
}

#[test]
fn a_file_takes_its_best_codec_and_ppmd_has_a_limit() {
    let row = |row: usize| format!("well {row},{},{}\n", ["working", "dry"][row % 7 / 5], row * row % 977);
    let report: String = (0..3000).map(row).collect();
    let repeated = noise(1, 9000).repeat(9);
    let chosen =
        [report.as_bytes(), &repeated, &picture(320, 240)].map(|file| Codec::smallest(file).unwrap().0);
    assert_eq!(chosen, [Codec::Ppmd, Codec::Zstd, Codec::Lepton]);
    let large = report.repeat(40);
    assert!(large.len() > 2 << 20 && Codec::Ppmd.pack(large.as_bytes()).is_none());
    assert_eq!(Codec::Ppmd.unpack(&noise(1, 1 << 20), large.len()), None);
}
