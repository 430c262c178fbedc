# N6047: a full staff list stopped revocations

Status: partly fixed

**Found by** the tester of sizes (a model).

**How it showed.** An import of 16,000 long rows exited with 0 and filled the book's 16 MiB. No later revocation reached a colleague, and nothing said why.

**Cause.** The import counted rows, and not bytes. Each write took the same 256 waiting rows, so a revocation was refused with them. The refusal was not reported.

**Fix.** An import is refused unless every row has room to enrol and be revoked. Rows with an order are written first and alone, and are announced at once. `outbox` names the refusal.

**What is left.** Revoked rows stay for good, so a large organisation's imports are refused after some years of turnover. Emptying their names would save little, since the book keeps former names, and their addresses must stay. A book that 0.7.0 has filled takes revocations only as far as its last few kilobytes go.

**Test.** `staff::sizes::an_import_that_leaves_no_room_…` and `a_revocation_reaches_colleagues_while_…`. Both failed without the fix.
