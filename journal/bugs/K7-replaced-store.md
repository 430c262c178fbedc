# K7: an open page queued into a store that had been replaced

Status: fixed

**Found by** earlier work: it was a caveat in the manual, and a tester (a model) then showed it on real processes.

**How it showed.** A backup was put back under an open page. The page showed `queued`, and nothing was ever sent.

**Cause.** The process went on writing to files that no longer had a name.

**Fix.** Before and after each commit, the device and inode of `mail.db`, its log and its shared memory are compared with those that were opened. If one differs, the write fails with `Error::Replaced`.

**Cost.** Six calls of `stat` for each commit. A home cannot be moved under a running program.

**Tests.** `nothing_is_queued_into_a_store_that_has_been_replaced`, and `regressions/known/k7_page_queues_into_replaced_store`.

**Two machines on one home.** SQLite's processes share memory, so two machines on a network file system would overwrite each other's commits. `machine.lock` now names the boot of the machine that has the store open,
and each of its processes holds a shared lock on that. Another machine gets `Error::OtherMachine`. `a_home_is_not_opened_while_another_machine_has_it` plays the other machine with a lock and a foreign name.
No real network file system was tried, and one that does not share locks between machines defeats this.
