# N4870: TCP won a trial that had sat through an outage

Status: fixed

**Found** when new draws made seed 716 of `rough_links::no_guard_is_given_up_…` count two downloads. A satellite link was throttled to 52 kbit/s, went dark for 2.8 s, and came back whole.

**Cause.** A trial of TCP began just before the dark, against QUIC's 7.3 kB a second. It waited the outage out, and its filler then crossed the recovered link and won.
The guard's ceiling was still low, so its next two strains confirmed the win. On TCP the worker closed its idle send link, and later gave up a sound read guard.

**Fix.** Against a policer, a win does not count if TCP's own opening took 2 s more than two idle round trips. It met the same trouble as UDP. The trial is made again later.
Lost trials end as before, so a policer that both share costs no more of them.

**Not chosen:** to confirm a win only while UDP is no faster. Here it was not: the ceiling held it at 7.6 kB a second.

**Test.** The same one, unchanged. Of its 160 workers, 2 gave up a guard before and 1 does now. That one was not traced.
