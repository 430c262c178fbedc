# Text that had been put off went before urgent mail

Status: fixed

**Found by** the simulator.

**How it showed.** On `edge`, 48 ordinary texts left ahead of an urgent one, which was saved nearly seven seconds later.

**Cause.** Jobs that were due were tried before any new job was made, and a mailbox's next batch is a new job. The ordinary texts already had jobs, since their first try had been put off.

**Fix.** A mailbox with urgent mail gets its job before the due ones are sorted. It has no cost.

**Test.** `outbox::urgent_mail_leaves_a_long_outbox_first_…` in the simulator, which had begun to fail. Which change brought that out was not traced.
