//! The two questions around a restart: may these nodes stop, and are they back?

use std::time::{Duration, Instant};

use clap::Args;
use serde_json::json;
use swarmpost_base::NodeId;
use swarmpost_directory::admin::Status;

use super::nodes::{Selection, find};
use super::words;
use crate::{exit::Exit, output::Output};

const LOOK_GAP: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct Question {
    #[command(flatten)]
    selection: Selection,
    /// Wait this long for the answer to become yes, such as 5m
    #[arg(long, value_name = "TIME", value_parser = swarmpost_base::durations::parse)]
    wait: Option<Duration>,
}

impl Question {
    /// The nodes, and what still speaks against them at the end. Only fresh reports can say that nothing does.
    async fn ask(
        &self,
        why_not: fn(&Status, &[NodeId]) -> Option<String>,
        output: Output,
    ) -> anyhow::Result<(Vec<NodeId>, Option<String>)> {
        let (start, wait) = (Instant::now(), self.wait.unwrap_or_default());
        let (mut session, nodes) = self.selection.open(output).await?;
        loop {
            let status = session.status().await?;
            nodes.iter().try_for_each(|&node| find(&status, node).map(drop))?;
            let objection = why_not(&status, &nodes);
            if objection.is_none() || start.elapsed() >= wait {
                return Ok((nodes, objection));
            }
            tokio::time::sleep(LOOK_GAP).await;
            while start.elapsed() < wait && why_not(&session.glance().await?, &nodes).is_some() {
                tokio::time::sleep(LOOK_GAP).await;
            }
        }
    }
}

pub async fn ok_to_stop(question: &Question, output: Output) -> anyhow::Result<()> {
    let (nodes, objection) = question.ask(Status::why_not_stop, output).await?;
    let named = words::some(&nodes);
    match objection {
        Some(why) => Err(Exit::Unhealthy.because(format!("do not stop {named} now: {why}"))),
        None => output.result("ok_to_stop", &json!({ "nodes": nodes }), format!("{named} may be stopped.")),
    }
}

pub async fn ready(question: &Question, output: Output) -> anyhow::Result<()> {
    let (nodes, objection) = question.ask(Status::why_not_ready, output).await?;
    match objection {
        Some(why) => Err(Exit::Unhealthy.because(why)),
        None => {
            output.result("ready", &json!({ "nodes": nodes }), format!("Ready: {}.", words::some(&nodes)))
        }
    }
}
