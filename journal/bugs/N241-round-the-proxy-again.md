# N241: mail and files still went round a proxy

Status: fixed

**Found by** the tester of the fixes to links and processes (a model).

**How it showed.** A follower with `no_proxy=*` sent what a command with the proxy had queued. `save` with a proxy had a follower without one fetch the file.

**Cause.** Naming a proxy counted as using it, and only queued mail was checked.

**Fix.** Asking for a file is refused as queueing is. A first fix took `no_proxy=*` for no proxy, and missed a list that names the guards or their subnet. A process now asks, of each guard in its map and invite, whether it would be dialled
directly, and holds a lock that is named for that set. Nothing is queued beside a process with another such set, unless this one would dial every guard directly too.

**Cost.** None.

**Tests.** `a_follower_that_exempts_the_guards_by_their_addresses_counts_as_having_no_proxy`, `only_a_process_with_other_exemptions_would_go_round`,
`a_follower_whose_proxy_is_switched_off_sends_and_fetches_nothing_for_a_command_that_has_one`, `regressions/device/proxy_gone_round_by_exempt_follower` and `save_goes_round_proxy`.
