# N164: mail that was sent with a proxy set went round it

Status: fixed

**Found by** the tester of the worker's commands (a model).

**How it showed.** Beside a follower with no proxy, `send --wait` with a proxy that was down exited 0.

**Cause.** The holder of `transfers.lock` sends everybody's mail by its own link.

**Fix.** Each process that is online without a proxy holds a shared lock on `direct.lock`. While one does, a process with a proxy rolls back any write that adds to what waits to be sent, and says why.

**Cost.** Such a `send` exits with 1. The route is not kept with the message: a process that is started later without the proxy sends what waits, and two different proxies are not told apart.

**Tests.** `nothing_is_queued_with_a_proxy_while_another_process_would_send_it_without`, and `regressions/device/proxy_gone_round_by_follower`.
