# N2127: a timer that was set on a slow clock erased earlier mail

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** A restored device gave a timer to a message that had been written before there was one.
- **Cause:** A letter without a timer got its conversation's, if two devices' clocks said that it was written later. The fix of N1825 had kept that, for the sake of old releases.
- **Fix:** A letter without a timer gets one only if an earlier letter in its mailbox had it, by the swarm's clock. At first it got none, so by reading a newcomer's posts would have stayed for good. A draft script of a second tester (a model) pointed that out (`a_newcomers_post_gets_…`).
- **Test:** `a_letter_without_a_timer_gets_none_whatever_the_clocks_say`.
- **Cost, and what is left:** Direct mail that somebody writes before they hear of a timer stays, and so does that from 0.4.0. Clocks still decide for what a new device sends before it knows any timer.
