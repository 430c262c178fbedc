# N921: commands that ran while a photo was prepared made it "Not sent", and it went all the same

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** Three commands ran beside the page. It called the photo not sent and `sync` exited 3, yet the photo arrived, after a later file.

**Cause.** Every process prepares what waits, and tries that were under way were counted as crashes.

**Fix.** Only the holder of `preparing.lock` counts tries or gives up. Nothing is queued once it has been called not sent.

**Tests.** `tries_that_are_still_under_way_do_not_fail_a_photo`, and `regressions/device/commands_fail_a_photo`.
