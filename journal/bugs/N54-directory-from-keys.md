# A directory that was set up from its keys undid a revocation

Status: fixed

**Found by** the tester of the operator's tools (a model). One relay missed a revocation. The directory lost its disks, came back from its keys, met that relay first, and signed on from its map. The revoked pass worked again.

**Cause.** With no map the directory founded its log again. The first version names no onion key, so there was nobody to wait for, and it called itself sure. It stayed sure after a newer map had shown it to be behind.

**Fix.** A directory whose log ends with a map that it took over from the fleet is not sure, whatever any of its nodes vouches. It hears that map's whole roster, and then records a version of its own. The rule is read from the log, so no follower has anything to forget.
Before any node has reported, the directory cannot tell itself from a new one, and confirmed changes that the fleet's map then replaced. The operator's folder now keeps a map from the first invite on, and holds changes back while a network that it has seen founded says that it is not.

**Cost.** One more version after a restore, and one more call for each change.

**Tests.** `a_directory_that_is_set_up_from_its_keys_waits_for_the_whole_fleet` in `swarmpost-sim/tests/directory_recovery.rs`, and `a_directory_from_its_keys_confirms_no_change_that_the_fleets_map_would_undo` in the operator's tests.

**Left.** If many other nodes have lost their maps too, and start first, the new directory can sign more versions than a young network ever had. That is a restore of everything, and takes `new-history`.
