# N200: `delete --conversation` said "erased" and left the page's unsent message

Status: fixed

**Found by** the tester who tried to break the page's fixes (a model). It came with the fix for [K9](K9-page-loses-what-it-prepares.md).

**How it showed.** A "Not sent" text and its located original stayed in `mail.db`. For somebody who is no contact the conversation then left the page's list, so it could never be discarded, and `sync` exited 3 for good.

**Cause.** Such messages became durable, but only the page and `sync` knew of them.

**Fix.** `delete --conversation` refuses while there is one, as it does for the outbox. The page lists a conversation for each, whatever else it has. It costs nothing.

**Test.** `what_the_page_left_goes_first_is_listed_and_is_not_deleted_unasked`. `regressions/known/delete_leaves_not_sent` was wrong before, and is right.
