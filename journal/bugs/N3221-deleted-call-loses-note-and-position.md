# N3221: a call for help lost its note and position once its call was deleted

Status: fixed

**Found by** the tester of clients (a model), on real processes. A worker asked a lead for help with a note, deleted that call, and asked the registrar too. The lead's board had no note.

**Cause.** [N2940](N2940-need-misses-a-deleted-call.md)'s fix, in two ways. Offline, the bare answer that spread to the deleted call took the place of the one that waited to leave. And a deleted call's answer was copied without its note to another device, which took it for a bare one and replaced it.

**Fix.** Nothing spreads to a call whose call for help has yet to leave. And no device can tell a bare call for help from one that has lost its note, so it replaces neither: it puts another beside it.
The tester also read that an answer to a deleted call passed for saved if it left in another form than the one that is kept. It no longer does.

**Cost.** A bare call for help keeps its first time on a board when the worker asks another caller again, as one with a note did already.

**Test.** `groups/deleted_call_loses_note_and_position`, the tester's script, which was wrong without the fix.
