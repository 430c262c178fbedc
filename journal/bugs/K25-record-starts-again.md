# A large record started again after each cut

Status: fixed

**Found by** an earlier issue and the documents' caveats. On a link that broke every 200 kB, a restored admin of 2,002 never got the group. Members
also waited for good at a fork that no admin survived.

**Cause.** Pages were kept in memory until their stream ended, and a request could not name a place to start. One shelf alone is 230 kB, so keeping
whole shelves was not enough.

**Fix.** Pages are stored as they come, and `GetRecordFrom` asks for the rest. If the record has changed meanwhile, what was written since is fetched
too. A record that comes in answer to a fetch, and is cut, is then asked for in that way. At a fork, `group join` goes on. The cost is a write for
each page.

**Test.** `standing::a_large_record_arrives_in_short_spells_online_while_it_changes` in the simulator's tests of groups, seen to fail without the fix.
On real processes: `known/k25_record_fetch_starts_again`. `losses::a_member_can_go_on_at_a_fork_that_lost_a_removal` covers the fork.
