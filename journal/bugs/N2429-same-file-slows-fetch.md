# N2429: `fetch` took quadratic time over files of one name and content

Status: fixed

**Found by** the tester of clients (a model), on real processes. N1897's fix caused it.

**How it showed.** 600 copies of one small file took 32 s, against 7 s if they differed.

**Cause.** Past 20, a file's number came from its contents. Each copy was then compared with every earlier one.

**Fix.** The message's row goes into the number too.

**Cost.** Saving such a file again, which an earlier release wrote, makes a second copy.

**Test.** `one_file_from_many_messages_is_not_compared_with_each_earlier_copy`.
