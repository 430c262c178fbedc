# N424: `group remove` said that a member was not in the group

Status: fixed

**Found by** the tester of groups (a model), and by another as N632.

**How it showed.** Somebody had been added from another device. `group remove --wait` exited 2 without connecting, and she read on. `group leave` likewise told
somebody who had been added again that they were out.

**Cause.** A change was judged by the record as of the last sync, and the words did not say so.

**Fix.** A `group` command that is turned down for such a reason first fetches the record, or the invitations, and tries again. The error says that it is as far as
the device has heard, which is all that `send`, the library or a device without a link can know. **Cost:** such an error takes a round trip, or the command's timeout.

**Test.** `groups::a_change_is_not_turned_down_by_what_the_device_last_heard` in the tests of the worker's commands. `groups/member_called_not_in_group` is the tester's script.
