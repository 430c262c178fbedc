# N1142: a restored device that had lost its groups said nothing

Status: fixed

**Found by** the tester of the client (a model).

**How it showed.** One swarm of two was lost. Of 32 restored devices, 6 had no group, since both copies of their list were on that swarm. Two or three of those synced with exit 0 and no word.

**Cause.** K14's warning went by the worker's own mailbox, which may be on another swarm than the list. No answer about a record says whether its shard has had a loss.

**Fix.** A restored device that finds no group in either copy fetches the list's empty mailbox, whose page has the shard's loss mark. **Cost:** one more request for such a device. Somebody who never had a group
is also warned once, if that shard has ever had a loss. The groups themselves are still to be added again (K14).

**Test.** `losses::a_device_whose_lists_are_lost_says_so_…` in the simulator's tests of groups, seen to fail without the fix. On real processes: `groups/lost_list_goes_untold`.
