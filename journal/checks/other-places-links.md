# Other places with the mistakes of the web app, files and Python

The finders of [N1890](../bugs/N1890-changing-tabs-loses-a-photo.md) and its neighbours named further places that might have the same mistakes. A model went through them against the code.

| Place | Outcome |
|---|---|
| `check_room` trusts the quota | Fixed by [N1894](../bugs/N1894-files-fill-a-phone.md), "files wait, and texts move…" |
| So does the limit on strangers | It still did. Fixed by [N2981](../bugs/N2981-strangers-texts-fill-a-phone.md), `room.test.js` |
| Deleting needs as much room as the file | Fixed by [N2727](../bugs/N2727-timed-file-stops-mail-on-a-tight-disk.md), `tests/room.rs` |
| A damaged `key.db`, or a pool file's garbled header | Fixed by [N1895](../bugs/N1895-phrase-cannot-replace-damage.md), "the phrase replaces a damaged store or key" |
| The key is there and the store's file is gone | Sound: opening makes an empty file, which counts as damaged, and `make_store` fills it. That test's "header of ones" takes this path |
| A leave waits for the codecs' download | Fixed by [N1896](../bugs/N1896-slow-host-holds-texts.md), since it awaits the same preparation, which now ends after 15 s. Only texts are tested |
| Closing or freezing a tab counts against a file that is being unpacked | Fixed by [N1890](../bugs/N1890-changing-tabs-loses-a-photo.md), `a_browser_delivers_a_file_whose_trials_are_all_cut_short` |
| The same for one that is being prepared | It still counts, but loses nothing: after three, the message is kept with its file, and waits for **Edit** |
| A sent draft stays in another tab, and dismissed warnings come back, also in `swarmpost ui` | Fixed by [N1901](../bugs/N1901-second-tab-overwrites-a-draft.md). All are notes, which `notes.js` reads again at each focus |
| A draft of over 20,000 characters is erased | Fixed by [N2433](../bugs/N2433-edit-erases-a-draft.md), "a long draft stays stored…" |
| **Back** during a restore opens the store twice | It still did. Fixed by [N2982](../bugs/N2982-back-opens-the-store-twice.md), "going back during a slow restore…" |
| A scripted click on **Join** does nothing | Not traced. Its handler is set before the form is shown |
| HTML with HEIC, or with `\/` or `%2F` | Fixed by [N1891](../bugs/N1891-position-in-wrappings.md), `tests/wrappings.rs` |
| HTML with AVIF | Sound: it starts with the same box as HEIC, by which both are found |
| PDFs and zips were searched less than other files | Fixed by [N2825](../bugs/N2825-position-in-a-thumbnail.md), `nothing_in_a_hand_made_pdf_or_zip_goes_unread` |
| `save` and Python's `Received.path` share a path between messages | Fixed by [N1897](../bugs/N1897-path-holds-anothers-file.md), `field/path_holds_another_senders_file`. Both go through `write_copy` |
| Python's `create`, `add`, `promote` and `demote` skip names, such as "Address" or one in quotes | Fixed by [N1893](../bugs/N1893-python-skips-a-name.md), `test_no_name_in_a_long_list_…`. All pass JSON through `_change` |
| Python's `send_many`, and `delete` during a batch | Fixed by [N1898](../bugs/N1898-batch-calls-erased-mail-unsaved.md), `a_message_that_is_gone_counts_as_saved_only_if_it_was`. `send_many` runs that batch |
| `send --file a.csv typo.csv` sends the missing name as the text | Sound: the manual allows a text there, and the command says how it took the word. No file leaves unnamed. [N1892](../bugs/N1892-caption-sent-as-file.md) refuses the form if both are files |
