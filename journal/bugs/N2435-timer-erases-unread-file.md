# N2435: a timer erased a held file of which nothing was read

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** In low-data mode, `fetch` printed that a file without a caption was waiting. That started its timer, and `save` later exited with 2.

**Cause.** N1833's fix took a held message for read once its head's text was shown, even an empty one.

**Fix.** With neither caption nor preview, the timer starts when the file is shown, or is lost.

**Cost.** Such a file's name stays until then.

**Tests.** `word_that_a_bare_file_waits_starts_no_timer`.
