# N4041: the scripts' skipped days aged no mail

Status: fixed

**Found by** a tester (a model). After `World.passes` had skipped 30 days, mail with a retention of 14 was still there.

**Cause.** The kit put a storage node's clock forward by a day at once. Since [N2707](N2707-stalls-age-lost-mail.md), the node takes a gap of over a second for a stall, which ages nothing.
So `longrun/upload_over_days_never_ends` had lost its trigger, and passed on a build with [its fix](N3-upload-over-days.md) undone.

| option | verdict |
|---|---|
| A shorter retention | The bug needs parts that are a day old, whatever the retention |
| A switch in the node that counts every gap | The shipped program would carry a way to expire mail early |
| Requests that make the node look at its clock | Each gains about two seconds, so two days take 86,000 of them, at every member |
| **The shim gives half a second a reading, and cuts the node's sleep short until it has caught up** | Chosen. A day takes about a second of a core for each member |

**Seen to fail.** With the fix undone, the script now says "after 7 visits and 2.8 times the file, 0 of 2 files have arrived", as on the day the bug was found.

**Test.** `longrun/skipped_days_age_mail` judges the kit itself, so that this cannot happen unnoticed again.
