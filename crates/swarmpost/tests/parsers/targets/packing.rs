//! What a stranger packed, and pictures that a worker passes on.

use swarmpost_base::codec;
use swarmpost_pack::testing::{from_phone, gunzipped, lepton_from, lepton_pieces, picture};
use swarmpost_pack::{
    Codec, Dictionary, holds_location, is_container, is_preview, preview, unpack_sketch, with_sketch,
    without_metadata,
};

use super::Target;

macro_rules! samples {
    ($($name:literal),*) => { [$(include_bytes!(concat!("../../../../worker/swarmpost-pack/tests/samples/", $name)).to_vec()),*] };
}

/// The input is a codec, a length, and the pieces of what is to be unpacked.
pub struct PackedBytes;

impl Target for PackedBytes {
    fn samples() -> Vec<Vec<u8>> {
        let (text, picture) = ("the pump is working again, ".repeat(9), from_phone(&picture(48, 32), 4));
        let (dictionary, block) = Dictionary::pack(text.as_bytes()).unwrap();
        let frame = Codec::Zstd.pack(text.as_bytes()).unwrap();
        vec![
            codec::encode(&(0u8, text.len(), [frame, vec![], vec![]])),
            codec::encode(&(1u8, picture.len(), lepton_pieces(&picture))),
            codec::encode(&(2u8, text.len(), [Codec::Ppmd.pack(text.as_bytes()).unwrap(), vec![], vec![]])),
            codec::encode(&(3 + dictionary.number(), text.len(), [block, vec![], vec![]])),
        ]
    }

    fn run(input: &[u8]) -> bool {
        let Ok(((number, bytes, pieces), _)) = codec::decode_prefix::<(u8, u16, [Vec<u8>; 3])>(input) else {
            return false;
        };
        let bytes = usize::from(bytes);
        let unpacked = match Codec::numbered(number) {
            Some(codec @ (Codec::Zstd | Codec::Ppmd)) => codec.unpack(&pieces[0], bytes),
            Some(Codec::Lepton) => {
                unpack_sketch(&lepton_from(&pieces));
                Codec::Lepton.unpack(&lepton_from(&pieces), bytes)
            }
            None => {
                Dictionary::numbered(number - 3).and_then(|dictionary| dictionary.unpack(&pieces[0], bytes))
            }
        };
        unpacked.inspect(|unpacked| assert!(unpacked.len() <= bytes)).is_some()
    }
}

/// Any file, as `send --file` treats it.
pub struct Pictures;

impl Target for Pictures {
    fn samples() -> Vec<Vec<u8>> {
        let picture = from_phone(&picture(48, 32), 4);
        let others = samples!(
            "located.heic",
            "located.mov",
            "tracked.mp4",
            "located.png",
            "located.webp",
            "located.gif"
        );
        [preview(&picture).unwrap(), picture].into_iter().chain(others).collect()
    }

    fn run(input: &[u8]) -> bool {
        is_preview(input);
        holds_location(input);
        let bare = without_metadata(input).inspect(|bare| assert!(bare.len() <= input.len() + 36));
        Codec::Lepton.pack(input).and_then(|packed| with_sketch(input, &packed, |bytes| bytes));
        preview(input).inspect(|preview| assert!(!holds_location(preview))).is_some() || bare.is_ok()
    }
}

/// A document or archive, as `send --file` treats it. It is accepted if it would go unasked.
pub struct Documents;

impl Target for Documents {
    fn samples() -> Vec<Vec<u8>> {
        samples!(
            "documents/plain.pdf",
            "documents/plain.ascii85.pdf",
            "documents/plain.attached.pdf",
            "documents/plain.doc",
            "documents/plain.xls",
            "documents/plain.xlsx"
        )
        .into_iter()
        .chain(
            samples!("documents/plain.rtf.gz", "documents/plain.fodt.gz", "documents/plain.tar.gz")
                .map(|file| gunzipped(&file)),
        )
        .collect()
    }

    fn run(input: &[u8]) -> bool {
        assert!(!is_container(input) || without_metadata(input).is_err());
        !holds_location(input)
    }
}
