//! Watches what a node's logic cannot see: its disk, its sockets and its peers' processes.

use std::sync::Arc;
use std::time::Duration;

use swarmpost_disk::Disk;
use swarmpost_map::NodeRole;
use swarmpost_net::{PeerLinks, WorkerLinks};
use swarmpost_service::Event;
use swarmpost_wire::machine::{DISK_STALL, Machine};
use swarmpost_wire::report::RoleReport;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use crate::Config;
use crate::clock::Clock;
use crate::driver::Urgent;
use crate::pulse::{Beat, Pulse};
use crate::systemd::Systemd;

const LOOK_GAP: Duration = Duration::from_millis(500);
const LOOKS_PER_SYNC: u32 = 4;
/// While the node is in service.
const LOOKS_PER_REPORT: u32 = 4;

pub struct Watch {
    pub peers: PeerLinks,
    pub driver: mpsc::UnboundedSender<Urgent>,
    pub clock: Clock,
}

impl Watch {
    /// Returns only when the node must stop.
    pub async fn run(self, config: Config, data: Arc<dyn Disk>) {
        let is_relay = config.role == NodeRole::Relay;
        let capped = is_relay.then(|| WorkerLinks::capped_buffer_bytes(config.listen_address()).ok()?);
        let capped_udp_bytes = capped.flatten().inspect(|(granted, wanted)| {
            tracing::warn!(
                granted,
                wanted,
                "the kernel caps UDP buffers; raise net.core.rmem_max and wmem_max"
            );
        });
        if is_relay && WorkerLinks::lack_bbr() {
            tracing::warn!("the kernel refuses BBR, which slows workers on TCP; run `modprobe tcp_bbr`");
        }
        // A relay keeps nothing there that it cannot do without.
        let mut disk = (!is_relay).then(|| DiskWatch::new(data));
        let (mut told, mut was_ready, mut systemd) = (Machine::default(), false, Systemd::new());
        for look in (0..LOOKS_PER_REPORT).cycle() {
            let disk_failure = match &mut disk {
                None => None,
                Some(disk) => match disk.look().await {
                    Beat::Sound => None,
                    Beat::Failed(reason) => Some(reason.clone()),
                    Beat::Replaced => {
                        let reason = format!(
                            "{} was deleted or replaced while the node ran; start it again to catch up",
                            config.data_folder().display()
                        );
                        return drop(self.driver.send(Urgent::Failure(reason)));
                    }
                },
            };
            let machine = Machine {
                disk_failure,
                capped_udp_bytes,
                metrics_address: config.metrics,
                ..self.peers.doubts()
            };
            if machine != told {
                match (&told.disk_failure, &machine.disk_failure) {
                    (None, Some(reason)) => tracing::error!(reason, "the disk is failing"),
                    (Some(_), None) => tracing::info!("the disk works again"),
                    _ => {}
                }
                told = machine.clone();
                self.driver.send(Urgent::Event(Event::Machine(Box::new(machine)))).ok();
            }
            if look == 0 || !was_ready {
                let report = self.report().await.unwrap_or_default();
                systemd.tell(&report);
                match (std::mem::replace(&mut was_ready, report.ready), report.ready) {
                    (false, true) => tracing::info!("in service"),
                    (true, false) => tracing::warn!("not serving for now"),
                    _ => {}
                }
            }
            // In step with the replicas' ticks, so that a look costs no waking of its own.
            sleep(LOOK_GAP - Duration::from_micros(self.clock.now().moment.0 % LOOK_GAP.as_micros() as u64))
                .await;
        }
    }

    async fn report(&self) -> Option<RoleReport> {
        let (question, report) = oneshot::channel();
        self.driver.send(Urgent::Question(question)).ok();
        report.await.ok()
    }
}

/// Keeps one beat under way, and notices when it does not come back.
struct DiskWatch {
    beat: JoinHandle<(Pulse, Beat)>,
    last: Beat,
    beats: u32,
    /// Counted in looks, so that time for which the process was paused is not blamed on the disk.
    waited: Duration,
}

impl DiskWatch {
    fn new(data: Arc<dyn Disk>) -> Self {
        Self { beat: start(Pulse::new(data), true), last: Beat::Sound, beats: 0, waited: Duration::ZERO }
    }

    async fn look(&mut self) -> &Beat {
        if self.beat.is_finished() {
            let (pulse, beat) = (&mut self.beat).await.expect("a panic ends the process");
            self.beats = self.beats.wrapping_add(1);
            // Only an fsync can clear a failure.
            self.beat = start(pulse, beat != Beat::Sound || self.beats.is_multiple_of(LOOKS_PER_SYNC));
            (self.last, self.waited) = (beat, Duration::ZERO);
        } else {
            self.waited += LOOK_GAP;
            if self.waited >= DISK_STALL {
                self.last = Beat::Failed(format!("a write has hung for over {DISK_STALL:?}"));
            }
        }
        &self.last
    }
}

fn start(mut pulse: Pulse, sync: bool) -> JoinHandle<(Pulse, Beat)> {
    spawn_blocking(move || {
        let beat = pulse.take(sync);
        (pulse, beat)
    })
}
