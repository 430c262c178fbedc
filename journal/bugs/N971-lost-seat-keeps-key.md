# Somebody whose seat was lost kept the key

Status: fixed

**Found by** a developer working on groups (a model), from a tester's lead. A loss took both their addition and their removal, and they could open later posts.

**Cause.** An addition keeps the key, so theirs was the one that came back. Only an admin who remembered them changed it.

**Fix.** The record that is marked after a loss always has a new key. **Cost:** one change of keys for each group.

**Test.** `vouching::somebody_whose_seat_was_lost_without_trace_opens_no_later_post` in the simulator's tests of groups.
