//! Input as people give it, and other people's text staying text.

use std::{fs, path::Path};

use swarmpost_client::{Client, Draft, Identity, Message, Options};

use crate::harness::*;

#[test]
fn an_invite_and_an_address_work_however_they_were_pasted() {
    let world = World::stopped();
    let mangle = |text: &str| {
        let pieces: Vec<_> =
            text.trim().as_bytes().chunks(17).map(|piece| str::from_utf8(piece).unwrap()).collect();
        format!("  {}\r\n", pieces.join(" \r\n").to_uppercase())
    };
    let invite = mangle(&fs::read_to_string(world.invite_file()).unwrap());
    let from_notepad: Vec<_> =
        format!("\u{feff}{invite}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    fs::write(world.path("invite.txt"), from_notepad).unwrap();
    let (alice, bob) = (world.newcomer("alice"), world.newcomer("bob"));
    alice.ok(&["init", "--invite", &invite]);
    let address = bob.ok(&["init", "--invite", &world.path("invite.txt")]);

    alice.ok(&["contact", "add", "Bob", &mangle(&address)]);
    alice.ok(&["contact", "add", "Robert", &address[..30], &address[30..]]);
    assert_eq!(alice.ok(&["contact", "list"]), format!("{}  Robert\n", address.trim()));
    assert!(bob.ok(&["address", "--qr"]).contains('█'));
    assert!(bob.ok(&["completions", "bash"]).contains("low-data"));
}

#[test]
fn a_phrase_and_a_passphrase_work_however_an_editor_saved_them() {
    let world = World::stopped();
    let (alice, mut restored) = (world.worker("alice"), world.newcomer("restored"));
    let text = format!("\u{feff}{}\r\n\r\ncorrect horse\r\n", alice.ok(&["phrase"]).replace(' ', "\r\n"));
    let from_notepad: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let ran =
        restored.run_with_input(&["restore", "--invite", &world.invite_file(), "--passphrase"], from_notepad);
    assert_eq!(ran.stdout.trim(), alice.address);
    restored.passphrase_file = Some(world.path("passphrase"));
    fs::write(world.path("passphrase"), "").unwrap();
    restored.fails(&["address"], 1, "is empty");
    fs::write(world.path("passphrase"), "\rcorrect horse  \r").unwrap();
    assert_eq!(restored.ok(&["address"]).trim(), alice.address);
}

#[test]
fn bad_input_is_named_and_changes_nothing() {
    let world = World::stopped();
    let swap = |text: &str| {
        format!("{}{}{}", &text[..30], if &text[30..31] == "q" { "p" } else { "q" }, &text[31..])
    };
    let newcomer = world.newcomer("newcomer");
    newcomer.fails(&["status"], 2, "swarmpost init");
    newcomer.fails(
        &["init", "--invite", &swap(&fs::read_to_string(world.invite_file()).unwrap())],
        2,
        "invite",
    );
    newcomer.fails(&["init", "--invite", &world.path("missing")], 2, "names no file");
    assert!(!newcomer.home.exists());

    let alice = world.worker("alice");
    fs::File::create(world.path("huge")).unwrap().set_len(25 * 1024 * 1024 + 1).unwrap();
    alice.fails(&["init", "--invite", &world.invite_file()], 2, "already holds an identity");
    alice.fails(&["send", &swap(&alice.address), "text"], 2, "typo");
    alice.fails(&["send", &alice.address[..40], "text"], 2, "copy it again");
    alice.fails(&["send", "Nobody", "text"], 2, "no contact or group");
    alice.fails(&["send", &alice.address, "--file", &world.path("huge")], 2, "25 MiB");
    alice.fails(&["send", &alice.address, "--file", &world.path("missing")], 2, "cannot read");
    alice.fails(&["send", &alice.address, "text", "--timeout", "soon"], 2, "seconds");
    alice.fails(&["group", "create", "team", "Nobody"], 2, "no contact or group");
    alice.fails(&["contact", "add", "two\nlines", &alice.address], 2, "one line");
    alice.fails(&["save", "99"], 2, "no such message");
    assert_eq!(alice.ok(&["address"]).trim(), alice.address);
    assert!(alice.json(&["outbox"]).is_empty() && alice.json(&["group", "list"]).is_empty());
}

#[test]
fn a_senders_text_cannot_steer_the_terminal_or_leave_the_download_folder() {
    let world = World::running();
    let bob = world.worker("bob");
    let text = "\x1b[2J\x1b]0;title\x07\r\u{9b}\u{202e}\n#9  2030-01-01 00:00  Boss";
    let names = ["../../outside", &world.path("absolute"), "..", "..\\key", ".bashrc", "a\x1b[31m\n.jpg", ""];
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let sender =
            Client::in_memory(Identity::from_seed([7; 32]), &world.network.invite(), Options::default())
                .unwrap();
        for name in names {
            let message = Message { text: text.into(), ..Message::file(name, name.to_owned()) };
            sender.send(&Draft::to(bob.key(), message.with_label(text))).unwrap();
        }
        sender.sync().await.unwrap();
    });

    let fetched = bob.json(&["fetch"]);
    assert_eq!(texts(&fetched), [text; 7]);
    for (line, name) in fetched.iter().zip(names) {
        assert_eq!(Path::new(line["path"].as_str().unwrap()).parent().unwrap(), bob.home.join("downloads"));
        assert_eq!(contents(line), name.as_bytes());
    }
    let shown = bob.ok(&["history", fetched[0]["from"].as_str().unwrap()]);
    assert!(!shown.contains(|c: char| c != '\n' && (c.is_control() || c == '\u{202e}')), "{shown:?}");
    assert_eq!(shown.lines().filter(|line| line.starts_with('#')).count(), 7);
}

#[test]
fn setting_a_passphrase_overwrites_the_plain_seed_where_it_lay() {
    let world = World::stopped();
    let alice = world.worker("alice");
    // A plain key file ends with it.
    let seed: [u8; 32] = *fs::read(alice.home.join("key")).unwrap().last_chunk().unwrap();
    assert_eq!(Identity::from_seed(seed).address(), alice.key());
    // A second name keeps the old blocks readable, as a tool that reads the raw disk would find them.
    let old_blocks = ["key", "key.copy"].map(|name| {
        fs::hard_link(alice.home.join(name), world.path(name)).unwrap();
        world.path(name)
    });
    let holds_seed = |path: &String| fs::read(path).unwrap().windows(32).any(|window| window == seed);
    assert!(old_blocks.iter().all(holds_seed));
    assert_eq!(alice.run_with_input(&["passphrase"], "correct horse").code, 0);
    assert!(!old_blocks.iter().any(holds_seed));
}

#[test]
fn a_new_home_is_locked_with_the_passphrase_file_and_not_with_a_scripts_input() {
    let world = World::stopped();
    fs::write(world.path("passphrase"), "correct horse\n").unwrap();
    let [mut made, mut restored] = ["made", "restored"].map(|name| world.newcomer(name));
    for worker in [&mut made, &mut restored] {
        worker.passphrase_file = Some(world.path("passphrase"));
    }
    made.run_with_input(&["init", "--invite", &world.invite_file(), "--passphrase"], "the next name\n");
    let typed = made.ok(&["phrase"]) + "the next name\n";
    restored.run_with_input(&["restore", "--invite", &world.invite_file(), "--passphrase"], typed);
    assert_eq!(restored.ok(&["address"]), made.ok(&["address"]));
    made.passphrase_file = None;
    assert!(made.run(&["address"]).stderr.contains("has a passphrase"));
}

#[test]
fn a_new_home_replaces_no_file_called_invite() {
    let world = World::stopped();
    let (stick, invite) = (world.newcomer("stick"), world.path("stick/invite"));
    fs::create_dir_all(world.path("stick")).unwrap();
    fs::copy(world.invite_file(), &invite).unwrap();
    stick.fails(&["init", "--invite", &invite], 2, "would replace");
    assert_eq!(fs::read(invite).unwrap(), fs::read(world.invite_file()).unwrap());
}

#[test]
fn a_text_of_8000_bytes_is_not_held_back_with_its_picture() {
    let world = World::running();
    let [alice, bob] = ["alice", "bob"].map(|name| world.worker(name));
    fs::write(world.path("field.jpg"), swarmpost_pack::testing::picture(1000, 800)).unwrap();
    let text = "long ".repeat(1600);
    bob.ok(&["low-data", "on"]);
    alice.ok(&["send", &bob.address, &text, "--file", &world.path("field.jpg"), "--wait"]);
    let fetched = bob.json(&["fetch"]);
    assert_eq!((&fetched[0]["file"]["state"], texts(&fetched)), (&"waiting".into(), vec![text]));
}

#[test]
fn an_invite_and_a_passphrase_can_come_through_a_pipe() {
    let world = World::stopped();
    let (mut ann, invite) = (world.newcomer("ann"), std::fs::read(world.invite_file()).unwrap());
    assert_eq!(ann.run_with_input(&["init", "--invite", "/dev/stdin"], invite).code, 0);
    assert_eq!(ann.run_with_input(&["passphrase"], "a long secret\n").code, 0);
    ann.passphrase_file = Some("/dev/stdin".into());
    assert_eq!(ann.run_with_input(&["status"], "a long secret\n").code, 0);
}
