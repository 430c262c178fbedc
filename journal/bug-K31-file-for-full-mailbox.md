# A file for a full mailbox resumed after four minutes

Status: partly fixed

**Known** from the documents' caveats.

**Cause.** Only sending a whole part showed whether there was room, and the budget pays for one in three minutes.

**Fix.** A leader declines a probe for missing parts if its disk is full, or if the parts before the last one named could not fit. A refused upload watches with such probes, and sends a part once one is answered.

**Cost.** A probe may now be answered `MailboxFull` or `DiskFull`, which earlier clients take as they take any refusal.

**Left.** If only a file's short last part does not fit, a probe cannot show it, and the wait can still be three minutes. Saturated relays still give no push-back.

**Tests.** `uploads::a_probe_for_missing_parts_…` in the member, and `reaching::resuming::texts_and_files_go_…` in the simulator.
`open_k31_…` there is expected to fail.
