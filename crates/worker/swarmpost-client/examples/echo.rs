//! A bot that answers each message with its own text. It makes its home on the first run.
//!
//! `cargo run -p swarmpost-client --example echo -- HOME INVITE_FILE`

use std::error::Error;

use swarmpost_client::{Client, Draft, Home, Identity, Message, Options, Receive};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [home, invite] = &arguments[..] else { return Err("usage: echo HOME INVITE_FILE".into()) };

    let home = match Home::exists(home) {
        true => Home::unlock(home, None)?,
        false => {
            let invite = std::fs::read_to_string(invite)?.parse()?;
            Home::create(home, Identity::generate(&mut rand::rng()), &invite, None)?
        }
    };
    let client = Client::open(&home, Options { receive: Receive::Push, ..Options::default() })?;
    println!("{}", client.address());

    let mut changes = client.changes();
    loop {
        // One transaction takes the message and queues its answer, so a crash can neither skip nor repeat one.
        client.write(|tx| {
            for entry in tx.new_messages(100)? {
                tx.mark_shown(entry.row)?;
                tx.queue(&Draft::to(entry.from, Message::text(tx.content(entry.row)?.text)))?;
            }
            Ok::<_, swarmpost_client::Error>(())
        })?;
        changes.changed().await?;
    }
}
