# N6012: the lab passed a run in which a crowd was never served

Status: partly fixed

**Found by** the tester of storms (a model), whose run of [N6001](N6001-full-middles-serve-nobody.md) ended with PASSED while 65% of its fetches had failed.

**Cause.** The checker judged only followers' waits. A crowd's catch-up has no fixed limit, since it depends on the fleet, and the lab lifts every limit before its last reads.

**Fix.** A crowd may wait, but is then told so. The checker fails a run in which over a tenth of a class has asked three times over 30 s, and has had neither an answer nor a word to wait. Followers were already judged again after a fire.

**What is left.** The lab has no rate for the links between hosts, so a run needs `tc` from outside to fill them. It does not compare the bytes that nodes send with those delivered. The simulator does both.

**Test.** `ordered_fails_if_a_crowd_asks_again_and_again_and_hears_nothing`, among the planted histories.
