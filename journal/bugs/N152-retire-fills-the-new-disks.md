# `retire` was granted for disks that could not hold mail which was all texts

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** The new disks filled, and the retirement stood still.

**Cause.** The directory asks for room for the logs and a quarter more, but the files of heads are a second copy of every text.

**Fix.** A copy's reported size now includes its heads. They are taken to be the same share of the log as they are of the mail that is waiting, which the mailboxes' counters give. No format changed.

**Cost.** The status shows larger sizes, and a move of texts asks for twice the room. It is an estimate: dropped mail is taken to be like the rest, and a member of 0.3.0 reports its log alone.

**Tests.** `a_copys_size_counts_its_texts_twice_and_its_files_once`, in the member, and `regressions/known/retire_fills_the_new_disks`.
