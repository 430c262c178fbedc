# N3201: a long text was printed twice, though the swarm had the whole message

Status: fixed

**Ended in 0.7.0** by sending no text without its file. A text that 0.6.0 has sent alone is still read. The rest of this entry is from before that.

**Found by** a tester (a model), on real processes. The fix of N3000 caused it.

**How it showed.** A member handed over a message with a long text and a file. Its sender, who had deleted the file, then sent the text alone. One `fetch` printed both.

**Cause.** A lone text was shown to any reader who lacked the first message's parts. That is also true of parts that are in the swarm and have yet to be fetched.

**Tried, and undone.** The text was passed over if the cursor had met the first head earlier in the same history, and that download was still listed. The test below then passed.
But a head can outlive its parts, and the text was then [lost](N3400-damaged-part-hides-a-long-text.md). A repeat is the lesser harm, so N3000's fix stays too.
Having the sender ask first was rejected on paper: its dummies would have to ask alike. Keeping the lone text aside until the download has ended was not tried.

**Test.** `regressions/known/long_text_is_shown_twice`, which is expected to fail.
