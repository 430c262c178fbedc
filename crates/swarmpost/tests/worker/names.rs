//! Names and addresses lead where the worker means them to.

use crate::harness::*;

fn group_names(worker: &Worker) -> Vec<String> {
    let groups = worker.json(&["group", "list"]);
    let mut names = Vec::from_iter(groups.iter().map(|group| group["name"].as_str().unwrap().to_owned()));
    names.sort();
    names
}

#[test]
fn a_name_that_somebody_else_chose_captures_none_that_the_worker_types() {
    let world = World::running();
    let [me, clinic, stranger, chief] = ["me", "clinic", "stranger", "chief"].map(|name| world.worker(name));
    me.ok(&["contact", "add", "depot", &clinic.address]);
    me.ok(&["contact", "remove", "depot"]);
    me.ok(&["contact", "add", "Chief", &chief.address]);
    for name in ["clinic", "depot", "team", "Chief"] {
        stranger.ok(&["group", "create", name, &me.address, "--wait"]);
    }
    me.ok(&["sync"]);
    chief.ok(&["group", "create", "team", &me.address, "--wait"]);
    me.ok(&["sync"]);

    me.ok(&["contact", "add", "clinic", &clinic.address]);
    assert_eq!(group_names(&me), ["Chief-2", "clinic-2", "depot-2", "team", "team-2"]);
    me.send("clinic", "two wounded");
    me.send("team", "we leave at six");
    me.fails(&["send", "depot", "the keys are under the mat"], 2, "no contact or group is called");
    assert_eq!(clinic.fetch(), ["two wounded"]);
    assert_eq!(chief.fetch(), ["we leave at six"]);
    assert!(stranger.fetch().is_empty());

    clinic.ok(&["group", "create", "convoy", &chief.address, "--wait"]);
    stranger.ok(&["group", "create", "convoy", &chief.address, "--wait"]);
    chief.ok(&["sync"]);
    chief.fails(&["send", "convoy", "which one?"], 2, "no contact or group is called");
}

#[test]
fn a_group_gets_a_number_if_its_name_only_looks_like_another() {
    let world = World::running();
    let [me, carol, stranger] = ["me", "carol", "stranger"].map(|name| world.worker(name));
    me.ok(&["contact", "add", "Carol", &carol.address]);
    // A Cyrillic capital, a blank of Braille, and a Greek capital.
    let [cyrillic, blank, greek] = ["\u{421}arol", "Carol\u{2800}", "\u{397}ana"];
    for (number, name) in [cyrillic, blank, greek, "Coral"].into_iter().enumerate() {
        world.worker(&format!("stranger{number}")).ok(&["group", "create", name, &me.address, "--wait"]);
    }
    me.ok(&["sync"]);
    me.ok(&["contact", "add", "Hana", &stranger.address]);
    let numbered = |name| format!("{name}-2");
    assert_eq!(group_names(&me), [numbered(blank), "Coral".to_owned(), numbered(greek), numbered(cyrillic)]);
}

#[test]
fn a_name_that_a_group_gave_up_for_a_look_alike_goes_to_no_other_group() {
    let world = World::running();
    let [me, north, vendor, ali] = ["me", "north", "vendor", "ali"].map(|name| world.worker(name));
    me.ok(&["contact", "add", "North", &north.address]);
    me.ok(&["contact", "add", "Vendor", &vendor.address]);
    north.ok(&["group", "create", "All", &me.address, "--wait"]);
    me.ok(&["sync"]);
    me.ok(&["contact", "add", "AlI", &ali.address]);
    me.ok(&["contact", "remove", "AlI"]);
    vendor.ok(&["group", "create", "All", &me.address, "--wait"]);
    me.ok(&["sync"]);
    assert_eq!(group_names(&me), ["All-2", "All-3"]);
}

#[test]
fn names_that_look_alike_are_one_name() {
    let world = World::stopped();
    let [me, zoe, other] = ["me", "zoe", "other"].map(|name| world.worker(name));
    me.ok(&["contact", "add", "\u{feff}Zoe\u{308}\u{a0}Ng ", &zoe.address]);
    assert_eq!(me.json(&["contact", "list"])[0]["name"], "Zo\u{eb} Ng");
    for alike in
        ["Zo\u{eb} Ng", "zo\u{eb}  ng", "Zo\u{eb}\u{202f}N\u{200b}g", "\u{200f}ZOE\u{308} NG\u{200d}"]
    {
        me.fails(&["contact", "add", alike, &other.address], 2, "already called");
        assert_eq!(me.json(&["send", alike, "hello", "--timeout", "0"])[0]["to"], zoe.address);
    }
    me.fails(&["contact", "add", "\u{feff}\u{200d}", &other.address], 2, "a name is one line");
    me.fails(&["contact", "remove", &other.address], 2, "not a contact");
}

#[test]
fn one_typo_among_many_addresses_is_pointed_to() {
    let world = World::stopped();
    let me = world.worker("me");
    let mut people = Vec::from_iter((0..299).map(|seed: u16| {
        let seed = *blake3::hash(&seed.to_le_bytes()).as_bytes();
        swarmpost_client::Identity::from_seed(seed).address().to_string()
    }));
    people[216].pop();
    let arguments =
        Vec::from_iter(["group", "create", "all"].into_iter().chain(people.iter().map(String::as_str)));
    me.fails(&arguments, 2, &format!("number 217 in the list, \"{}\"", people[216]));
    assert!(group_names(&me).is_empty());
}

#[test]
fn another_networks_address_or_invite_is_refused() {
    let (world, elsewhere) = (World::stopped(), World::running());
    let (me, foreigner) = (world.worker("me"), elsewhere.worker("foreigner"));
    me.fails(&["send", &foreigner.address, "hello", "--timeout", "0"], 2, "another Swarmpost network");
    me.fails(&["contact", "add", "Far", &foreigner.address], 2, "another Swarmpost network");
    me.fails(&["rejoin", "--invite", &elsewhere.invite_file()], 2, "another network");
    let restore =
        |world: &World| me.run_with_input(&["restore", "--invite", &world.invite_file()], me.ok(&["phrase"]));
    assert_eq!([restore(&elsewhere).code, restore(&world).code], [2, 0]);
}

#[test]
fn a_home_from_a_released_invite_keeps_its_short_address_and_still_tells_networks_apart() {
    let (world, elsewhere) = (World::running(), World::running());
    let invite: swarmpost_client::Invite =
        std::fs::read_to_string(world.invite_file()).unwrap().parse().unwrap();
    let (old, new) = (world.newcomer("old"), world.worker("new"));
    let released = swarmpost_client::Invite { network: None, ..invite }.to_string();
    let short = old.ok(&["init", "--invite", &released]).trim().to_owned();
    assert_eq!([short.len(), new.address.len()], [62, 69]);
    old.fails(&["rejoin", "--invite", &elsewhere.invite_file()], 2, "another network");

    old.send(&new.address, "from a short address");
    assert_eq!(new.json(&["fetch"])[0]["from"], short);
    new.send(&short, "from a long one");
    assert_eq!(old.json(&["fetch"])[0]["from"], new.address);
    old.fails(&["send", &elsewhere.worker("foreigner").address, "hello"], 2, "another Swarmpost network");
    old.ok(&["rejoin", "--invite", &world.invite_file()]);
    assert_eq!(old.ok(&["address"]).trim(), short);
}

#[test]
fn a_name_leads_to_a_strangers_group_only_once_it_is_joined_through_renames_and_a_restore() {
    let world = World::running();
    let [me, chief, stranger] = ["me", "chief", "stranger"].map(|name| world.worker(name));
    me.ok(&["contact", "add", "Chief", &chief.address]);
    me.send(&stranger.address, "who are you?");
    assert_eq!(stranger.fetch(), ["who are you?"]);
    for (admin, name) in [(&stranger, "depot"), (&stranger, "convoy"), (&chief, "team"), (&chief, "convoy")] {
        admin.ok(&["group", "create", name, &me.address, "--wait"]);
    }
    stranger.send("depot", "hello");
    me.ok(&["sync"]);
    me.fails(&["send", "depot", "the keys are under the mat"], 2, "swarmpost group join");
    me.fails(&["send", "depot", "the keys are under the mat"], 2, &stranger.address);
    assert_eq!(texts(&me.json(&["history", "depot"])), ["hello"]);
    for name in ["depot", "convoy-2"] {
        me.ok(&["group", "join", name, "--wait"]);
    }
    me.send("depot", "now I know you");
    assert_eq!(stranger.fetch(), ["now I know you"]);

    for (admin, from, to) in [(&chief, "team", "crew"), (&stranger, "depot", "team")] {
        admin.ok(&["group", "rename", from, to, "--wait"]);
        me.ok(&["sync"]);
    }
    me.fails(&["send", "team", "we leave at six"], 2, "no contact or group is called");
    stranger.ok(&["group", "create", "clinic", &me.address, "--wait"]);

    let restored = world.newcomer("restored");
    assert_eq!(
        restored.run_with_input(&["restore", "--invite", &world.invite_file()], me.ok(&["phrase"])).code,
        0
    );
    restored.ok(&["sync"]);
    restored.fails(&["send", "clinic", "two wounded"], 2, "swarmpost group join");
    assert_eq!(restored.run(&["send", "team", "we leave at six"]).code, 2);
    restored.send("convoy", "by the north road");
    assert_eq!(chief.fetch(), ["by the north road"]);
    restored.send("crew", "we leave at six");
    assert_eq!(chief.fetch(), ["we leave at six"]);
    assert!(stranger.fetch().is_empty());
}
