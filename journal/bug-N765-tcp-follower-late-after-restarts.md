# After a spell of restarting guards, a follower on TCP once waited 17 s

Status: open

**Found** by a developer (a model), in one of four runs of the story `budget_with_restarting_guards` with the fixes of commit 821f86a, at a load average of 96. In the other three all mail came within 1.9 s.
It is older than [the change for stopping guards](bug-N761-stopping-guards-passed-over.md): in one of three runs at 8b35eef, both writers waited, 16 s on TCP and 19 s on QUIC.

**Cause.** Not traced. A guess: a stopping guard that turns a follower away counts as one of no use, and after four of those in a row its dials no longer keep to the five seconds.

No fix has been tried. The story shows it only sometimes, and already fails for [its budget](bug-K28-restarting-guards.md).
