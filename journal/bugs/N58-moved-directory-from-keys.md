# A directory that had moved never came back from its keys

Status: fixed

**Found by** the tester of the operator's tools (a model). All three nodes had been replaced, and later lost their disks. They ran, and never got a map.

**Cause.** A later directory node with no map answers `Enrol` with nothing. Nodes offered their map only to one that answered that they were not admitted.

**Fix.** They offer it after an empty answer too. It costs one more call in such an outage.

**Test.** `a_directory_that_has_moved_comes_back_from_its_keys`, in `swarmpost-sim/tests/directory_recovery.rs`.
