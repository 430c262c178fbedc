# N6300: a board was dated after a call for help that it lacked

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** A laptop slept while the end of its fetch was on the way. Its board was dated at the moment of waking.

**Cause.** The board took the time at which the last page came.

**Fix.** It takes the time at which the read was asked for. A follower asks seldom, so it takes the date of the last item that it has read if that is later.

**Test.** `calls_for_help::a_board_is_dated_no_later_than_…`.
