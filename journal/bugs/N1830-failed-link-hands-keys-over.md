# N1830: a `device link` that had failed handed the keys over later

Status: fixed

- **Found by:** the tester of devices (a model).
- **How it showed:** The command exited with 5, and the next `sync` sent the keys.
- **Cause:** The link was queued, and nothing took it back.
- **Fix:** The command gives the link up when it fails or is interrupted. If the keys have been queued by then, it exits with 4 and says that they may go.
- **Test:** `a_link_that_has_failed_hands_nothing_over_later`.
- **Cost, and what is left:** The device stays in `device list` until it counts as silent. A command that is killed gives nothing up.
