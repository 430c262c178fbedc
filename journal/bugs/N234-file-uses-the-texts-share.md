# A refused file kept every text from its reader

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). While disks were rationed, an urgent text was refused with 119 of 200 MiB free.

**Cause.** Parts and heads drew on one share (K32), and a file too large for it took all of it.

**Fix.** Parts have a share of their own. **Cost.** A flooder's mailbox can take one more share a day.

**Tests.** `floods::files_that_have_used_a_mailboxs_share_keep_no_text_from_it` in the member, which failed without the fix, and `regressions/operator/refused_file_shuts_out_texts`.
