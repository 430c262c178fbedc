# N303: five small faults beside the fixes of the page, pictures and `delete`

Status: fixed

**Found by** the tester who tried to break those fixes (a model). Each was seen once.

| how it showed | cause | fix |
|---|---|---|
| A text that is taller than the screen was marked read while its start was far above | Half a screen of it counted as seen | Its start and its end must each have been on screen |
| After Edit of a video, "Original" was hidden | The stored file came back with no type | Videos, HEIF and AVIF come back with one |
| The page's Delete did not mention `damaged-1-mail.db` | Only the command looked for such files | The page names those, and the copies that stay |
| After an upgrade from 0.3.0, deleting an old message erased a copy that a kept one shares | 0.3.0 did not record who wrote a copy | Such a copy is handed to the kept messages with the same file, old or new, and goes with the last |
| A sound MOV with MS ADPCM was called damaged | Above 65 kHz FFmpeg writes that a packet has one sample | For MS and IMA ADPCM that number then follows from the packet's size |

The last took some trying: every such file at 44.1 kHz or less was taken, and the tester's own is lost, so theirs may have had another cause.

**Cost.** Deleting a message whose copy an earlier release wrote looks once at every stored message.

**Tests.** One in `browser/reading.test.js` and two in `browser/details.test.js`; `deleting::an_earlier_releases_copy_goes_with_the_last_message_that_it_serves`; `a_video_keeps_sound_that_is_counted_in_packets`.
