# N16: a held file expired with no warning

Status: fixed

**Found by** the tester of the field guide (a model).

**How it showed.** After the retention was shortened, or if the clock had been fast, a file was shown with 14 or 30 days left until it was lost.

**Cause.** Its expiry was worked out once, from the device's clock, when its head came.

**Fix.** The fetch of no items that asks after held files now starts at the first of them, and the member says how long that item has. Later ones are put between that and one retention from now.
Each fetch asks in the worker's own mailbox. Groups are asked at most every six hours, and at once if the clock has gone back.

**Cost.** One small request for each group with a held file, four times a day at most. Nodes of 0.3.0 do not say, and nothing is corrected then.

**Tests.** `a_held_file_is_warned_of_when_the_retention_is_shortened`, and `regressions/field/held_file_expires_unwarned`. The case of a fast clock has the test `a_held_files_expiry_is_corrected_once_the_clock_has_been_set_right`; its script needs `faketime`, and was not run.
