# N443: the key that a refused `replace-key` left behind became the operator's

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** `replace-key` is refused, or cannot reach the directory, and `operator.key.new` stays in the folder. A backup of the folder leaks. The operator
runs `replace-key`, which says that the old key no longer works. The new one is the one in the leaked copy.

**Cause.** The command used the waiting key again whatever its age, so that a run which died after the hand-over could be finished.

**Fix.** It first asks which key the network answers. If that is the waiting one, it takes it up. Either way it then makes a new key and hands over to that. A waiting key that
was never taken goes to `replaced-keys/unused-N.key`, where `new-history` finds it if a delayed request should still install it. The folder is locked meanwhile: of six runs at once, five had exited 1.

**Cost.** A run that finishes an interrupted one starts a second pass.

**What lost.** Always finishing the waiting key's hand-over first needs room for two passes, so an operator who revoked one at each refusal would never get through.
Deleting the waiting key at a refusal is not safe, since an earlier attempt of the same run may yet be committed.

**Tests.** `the_key_that_a_refused_replacement_left_behind_never_becomes_the_operators` and `replacements_of_the_key_that_run_at_once_leave_the_folder_in_charge`, in the
operator's tests, and `regressions/operator/refused_replace_key_leaves_next_key`. An older test demanded that a repeat after a crash end with the waiting key. It now demands that this key be refused.
