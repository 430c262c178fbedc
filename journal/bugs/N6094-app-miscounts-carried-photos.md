# N6094: the app miscounted photos in both directions

Status: fixed

**Found by** the tester of the web app (a model).

**How it showed.** After any trip that brought a photo, the app said that more mail waited. Without its codecs, it left a photo out of a packed file and did not say so.

**Cause.** A browser unpacks each file after the transaction that completes it, and until then the file counted as wanted. The count of mail left out covered only the outbox, which a photo enters once it is prepared.

**Fix.** Only files that lack bytes count as left. Messages that are still being prepared count as waiting for a later file.

**Test.** `courier::untold::a_file_that_has_all_come_…` and `a_message_that_is_still_being_prepared_…`. Neither was tried in a browser.
