# N6320: a courier's second file loses its revocations

Status: open

**Found by** the tester of staff and upgrades (a model).

**How it showed.** A device with no staff list packed two files, and opened their answers in order. The second had a revocation, and an urgent text from the revoked device. The text was shown as urgent, under its owner's name. 0.7.0 shows it with no name, so this came from a later change: the book's log.

**Cause,** from reading. A file always asks for all of the book's shelves, but its errand notes only those that the task wanted. Once the first file has brought a book, the task wants other shelves. `since`, in `courier/records.rs`, then drops the second answer because the two differ.

**Fix to try.** Take a courier's answer about the book as having every shelf. Test a restored or linked device too, and a sync that is cut between the book's two requests. Those change the wanted shelves in the same way. No fix has been tried.

**Test.** `regressions/trials/staff/second_file_loses_its_revocations` shows it.
