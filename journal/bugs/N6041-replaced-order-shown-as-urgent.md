# N6041: an order that no longer stood was shown as urgent mail

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** `needs` listed a corrected, closed or replaced order. `fetch` and `history` showed a replaced one with no mark.

**Cause.** Three places each asked another question. `needs` had been mended by the time this was taken up, but a line still asked only about versions of one call.

**Fix.** One function, `SafetyCalls::is_past`, says whether an order stands, and lines and `needs` both ask it. It also covers orders that a member got only as plain posts, because their caller had gone: the device notes the latest version of each such author.

**Test.** `standing_orders::a_replaced_order_is_marked_in_the_conversation` and `…::only_the_last_words_of_a_caller_who_has_gone_…`. Each test in that file also checks the lines and the needs.
