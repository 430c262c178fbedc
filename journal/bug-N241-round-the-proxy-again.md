# N241: mail and files still went round a proxy

Status: fixed

**Found by** the tester of the fixes to links and processes (a model).

**How it showed.** A follower with `no_proxy=*` sent what a command with the proxy had queued. `save` with a proxy had a follower without one fetch the file.

**Cause.** Naming a proxy counted as using it, and only queued mail was checked.

**Fix.** `no_proxy=*` counts as no proxy, and asking for a file is refused as queueing is.

**Cost.** None.

**Tests.** `a_follower_whose_proxy_is_switched_off_sends_and_fetches_nothing_for_a_command_that_has_one`, `regressions/device/proxy_gone_round_by_exempt_follower` and `save_goes_round_proxy`.

A follower whose `no_proxy` names the guards' own addresses still counts as using its proxy.
