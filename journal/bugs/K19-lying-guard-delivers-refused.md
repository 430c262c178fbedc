# A lying guard could deliver a send that was called refused

Status: fixed

**Known** from the threat model. In the simulator a guard kept an onion's spare route, the send was called `refused` and cancelled, and the guard then delivered it.
So did a guard that answered `Busy` or `NoRoute` itself, and kept the whole onion.

**Cause.** The worker took its guard's word that a route had not been tried, and would not be.

**Fix.** An attempt has certainly stored nothing only once each of its routes has brought a sealed answer which says so. When the first route is refused, the worker sends the same onion again with the spare alone.
If the guard has used that already, the middle rejects it as a replay and the send is `unknown`. Otherwise it is used up. A guard's own refusal counts as `unknown`. No node or format changed.

Two other designs lost. Voiding the spare at the swarm fails because the member that refuses is often the one that can tell nobody. One member header for all routes would stop a spare from getting round a lost reply.

**Cost.** A first refusal, or finding the first member dead, takes one more round trip and the heads' bytes again. The guard can tell from that repeat that the send was not saved, as it could guess from any retry.
Tries after a refusal have no spare. A send that a guard pushes back, or for which it has no middle, is `unknown` until it is saved, where it was `queued`.

**Tests.** `workers/liars.rs` in the simulator. Both failed without the fix. They replace a test in the member, which expected the swarm to stop the spare.
A [lying middle](N540-lying-middle-delivers-refused.md) is another matter.
