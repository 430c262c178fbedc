# N17: a second process put a backlog out of order, and warned of a loss

Status: fixed

**Found by** the tester of the device and the tester who kept a record of requests (a model), separately.

**How it showed.** A catch-up was cut twice and finished by `fetch` beside an upload: 132 of 360 messages came before earlier ones, for good. So it went too if the backlog held a message that was cancelled and sent again.

**Cause.** A process without `transfers.lock` read in order, so no tag vouched for the pages held ahead. It guessed at another history from senders' sequence numbers. It compared with messages that the cursor had passed, and a resend keeps its old number.

**Fix.** That process now asks for what lies `Before` those pages, as the first does, and so hears `Diverged` if they are lost. A new mark of loss puts them in doubt too. Sequence numbers are looked at only after one of those, to place
what was lost, and only against texts shown later in the order.

**Cost.** If the history changes under a stream that is already open, with no new mark, new mail may take rows before lost mail that was shown. The loss is still told.

**Tests.** `a_second_process_keeps_the_swarms_order_whatever_the_senders_numbers`, `it_does_so_too_if_the_catch_up_is_finished_beside_another_process`, `regressions/device/resumed_catch_up_order` and `record/resend_reorders_catch_up`.
The test of every cut expected the guess where nothing told of the loss. It now has a third way, by a mark, and expects the order above for the untold one.
