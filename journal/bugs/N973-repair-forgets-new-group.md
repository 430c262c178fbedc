# A group that was made offline was never made after damage

Status: fixed

**Found by** a developer working on groups (a model), from a tester's lead. It stayed listed, without keys.

**Cause.** A lost group comes back from the worker's list, which has none that lacks a record.

**Fix.** A setting notes such a group, and `repair` founds it again.

**Test.** `groups/repair_forgets_new_group`.
