//! Recordings as browsers make them. The two named for Chromium are 15 s of synthetic speech from its recorder.

use swarmpost_pack::testing::{from_phone, picture};
use swarmpost_pack::{Location, VOICE_BYTES_MAX, VoiceError, is_voice_note, location, voice_note};

fn sample(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn a_recording_is_not_taken_for_something_that_may_hide_a_place() {
    for name in ["chromium.webm", "chromium.m4a", "voice.opus"] {
        let (recording, note) = (sample(name), voice_note(&sample(name)).unwrap().1);
        assert_eq!([location(&recording), location(&note)], [Location::Absent; 2], "{name}");
    }
    let with = |more: &[u8]| location(&[&sample("chromium.webm"), more].concat());
    assert_eq!(with(b"\x45\xa3\x88LOCATION\x44\x87\x8f-1.6800+29.2300"), Location::Present);
    assert_eq!(with(&from_phone(&picture(64, 48), 2)), Location::Present);
    // Made by `ffmpeg -f lavfi -i sine=d=1 -c:a libopus -metadata location=+01.68+029.22/`.
    assert_eq!(location(&voice_note(&sample("located.opus")).unwrap().1), Location::Present);
}

#[test]
fn notes_have_few_sizes_and_keep_every_byte() {
    let whole = sample("chromium.webm").repeat(32);
    let mut sizes = Vec::new();
    for bytes in (500..VOICE_BYTES_MAX - 9).step_by(1999).chain(8170..8190) {
        let (name, note) = voice_note(&whole[..bytes]).unwrap();
        assert!(note.starts_with(&whole[..bytes]) && is_voice_note(name, note.len()));
        assert_eq!(voice_note(&note).unwrap().1, note, "a note that is passed on must not grow");
        sizes.push(note.len());
    }
    sizes.sort_unstable();
    sizes.dedup();
    assert_eq!(sizes.len(), 20);
    assert_eq!(voice_note(&whole[..VOICE_BYTES_MAX + 1]), Err(VoiceError::TooLong));
}

#[test]
fn nothing_but_sound_is_a_voice_note() {
    for file in [sample("other.mkv"), sample("plain.mp4"), sample("located.ogv"), picture(64, 48), Vec::new()]
    {
        assert_eq!(voice_note(&file), Err(VoiceError::Format));
    }
}
