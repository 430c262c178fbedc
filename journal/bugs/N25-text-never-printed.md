# N25 and N163: `save` and `delete --file` swallowed a message's text

Status: fixed

**Found by** the tester of the device (a model). N163 was found by the tester of the worker's commands (a model).

**How it showed.** After `sync` and then `save` or `delete --file`, no `fetch` printed the text. A long text with a file was lost to `fetch` even after its preview.

**Cause.** Both commands ended the message's wait as if its preview had been printed, with all of its text.

**Fix.** `save` marks a message as shown only if that is so. `delete_file` delivers a message that has had no preview, or leaves that to the cursor if it is ahead of it.

**Cost.** After `save --downloads` of such a message, `fetch` writes its own copy too.

**Tests.** `a_text_is_printed_once_though_its_file_is_saved_or_deleted_first`, and `regressions/device/save_swallows_text` and `delete_file_swallows_text`.
