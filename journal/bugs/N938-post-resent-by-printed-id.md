# N938: a post that another device sent again under its printed ID was twice on the first

Status: fixed

**Found by** the tester of the clients (a model).

**Cause and fix.** N421's fix looked for the first message only among those received. It now looks among the device's own too, if that may have been stored.

**Tests.** `a_post_that_another_device_repeats_by_its_printed_id_is_once_on_the_first`, and `regressions/device/post_resent_by_printed_id`.
