# N2133: a timed message that failed was erased untold

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** `sync` exited with 0, and the message was gone.
- **Cause:** Its timer started when it left the outbox, whatever the outcome.
- **Fix:** A failure that has not been reported is not erased. Its timer starts again with the report.
- **Test:** `a_message_that_has_failed_stays_until_its_sender_has_been_told`.
- **Cost, and what is left:** It stays that much longer.
