# N6036: mail that had just gone again was called expired

Status: fixed

**Found by** the tester of losses (a model).

**How it showed.** Its sender came back after a retention. The lost message was saved anew, and said `expired` at once.

**Cause.** A lost letter kept the date of its first saving.

**Fix.** It takes the date of its new stub. See [N6072](N6072-expiry-is-dated-by-the-device.md).

**Test.** `revising::lost_mail_has_a_new_retention`.
