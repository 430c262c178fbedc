//! Calls and commands that run at once on one home.

use std::time::Duration;

use swarmpost_client::{Client, Home, Options};
use tokio::time::timeout;

use crate::harness::*;

#[test]
fn a_fetch_ends_however_often_others_are_begun() {
    let (world, runtime) = (World::running(), tokio::runtime::Runtime::new().unwrap());
    let home = Home::unlock(world.worker("ann").home, None).unwrap();
    runtime.block_on(async {
        let client = Client::open(&home, Options::default()).unwrap();
        let others = async {
            loop {
                timeout(Duration::ZERO, client.fetch()).await.ok();
            }
        };
        tokio::select! {
            biased;
            () = others => {}
            fetched = timeout(Duration::from_secs(60), client.fetch()) => fetched.unwrap().unwrap(),
        }
    });
}
