# With restarting guards a follower overspent, and then waited

Status: partly fixed

**Known** from the story `budget_with_restarting_guards`. A follower of 60 groups spent 464 kB in a minute, and a device on TCP then waited 110 s for its mail.

**Cause.** The wait was [the budget's debt](bug-N49-budget-runs-into-debt.md). The bytes are the subscriptions that each new link needs.

**Fix.** An empty budget still lends a dial each minute. At first a device on TCP got one only every three minutes after a single refused handshake, as if its guards were frozen, and the story showed that. It now takes seven in a row.

**Open.** The first minute still costs a follower of 60 groups more than 300 kB: 654 kB in one run, since its dials no longer stop as early. Guards that restart every two seconds forget every subscription,
and posts are owed within 5 s, so 60 groups cost 44 kB at least twelve times a minute. Both promises cannot hold, and the five seconds were kept. The story is unchanged, and fails on that count.

**Test.** `reaching::resuming::a_follower_over_tcp_hears_within_ninety_seconds_…` in the simulator.
`open_k28_…` beside it is expected to fail.
