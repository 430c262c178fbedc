//! A driver's link is cut in the middle of a trip.

use swarmpost_client::requests as ask;
use swarmpost_sim::Trip;

use super::*;

#[test]
fn a_driver_dials_again_at_once_after_each_cut() {
    let mut world = world(6088, 9, 5);
    let [camper, driver] = [(); 2].map(|()| writer(&mut world));
    world.sync(&[camper, driver]);
    world.disconnect_workers();
    world.set_profile(driver, Profile { down_kbit: 2400, loss: 0.0, ..Profile::MOBILE });
    let packed = world.request(camper, ask::CourierPack { mebibytes: Some(4) }).unwrap().file;
    let mut trip = Trip::begin(&mut world, driver, &[packed], Vec::new());
    for _ in 0..2 {
        assert!(!trip.run(&mut world, 4 * SECOND), "the trip is over before its cut");
        world.cut_links(driver);
        wait(&mut world, "a new link", 3 * SECOND, |world| {
            world.engine(driver).link_for(Duty::Read).is_some()
        });
    }
    assert!(trip.run(&mut world, 30 * SECOND));
}
