# N949: the runbook for an overloaded relay does nothing for a guard

Status: open

**Found by** the tester of the operator's tools (a model), following the runbook.

**How it showed.** The runbook says to admit more relays. The new ones got none of 241 links, in two runs of two. No relay was really overloaded in them.

**Cause.** Workers keep their guards, as the threat model wants. No fix has been tried.

**Test.** `regressions/operator/new_guards_get_nobody`.
