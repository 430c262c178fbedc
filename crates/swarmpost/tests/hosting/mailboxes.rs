//! A mailbox over time: expiry, its quota, and a history that is rewritten under its reader.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use swarmpost_base::system_random;
use swarmpost_client::{Draft, Identity, Message, State};
use swarmpost_local::{LocalNetwork, Plan};
use swarmpost_map::{NodeRole, Policy};
use tokio::time::timeout;

use crate::PROGRAM;
use crate::fleet::{Fleet, PATIENCE, eventually, id, letter, person, save};

async fn fleet_with(policy: Policy) -> Fleet {
    let folder = tempfile::tempdir().unwrap();
    let mut network =
        LocalNetwork::create(folder.path(), PROGRAM.as_ref(), &Plan { policy, ..Plan::new(9) }).unwrap();
    network.up().await.unwrap();
    Fleet { network, folder }
}

fn file(to: &Identity, bytes: usize) -> Draft {
    let mut content = vec![0; bytes];
    rand::Rng::fill_bytes(&mut system_random(), &mut content);
    Draft::to(to.address(), Message::file("noise", content))
}

/// Files that are deleted meanwhile count for nothing.
fn bytes_under(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resend_just_after_expiry_can_be_fetched() {
    // An ID stays in the log for a fourteenth of the retention after its message has gone.
    let fleet = fleet_with(Policy { retention: Duration::from_secs(14), ..Policy::default() }).await;
    let (ann, bob) = (person(1), person(2));
    save(&fleet.client(&ann), &letter(&bob, 1)).await;
    let again = fleet.client(&ann);
    again.connected().await.unwrap();
    let expiry = async {
        while !fleet.reader(&bob).fetch().await.is_empty() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(PATIENCE, expiry).await.expect("the message expires");
    save(&again, &letter(&bob, 1)).await;
    let reader = fleet.reader(&bob);
    assert_eq!(reader.fetch().await, [id(1)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shard_that_gets_no_more_mail_frees_its_disk() {
    const BYTES: u64 = 8_000_000;
    let mut fleet = fleet_with(Policy { retention: Duration::from_secs(5), ..Policy::default() }).await;
    let members = fleet.network.nodes_with(NodeRole::Storage);
    let folders: Vec<_> =
        members.into_iter().map(|member| fleet.network.node(member).config().data_folder()).collect();
    let used = || folders.iter().map(|folder| bytes_under(folder)).sum::<u64>();
    let before = used();
    save(&fleet.client(&person(1)), &file(&person(2), BYTES as usize)).await;
    assert!(used() > before + 3 * BYTES);
    eventually("every copy is deleted", || used() < before + BYTES / 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_files_that_together_pass_the_quota_one_is_saved_and_the_other_after_a_drop() {
    let fleet = fleet_with(Policy { mailbox_bytes_max: 5_000_000, ..Policy::default() }).await;
    let (senders, bob) = ([1, 2].map(|number| fleet.client(&person(number))), person(3));
    for sender in &senders {
        sender.connected().await.unwrap();
    }
    let files = [(); 2].map(|()| file(&bob, 4_500_000));
    let rows = [0, 1].map(|which| senders[which].send(&files[which]).unwrap());
    let saved = async |which: usize| {
        assert_eq!(senders[which].wait_saved(rows[which], PATIENCE).await.unwrap(), State::Saved)
    };
    let other = tokio::select! { () = saved(0) => 1, () = saved(1) => 0 };
    let reader = fleet.reader(&bob);
    assert_eq!(reader.fetch().await.len(), 1);
    reader.client.drop_fetched().await.unwrap();
    saved(other).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_gets_all_new_mail_after_every_disk_is_restored_from_a_backup() {
    let (mut fleet, ann, bob) = (Fleet::start().await, person(1), person(2));
    let (sender, reader) = (fleet.client(&ann), fleet.reader(&bob));
    let mut while_all_are_off = async |script: &str| {
        // The directory's disks too, or it would know what the swarm has lost, and stop it.
        let members =
            [NodeRole::Storage, NodeRole::Directory].map(|role| fleet.network.nodes_with(role)).concat();
        members.iter().for_each(|&member| fleet.network.node(member).switch_off().unwrap());
        for member in members {
            let data = fleet.network.node(member).config().data_folder();
            assert!(Command::new("sh").args(["-c", script]).arg(data).status().unwrap().success());
        }
        fleet.network.up().await.unwrap();
    };
    save(&sender, &letter(&bob, 1)).await;
    // As an image of the disk, which keeps the time of birth by which a directory node knows a copy.
    while_all_are_off(
        r#"cp -a "$0" "$0.backup" && { [ ! -e "$0/progress" ] || ln -f "$0/progress" "$0.backup"; }"#,
    )
    .await;
    for number in 2..=4 {
        save(&sender, &letter(&bob, number)).await;
    }
    assert_eq!(reader.fetch().await, [1, 2, 3, 4].map(id));
    reader.client.set_online(false);

    while_all_are_off(r#"rm -r "$0" && mv "$0.backup" "$0""#).await;
    for number in 5..=8 {
        save(&sender, &letter(&bob, number)).await;
    }
    reader.client.set_online(true);
    assert!(reader.fetch().await.ends_with(&[5, 6, 7, 8].map(id)));
}
