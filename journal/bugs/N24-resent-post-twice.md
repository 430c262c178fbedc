# N24: a post that a second device sent again was twice in its history

Status: fixed

**Found by** the tester who kept a record of requests (a model).

**How it showed.** The device had fetched the post, and then sent it again under its `--id`.

**Cause.** It found the received copy, compared it, and added an outgoing row beside it.

**Fix.** The received row becomes the outgoing one, in its place, and goes again as it first went. A post that comes back with other packing is known by its content.

**Cost.** If `fetch` had not yet printed the post, it now does not, like the device's other posts.

**Tests.** `a_post_that_a_second_device_sends_again_is_once_in_every_history`, and `regressions/record/resent_post_twice_in_history`.
