# N3201: a long text was printed twice, though the swarm had the whole message

Status: fixed

**Found by** a tester (a model), on real processes. The fix of N3000 caused it.

**How it showed.** A member handed over a message with a long text and a file. Its sender, who had deleted the file, then sent the text alone. One `fetch` printed both.

**Cause.** A lone text was shown to any reader who lacked the first message's parts. That is also true of parts that are in the swarm and have yet to be fetched.

**Fix.** It is passed over if the cursor has met the first head earlier in the same history, and that download is still listed. In any doubt it is shown, since a repeat is better than a loss.
Having the sender ask first was rejected on paper: its dummies would have to ask alike.

**What is left.** The other order, which is [N3000](bug-N3000-long-text-alone-is-hidden.md)'s cost. The sender is still told that the file is lost.

**Test.** `regressions/known/long_text_is_shown_twice`, which failed before.
