# N6053: a post was held for a removal that was over

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** Imports moved a worker out of a team and back while they were away. Their next post waited for `group confirm`.

**Cause.** Every unsaved post was held when the right to post came back, even if the device had lacked only the invitation to its new membership.

**Fix.** The device notes the record in which it first saw that it was out. If that record already had the new membership, nothing is held.

**What is left.** The post shows as refused until the device has fetched the invitation.

**Test.** `staff::unaware::a_post_is_not_held_…`, which failed without the fix.
