# N6097: an upgrade that also removed hosts left the network down

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** One `fleet apply --yes` went to a new level and replaced three of six storage hosts. Every other node restarted, the command exited with 4, and no mail moved.

**Cause.** A host whose line is deleted is never logged in to. So its nodes stayed at the old level, where they could neither vote nor hand their mail over.

**What was guessed wrong.** Refusing whenever any host is at the old level would never end: a host that was skipped, and has lost one of its two folders, could then be neither upgraded nor retired.

**Fix.** While the directory does not answer at the new level, a plan is refused if it would retire a node that no line leads to. The message says to upgrade first. A node that is already lost does not count.

**Cost.** Such a change takes two runs. An operator's folder whose last map is stale may name nodes that have left long ago, and a status with the old program mends that.

**Test.** `trials/operator/new_level_strands_removed_hosts`, on real hosts.
