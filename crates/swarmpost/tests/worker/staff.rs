//! An organisation: enrolling from a spreadsheet, revoking, signing devices out, and successors.

use std::fs;

use serde_json::{Value, json};
use swarmpost_map::NodeRole;

use crate::harness::{Worker, World, eventually, texts};
use crate::remembering::copy_disks;

const SHEET: &str = "id,name,office,teams\r\n\
    E1,Amina Yusuf,Goma,Water;Logistics\r\nE2,\"Dupré, Zoé\",Goma,Water\r\n\
    E3,John Smith,Bukavu,Logistics\r\nE4,John Smith,Goma,\r\n";

pub struct Office {
    pub world: World,
    pub registrar: Worker,
}

impl Office {
    fn new(world: World) -> Self {
        Self { registrar: world.worker("registrar"), world }
    }

    /// With the first `N` rows of the sheet enrolled.
    pub fn running<const N: usize>() -> (Self, [Worker; N]) {
        let office = Self::new(World::running());
        assert_eq!(office.import(SHEET, &[]).code, 0);
        let workers =
            std::array::from_fn(|place| office.join(&format!("E{}", place + 1), &place.to_string()));
        office.registrar.ok(&["sync"]);
        for ran in workers.iter().map(|worker| worker.run(&["sync"])) {
            assert!(ran.code == 0 && !ran.stderr.contains("all-staff: registrar added"), "{ran:?}");
        }
        (office, workers)
    }

    fn import(&self, sheet: impl AsRef<[u8]>, more: &[&str]) -> crate::harness::Ran {
        let [file, invites] = ["staff.csv", "invites"].map(|name| self.world.path(name));
        fs::write(&file, sheet).unwrap();
        self.registrar.run(&[&["--json", "staff", "import", &file, "--invites", &invites], more].concat())
    }

    fn join(&self, id: &str, home: &str) -> Worker {
        let mut worker = self.world.newcomer(home);
        worker.address =
            worker.ok(&["init", "--invite", &self.world.path(&format!("invites/{id}"))]).trim().into();
        worker
    }

    fn copy(&self, worker: &Worker, name: &str) -> Worker {
        let copy = Worker { address: worker.address.clone(), ..self.world.newcomer(name) };
        assert!(
            std::process::Command::new("cp")
                .arg("-a")
                .args([&worker.home, &copy.home])
                .status()
                .unwrap()
                .success()
        );
        copy
    }

    fn restore(&self, phrase: &str, name: &str) -> Worker {
        let worker = self.world.newcomer(name);
        assert_eq!(
            worker.run_with_input(&["restore", "--invite", &self.world.invite_file()], phrase).code,
            0
        );
        worker
    }
}

fn column(lines: &[Value], name: &str) -> Vec<String> {
    let mut cells = Vec::from_iter(lines.iter().filter_map(|line| line[name].as_str().map(str::to_owned)));
    cells.sort();
    cells
}

fn groups(worker: &Worker) -> Vec<String> {
    let all = worker.json(&["group", "list"]);
    column(&Vec::from_iter(all.into_iter().filter(|one| one["group"]["state"] == "active")), "name")
}

/// The one message in the outbox.
#[track_caller]
fn kept_as_revoked(worker: &Worker, text: &str) -> Value {
    let [line] = worker.json(&["outbox"]).try_into().unwrap();
    assert!(
        line["text"] == text && line["reason"].as_str().is_some_and(|it| it.contains("revoked")),
        "{line}"
    );
    line
}

#[test]
fn a_sync_on_each_side_gives_names_teams_and_the_all_staff_list() {
    let (office, [amina, zoe, john]) = Office::running();
    assert_eq!(groups(&amina), ["Logistics", "Water", "all-staff"]);
    assert_eq!(groups(&zoe), ["Water", "all-staff"]);
    assert_eq!(
        column(&zoe.json(&["staff", "list"]), "called"),
        ["Amina Yusuf", "Dupré, Zoé", "John Smith (E3)"]
    );
    assert_eq!(zoe.status()["enrolment"]["you"]["id"], "E2");

    amina.send("dupré, zoé", "direct");
    amina.send("water", "to the team");
    office.registrar.send("all-staff", "to everybody");
    let lines = zoe.json(&["fetch"]);
    assert_eq!(column(&lines, "from_name"), ["Amina Yusuf", "Amina Yusuf", "registrar"]);
    assert!(lines.iter().all(|line| line["request"] == false));
    zoe.fails(&["send", "all-staff", "me too"], 2, "admins");

    // The other John Smith has yet to enrol, and may still be the one who is meant.
    zoe.fails(&["send", "John Smith", "which?"], 2, "John Smith (E3)");
    zoe.send("John Smith (E3)", "by name and ID");
    zoe.send("e3", "by ID");
    assert_eq!(column(&john.json(&["fetch"]), "text"), ["by ID", "by name and ID", "to everybody"]);

    let second = office.join("E1", "second");
    office.registrar.ok(&["sync"]);
    second.fails(&["sync"], 3, "another device has used that invite");
    assert_eq!(office.registrar.json(&["staff", "list", "amina"])[0]["contested"], true);
    zoe.ok(&["sync"]);
    assert_eq!(zoe.json(&["staff", "list", "amina"])[0]["address"], amina.address);

    let restored = office.restore(&zoe.ok(&["phrase"]), "restored");
    restored.ok(&["sync"]);
    assert_eq!(
        (groups(&restored), restored.json(&["staff", "list"])),
        (groups(&zoe), zoe.json(&["staff", "list"]))
    );
    for node in fs::read_dir(office.world.path("network")).unwrap() {
        let search = std::process::Command::new("grep")
            .args(["-rqE", "Amina|Bukavu|Logistics"])
            .arg(node.unwrap().path())
            .status();
        assert_eq!(search.unwrap().code(), Some(1));
    }
}

#[test]
fn importing_again_shows_the_differences_and_applies_them() {
    let (office, [amina, zoe, john]) = Office::running();
    let next = "id,name,office,teams\nE1,Amina Kasongo,Goma,Water\nE2,\"Dupré, Zoé\",Goma,Water;Health\nE4,John Smith,Goma,\nE5,Li Wei,Goma,\n";
    let differences = |more| {
        let lines = office.import(next, more).lines();
        Vec::from_iter(
            lines
                .iter()
                .filter(|line| line["type"] == "staff_difference")
                .map(|line| json!([line["change"], line["id"]])),
        )
    };
    let expected = json!([["changed", "E1"], ["changed", "E2"], ["added", "E5"], ["revoked", "E3"]]);
    assert_eq!(
        (json!(differences(&["--dry-run"])), json!(differences(&["--revoke", "1", "--wait"]))),
        (expected.clone(), expected)
    );
    zoe.ok(&["sync"]);
    assert!(groups(&zoe).contains(&"Health".to_owned()));
    assert!(differences(&[]).is_empty());
    office.registrar.ok(&["sync"]);
    [&amina, &zoe].into_iter().for_each(|worker| _ = worker.ok(&["sync"]));
    assert_eq!(
        [groups(&amina), groups(&zoe)],
        [vec!["Water", "all-staff"], vec!["Health", "Water", "all-staff"]]
    );
    assert_eq!(column(&zoe.json(&["staff", "list"]), "name"), ["Amina Kasongo", "Dupré, Zoé"]);
    john.fails(&["fetch"], 3, "revoked");

    // An old file lets nobody back in.
    assert!(
        office
            .import(SHEET, &["--revoke", "1", "--wait"])
            .lines()
            .iter()
            .any(|line| line["change"] == "still_revoked" && line["id"] == "E3")
    );
    john.fails(&["fetch"], 3, "revoked");
}

#[test]
fn a_bad_or_short_file_changes_nothing() {
    let office = Office::new(World::running());
    let rows = |count| {
        format!(
            "id,name,office,teams\n{}",
            String::from_iter((0..count).map(|id| format!("{id:03},Zoé <b>{id},,\n")))
        )
    };
    let refused = |sheet: &[u8], more: &[&str], words: &str| {
        let (before, ran) = (office.registrar.json(&["staff", "list"]), office.import(sheet, more));
        assert!(ran.code == 2 && ran.stderr.contains(words), "{ran:?}");
        assert_eq!(before, office.registrar.json(&["staff", "list"]));
    };
    refused((rows(30) + "031,,,\n").as_bytes(), &[], "line 32: the name is empty");
    assert!(!fs::exists(office.world.path("invites")).unwrap());
    let windows = Vec::from_iter(rows(30).chars().map(|letter| letter as u8));
    refused(&windows, &[], "--encoding windows-1252");
    assert_eq!(office.import(&windows, &["--encoding", "windows-1252"]).code, 0);
    let page = fs::read_to_string(office.world.path("invites/sheet.html")).unwrap();
    let invite = fs::read_to_string(office.world.path("invites/007")).unwrap();
    assert!(
        page.contains("Zoé &lt;b&gt;7") && page.contains(invite.trim()) && page.matches("<img").count() == 30
    );

    refused(b"PK\x03\x04\xff", &[], "workbook");
    assert_eq!(office.import(rows(30), &["--app", "http://mail.example.org/"]).code, 2);
    assert_eq!(office.import(rows(30), &["--app", "https://mail.example.org/"]).code, 0);
    assert_ne!(fs::read_to_string(office.world.path("invites/sheet.html")).unwrap(), page);

    refused(rows(30).replace("\n007", "\n7").as_bytes(), &[], r#"the id \"7\" was \"007\""#);
    refused(rows(12).as_bytes(), &[], "--revoke 18");
    refused(rows(12).as_bytes(), &["--revoke", "17"], "--revoke 18");
    assert_eq!(office.import(rows(12), &["--revoke", "18"]).lines().last().unwrap()["revoked"], 18);
    assert_eq!(fs::read_to_string(office.world.path("invites/007")).unwrap(), invite);
    office.registrar.fails(&["staff", "revoke", "nobody"], 2, "nobody has the ID");
    office.world.worker("other").fails(&["staff", "revoke", "007"], 2, "not a registrar");
}

#[test]
fn a_revoked_person_loses_their_mail_groups_and_name_and_senders_keep_theirs() {
    let (office, [amina, zoe, john]) = Office::running();
    let phrase = amina.ok(&["phrase"]);
    zoe.send("Amina Yusuf", "before");
    assert_eq!(office.registrar.json(&["staff", "revoke", "E1", "--wait"])[0]["in_force"], true);

    // Neither Amina's device nor Zoé's has heard.
    assert_eq!(amina.run(&["send", "John Smith (E3)", "evacuate", "--urgent", "--wait"]).code, 0);
    let sent = zoe.run(&["--json", "send", "Amina Yusuf", "after", "--wait", "--timeout", "2"]);
    // One late hop leaves a text unknown, since a relay could still deliver it.
    let code_for = |line: &Value| if line["state"] == "refused" { 3 } else { 4 };
    assert_eq!(
        (sent.code, sent.code == 3),
        (code_for(&sent.lines()[0]), sent.stderr.contains("revoked")),
        "{sent:?}"
    );
    assert_eq!(zoe.run(&["sync"]).code, code_for(&kept_as_revoked(&zoe, "after")));
    // A long text's parts go first, so no hop can leave it in doubt.
    let long =
        String::from_iter((0..4000_u64).map(|n| format!("{:x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15))));
    let refused = john.run(&["--json", "send", "Amina Yusuf", &long, "--wait", "--timeout", "8"]);
    assert!(refused.code == 3 && refused.stderr.contains("revoked"), "{}", refused.stderr);
    assert_eq!(kept_as_revoked(&john, &long)["state"], "refused");
    let line = john.json(&["fetch"]).remove(0);
    let shown = ["from_name", "urgent", "request", "doubt", "doubted_name"].map(|field| line[field].clone());
    assert_eq!(json!(shown), json!([null, false, true, "revoked", "Amina Yusuf"]));
    john.fails(&["send", "Amina Yusuf", "hello?"], 2, "has been revoked");
    john.send("Logistics", "without her");
    let ran = amina.run(&["--json", "fetch"]);
    assert!(ran.code == 3 && ran.stdout.is_empty() && ran.stderr.contains("revoked"), "{ran:?}");
    assert!(groups(&amina).is_empty());

    let restored = office.restore(&phrase, "restored");
    assert_eq!(restored.fetch(), ["before"]);
    restored.fails(&["send", &john.address, "I am back"], 3, "revoked");

    office.registrar.ok(&["staff", "reinstate", "E1", "--wait"]);
    [&office.registrar, &zoe].into_iter().for_each(|worker| _ = worker.ok(&["sync"]));
    assert!(amina.fetch().contains(&"after".to_owned()));
    assert_eq!(groups(&amina), ["Logistics", "Water", "all-staff"]);
}

#[test]
fn the_phrase_signs_out_a_thief_who_was_first() {
    let (office, [amina, zoe]) = Office::running();
    let phrase = amina.ok(&["phrase"]);
    amina.ok(&["contact", "add", "Boss", &zoe.address]);
    assert_eq!(amina.run_with_input(&["phrase", "--forget"], zoe.ok(&["phrase"])).code, 2);
    assert_eq!(amina.run_with_input(&["phrase", "--forget"], &phrase).code, 0);
    let thief = office.copy(&amina, "thief");
    thief.fails(&["phrase"], 2, "forgotten");
    zoe.send("Amina Yusuf", "before");
    thief.ok(&["sign-out"]);
    thief.fails(&["drop"], 3, "takes the recovery phrase");
    office.registrar.ok(&["sync"]);
    amina.fails(&["fetch"], 3, "signed this one out");
    amina.fails(&["sign-out"], 3, "--phrase");
    zoe.send("Amina Yusuf", "meanwhile");

    let laptop = office.restore(&phrase, "laptop");
    assert_eq!(laptop.run_with_input(&["sign-out", "--phrase"], &phrase).code, 0);
    office.registrar.ok(&["sync"]);
    thief.send("Boss", "forged");
    laptop.send("Boss", "real");
    let lines = zoe.json(&["fetch"]);
    assert_eq!(
        json!([&lines[0]["doubt"], &lines[0]["from_name"], &lines[1]["from_name"]]),
        json!(["signed_out", null, "Amina Yusuf"])
    );
    zoe.send(&amina.address, "after");
    zoe.send("Water", "to the team");
    assert_eq!(column(&laptop.json(&["fetch"]), "text"), ["after", "before", "meanwhile", "to the team"]);
    let ran = thief.run(&["--json", "fetch"]);
    assert!(ran.code == 3 && !ran.stdout.contains("after") && !ran.stdout.contains("to the team"), "{ran:?}");
    thief.fails(&["sign-out"], 3, "signed this one out");
    laptop.ok(&["drop"]);
}

#[test]
fn a_worker_with_no_organisation_signs_a_copy_out_and_the_phrase_signs_a_device_in_again() {
    let office = Office::new(World::running());
    let [ann, bob] = ["ann", "bob"].map(|name| office.world.worker(name));
    bob.ok(&["contact", "add", "Ann", &ann.address]);
    ann.ok(&["contact", "add", "Bob", &bob.address]);
    bob.ok(&["group", "create", "friends", "Ann", "--wait"]);
    ann.ok(&["sync"]);
    let copy = office.copy(&ann, "copy");
    ann.ok(&["sign-out"]);
    bob.ok(&["sync"]);
    bob.send("Ann", "direct");
    bob.send("friends", "post");
    assert_eq!(column(&ann.json(&["fetch"]), "text"), ["direct", "post"]);
    let ran = copy.run(&["--json", "fetch"]);
    assert!(ran.code == 3 && ran.stdout.is_empty() && ran.stderr.contains("signed this one out"), "{ran:?}");

    office.restore(&ann.ok(&["phrase"]), "copy");
    assert_eq!(column(&copy.json(&["fetch"]), "text"), ["direct", "post"]);
}

#[test]
fn a_successor_takes_over_the_name_and_teams_and_nothing_else() {
    let (office, [amina, zoe]) = Office::running();
    zoe.ok(&["group", "create", "friends", "Amina Yusuf", "--wait"]);
    fs::copy(office.world.path("invites/E1"), office.world.path("invites/old")).unwrap();
    office.registrar.ok(&["staff", "replace", "E1", "--invites", &office.world.path("invites"), "--wait"]);
    // With a file the head never leaves, so the refusal is certain however late a hop is.
    let (file, _) = office.world.file("report", 70_000);
    zoe.ok(&["send", "Amina Yusuf", "for the old key", "--file", &file, "--timeout", "2"]);
    let [stale, successor] = [("old", "stale"), ("E1", "successor")].map(|(id, home)| office.join(id, home));
    office.registrar.ok(&["sync"]);
    stale.fails(&["sync"], 3, "revoked or replaced");
    zoe.fails(&["sync"], 3, "1 message not saved");
    assert_eq!(kept_as_revoked(&zoe, "for the old key")["state"], "refused");
    zoe.send("Amina Yusuf", "for the new key");
    assert_eq!(texts(&successor.json(&["fetch"])), ["for the new key"]);
    assert_eq!(groups(&successor), ["Logistics", "Water", "all-staff"]);
    amina.fails(&["fetch"], 3, "revoked");
    assert!(groups(&amina).is_empty());
}

#[test]
fn somebody_who_has_an_address_enrols_with_it() {
    let (office, [amina]) = Office::running();
    let zoe = office.world.worker("zoe");
    zoe.ok(&["rejoin", "--invite", &office.world.path("invites/E2")]);
    [&zoe, &office.registrar, &zoe, &amina].into_iter().for_each(|worker| _ = worker.ok(&["sync"]));
    assert_eq!(amina.json(&["staff", "list", "E2"])[0]["address"], zoe.address);
    assert_eq!(groups(&zoe), ["Water", "all-staff"]);
}

#[test]
fn a_restore_by_a_personal_invite_leaves_it_unused_and_says_how_to_enrol() {
    let (office, []) = Office::running();
    let (old, new) = (office.world.worker("old"), office.world.newcomer("new"));
    let invite = office.world.path("invites/E1");
    let restored = new.run_with_input(&["restore", "--invite", &invite], old.ok(&["phrase"]));
    // The web app offers a link's invite unless it is this one.
    assert_eq!(new.ok(&["device", "invite"]), old.ok(&["device", "invite"]));
    assert!(restored.stderr.contains("rejoin"), "{restored:?}");
    new.ok(&["rejoin", "--invite", &invite]);
    [&new, &office.registrar, &new].iter().for_each(|worker| drop(worker.ok(&["sync"])));
    assert_eq!(new.status()["enrolment"]["you"]["id"], "E1");
}

#[test]
fn a_deputy_posts_and_calls_a_roll_and_cannot_take_the_group() {
    let (office, [amina, zoe]) = Office::running();
    let registrar = &office.registrar;
    amina.fails(&["send", "all-staff", "may I?"], 2, "posters");
    // It is what the manual of 0.6.0 says to run.
    let made = registrar.run(&["group", "admin", "add", "all-staff", "E1", "--wait"]);
    assert!(made.code == 0 && made.stdout.contains("Made poster of all-staff"), "{made:?}");
    registrar.ok(&["group", "poster", "add", "Water", "E1", "--wait"]);
    amina.ok(&["sync"]);
    let members = amina.run(&["--json", "group", "members", "all-staff"]).lines();
    let own = members.iter().find(|one| one["address"] == amina.address).unwrap();
    assert_eq!(json!([own["admin"], own["poster"]]), json!([false, true]));
    amina.ok(&["send", "all-staff", "Evacuate", "--wait"]);
    amina.ok(&["roll-call", "start", "Water", "Are you safe?", "--wait"]);
    assert!(
        zoe.ok(&["fetch"]).contains("Evacuate") && zoe.ok(&["roll-call", "list"]).contains("Are you safe?")
    );

    amina.fails(&["group", "admin", "remove", "all-staff", &registrar.address], 2, "admin can do that");
    registrar.fails(&["group", "leave", "Water", "--close"], 2, "stays with the registrar");
    registrar.ok(&["group", "poster", "remove", "all-staff", "E1", "--wait"]);
    amina.fails(&["send", "all-staff", "once more", "--wait", "--timeout", "15s"], 3, "posters");
}

#[test]
fn a_revocation_is_not_in_force_while_the_operator_bars_the_book() {
    let (office, [_]) = Office::running();
    let network = office.world.path("network");
    let books =
        |words: &[&str]| office.registrar.ok(&[&["network", "--dir", &network, "books"], words].concat());
    let id = books(&[]).strip_suffix("  named\n").unwrap().to_owned();
    assert_eq!(books(&["bar", &id]), format!("{id}  barred\n"));
    let state = || office.registrar.run(&["--json", "staff", "list", "E1"]).lines()[0]["state"].clone();
    office.registrar.ok(&["sync"]);
    assert_ne!(office.registrar.run(&["staff", "revoke", "E1", "--wait", "--timeout", "5s"]).code, 0);
    assert!(office.registrar.ok(&["outbox"]).contains(&format!("network books add {id}")));
    assert_eq!(state(), "revoking");

    books(&["add", &id]);
    office.registrar.ok(&["sync"]);
    assert_eq!(state(), "revoked");
}

#[test]
fn no_flood_of_staff_lists_takes_a_real_ones_place_after_a_restore_and_one_command_ends_it() {
    let mut office = Office::new(World::running());
    let (all, network) =
        ([NodeRole::Directory, NodeRole::Relay, NodeRole::Storage], office.world.path("network"));
    let operator = office.world.newcomer("operator");
    let operate = |words: &[&str]| operator.ok(&[&["network", "--dir", &network], words].concat());
    let named = || {
        let listed = operate(&["books"]);
        Vec::from_iter(listed.lines().filter_map(|line| line.strip_suffix("  named").map(str::to_owned)))
    };
    // A node also keeps the map beside its keys, and that would name the list again.
    let copy = |world: &mut World, from: &str, to: &str| {
        for node in all.map(|role| world.network.nodes_with(role)).concat() {
            world.network.node(node).switch_off().unwrap();
            let maps = [from, to].map(|name| if name == "data" { "keys/map" } else { "map-backup" });
            let [from, to] = maps.map(|name| world.path(&format!("network/nodes/{node}/{name}")));
            fs::copy(from, to).unwrap();
        }
        copy_disks(world, &all, from, to);
    };
    let restore = |world: &mut World| {
        copy(world, "backup", "data");
        operate(&["new-history", "--yes", "--timeout", "60s"]);
        world.up();
    };
    copy(&mut office.world, "data", "backup");
    assert_eq!(office.import(SHEET, &[]).code, 0);
    office.registrar.ok(&["sync"]);
    eventually(|| named().len() == 1);
    let real = named().remove(0);
    assert_eq!(office.registrar.status()["staff_list"], real.as_str());
    restore(&mut office.world);

    let (sheet, world) = (office.world.path("false.csv"), &office.world);
    fs::write(&sheet, "id,name,office,teams\nX1,Nobody,Goma,\n").unwrap();
    let flood = Vec::from_iter((0..9).map(|place| world.worker(&format!("false-{place}"))));
    for (place, one) in flood.iter().enumerate() {
        let invites = world.path(&format!("false-invites-{place}"));
        one.ok(&["staff", "import", &sheet, "--invites", &invites]);
    }
    let sync_flood = || {
        std::thread::scope(|scope| flood.iter().for_each(|one| _ = scope.spawn(|| one.ok(&["sync"]))));
    };
    sync_flood();
    eventually(|| named().len() == 8);
    assert!(!named().contains(&real));
    office.registrar.ok(&["sync"]);
    eventually(|| named().contains(&real));

    operate(&["books", "only", &real]);
    restore(&mut office.world);
    sync_flood();
    office.registrar.ok(&["sync"]);
    eventually(|| named().contains(&real));
    assert_eq!(named(), [real]);
}
