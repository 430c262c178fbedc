# N6066: a file whose caption was corrected counted as gone

Status: partly fixed

**Found by** the tester of letters (a model).

**How it showed.** It never said that it had expired, `resend` refused it, and `search` missed its name. A program that followed the manual passed over the only line that had it.

**Cause.** One bit, "superseded", stood for both the words and the file.

**Fix.** `Tx::what_stands` answers for the two apart. Expiry, `resend`, losses and search ask it. A corrected file goes again behind its correction, and is found by its name. The rule for programs now keeps the file of a superseded message.

**Cost.** A program that follows the earlier rule must be changed to keep such files. A correction's line cannot carry the file, which may come after it.

**Test.** `revising::a_corrected_file_is_found_by_its_name_…`.

**What is still open.** A program that follows 0.7.0's rule, and passes over a `superseded` message, still drops the file. Only the manual's rule was changed, which is no fix. The correction's own line could carry the file. `trials/letters/program_loses_file_of_corrected_message` is expected to fail.
