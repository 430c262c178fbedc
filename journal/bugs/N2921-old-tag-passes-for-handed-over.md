# N2921: one post in 64 that 0.5.0 stored passes for handed over

Status: fixed

**Ended in 0.7.0** by asking that the tag also have a date within the last year, and that the shard have had a cold start. By arithmetic one tag in 36,000 still passes there, until the last post of 0.5.0 has expired. The rest of this entry is from before that.

**Found by** reading (a model). The fix of [N2744](N2744-handed-over-post-of-a-leaver.md) caused it.

**How it shows.** A reader shows such a post even if it was stored after its author's removal. Storing it takes a present member's posting key and an altered program. No mail is lost.

**Cause.** Six zero bits in a tag mean "handed over", and 0.5.0 draws them at random.

**Not fixed,** and not tried in code. Ignoring the mark until every node is upgraded was rejected on paper, since posts that are handed over meanwhile would be lost. It ends when the last post that 0.5.0 stored has expired.

**Test.** `open_n2921_…`, in `swarmpost-wire`, is expected to fail.
