# N265: an urgent text overtakes an earlier long text

Status: open

**Found by** the tester of the worker's commands (a model).

**How it showed.** An urgent text arrived before an earlier one of 27 kB, though the manual said that earlier texts keep their order.

**Cause.** A long text travels in parts, like a file, and any short text overtakes parts: as they are sent, and again as they are fetched.

**Fix.** None was tried. The urgent text would have to wait for those parts at both ends, and in low-data mode they wait for `save`. The manual now says what happens, which is not a fix.

**Tests.** `open_n265_an_urgent_text_does_not_overtake_an_earlier_long_one`, which is expected to fail.
