# N2221: `new-history` puts no sign-out back if another folder ran it first

Status: open

**Found by** the second tester of the fixes (a model).

**How it shows.** The folder that saw the sign-out is told that nothing needs doing, and the signed-out device reads on.

**Cause.** `begin_history` returns before `put_back`, and shards ask for deposits only when a history begins.

**A fix to try.** Have shards take deposits that arrive later, and give them back at every merge.

**Test.** `regressions/operator/new_history_skips_the_sign_outs`, expected to fail.
