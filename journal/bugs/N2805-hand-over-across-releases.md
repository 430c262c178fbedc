# N2805: hand-overs failed between 0.5.0 and this release

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The fix of N2744 caused it.

**How it showed.** If the returning member and the leader ran different releases, 0 of 8 saved texts came.

**Cause.** Each item's date had been put in the middle of a frame that 0.5.0 also sends and reads.

**Fix.** The dates are an extra after the frame. Mail that 0.5.0 hands over, or takes, gets a new date as before.

**Test.** `known/hand_over_across_releases`.
