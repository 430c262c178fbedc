# N4124: a node that returns late hands nothing over

Status: fixed

**Found.** A second reader (a model) found it in the promises.

**Cause.** A shard forgets an ID with its mail, so a late hand-over could bring back mail that had already come back and expired. [The rule of one date](../decisions/storage/one-date.md#hand-over) therefore ended hand-over once the first mail that came back has expired. 0.6.0 handed over however late, and revived expired mail.

**Fix.** A shard remembers the heads that came back, and a hand-over leaves out only those that have since expired. Past a million heads, and after a loss in 0.6.0, the shard cannot know, and takes the mail. Its reader's device hides what comes twice.
The first version did the same after a second loss, and failed `a_second_loss_revives_no_mail_…`. There the earlier rule stays.

| where to keep them | outcome, on paper unless said |
|---|---|
| As a bitmap of the old log's indexes, at one bit each | A stub names only the last index of its request, so a resend cannot say which entry it replaces |
| As mail in a mailbox of the shard's own | The leader would have to renew it every retention |
| In the ledger's header | Every checkpoint would write up to 13 MB, for each 8 MB of log |
| **In a row of their own, and in the snapshot** | Built. The row is written only when it has changed, and a checkpoint gives way to a batch then |

It costs one small entry for each resend, and about 24 bytes of memory for each head. A network that has lost nothing pays nothing.

**Test.** `dates::a_member_that_returns_many_retentions_late_…` has two senders, of whom one returns. The tooth `hand-overs-end` now removes the new check.

**N4500.** A second reader (a model) saw that the first version believed any sender's mark, so anybody with a pass could fill a shard's million places, and 25 MB of each member's memory. A mark now counts only after a known loss (`custody::mail_that_is_marked_as_a_resend_…`).
