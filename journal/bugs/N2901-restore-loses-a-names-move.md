# N2901: a restore of every node loses a name's move

Status: fixed, since [a name is written once](../decisions/device/a-name-is-written-once.md). The checks below are gone.

**Found by** a developer (a model), in the simulator.

**How it showed.** A laptop removed a name and synced. Every node was restored from an earlier backup. Before the laptop connected again, the phone sent to the former owner.

**Cause.** The list and the flag both went back. Since [N2900](N2900-absent-flag-is-taken-for-proof.md)'s fix the phone reads the list, and finds it as it last saw it.

**Why no fix is possible.** Only the laptop holds the move. Take a second history, in which the laptop did nothing and every node had a power cut at the time of the backup. Every disk but the laptop's is the same in both, and in the second the mail must go.
To be safe in the first, a phone would have to hold all mail by a name after each cold start until every other device had connected, and a lost one never does. This is [K4](README.md) for names. It ends with the laptop's next sync.

**Test**, expected to fail: `flags::open_n2901_…` in the simulator's tests of groups.
