# A change by an admin on 0.3.0 drops the record's mark

Status: fixed

**Found by** the tester of the fixes to groups (a model). On a network that has had a loss, newcomers and restored devices then cannot post until an
admin of this release connects, or they run `group join`.

**Cause.** The mark was in the record's extras, which 0.3.0 does not carry over.

**Fix.** The mark is a slot on the shelf of sums, past those that sum a shelf. Every release carries that shelf over and fetches it, and none reads so far.
It was first thought that no such index was free. A mark among the extras is still read, and moves with the next change. It costs nothing.

**Test.** `mark::tests` in `swarmpost-group`. With the program of 0.3.0: `groups/old_admin_drops_the_mark`, seen to fail without the fix.
