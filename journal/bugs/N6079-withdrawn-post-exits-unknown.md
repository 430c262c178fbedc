# N6079: `withdraw --wait` exited with 4 for a post that another device had withdrawn

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** It said that the withdrawal stayed queued, with an empty outbox.

**Cause.** The command answered with the other device's withdrawal, which is a received letter here.

**Fix.** It writes a withdrawal of its own. See [N6065](N6065-a-change-that-never-arrived-counts.md).

**Test.** `revising::withdrawing_a_post_that_another_device_has_withdrawn_is_saved`.
