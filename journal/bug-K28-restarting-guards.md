# With restarting guards a follower overspent, and then waited

Status: partly fixed

**Known** from the story `budget_with_restarting_guards`. A follower of 60 groups spent 464 kB in a minute, and a device on TCP then waited 110 s for its mail.

**Cause.** The wait was [the budget's debt](bug-N49-budget-runs-into-debt.md). The bytes are the subscriptions that each new link needs.

**Fix.** An empty budget lends a follower a dial every 3.9 s, and in the story all devices now read again within 3 s. Once two links in a row have ended within 4 s, groups wait until 3.4 s after the last cut,
and go without a spare route. With a cut every 3 s, 60 groups then keep to the budget, at 279 kB in the first minute.
They also go without a spare once two links in a row have lasted under 20 s. With a restart every 4 s, that took the simulator's minute from 816 to 675 kB. A group's lost read then waits for the worker's own timer.

**Open.** The story's follower of 60 groups spends more than before: 464 kB when it went deaf part of the way through, 654 kB with a dial a minute, and 848 kB now that it stays on. The other four devices keep to the budget.
A guard that is killed says nothing, so the follower learns of it from a missed pulse after 4.1 s, and must then ask for every group at once. A group's request and answer are at least 550 bytes,
so twelve links a minute cost over 400 kB before their handshakes. One request for several groups would tell a member which groups share a reader.
Both promises cannot hold, and the five seconds were kept. The story's limit is unchanged, and it fails on that count.

**Tests.** `reaching::resuming::a_follower_over_tcp_hears_within_five_seconds_…` and `groups_cost_little_…` in the simulator. `open_k28_…` beside them is expected to fail, and `restarting_guards_cost_…` holds today's figure.
