# N820: a status beside a change said for good that every node had gone back to a backup

Status: fixed

**Found by** a tester (a model), who was asked to break [N655's fix](N655-restore-outruns-the-seen-map.md).

**How it showed.** Another command noted a newer map between a status's roll call and its reading of the folder. That had always made one status wrong. Now the finding was kept until `new-history`.

**Cause.** An older answer was compared with newer notes.

**Fix.** If the answer seems behind the notes, the directory is asked again. The finding is [no longer latched by a number](N821-restore-alarm-never-clears.md).

**Test.** `a_change_that_is_noted_after_a_statuss_roll_call_…`, in the operator's tests, holds the status at a named pipe. One that only ran statuses beside changes passed without the fix.
