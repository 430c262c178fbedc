//! Sends one message and waits until it is saved.
//!
//! `cargo run -p swarmpost-client --example send -- HOME ADDRESS TEXT`

use std::{error::Error, time::Duration};

use swarmpost_client::{Client, Draft, Home, Message, Options, State};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [home, address, text] = &arguments[..] else { return Err("usage: send HOME ADDRESS TEXT".into()) };

    let client = Client::open(&Home::unlock(home, None)?, Options::default())?;
    // This takes a contact's name too, and refuses an address of another network.
    let to = client.read(|tx| tx.resolve_person(address))?;
    let row = client.send(&Draft::to(to, Message::text(text)))?;
    match client.wait_saved(row, Duration::from_secs(30)).await? {
        State::Saved => println!("saved"),
        State::Refused(reason) => println!("refused, and still queued: {reason}"),
        other => println!("still queued: {other:?}"),
    }
    client.close().await;
    Ok(())
}
