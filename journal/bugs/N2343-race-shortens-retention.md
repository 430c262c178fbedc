# N2343: a race can shorten the retention without `--yes`

Status: fixed

**Found by** a reader of the code (a model). It was not reproduced.

**Cause.** `network set` merges the committed facts, but compared the new retention with the signed map's. If another folder's longer one was committed and not yet signed, the new fact replaced it unasked. At any other moment the two are rivals, and the longer wins.

**Fix.** It compares with what the facts in hand come to.

**Cost.** One more download of the map.

**Test.** None shows the race, which lasts milliseconds. `a_network_starts_from_its_directory_…` tests the question.
