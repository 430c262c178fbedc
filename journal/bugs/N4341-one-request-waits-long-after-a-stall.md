# N4341: after every node has stalled, a request can wait 15 s

Status: open

**Found** in [a storm in which all nodes stopped for 3 s](../decisions/relays/failures-at-the-peak.md). Of 353 wakers who had a link by then, the three slowest each had one fetch fail after 13 to 16 s. Their other fetches had ended within 4 s of the stall, and the retry took 0.4 s.

**Likely cause.** The request had been promised a long wait, by the guard's throttle or by a member's receipt, and was then lost on a hop. Neither was confirmed.

**A reading of the code** speaks against a loss after the throttle, since a guard announces a short wait again when the onion leaves. The time fits `THROTTLE_WAIT_MAX`: an onion that stays in the throttle's line is refused as busy after 15 s.
The failed fetches' `cause` in such a run would settle it. It has not been reproduced.
