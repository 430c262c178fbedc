# N6073: a withdrawn file was still fetched, and stopped `drop`

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** It was downloaded in full. In low-data mode it waited until it expired, could not be saved, and kept `drop` from passing it.

**Cause.** Downloads knew nothing of withdrawals.

**Fix.** Its download is held, and it is not counted among the files that wait. `drop` passes it, and its timer runs. It is not given up, since the withdrawal may prove to be a thief's.

**Test.** `revising::a_withdrawn_file_is_not_fetched_and_holds_up_no_drop`.
