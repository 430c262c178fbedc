# N1120: behind a proxy with a deep buffer, new mail waits for a backlog of texts

Status: fixed

**Found by** the tester of links (a model), trying another trigger for N782.

**How it showed.** A follower came back to 600 texts of 4 kB, behind a proxy that takes all it is sent and passes on 50 kB a second. New texts took 40 to 46 s. Nothing was lost.

**Cause.** N782's fix bounded only the parts of files. The backlog was still asked for in one request, and so lay in the proxy, where no priority can reorder it.

**Fix.** [A window from end to end](../decisions/link/hostile-links.md#a-window-over-tcp).

**The first fix**, since deleted. Over TCP a follower asks for a backlog in steps, by the `limit` that members have always honoured. A step is eight items at first, and then what the last one's pace brings in 1.5 s and a round trip, shared among the mailboxes that have a backlog.

**Cost.** The link rests for a round trip between steps, so such a catch-up took 7 to 18% longer in the simulator than its bytes need.
On real processes it took 9% longer than before at a round trip of 0.1 s, 40% at 0.7 s and 60% at 2 s, and twice as long on a link that was cut every 6 s, in one run each. It also caused [N1240](N1240-file-passes-backlog.md).
A step counts items, so new mail can still wait for one in which long texts follow short ones.

**Guessed wrong.** The first script timed `fetch --follow`, which prints in the swarm's order, and so after the backlog on any link. It now looks at `history`.

**Tests.** `new_mail_does_not_wait_for_a_backlog_that_a_proxy_holds_…` in the simulator's `reaching::stalls`, and `regressions/links/backlog_in_proxy`.
