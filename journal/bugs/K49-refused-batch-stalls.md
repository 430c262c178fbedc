# K49: a batch that thousands of mailboxes refuse stalls

Status: fixed

**How it showed.** `regressions/library/refused_crowd_blocks_outbox` sends to 4,200 full mailboxes. It passed at load averages of 37 to 149, and failed 7 times of 7 at 8 to 12.

**Cause.** A guard takes 1,000 onions a second from one link, after 2,000 at once, and each refusal takes three. Only an idle machine is quick enough to be pushed back. Two faults followed.

- Push-back made the next try a repeat, which the budget must pay for. A refusal earns nothing back, so the budget was soon empty, and the rest went at its income.
- A head that the guard had pushed back was sealed afresh. The guard could have kept the first onion, so the message was `unknown` for good, though it was refused again and again.

In the simulator, which has no CPU to wait for, 2,585 were still queued after a minute, and 205 unknown.

0.4.0 has the same limit and the same rules, so by its code it has the bug. One run of it at a load average of 40 was too slow to show it: 4,199 were refused in 41 s.

**Fix.** Push-back holds all of the link's work at [one obstacle](../decisions/link/obstacles.md), and a head's first three are no repeats. The pushed-back onion is offered again unchanged. A member opens each route only once, so its refusal covers the guard's copy too.
Keeping under the guard's limit at the worker was not chosen: a guard also pushes back when others have filled it.

**Tests.** `reaching::resuming::each_of_thousands_of_full_mailboxes_…` and `liars::a_head_that_a_guard_pushes_back_…` in the simulator, and the script.
