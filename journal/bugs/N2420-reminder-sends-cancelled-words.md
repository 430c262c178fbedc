# N2420: a reminder sent an order that had been cancelled

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A reminder with wrong words was queued and cancelled. A plain `remind` then sent those words to the group. A cancelled second call also stayed "your latest", for `board` and `remind`.

**Cause.** A call's last post was in force, whatever its state.

**Fix.** The last post that was not cancelled is in force. A call with none is passed over as the latest, and a reminder of it needs a new text.

**Cost.** None.

**Test.** `groups/reminder_sends_cancelled_words`, also with `--order`.
