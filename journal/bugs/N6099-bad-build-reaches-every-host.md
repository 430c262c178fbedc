# N6099: a bad build reached every host that had a node to start

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** A build that cannot run nodes was applied together with `nodes = 2`. It replaced the program on all six storage hosts, so a power cut would have stopped every member.

**Cause.** Starting any node put the new program in place, and nodes were started everywhere before the first host's trial.

**What was guessed wrong.** Starting those nodes only in their host's turn would wait for ever, since no turn is given until they are ready.

**Fix.** On a host whose running nodes still wait for their turn, other nodes start on the installed program, and restart in that turn. If a node that has run before fails on the installed program, the new one is tried, since the installed one may be the bad build.

**Cost.** Such a node restarts once more. A host on which nothing runs still gets the new program at once.

**Test.** `fleet::tests::a_host_with_a_running_node_keeps_its_program_…`, and `trials/operator/bad_build_reaches_every_storage_host` on real hosts.
