//! What a lasting fault costs a real client's link. The simulator holds more kinds of fault, for an hour each.

use std::time::Duration;

use swarmpost_base::testing::noise;
use swarmpost_client::{Client, Draft, Error, Message, Options, Receive};
use swarmpost_link::Dialer;

use crate::fleet::{Fleet, person, save};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mail_that_a_nearly_full_disk_cannot_take_is_not_fetched_again_until_there_is_room() {
    let (fleet, dialer) = (Fleet::start().await, Dialer::default());
    let writer = Client::in_memory(person(1), &fleet.network.invite(), Options::default()).unwrap();
    let options = Options { dialer: dialer.clone(), receive: Receive::Push, ..Options::default() };
    let reader = Client::in_memory(person(2), &fleet.network.invite(), options).unwrap();
    reader.fetch().await.unwrap();
    let leave_pages = |count: i64| {
        reader.write(|tx| {
            let used: i64 = tx.tables().sql().query_row("PRAGMA page_count", [], |row| row.get(0))?;
            Ok::<_, Error>(tx.tables().sql().pragma_update(None, "max_page_count", used + count)?)
        })
    };
    leave_pages(3).unwrap();
    save(&writer, &Draft::to(person(2).address(), Message::file("photo", noise(1, 400_000)))).await;

    // A fault of one minute is allowed 300 kB, beyond the first try.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let spent = || dialer.bytes().0 + dialer.bytes().1;
    let before = spent();
    tokio::time::sleep(Duration::from_secs(12)).await;
    assert!(spent() - before < 60_000, "{} bytes in 12 s", spent() - before);
    leave_pages(10_000).unwrap();
    let arrival = async {
        while reader.read(|tx| tx.new_messages(1)).unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(15), arrival).await.expect("the file is due");
}
