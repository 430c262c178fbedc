# N3000: a long text that went again alone was hidden from a reader who had only its head

Status: fixed

**Found by** the tester of the core (a model), on real processes.

**How it showed.** A message had a file and a text too long for its head. The reader, in low-data mode, had only the head. The sender deleted the file, and the swarm was lost. The text was stored again, but the reader's row stayed empty.

**Cause.** A text that goes alone keeps its ID, and the reader passed it over as seen. That took every reader who knows the ID to have the text, which holds only for a text that fits its head.

**Fix.** A reader who lacks the parts that held the text shows it under an ID of its own, as it already did for a file that comes after its text.

**Cost.** If a returning node later hands the file over, the reader sees the text twice: alone, and with the file.

**Test.** `regressions/known/long_text_alone_is_hidden`.
