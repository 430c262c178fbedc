//! A log whose files were copied, and so were last changed in any order.

#[allow(dead_code, reason = "each test file uses a part of it")]
mod common;

use common::{create, entry, open, state, sync};
use swarmpost_disk::{Disk, MemoryDisk};

#[test]
fn a_copied_log_is_read_through_once_unless_it_is_damaged() {
    for is_damaged in [false, true] {
        let disk = MemoryDisk::new();
        let mut log = create(&disk);
        for index in 2..40 {
            log.append(&[entry(index, 1, 300)], state(1, index)).unwrap();
            sync(&mut log).unwrap();
        }
        drop(log);
        let mut names = disk.list("log").unwrap();
        names.retain(|name| name.ends_with(".segment"));
        names.sort();
        for (place, name) in names.iter().enumerate() {
            let path = format!("log/{name}");
            let mut bytes = disk.shared().read(&path).unwrap().unwrap();
            if is_damaged && place == 1 {
                bytes[1000] ^= 1;
            }
            disk.open(&path).unwrap().write_at(&bytes, 0).unwrap();
        }

        let mut log = open(&disk);
        assert!(log.suspects_damage());
        while log.suspects_damage() {
            log.look_past_damage();
        }
        drop(log);
        assert_eq!(open(&disk).suspects_damage(), is_damaged);
    }
}
