# N26: a file that was sent again was never announced

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** In low-data mode a file expired and was sent again under its ID. `fetch` printed nothing, then or when it expired again.

**Cause.** The marks that said it had been announced, as waiting and as lost, stayed.

**Fix.** A download that starts anew clears them.

**Tests.** `a_lost_file_that_is_sent_again_is_announced_again`, and `regressions/device/resent_file_unannounced`.
