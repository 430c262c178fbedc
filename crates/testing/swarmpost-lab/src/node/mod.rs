//! The lab's own node process: the shipped node, with delay and faults wrapped around its service and its disks.

mod cheap_disk;
mod control;
mod degradation;
mod disk;
mod disk_queue;
mod hops;
mod journal;
mod power;
mod service;
mod wan;

use std::{
    io::{self, Write},
    path::Path,
    process::ExitCode,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result};
use swarmpost_disk::Disk;
use swarmpost_node::{Config, Seams};
use swarmpost_service::{Disks, Exit};
use tokio::sync::watch;

pub use control::{Conditions, HEARD, Partition, Setting, Sighting};
pub use degradation::Degradation;
pub use power::Volatile;

/// The exit code of a node that has been retired.
pub const EXIT_RETIRED: u8 = 3;
/// The exit code of a node that could not start, or chose not to go on. A panic has another.
pub const EXIT_FAILED: u8 = 4;

pub fn main(folder: &Path) -> ExitCode {
    match run(folder) {
        Ok(Exit::Stopped) => return ExitCode::SUCCESS,
        Ok(Exit::Retired) => return EXIT_RETIRED.into(),
        Ok(Exit::Failed(reason)) => eprintln!("failed: {reason}"),
        Err(error) => eprintln!("error: {error:#}"),
    }
    EXIT_FAILED.into()
}

fn run(folder: &Path) -> Result<Exit> {
    crate::process::die_with_parent()?;
    let config = Config::load(folder)?;
    let setting: Setting =
        serde_json::from_str(&io::stdin().lines().next().context("the lab sent no setting")??)?;
    setting.cores.as_deref().map(crate::process::pin_thread).transpose()?;
    let (changes, conditions) = watch::channel(setting.conditions.clone());
    thread::spawn(move || {
        for line in io::stdin().lines().map_while(Result::ok) {
            changes.send_replace(serde_json::from_str(&line).expect("the lab wrote it"));
            let _ = writeln!(io::stdout(), "{HEARD}");
        }
    });
    let (sightings, unsent) = mpsc::sync_channel::<Sighting>(1);
    thread::spawn(move || {
        unsent.iter().try_for_each(|sighting| writeln!(io::stdout(), "{}", serde_json::to_string(&sighting)?))
    });

    let (may_lose_power, disk_conditions) = (setting.may_lose_power, conditions.clone());
    let wrap = move |disk: Arc<dyn Disk>, root| -> io::Result<Arc<dyn Disk>> {
        let inner = if may_lose_power { Volatile::new(root).track(disk)? } else { disk };
        Ok(Arc::new(disk::Faulty { inner, conditions: disk_conditions.clone() }))
    };
    let (keys, data) = (config.keys_folder(), config.data_folder());
    if setting.has_cheap_disk {
        cheap_disk::install(&[&keys, &data], setting.disk_queue.as_deref(), conditions.clone())?;
    }
    let seams = Seams {
        disks: Box::new(move |disks| {
            Ok(Disks { keys: wrap(disks.keys, keys)?, data: wrap(disks.data, data)?, ..disks })
        }),
        service: Box::new(move |inner| {
            Box::new(service::LabService::new(inner, &setting, conditions, sightings))
        }),
        ..Seams::default()
    };
    swarmpost_node::run(&config, seams)
}
