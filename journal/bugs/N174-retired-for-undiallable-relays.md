# Guards were retired in favour of guards that nobody could dial

Status: fixed

**Found by** the second tester of the operator's tools (a model). Every fetch then failed, and the old keys were barred.

**Cause.** A retirement counted each relay that reported.

**Fix.** It is refused unless enough hosts can be dialled, and a relay leaves the map only once its replacements have run for 5 s with no complaint. So a relay's retirement can take 5 s longer.

**Test.** `a_relay_gives_way_only_to_one_that_has_been_dialled`, in `swarmpost-directory`.

**Left.** `status --wait` can still end in the seconds before a new node's address has been tried.
