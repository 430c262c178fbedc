# A first photo stayed "Not sent" after the codecs had come

Status: fixed

**Found by** a tester (a model). The codecs are 1.1 MB, and take over a minute on `edge`.

**Cause.** Messages are queued in the order of writing, so texts waited behind a file that waited for the codecs. After 15 s the app let them pass by giving the file a stored problem, and nothing ever took a problem away.

**Fix.** The file gets no problem. It stays where it is, texts and voice notes are queued past it, and it is tried again every 5 s. The page says what it waits for, and still offers Edit and Discard.
Only Edit stores the problem, since a file that is being edited must not go by itself. Clearing stored problems when the codecs come was the first plan, and would have sent just those files.

**Test.** "a photo goes by itself once slow codecs have come" in `app-mishaps.test.js`.
