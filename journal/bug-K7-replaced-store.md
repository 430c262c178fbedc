# K7: an open page queued into a store that had been replaced

Status: partly fixed

**Found by** earlier work: it was a caveat in the manual, and a tester (a model) then showed it on real processes.

**How it showed.** A backup was put back under an open page. The page showed `queued`, and nothing was ever sent.

**Cause.** The process went on writing to files that no longer had a name.

**Fix.** Before and after each commit, the device and inode of `mail.db`, its log and its shared memory are compared with those that were opened. If one differs, the write fails with `Error::Replaced`.

**Cost.** Six calls of `stat` for each commit. A home cannot be moved under a running program.

**Tests.** `nothing_is_queued_into_a_store_that_has_been_replaced`, and `regressions/known/k7_page_queues_into_replaced_store`.

**What is left.** Nothing notices two machines that use one home on a network file system. That was reasoned, and has not been shown.
