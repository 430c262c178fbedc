# N4120 to N4122: three leads about losses

Status: fixed

They come from [the leads that 0.6.0 left](../checks/leads-after-0.5.0.md).

**N4120: over 32 cold starts.** A burnt shard takes its epochs from the map, which leaves out the older ones. Mail of such an epoch was judged by the first that was listed, and so seemed to have been waiting.
In a long list it is now judged by the next loss. `dates::a_member_that_missed_forty_cold_starts_…` fails without that.

**N4121: advice to retire the last copy.** After an accepted loss, the status said "retire them" of members that had been declared lost, and a retired key is barred.
While a hand-over is possible it now says to start any whose disk survives. `known/second_returning_member_revives_expired_mail` checks that, and failed before.

**N4122: a long text was called lost, and then printed.** By reading, both were true in turn: the swarm had lost its parts, and its sender then stored them again. Only the words were wrong, since they sounded final.
They now say that it comes if its sender's device sends it again. This was not run.
