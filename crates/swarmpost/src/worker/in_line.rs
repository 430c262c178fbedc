//! Tells a worker that they wait in a crowded guard's line.

use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::{Error, Handle};

use super::words::count;
use crate::output::Output;

/// A shorter wait is not worth a line.
const TOLD_SECONDS_MIN: u64 = 2;

pub fn describe(seconds: u64) -> String {
    format!(
        "in line, since many are connecting at once: your mail comes in about {}",
        count(seconds, "second")
    )
}

/// Says so once for each wait.
#[derive(Default)]
pub struct InLine {
    is_told: bool,
}

impl InLine {
    pub fn tell(&mut self, client: &Handle, output: Output) -> Result<(), Error> {
        let wait = client.call(ask::GetWaitInLine {})?;
        self.is_told &= wait.is_some();
        if let Some(seconds) = wait.filter(|&seconds| seconds >= TOLD_SECONDS_MIN && !self.is_told) {
            self.is_told = true;
            output.notice(
                "in_line",
                &json!({ "seconds": seconds }),
                format!("You are {}.", describe(seconds)),
            );
        }
        Ok(())
    }
}
