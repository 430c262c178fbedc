//! Addresses, phrases and key files, as people type, paste and damage them.

use proptest::prelude::*;
use rand::SeedableRng;
use swarmpost_base::{PublicKey, Random};
use swarmpost_envelope::*;

fn alice() -> Identity {
    Identity::from_seed([1; 32])
}

#[test]
fn an_address_survives_spaces_line_breaks_case_and_quotes() {
    let address = alice().address();
    let text = address.to_string();
    let pasted = format!(
        "\u{feff} “{} \r\n{}\u{200b}\u{a0}{}”.\n",
        text[..20].to_uppercase(),
        &text[20..40],
        &text[40..]
    );
    assert_eq!(pasted.parse(), Ok(address.written(None)));
}

#[test]
fn every_single_typo_in_an_address_is_caught() {
    let text = alice().address().to_string();
    for at in 3..text.len() {
        for typo in ('a'..='z').chain('0'..='9').filter(|typo| !text[at..].starts_with(*typo)) {
            assert_eq!(
                format!("{}{typo}{}", &text[..at], &text[at + 1..]).parse::<WrittenAddress>(),
                Err(AddressError::Typo)
            );
        }
    }
    assert_eq!(text[..50].parse::<WrittenAddress>(), Err(AddressError::Length { found: 50 }));
}

#[test]
fn an_address_that_nobody_could_own_is_refused() {
    assert_eq!(Address(PublicKey([0; 32])).to_string().parse::<WrittenAddress>(), Err(AddressError::NotAKey));
}

#[test]
fn a_phrase_survives_numbering_case_and_four_letter_words() {
    let lines: Vec<_> = (1..)
        .zip(alice().phrase().unwrap().split(' '))
        .map(|(place, word)| format!("{place}. {word:.4}"))
        .collect();
    assert_eq!(
        Identity::from_phrase(&lines.join("\r\n").to_uppercase()).unwrap().address(),
        alice().address()
    );
}

#[test]
fn a_mistake_in_a_phrase_is_named() {
    let phrase = alice().phrase().unwrap();
    let mut words: Vec<_> = phrase.split(' ').collect();
    let error = |words: &[&str]| Identity::from_phrase(&words.join(" ")).unwrap_err();
    assert_eq!(error(&words[1..]), PhraseError::Count { found: 23 });
    words.swap(0, 1);
    assert_eq!(error(&words), PhraseError::Checksum);
    words[4] = "xyzzy";
    assert_eq!(error(&words), PhraseError::Word { place: 5 });
}

#[test]
fn a_locked_key_file_opens_only_with_its_passphrase() {
    let file = alice().to_key_file(Some("open sesame"), &mut Random::seed_from_u64(1));
    assert!(!file.windows(32).any(|window| window == [1; 32]));
    assert_eq!(Identity::from_key_file(&file, None).unwrap_err(), KeyFileError::Locked);
    assert_eq!(
        Identity::from_key_file(&file, Some("open barley")).unwrap_err(),
        KeyFileError::WrongPassphrase
    );
    assert_eq!(Identity::from_key_file(&file, Some("open sesame")).unwrap().address(), alice().address());
}

#[test]
fn a_passphrase_opens_in_any_unicode_form() {
    let file = alice().to_key_file(Some("cafe\u{301} \u{fb01}n"), &mut Random::seed_from_u64(1));
    for typed in ["caf\u{e9} fin", "caf\u{e9}\u{a0}\u{fb01}n"] {
        assert_eq!(Identity::from_key_file(&file, Some(typed)).unwrap().address(), alice().address());
    }
    assert_eq!(Identity::from_key_file(&file, Some("cafe fin")).unwrap_err(), KeyFileError::WrongPassphrase);
}

#[test]
fn a_released_key_file_opens_under_the_form_that_was_typed_and_under_its_equal() {
    // Written by dcf1e50, under the first of the passphrases.
    let file = "01274c960836f88ed995ee1a5de498173e55d9bd74c0cadde190ae617ac24b243701b7fe5a0d8a582a7ceeffa38a59d6eca9\
                30043d70b02e46e520230a2de7eb72c78c0733039d7b4087ae1bf5196baf7e28cad4d9e7317a4f806a3e9f07518936c7ad";
    let file = data_encoding::HEXLOWER.decode(file.as_bytes()).unwrap();
    for typed in ["cafe\u{301} \u{fb01}n", "caf\u{e9} \u{fb01}n"] {
        let address = Identity::from_key_file(&file, Some(typed)).unwrap().address();
        assert_eq!(address.to_string(), "sp1qyn5e9sgxmugakv4acd9meyczul9tkdawnqv4h0pjzhxz7kzfvjrwzxgc9n");
    }
}

#[test]
fn a_damaged_key_file_is_never_read_as_somebody_else() {
    let file = alice().to_key_file(None, &mut Random::seed_from_u64(1));
    assert_eq!(Identity::from_key_file(&file, None).unwrap().address(), alice().address());
    for at in 0..file.len() {
        let mut damaged = file.clone();
        damaged[at] ^= 4;
        assert!(
            Identity::from_key_file(&damaged, None).is_err()
                && Identity::from_key_file(&file[..at], None).is_err()
        );
    }
}

#[test]
fn a_label_gives_one_id_for_each_sender_and_recipient() {
    let (bob, carol) = (Identity::from_seed([2; 32]), Identity::from_seed([3; 32]));
    let id = alice().message_id(&bob.address().0, "report");
    assert_eq!(id, alice().message_id(&bob.address().0, "report"));
    assert_ne!(id, alice().message_id(&bob.address().0, "Report"));
    assert_ne!(id, alice().message_id(&carol.address().0, "report"));
    assert_ne!(id, carol.message_id(&bob.address().0, "report"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_identity_comes_back_from_its_address_and_phrase(seed: [u8; 32]) {
        let identity = Identity::from_seed(seed);
        prop_assert_eq!(identity.address().to_string().parse(), Ok(identity.address().written(None)));
        prop_assert_eq!(Identity::from_phrase(&identity.phrase().unwrap()).unwrap().address(), identity.address());
    }

    #[test]
    fn stray_text_is_refused(text in "(sp1)?\\PC{0,80}") {
        prop_assert!(text.parse::<WrittenAddress>().is_err() && Identity::from_phrase(&text).is_err());
        prop_assert!(Identity::from_key_file(text.as_bytes(), None).is_err());
    }
}

#[test]
fn an_address_with_a_check_knows_its_network_and_one_without_fits_any() {
    let (ours, other) = (swarmpost_base::NetworkId([1; 8]), swarmpost_base::NetworkId([2; 8]));
    let text = alice().address().written(Some(ours)).to_string();
    let (checked, plain): (WrittenAddress, WrittenAddress) =
        (text.parse().unwrap(), alice().address().to_string().parse().unwrap());
    assert_eq!([checked.address, plain.address], [alice().address(); 2]);
    assert_eq!(
        [checked.is_foreign(ours), checked.is_foreign(other), plain.is_foreign(other)],
        [false, true, false]
    );
    let typo = format!("{}{}", &text[..68], if text.ends_with('q') { 'p' } else { 'q' });
    assert_eq!(typo.parse::<WrittenAddress>(), Err(AddressError::Typo));
}
