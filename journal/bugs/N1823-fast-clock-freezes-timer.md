# N1823: one timer set on a fast clock made later ones count for nothing

Status: fixed

- **Found by:** the testers of devices and of connectors (both models), apart.
- **How it showed:** After one `timer` command with the clock days ahead, each side ignored the other's changes, and mail that was meant to stay was deleted.
- **Cause:** Each change is dated after the last one. Readers discarded dates over a day ahead, and the writer did not.
- **Fix:** The limit is 500 years, so the date acts as a counter: a change made in knowledge of another beats it. Discarding the device's own entry would not do, since the list merges by maximum.
- **Test:** `a_timer_counts_elsewhere_though_an_earlier_one_was_set_on_a_fast_clock`.
- **Cost, and what is left:** A change made unaware of a fast one loses to it. The same holds for blocks and names, which were not changed. A reader on 0.5.0 still discards such dates.
