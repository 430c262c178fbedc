//! Invites, cards and the network file, as people handle them.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use swarmpost_base::{NodeId, SigningKey};
use swarmpost_map::testing::{TestNetwork, node_record};
use swarmpost_map::{Duty, Genesis, Invite, NodeCard, NodeRole, TextError};

fn operator() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

fn card(number: u32, role: NodeRole, host: &str) -> NodeCard {
    NodeCard::new(role, host, node_record(NodeId(number), role).contact)
}

fn cards() -> Vec<NodeCard> {
    let directory = (1..=3).map(|number| card(number, NodeRole::Directory, "a"));
    directory
        .chain([card(4, NodeRole::Relay, "a"), card(5, NodeRole::Relay, "a"), card(6, NodeRole::Relay, "b")])
        .collect()
}

fn genesis() -> Genesis {
    Genesis::new(&operator(), [2; 32], 12, cards()).unwrap()
}

#[test]
fn an_invite_survives_wrapping_quoting_and_capitals() {
    let invite = genesis().invite(&operator());
    assert_eq!(invite.relays.len(), 2, "one relay for each host");
    let text = invite.to_string().to_uppercase();
    let lines: Vec<_> = text.as_bytes().chunks(7).map(String::from_utf8_lossy).collect();
    assert_eq!(format!("\u{feff} > {} \r\n", lines.join(" \r\n> ")).parse(), Ok(invite));
}

#[test]
fn an_invite_is_found_in_a_message() {
    let invite = genesis().invite(&operator());
    for (before, after) in
        [("Here is your Swarmpost invite:\n", ""), ("", "\nBest wishes, Ann"), ("Hi ", " 0800 1999")]
    {
        assert_eq!(format!("{before}{invite}{after}").parse().as_ref(), Ok(&invite));
    }
}

#[test]
fn an_invite_lists_guards_of_both_duties_and_no_middle() {
    let duties: Vec<_> = TestNetwork::new(12, 1, 5, 1).invite.relays.iter().map(|relay| relay.duty).collect();
    assert_eq!(duties, [Some(Duty::Read), Some(Duty::Send)].repeat(3));
}

#[test]
fn a_card_is_not_mistaken_for_an_invite() {
    let card = card(1, NodeRole::Storage, "rack-1");
    assert_eq!(card.to_string().parse::<Invite>(), Err(TextError::WrongKind("invite")));
    assert_eq!(
        card.to_string().replace("card", "invite").parse::<Invite>(),
        Err(TextError::Damaged("invite"))
    );
    assert_eq!(card.to_string().parse(), Ok(card));
}

#[test]
fn the_network_file_reads_back_and_names_its_mistakes() {
    let mut genesis = genesis();
    genesis.later_directory.push(card(9, NodeRole::Directory, "c").contact);
    let text = genesis.to_toml();
    assert_eq!(Genesis::from_toml(&text.replace('\n', "\r\n")), Ok(genesis));
    for (right, wrong, named) in [
        ("retention", "retension", "retension"),
        ("shards = 12", "shards = 0", "shards"),
        ("format = 2", "format = 3", "format 3"),
        ("salt = \"02", "salt = \"", "salt"),
        ("swarmpost-card-a", "swarmpost-card-b", "n1"),
    ] {
        let error = Genesis::from_toml(&text.replace(right, wrong)).unwrap_err().to_string();
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn a_genesis_that_could_not_work_is_refused() {
    let with = |extra| [cards(), vec![extra]].concat();
    for (nodes, named) in [
        (cards()[1..].to_vec(), "directory nodes"),
        (with(card(7, NodeRole::Storage, "b")), "both relays and storage"),
        (with(card(7, NodeRole::Storage, "B")), "both relays and storage"),
        (with(card(6, NodeRole::Relay, "c")), "same key"),
        (with(card(7, NodeRole::Storage, "two\nlines")), "host name"),
    ] {
        let error = Genesis::new(&operator(), [2; 32], 12, nodes).unwrap_err().to_string();
        assert!(error.contains(named), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_typo_in_an_invite_is_caught(at: prop::sample::Index, typo in "[a-z0-9]{0,2}") {
        let good = genesis().invite(&operator()).to_string();
        let (mut text, at) = (good.clone(), at.index(good.len()));
        text.replace_range(at..=at, &typo);
        let is_whole = text.replace('-', "").contains(&good.replace('-', ""));
        prop_assert_eq!(text.parse::<Invite>().ok(), good.parse().ok().filter(|_| is_whole));
    }

    #[test]
    fn a_damaged_network_file_is_refused_or_reads_back_the_same(at: prop::sample::Index, junk in ".{1,6}") {
        let mut text = genesis().to_toml();
        text.insert_str(at.index(text.len()), &junk);
        if let Ok(genesis) = Genesis::from_toml(&text) {
            prop_assert_eq!(Genesis::from_toml(&genesis.to_toml()), Ok(genesis));
        }
    }
}
