# A lying guard can deliver a send that was called refused

Status: open

**Known** from the threat model. In the member's test model, one route of an onion is refused by a member that is cut off, and its spare is saved a minute later.

**Cause.** The worker takes its guard's word that no other route was tried.

**Why the planned fix is not enough.** It was to make the spare unusable once a refusal is final. But the guard can send both routes at once, and pass on only the refusal, so the mail is stored before anything is final.
And the member that refuses is often the one that can tell nobody. A guard can also answer `Busy` itself, and keep the onion.

**What would work.** Every route of a send ends with the same header for one member, whose replay record then lets only one through, and a guard's own refusal counts as `unknown`.
A spare could then no longer get round a dead member or a lost reply, so each would cost a retry over the worker's link, and some ordinary refusals would become `unknown`. That was not built or measured.

**Test**, expected to fail: `sends::open_k19_…` in the member.
