# N949: the runbook for an overloaded relay did nothing for a guard

Status: fixed

**Found by** the tester of the operator's tools (a model), following the runbook.

**How it showed.** The runbook said to admit more relays. The new ones got none of 241 links, in two runs of two. No relay was really overloaded in them.

**Cause.** Workers keep their guards, as the threat model wants, so the advice was wrong.

**Fix.** The runbook now says to admit more guards of that duty, and to retire the old ones. Workers then draw afresh, even those who have not connected in between.

**Tried first.** Retiring only the busy guard gave the new ones nothing either: its workers go to the two that they had drawn already. The runbook keeps that step for one guard that stands out.

**Cost.** More relays get to see each worker's address. A worker who has not connected in between takes about 12 s over its first send, to find the map.

**Test.** `regressions/operator/new_guards_get_nobody` follows the runbook for both duties. It failed with the old advice, and with the first try.
