# N6057: the page says "revoked" too soon, and a signed-out device takes a revocation

Status: open

**Found by** the tester of the pages (a model).

**How it showed.** A registrar revoked somebody with no link. The team's Details called that person revoked at once, though the staff list said that it was not yet in force. A signed-out web app also took Revoke with no error, and nobody was revoked.

**Cause.** It has not been traced. [N4008](N4008-queued-revocation-listed-as-done.md) was the same mistake in the staff list.

**Fix to try.** Use the staff list's state in a group's Details. Refuse changes to the staff on a device that is signed out, as a correction of an order is refused there. No fix has been tried.

**Test.** It has no script.
