//! Every fuzz target, run on its samples and on seeded damage to them. `fuzz/run` searches further.

mod targets;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use swarmpost_base::Random;
use targets::Target;

/// The samples must be accepted, and some of the damage refused. Each target asserts the rest.
fn check<T: Target>(cases: usize) {
    let (samples, mut random) = (T::samples(), Random::seed_from_u64(1));
    assert!(samples.iter().all(|sample| T::run(sample)));
    let mut refused = 0;
    for _ in 0..cases {
        let mut input = samples.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..4) {
            damage(&mut input, &mut random);
        }
        refused += usize::from(!T::run(&input));
    }
    assert!(refused > 0, "nothing was refused");
}

fn damage(input: &mut Vec<u8>, random: &mut Random) {
    let place = random.random_range(0..=input.len());
    let end = input.len().min(place + 1);
    let patch: Vec<u8> = match random.random_range(0..8) {
        0 => return input.truncate(place),
        1 => Vec::new(),
        2 => [0xff; 9].into_iter().chain([1]).collect(),
        3 => [0xff; 4].into_iter().chain([0x0f]).collect(),
        4 | 5 => vec![random.random_range(0..8)],
        _ => vec![random.random()],
    };
    input.splice(place..end, patch);
}

macro_rules! checks {
    ($($name:ident: $target:ident, $cases:literal;)*) => {$(
        #[test]
        fn $name() {
            check::<targets::$target>($cases);
        }
    )*};
}

checks! {
    neither_end_of_a_link_hears_more_than_the_rules_allow: LinkFrames, 3000;
    a_chain_of_connections_yields_no_more_than_it_carried_and_ends: Chains, 500;
    no_parity_mends_a_packet_longer_than_a_datagram: Parities, 2000;
    only_a_signed_fact_is_trusted_and_any_decisions_come_to_rulings: OperatorFacts, 500;
    no_call_panics_a_core_or_damages_its_store: CoreCalls, 300;
    no_packet_of_a_browsers_data_channel_panics_a_guard: DataChannels, 1000;
    a_guard_survives_any_order_of_onions_and_frames_and_reaches_only_the_roster: RelayEvents, 1000;
    a_seized_relay_cannot_stop_mail_whatever_it_sends: PeerFrames, 60;
    damaged_replica_and_member_messages_panic_no_node: MemberMessages, 60;
    no_call_panics_the_directory: DirectoryCalls, 60;
    no_request_breaks_a_promise: Requests, 60;
    an_onion_with_any_content_is_served_only_within_its_rights: OnionLayers, 2000;
    a_reply_stream_yields_only_what_the_member_wrote: ReplyStreams, 1000;
    only_the_signed_map_is_ever_accepted: MapUpdates, 1000;
    a_log_with_any_file_replaced_yields_no_wrong_entry: Segments, 1000;
    an_invite_or_card_with_a_good_checksum_is_refused_or_reads_back: Invites, 3000;
    a_network_file_is_refused_or_reads_back: NetworkFiles, 500;
    an_address_phrase_or_key_file_is_refused_or_reads_back: Identities, 2000;
    a_signed_envelope_with_any_content_is_refused_or_within_the_limits: Envelopes, 2000;
    packed_bytes_are_refused_or_unpack_within_their_length: PackedBytes, 2000;
    any_picture_is_refused_or_gets_a_preview: Pictures, 500;
    any_document_is_judged_and_never_rewritten: Documents, 3000;
    no_group_notice_stops_a_mailbox: GroupNotices, 500;
    a_spreadsheet_is_refused_or_imports_once_and_names_only_plain_files: Sheets, 1000;
    no_offer_gives_a_mailbox_to_a_key_that_its_owner_did_not_sign_for: Locks, 500;
    a_book_opens_only_what_its_registrar_sealed_and_forgets_no_ruling: Books, 500;
    no_request_to_enrol_stops_a_registrar_or_gets_in_unchecked: StaffNotices, 500;
    a_bad_backup_or_code_gets_an_error: Backups, 500;
    nothing_from_another_device_breaks_a_store: Changes, 2000;
    devices_agree_on_any_facts_in_either_order: AccountFacts, 3000;
    damaged_letters_between_mirrors_panic_no_node: MirrorLetters, 60;
}
