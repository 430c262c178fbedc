# A read guard can mark a mailbox's reader, and one node can guess from timing

Status: open

**Known** from `swarmpost-lab curious`. The [threat model](../docs/threat-model.md#what-is-left) has each guess and its odds. No fix was built or measured.

**Cause of marking.** A guard with the pass chooses when and how much it writes to a known address, and the swarm must show that mail to its reader within 5 s. The guard then sees which link is sent that much.
Hiding it would take as many bytes on the other links at that moment, and a mark can be 25 MiB, or be repeated until one link stands out. That goes against an idle link's costing next to nothing.

**Test**, expected to fail: `curious::tests::open_k34_…` in the lab, for marking. The other guesses have none.
