//! Refuses scenarios that parse but cannot be run, before any process starts.

use anyhow::{Context, Result, ensure};
use swarmpost_base::limits::SWARM_MEMBERS_MIN;

use super::{
    Body, Class, Count, Fault, FaultAction, LinkSpec, Receive, Role, Scenario, Span, Target, WeightedSize,
};

const NODES_MAX: usize = 20_000;
const SITES_MAX: usize = 100;
const WORKERS_MAX: usize = 1_000_000;
const RATE_MAX: f64 = 1e6;
const RUN_SECONDS_MAX: f64 = 7.0 * 86_400.0;
/// Anything that repeats faster would flood the schedule.
const PERIOD_SECONDS_MIN: f64 = 0.01;

impl Scenario {
    pub(super) fn validate(&self) -> Result<()> {
        wait("warmup", self.warmup)?;
        period("duration", self.duration)?;
        self.validate_fleet().context("in [fleet]")?;
        self.validate_traffic().context("in [traffic]")?;
        if let Some(stock) = self.stock {
            ensure!(
                (0.001..=1e6).contains(&stock.gigabytes),
                "in [stock]: `gigabytes` must be from 0.001 to a million"
            );
            ensure!(
                stock.mailboxes <= WORKERS_MAX,
                "in [stock]: there may be at most {WORKERS_MAX} `mailboxes`"
            );
        }
        for (place, class) in self.workers.iter().enumerate() {
            ensure!(
                self.workers[..place].iter().all(|other| other.name != class.name),
                "two classes of worker are named {:?}",
                class.name
            );
            class.validate().with_context(|| format!("in the workers named {:?}", class.name))?;
        }
        let workers: usize = self.workers.iter().map(|class| class.count).sum();
        ensure!(workers <= WORKERS_MAX, "there may be at most {WORKERS_MAX} workers");
        ensure!(
            self.workers.iter().all(|class| class.sends_per_second == 0.0)
                || self.workers.iter().any(|class| class.count > 0 && class.popularity > 0.0),
            "workers send, but nobody has a `popularity` above 0"
        );
        for group in &self.groups {
            // The founder takes one seat, and a registrar's auditor another.
            let seats =
                [1, usize::from(group.role.is_some()), group.others, group.left().max(group.joined())];
            let free = seats.into_iter().fold(swarmpost_group::MEMBERS_MAX, usize::saturating_sub);
            let members_max = workers.min(free);
            ensure!(group.count <= WORKERS_MAX, "there may be at most {WORKERS_MAX} groups");
            ensure!(
                (1..=members_max).contains(&group.members),
                "a group's `members` must be from 1 to {members_max}"
            );
            within("posts_per_second", group.posts_per_second, RATE_MAX)?;
            urgent(group.urgent, group.body)?;
        }
        self.validate_staff(workers)?;
        for (place, fault) in self.faults.iter().enumerate() {
            fault
                .validate(self.duration, self.fleet.sites.is_some())
                .with_context(|| format!("in fault {} ({})", place + 1, fault.action))?;
        }
        Ok(())
    }

    fn validate_staff(&self, workers: usize) -> Result<()> {
        let lists = Vec::from_iter(self.groups.iter().filter(|group| group.role == Some(Role::AllStaff)));
        let has_staff = self.groups.iter().any(|group| group.role.is_some());
        ensure!(
            !has_staff || matches!(lists[..], [list] if list.count == 1 && list.members == workers),
            "a group with a `role` needs exactly one \"all-staff\", whose `members` are all {workers} workers"
        );
        for class in &self.workers {
            let wakes_once = class.wake_at.is_some() && class.online.is_none() && class.crash_every.is_none();
            ensure!(
                !class.mimes
                    || class.thin_of.is_some() && wakes_once && matches!(class.receive, Receive::Poll(_)),
                "{:?} has `mimes`, which is only for thin workers who wake once and then poll",
                class.name
            );
            let Some(name) = &class.thin_of else { continue };
            ensure!(
                has_staff,
                "{:?} has `thin_of`, which needs a group whose `role` is \"all-staff\"",
                class.name
            );
            ensure!(
                self.workers.iter().any(|it| it.name == *name && it.thin_of.is_none() && it.count > 0),
                "the `thin_of` of {:?} must name a class of whole workers",
                class.name
            );
        }
        Ok(())
    }

    fn validate_fleet(&self) -> Result<()> {
        let fleet = &self.fleet;
        ensure!(
            fleet.sites.is_none_or(|sites| (1..=SITES_MAX).contains(&sites)),
            "`sites` must be from 1 to {SITES_MAX}"
        );
        let least = fleet.relay_hosts() + SWARM_MEMBERS_MIN;
        ensure!(fleet.hosts() >= least, "`nodes` and `hosts` must be at least {least}");
        ensure!(fleet.nodes <= NODES_MAX, "`nodes` may be at most {NODES_MAX}");
        ensure!((3..=7).contains(&fleet.directory_nodes), "`directory_nodes` must be from 3 to 7");
        ensure!(fleet.shards != Some(0), "`shards` must be above 0");
        ensure!(fleet.storage_cores != Some(0), "`storage_cores` must be above 0");
        ensure!(fleet.disk.and(fleet.host_disk).is_none(), "give `disk` or `host_disk`, but not both");
        ensure!(fleet.relay_cores != Some(0), "`relay_cores` must be above 0");
        ensure!(
            fleet.read_guard_cpu.is_none_or(|cores| cores >= 0.01),
            "`read_guard_cpu` must be at least 0.01"
        );
        ensure!(
            fleet.disk_limits().is_none_or(|disk| disk.iops >= 1.0 && disk.mb_per_second >= 0.01),
            "`disk` or `host_disk` needs `iops` of at least 1, and `mb_per_second` of at least 0.01"
        );
        wait("rtt", fleet.rtt)?;
        within("hop_failure", fleet.hop_failure, 1.0)?;
        for (key, span) in [("retention", fleet.retention), ("replace_after", fleet.replace_after)] {
            ensure!(span.is_none_or(|span| span.low > 0.0 && span.high < 1e10), "`{key}` is out of range");
        }
        Ok(())
    }

    fn validate_traffic(&self) -> Result<()> {
        within("recipient_zipf", self.traffic.recipient_zipf, 10.0)?;
        within("sender_zipf", self.traffic.sender_zipf, 10.0)?;
        sizes(&self.traffic.sizes)?;
        ensure!(self.traffic.correspondents != Some(0), "`correspondents` must be above 0");
        self.traffic.bursts.iter().try_for_each(|burst| {
            wait("at", burst.at)?;
            wait("for", burst.length)?;
            within("times", burst.times, 1000.0)
        })
    }
}

impl Class {
    fn validate(&self) -> Result<()> {
        ensure!(self.count <= WORKERS_MAX, "`count` may be at most {WORKERS_MAX}");
        within("sends_per_second", self.sends_per_second, RATE_MAX)?;
        within("popularity", self.popularity, 1e9)?;
        within("resend", self.resend, 1.0)?;
        self.sizes.as_deref().map_or(Ok(()), sizes)?;
        self.wake_at.map_or(Ok(()), |at| wait("wake_at", at))?;
        self.crash_every.map_or(Ok(()), |every| period("crash_every", every))?;
        if let Some(online) = self.online {
            period("online.for", online.length)?;
            wait("online.away", online.away)?;
        }
        validate_link(&self.link)
    }
}

fn validate_link(link: &LinkSpec) -> Result<()> {
    wait("rtt", link.rtt)?;
    wait("jitter", link.jitter)?;
    wait("reorder", link.reorder)?;
    link.queue.into_iter().try_for_each(|queue| wait("queue", queue))?;
    for (key, kbit) in [("up_kbit", link.up_kbit), ("down_kbit", link.down_kbit), ("udp_kbit", link.udp_kbit)]
    {
        ensure!(kbit == 0.0 || (0.1..=1e9).contains(&kbit), "`{key}` must be 0 (unlimited) or at least 0.1");
    }
    within("loss", link.loss, 1.0)?;
    if let Some(bursts) = link.loss_bursts {
        period("loss_bursts.every", bursts.every)?;
        wait("loss_bursts.for", bursts.length)?;
        within("loss_bursts.loss", bursts.loss, 1.0)?;
    }
    if let Some(outages) = link.outages {
        period("outages.every", outages.every)?;
        wait("outages.for", outages.length)?;
    }
    ensure!((576..=9000).contains(&link.mtu()), "`mtu` must be from 576 to 9000");
    if let Some(changes) = link.rate_changes {
        period("rate_changes.every", changes.every)?;
        ensure!(
            0.001 <= changes.low && changes.low <= changes.high && changes.high <= 1000.0,
            "`rate_changes` needs 0.001 <= low <= high <= 1000"
        );
    }
    Ok(())
}

impl Fault {
    fn validate(&self, duration: Span, has_sites: bool) -> Result<()> {
        use FaultAction::{Clock, Degrade, Destroy, Join, Leave, Partition, Rollback, SlowDisk};
        wait("at", self.at)?;
        ensure!(
            self.at.low < duration.low && self.at.high <= duration.low,
            "`at` must be before the end of `duration`, or it would never strike"
        );
        self.every.map_or(Ok(()), |every| period("every", every))?;
        for (key, span) in
            [("until", self.until), ("for", self.length), ("age", self.age), ("delay", self.delay)]
        {
            span.map_or(Ok(()), |span| wait(key, span))?;
        }
        for (key, given, owner) in [
            ("one_way", self.one_way, Partition),
            ("age", self.age.is_some(), Rollback),
            ("delay", self.delay.is_some() && self.action != Degrade, SlowDisk),
            ("loss", self.loss.is_some(), Degrade),
            ("by", self.by.is_some(), Clock),
        ] {
            ensure!(!given || self.action == owner, "`{key}` belongs to the action {owner}");
        }
        within("loss", self.loss.unwrap_or(0.0), 1.0)?;
        ensure!(self.action != Clock || self.by.is_some(), "`by` is missing");
        ensure!(
            self.length.is_none() || !matches!(self.action, Join | Leave | Destroy),
            "it cannot be undone by `for`"
        );
        ensure!(
            has_sites || self.target != Some(Target::AnySite),
            "the target any-site needs `sites` in [fleet]"
        );
        if self.action == Join {
            ensure!(self.target.is_none(), "it takes no `target`");
            ensure!(
                matches!(self.count, Count::Exactly(..=NODES_MAX)),
                "`count` must be from 0 to {NODES_MAX}"
            );
        } else {
            ensure!(self.target.is_some(), "`target` is missing");
        }
        Ok(())
    }
}

fn sizes(sizes: &[WeightedSize]) -> Result<()> {
    sizes.iter().try_for_each(|size| within("weight", size.weight, 1e12))?;
    sizes.iter().try_for_each(|size| urgent(size.urgent, size.body))?;
    ensure!(sizes.iter().any(|size| size.weight > 0.0), "`sizes` needs an entry with a `weight` above 0");
    Ok(())
}

/// The corpus's files are packed once for all their senders.
fn urgent(share: f64, body: Body) -> Result<()> {
    ensure!(share == 0.0 || matches!(body, Body::Text | Body::Random), "a {body} cannot be `urgent`");
    within("urgent", share, 1.0)
}

fn within(key: &str, value: f64, most: f64) -> Result<()> {
    ensure!((0.0..=most).contains(&value), "`{key}` must be from 0 to {most}");
    Ok(())
}

fn wait(key: &str, span: Span) -> Result<()> {
    ensure!(span.low >= 0.0 && span.high <= RUN_SECONDS_MAX, "`{key}` must be from 0s to 7d");
    Ok(())
}

fn period(key: &str, span: Span) -> Result<()> {
    ensure!(span.low >= PERIOD_SECONDS_MIN, "`{key}` must be at least 10ms");
    wait(key, span)
}
