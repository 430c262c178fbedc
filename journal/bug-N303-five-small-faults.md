# N303: five small faults beside the fixes of the page, pictures and `delete`

Status: open

**Found by** the tester who tried to break those fixes (a model). Each was seen once.

| how it showed | likely cause |
|---|---|
| A text that is taller than the screen is marked read while its start is far above | Half a screen of it counts as seen |
| After Edit of a video, "Original" is hidden | The stored file comes back with no type |
| The page's Delete does not mention `damaged-1-mail.db` | Only the command looks for such files |
| After an upgrade from 0.3.0, deleting an old message erases a copy that a newer, kept one shares | 0.3.0 did not record who wrote a copy |
| One sound MOV with MS ADPCM is called damaged | Not traced. Two others that FFmpeg made are taken |

No fix was tried. A test in `browser/reading.test.js` is expected to fail for the first. The others have no test.
