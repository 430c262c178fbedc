//! Fills a home with 100,000 messages from 250 contacts and in 20 groups, through a running network.
//!
//! `cargo run --release --example large_store -- HOME`, after `swarmpost --home HOME init`.

use anyhow::Context;
use swarmpost_client::{Client, Error, Home, Identity, Message, Options, Tx};

const CONTACTS: usize = 250;
const GROUPS: usize = 20;
const DIRECT_EACH: usize = 320;
const POSTS_EACH: usize = 80;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let home = Home::unlock(std::env::args().nth(1).context("give the home to fill")?, None)?;
    let owner = Client::open(&home, Options::default())?;
    let (invite, mut random) = (owner.read(|tx| tx.invite())?, swarmpost_base::system_random());
    let groups = owner.write(|tx| {
        (0..GROUPS).map(|number| tx.create_group(&format!("Team {number}"))).collect::<Result<Vec<_>, _>>()
    })?;
    for (number, group) in (0..CONTACTS).zip(groups.iter().cycle()) {
        let contact = Client::in_memory(Identity::generate(&mut random), &invite, Options::default())?;
        owner.write(|tx| {
            tx.add_contact(&format!("Worker {number}"), &contact.address())?;
            tx.add_members(group, &[contact.address()])
        })?;
        owner.sync().await?;
        contact.sync().await?;
        contact.write(|tx| write(tx, &owner.address().0, DIRECT_EACH).and(write(tx, group, POSTS_EACH)))?;
        contact.sync().await?;
    }
    owner.sync().await?;
    println!("{} messages", owner.read(|tx| tx.summary())?.new);
    Ok(())
}

fn write(tx: &Tx, to: &swarmpost_base::PublicKey, count: usize) -> Result<(), Error> {
    (0..count).try_for_each(|number| {
        let text = format!(
            "Reading {number}: {}",
            "the water is clear and the pump is running. ".repeat(1 + number % 7)
        );
        tx.post(to, Message::text(text), None).map(drop)
    })
}
