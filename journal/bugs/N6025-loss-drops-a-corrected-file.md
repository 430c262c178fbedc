# N6025: a loss dropped a file whose caption was corrected elsewhere

Status: fixed

**Found by** the tester who checks the record (a model).

**How it showed.** The reader got the caption and no file. A corrected text got a false warning, with advice that was refused.

**Cause.** See [N5020](N5020-loss-drops-a-file-corrected-elsewhere.md) and [N5090](N5090-loss-drops-a-text-corrected-elsewhere.md), which are the same fault. Their fixes were not in 0.7.0.

**Fix.** Those fixes stay, and now rest on the one rule of [N6066](N6066-corrected-file-is-lost.md).

**Test.** `letters::a_lost_file_goes_again_…` and `regressions/device/withdrawn_words_called_lost.py`.
