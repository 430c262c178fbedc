# N5040: an order that no longer stood was listed as urgent mail

Status: fixed

**Found by** a tester (a model), who closed a roll call and then ran `needs` as a member who had not read it. The list said "2 urgent messages", and gave the closed order's words with no mark.
After a correction, "What needs me" showed the new order, and below it the old one as an urgent message. A worker who answered the new order was left with only the old one in the list.

**Cause.** An order's versions are not a message's revisions, and the list of unread urgent mail knew only of revisions. The page's search hits and its list of conversations also showed such an order's words with no mark.

**Fix.** An order is not unread urgent mail once it is corrected or closed, or a later call has taken its place. A search hit says that its order no longer stands, and the list of conversations leaves the words out.

**Tests.** `versions::an_order_that_no_longer_stands_is_not_listed_as_urgent_mail` in the simulator's `staff`, and "a corrected order passes for current in no list" in `roll-call.test.js`.
