# N2127: a timer that was set on a slow clock erased earlier mail

- **Found by:** the tester of clients (a model).
- **How it showed:** A restored device gave a timer to a message that had been written before there was one.
- **Cause:** A letter without a timer got its conversation's, if two devices' clocks said that it was written later. The fix of N1825 had kept that, for the sake of old releases.
- **Fix:** A letter without a timer gets none.
- **Test:** `a_letter_without_a_timer_gets_none_whatever_the_clocks_say`.
- **Cost, and what is left:** What somebody writes before they hear of a timer stays. So does mail from 0.4.0, and the very fullest head, which has no room for its timer. Clocks still decide for what a new device sends before it knows any timer.
