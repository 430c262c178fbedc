# N31: `flush` hung behind a refused urgent file

Status: fixed

**Found by** the tester of the library (a model).

**How it showed.** A small file was queued, and then an urgent one that did not fit. The first was never tried, and `flush` never ended.

**Cause.** The urgent file kept its precedence, while a refusal marks only the messages behind it in the outbox.

**Fix.** An urgent file that has been refused in this round gives way until the files that it overtook are saved, or refused too.

**Cost.** None.

**Tests.** `an_urgent_file_that_is_refused_lets_the_file_that_it_overtook_go_in_every_round`, and `regressions/library/urgent_file_hangs_flush`.
