//! Whether guards answer at the addresses that workers dial. The directory knows only of those that nodes use.

use std::time::Duration;

use swarmpost_base::{NodeId, SigningKey, system_random};
use swarmpost_directory::admin::Status;
use swarmpost_link::{Dialer, GuardEvent};
use swarmpost_map::{Contact, Duty, Map, Pass};
use swarmpost_wire::link::{Hello, LinkId};
use swarmpost_wire::report::{Call, encode_call};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::findings::{Findings, Verdict};
use super::{remedies::Kind, words};

const ANSWER_WAIT: Duration = Duration::from_secs(10);
/// One answer is enough, so the first few guards each get a start.
const TRY_GAP: Duration = Duration::from_millis(100);
const TRY_DELAY_MAX: Duration = Duration::from_secs(1);
const CALL_WAIT: Duration = Duration::from_secs(2);

/// Adds each duty whose working guards all fail to answer from here.
pub async fn add_findings(status: &Status, map: &Map, findings: &mut Findings) {
    let working = |duty| {
        let works = |node: &NodeId| status.node(*node).is_some_and(|node| node.ready && !node.undiallable);
        Vec::from_iter(map.relays_with(duty).map(|(node, _)| node).filter(works))
    };
    let (read, send) = (working(Duty::Read), working(Duty::Send));
    let (read_answers, send_answers) = tokio::join!(any_answers(map, &read), any_answers(map, &send));
    for (duty, guards, answers) in [(Duty::Read, read, read_answers), (Duty::Send, send, send_answers)] {
        // A duty with no working guard has a finding already.
        if answers || guards.is_empty() {
            continue;
        }
        let (verdict, meaning) = if read_answers || send_answers {
            (Verdict::Failing, "so workers cannot reach one")
        } else {
            (Verdict::Degraded, "so either workers cannot reach one, or this machine has no way there")
        };
        let tried = guards.iter().map(|node| format!("{node} ({})", map.relays[node].contact.address));
        let message =
            format!("no {duty} answers at its address for workers, {meaning}: {}", words::some(tried));
        findings.add(verdict, Kind::GuardsUnreached, message).on(guards);
    }
    findings.0.sort_by_key(|finding| finding.verdict);
}

async fn any_answers(map: &Map, guards: &[NodeId]) -> bool {
    let mut tries = JoinSet::new();
    for (place, relay) in (0..).zip(guards.iter().map(|node| &map.relays[node])) {
        for &address in [&relay.contact.address].into_iter().chain(&relay.more_addresses) {
            let (contact, duty) = (Contact { address, ..relay.contact }, relay.duty);
            tries.spawn(async move {
                sleep(TRY_DELAY_MAX.min(TRY_GAP * place)).await;
                timeout(ANSWER_WAIT, answers(contact, duty)).await.unwrap_or(false)
            });
        }
    }
    while let Some(tried) = tries.join_next().await {
        if tried.expect("a try does not panic") {
            return true;
        }
    }
    false
}

/// Whether that very guard is at the address. It proves its key to anybody, so this needs no pass.
async fn answers(guard: Contact, duty: Duty) -> bool {
    let stranger = SigningKey::generate(&mut system_random());
    // A call takes no place in a crowded guard's line.
    let call = async { swarmpost_net::call(&stranger, guard, encode_call(&Call::Describe)).await.ok() };
    // Workers can do with UDP alone.
    let dial = async {
        sleep(CALL_WAIT).await;
        let (sender, mut events) = mpsc::channel(16);
        let hello = Hello { pass: Pass::derive(&stranger, 0), duty, map_version: None, is_returning: false };
        let _link = Dialer::default().dial(LinkId(0), guard, hello, sender);
        while !matches!(events.recv().await?.1, GuardEvent::Up { .. }) {}
        Some(())
    };
    tokio::select! {
        Some(_) = call => true,
        Some(()) = dial => true,
        else => false,
    }
}
