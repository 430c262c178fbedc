# A change by an admin on 0.3.0 drops the record's mark

Status: open

**Found by** the tester of the fixes to groups (a model). On a network that has had a loss, newcomers and restored devices then cannot post until an
admin of this release connects, or they run `group join`.

**Cause.** The mark is in the record's extras, which 0.3.0 does not carry over.

**What was weighed.** A slot would be carried over, but every index on the shelves that all members fetch means something to 0.3.0. No fix was built.

**Test.** None is kept, since it takes the program of 0.3.0. The tester showed it with that, on real processes.
