# A loss revived words that another device had withdrawn

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** A lost message goes again only if its revision can follow. A copy of another device's withdrawal counted, although only that device sends it again. The old words stood for the reader until that device connected.

**Fix.** The first words go again only if this device wrote the revision too.

**Test.** `regressions/device/loss_revives_words_withdrawn_elsewhere.py`.
