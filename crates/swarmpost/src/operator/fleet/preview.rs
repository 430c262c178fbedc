//! A plan in words, and the parts of it that need the operator's consent.

use serde_json::json;

use super::host_plan::{HostPlan, Need, Node};
use super::{plan::Plan, program::Release};
use crate::operator::words;
use crate::output::Output;

impl Plan<'_> {
    /// Prints a line for each host that would change. Returns whether anything would.
    pub fn show(&self, output: Output) -> anyhow::Result<bool> {
        let mut lines = Vec::new();
        for planned in &self.hosts {
            let (host, mut steps) = (planned.host, steps(planned));
            if self.moved.contains(&host) {
                steps.push(("set_site", format!("record that it is in {}", host.site)));
            }
            lines.extend((!steps.is_empty()).then_some((&host.name, steps)));
        }
        for leaver in &self.leavers {
            let step =
                ("retire", format!("retire the {} node {} ({})", leaver.role, leaver.node, leaver.why));
            match lines.iter_mut().find(|(host, _)| swarmpost_map::Host::same_name(host, &leaver.host)) {
                Some((_, steps)) => steps.push(step),
                None => lines.push((&leaver.host, vec![step])),
            }
        }
        let width = lines.iter().map(|(host, _)| host.len()).max().unwrap_or_default();
        for (host, steps) in &lines {
            let (kinds, texts): (Vec<_>, Vec<_>) = steps.iter().cloned().unzip();
            let text = texts.join("; ");
            let fields = json!({ "host": host, "steps": kinds, "text": text });
            output.result("change", &fields, format!("{host:<width$}  {text}"))?;
        }
        let is_new = self.session.is_none();
        // A lost heading puts its hosts into the site above, and only this shows it.
        let sites = self.sites.iter().map(|(site, hosts)| format!("{hosts} in {site}"));
        let sites = Vec::from_iter(sites).join(", ");
        let summary = match lines.len() {
            0 => "No host needs a change.".to_owned(),
            hosts if is_new => {
                format!("This creates a new network on {}: {sites}.", words::count(hosts, "host"))
            }
            hosts => format!(
                "This changes {}. The fleet then has these hosts: {sites}.",
                words::count(hosts, "host")
            ),
        };
        let sites =
            Vec::from_iter(self.sites.iter().map(|(site, hosts)| json!({ "site": site, "hosts": hosts })));
        let fields = json!({ "hosts": lines.len(), "sites": sites, "new_network": is_new, "needs_yes": !self.warnings().is_empty() });
        output.result("plan", &fields, summary)?;
        if !is_new && self.status.is_none() {
            output.note("The directory cannot answer this program now, so the plan goes by the last map that this folder has seen.");
        }
        Ok(!lines.is_empty())
    }

    /// What cannot be undone, or is costly and probably a slip.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        let retiring = Vec::from_iter(self.leavers.iter().filter(|leaver| !leaver.has_begun));
        if !retiring.is_empty() {
            let nodes =
                words::some(retiring.iter().map(|leaver| format!("{} on {}", leaver.node, leaver.host)));
            warnings.push(format!("Retiring cannot be undone: {nodes}."));
        }
        for (site, host) in &self.merged {
            warnings.push(format!(
                "The site {site} has no heading above line {}, so its hosts would count as part of {}.",
                host.line, host.site
            ));
        }
        if self.changes_level() {
            warnings.push(format!(
                "This is a new level of the protocol: {}. Every node of the old level restarts at once, and workers' \
                 devices are refused until they are updated. Follow the changelog's steps first.",
                Release::own()
            ));
        }
        if let Some(later) = self.later_release() {
            warnings.push(format!("This goes back from {} to {}.", later.version, Release::own().version));
        }
        warnings
    }
}

fn steps(planned: &HostPlan<'_>) -> Vec<(&'static str, String)> {
    let mut steps = Vec::new();
    if planned.survey.installed.as_ref() != Some(&planned.program.checksum) {
        let over = match &planned.survey.release {
            Some(release) if *release == Release::own() => " over another build".to_owned(),
            Some(release) => format!(" over {}", release.version),
            None => String::new(),
        };
        steps.push(("install", format!("install {}{over}", Release::own().version)));
    } else if planned.lacks_unit() {
        steps.push(("install", "install the unit".to_owned()));
    }
    let mut step = |kind, verb, is_meant: &dyn Fn(&Node) -> bool, has_port: bool| {
        let nodes = planned.nodes.iter().filter(|node| is_meant(node)).map(|node| match has_port {
            true => format!("{} at {}", node.name, node.config.address),
            false => node.name.clone(),
        });
        let nodes = Vec::from_iter(nodes);
        steps.extend((!nodes.is_empty()).then(|| (kind, format!("{verb} {}", words::some(nodes)))));
    };
    let is_made = |node: &Node| node.card.is_some();
    step("add", "add", &|node| !is_made(node), true);
    step("configure", "change the settings of", &|node| is_made(node) && node.has_new_settings, true);
    step("start", "start", &|node| is_made(node) && node.need == Need::Start, false);
    step("restart", "in its turn, restart", &|node| node.need == Need::Restart, false);
    step("new_level", "at once, restart", &|node| node.need == Need::NewLevel, false);
    step("admit", "admit", &|node| is_made(node) && node.awaits_admission(), false);
    if !planned.leftovers.is_empty() {
        steps.push(("disable", format!("disable {}", words::some(&planned.leftovers))));
    }
    steps
}
