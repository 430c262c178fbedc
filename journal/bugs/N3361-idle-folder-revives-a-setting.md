# N3361: a folder that changed nothing brought an earlier retention back

Status: fixed

**Found by** the tester of the fixes (a model), on real processes. An [attempt at N1875](N1875-folder-undoes-mid-upgrade-settings.md#two-folders-that-each-decide) caused it.

**How it showed.** In an upgrade from 0.4.0, one folder set 9 days and then 7, and a second set 5. A third had only asked for the status. Its next command put 9 back.

**Cause.** The directory handed out only the last decision. The third folder kept the first, which the second folder's did not name.

**Fix.** The attempt was undone. That case now ends with 7 days, which is N1875.

**Test.** [N3363](N3363-idle-folder-revives-a-monitors-key.md)'s, which has the same cause.
