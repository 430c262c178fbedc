# N65: Enter in the page's search opened somebody else's conversation

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium. A third cause has [its own entry](N65-look-alike-names.md).

**How it showed.** Esc, "Ali" and Enter opened Khalid, and "Carol" opened a stranger's group "Carol-2". The next message went there unasked.

**Cause.** Enter took the first match, and matches were sorted by their latest mail, which a stranger controls. And the page sends by a conversation's key, so it never met the check by which the commands refuse a stranger's group.

**Fix.** A whole name sorts first, and only a whole name is opened by Enter. The server now asks `Tx::resolve`, as the commands do, so nothing goes to a stranger's group until it is joined. The page asks "Join and send", with the text still in the box.
A partial name now takes the arrow key as well.

**Tests.** "Enter in the search opens only a whole name" and "a first post to a stranger's group is asked about", in `browser/keeping.test.js`. Both fail on 0.3.0.

**Not chosen.** Opening a partial match when it is the only one: "Ali" would still open Khalid on a device that has no Ali.
