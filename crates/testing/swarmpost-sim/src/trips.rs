//! A courier's trip to town.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use swarmpost_client::requests as ask;

use crate::{Worker, World};

/// A driver's files, as `courier carry` keeps them.
pub struct Trip {
    driver: Worker,
    number: u32,
    /// What has been written for each so far.
    pub carried: Vec<Vec<u8>>,
}

impl Trip {
    /// Goes on from `carried`, if that has anything.
    pub fn begin(world: &mut World, driver: Worker, packed: &[Bytes], mut carried: Vec<Vec<u8>>) -> Self {
        let number = world.random().random();
        carried.resize(packed.len(), Vec::new());
        for (file, carried) in packed.iter().zip(&mut carried) {
            let load = ask::CourierLoad { trip: number, file: file.clone(), carried: carried.clone().into() };
            carried.truncate(world.request(driver, load).expect("the files are sound") as usize);
        }
        world.devices[driver.0].spending.carried_bytes = packed.iter().map(|file| file.len() as f64).sum();
        world.set_online(driver, true);
        Self { driver, number, carried }
    }

    /// Returns whether it was done within `time`.
    pub fn run(&mut self, world: &mut World, time: Duration) -> bool {
        let until = world.time() + time;
        loop {
            let carrying = world
                .request(self.driver, ask::CourierCarry { trip: self.number })
                .expect("the files are sound");
            carrying.pieces.iter().for_each(|piece| self.carried[piece.file as usize].extend(&piece.bytes));
            if carrying.is_done || world.time() >= until {
                return carrying.is_done;
            }
            world.run(Duration::from_millis(20));
        }
    }

    /// Hangs up, and gives the files.
    pub fn end(self, world: &mut World) -> Vec<Vec<u8>> {
        world.request(self.driver, ask::CourierStop {}).expect("the files are sound");
        world.set_online(self.driver, false);
        world.devices[self.driver.0].spending.carried_bytes = 0.0;
        self.carried
    }
}
