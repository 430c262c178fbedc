//! The requests that a page or a program makes of a device's core, by name.

use rand::SeedableRng;
use serde_json::json;
use swarmpost_base::{Moment, Now, Random, WallTime};
use swarmpost_client::{Call, Error, Identity, Store};
use swarmpost_core::Core;
use swarmpost_engine::Engine;
use swarmpost_map::{Invite, testing::TestNetwork};

use super::Target;

static INVITE: std::sync::LazyLock<Invite> = std::sync::LazyLock::new(|| TestNetwork::new(4, 1, 5, 1).invite);

/// Calls in JSON, one after another, on a new device that has no links.
pub struct CoreCalls;

impl Target for CoreCalls {
    fn samples() -> Vec<Vec<u8>> {
        let bob = Identity::from_seed([2; 32]).address();
        let contact = ("AddContact", json!({ "name": "Bob", "person": bob.to_string() }));
        let mail = [
            (
                "Accept",
                json!({ "to": { "Named": "Bob" }, "message": { "text": "a well" }, "how": "original" }),
            ),
            ("History", json!({ "conversation": bob.0, "before": 9, "limit": 9 })),
            ("Search", json!({ "words": "well", "before": 9, "limit": 9 })),
            ("SetTimer", json!({ "conversation": bob.0, "seconds": 3600 })),
        ];
        let others = [
            ("CreateGroup", json!({ "name": "Team", "people": ["Bob"], "announce": false })),
            ("SetDiskBudget", json!({ "bytes": 9_000_000, "stranger_bytes": 9000 })),
            ("SetPageNote", json!({ "name": "draft", "text": "a well" })),
            ("SetBlocked", json!({ "person": "Bob", "blocked": true })),
        ];
        let line = |(name, with): &(&str, _)| json!({ "name": name, "with": with }).to_string().into_bytes();
        [mail, others].map(|calls| [&contact].into_iter().chain(&calls).flat_map(line).collect()).into()
    }

    fn run(input: &[u8]) -> bool {
        let calls = serde_json::Deserializer::from_slice(input).into_iter().collect::<Result<Vec<Call>, _>>();
        let (Ok(calls), random) = (calls, &mut Random::seed_from_u64(1)) else { return false };
        let store = Store::in_memory(Identity::from_seed([1; 32]), &INVITE, random).unwrap();
        let mut core = Core::new(Engine::new(store, Random::seed_from_u64(2)).unwrap(), random);
        let now = Now::new(Moment(0), WallTime(1 << 40));
        let errors = Vec::from_iter(calls.into_iter().filter_map(|call| core.call(now, true, call).err()));
        assert!(!errors.iter().any(|error| matches!(error, Error::Damaged(_))), "{errors:?}");
        core.engine.store().check().unwrap();
        errors.is_empty()
    }
}
