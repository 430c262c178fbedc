# N820: a status beside a change said for good that every node had gone back to a backup

Status: fixed

**Found by** a tester (a model), who was asked to break [N655's fix](bug-N655-restore-outruns-the-seen-map.md).

**How it showed.** Another command noted a newer map between a status's roll call and its reading of the folder. That had always made one status wrong. Now the finding was kept until `new-history`.

**Cause.** An older answer was compared with newer notes.

**Fix.** If the answer seems behind the notes, the directory is asked again. The finding is [no longer latched by a number](bug-N821-restore-alarm-never-clears.md).

**Test.** None. One that ran statuses beside changes passed without the fix. The tester's script suspends the status between its steps, and reaches no verdict with the fix in place, so neither was kept.
