# N963: after a new history's founder is lost, `accept-loss` can be refused for good

Status: open

**Found by** the simulator: seed 81343 at 24e70dd, the only failure of 6,000. At f7eec8b that seed has another schedule, and passes.

**How it showed.** The founder was wiped, and the other survivor restarted. It stayed catching up, with no voters and at index 0, and `accept-loss` kept answering that a copy of the shard was being opened.

**Cause.** Not traced, and no fix has been tried. The fixes for K4 and N990 changed that path just before.

**Test.** `open_n963_a_loss_is_accepted_after_the_founder_is_wiped`, which runs that seed.
