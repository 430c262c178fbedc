# N6046: a restored registrar was out of every team past the 250th

Status: fixed

**Found by** the tester of sizes (a model).

**How it showed.** After a restore from a backup, the other teams stayed `invited`, and nobody could be revoked from them.

**Cause.** The backup's groups were taken before the device knew that it was a registrar, so they met the limit of 250. The code that gives out room later had no exception for a registrar.

**Fix.** A team that the worker founded takes no room, and its charter shows that. A home that is stuck so joins its teams at its next start. A registrar's teams also no longer keep it out of colleagues' groups.

**Test.** `a_restored_registrars_teams_take_no_room` in `groups/room.rs`. A simulated restore with 263 groups found 250 without the fix and all with it, but took too long to keep.
