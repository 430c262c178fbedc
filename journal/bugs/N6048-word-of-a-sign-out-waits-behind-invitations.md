# N6048: word of a sign-out waited behind a large group's invitations

Status: fixed

**Found by** the tester of sizes (a model).

**How it showed.** An admin who was inviting 12,000 people signed a stolen device out. A contact was then shown the thief's message under the admin's name.

**Cause.** All notices left in the order of their making.

**Fix.** A notice has a rank: any word, then invitations, then a large group's invitations. It is kept where refusals are counted, so the store's format and index stay. The engine takes notices in the store's order.

**Guessed wrong.** Ordering the store's list would not have been enough. The engine sorted that list by age again, and older invitations kept filling it.

**Test.** `staff::sizes::word_of_a_sign_out_…`, which failed without the fix.
