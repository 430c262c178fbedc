//! Prepares what the page has stored as it was written.

use std::time::Duration;

use swarmpost_client::Handle;

/// Room on a full disk comes with no signal.
const RETRY: Duration = Duration::from_secs(2);

/// Queues what waits, from this run or an earlier one, for as long as the client lasts.
pub(crate) async fn keep_queueing(client: Handle) {
    let mut changes = client.changes();
    loop {
        let client = client.clone();
        // A store that fails says so on the page, and what waits is tried again.
        let _ = tokio::task::spawn_blocking(move || client.queue_unqueued()).await;
        if let Ok(Err(_)) = tokio::time::timeout(RETRY, changes.changed()).await {
            return;
        }
    }
}
