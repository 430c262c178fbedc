# A shard began empty in the seconds before a survivor took its log back

Status: fixed

**Found by** the simulator, as soon as it could lose a new history's founder.

**How it showed.** The founder came back with an empty disk before anybody had a copy. `accept-loss` found no log, and began the shard empty. The other survivor's was in `set-aside`.

**Cause.** A survivor waits up to 5 s for a leader before it looks there, and reported no copy meanwhile.

**Fix.** It reports the copy as being opened, unless a leader has just spoken to it or it has looked. `accept-loss` already waits for such a copy.

**Test.** `no_shard_begins_empty_in_the_seconds_before_a_survivor_takes_its_log_back`, in `swarmpost-sim/tests/directory_recovery.rs`. Two tests beside it waited for a leaver to report no copy, and now wait for it to have none of the new history.
