# N2824: with 1 MB free, `delete` said that a file was erased and freed nothing

Status: fixed

**Found by** a tester of the fixes (a model).

**Cause.** The first fix of [N2727](N2727-timed-file-stops-mail-on-a-tight-disk.md) removed parts in steps of 1 MiB, and passed over a step that failed.

**Fix.** The later fix that gives a store's room back in steps, whatever has freed it, replaced that code. The finder's script then got its room back.

**Test.** `regressions/device/deleted_file_frees_no_room`. Its finder saw it fail before.
