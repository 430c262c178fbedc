# N948: after a history that fast clocks had begun, `new-history` was refused

Status: fixed

**Found by** the tester of the operator's tools (a model).

**Cause.** A history must start above the last, and within an hour of the directory's clock.

**Fix.** It may also start within an hour of the directory's present version.
A directory that is restored from before the fast history knows nothing of it. So the request names the last version that the operator's folder has seen, and the history may start within an hour of that too.
A clock that is wrong by itself is still refused.

**Tests.** `a_history_may_start_far_ahead_…`, in `swarmpost-directory`, and `history_from_a_fast_clock` and `backup_from_before_a_fast_history` in `regressions/operator/`.
