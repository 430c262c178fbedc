# N2980: a clean PDF was refused for zeros after it, or for two numbers in its index

Status: fixed

**Found by** a tester (a model), who saw the first once. The fixer of files (a model) read the second in the code.

**Cause.** What follows `%%EOF` was judged as a file, with the line's end before it. A line feed and zeros are how a PCX picture starts.
And objects at bytes 760 and 1,000 made two lines of the index look like the output of `od`.

**Fix.** The space before such a file, and the index's lines, are left out.

**Cost.** None.

**Tests.** `zeros_after_a_document_are_no_cause_for_a_question` and `a_pdfs_index_is_not_taken_for_a_dump_of_a_file`. Both failed without the fix.
