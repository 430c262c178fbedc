# N3260: deleting a lone caption hid the file that came later

Status: fixed

**Found by** a tester (a model), in the code. A developer (a model) repeated it on real processes. The fix of N2701 had left it.

**How it showed.** After a loss a caption went alone, and its reader deleted it. A member then handed the file over, and the reader never saw it.

**Cause.** Only the caption's row told that it had come without its file. With no row, the file was a repeat of a deleted message.

**Fix.** The reader keeps a name for each text that first came under a further item, which outlasts the text. A file under that ID is shown as a further message.

**Cost.** That reader sees a caption again that they had deleted. A worker's own posts and notes still go by the row.

**Test.** `regressions/known/deleted_caption_hides_its_file`, which failed before.
