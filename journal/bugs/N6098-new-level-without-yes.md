# N6098: a new level began without `--yes`

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** One relay had been given the new program by hand. `fleet apply` then restarted all other hosts unasked, which shuts out every device that has not been updated.

**Cause.** Consent was asked only if no node had the new level yet. One that had it was taken for proof that the operator had agreed in an earlier run.

**What was guessed wrong.** The report would have waived consent once the directory answers at the new level. But two directory nodes that were upgraded by hand answer too, while all mail still flows at the old one.

**Fix.** Consent is asked whenever any node would leave its level. The inference is gone.

**Cost.** An interrupted upgrade, and the return of a skipped host, need `--yes` again.

**Test.** `fleet::tests::a_node_of_another_level_counts_…`, and `trials/operator/new_level_without_yes` on real hosts.
