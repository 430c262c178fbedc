# N71: the page said "stopped" of a running program, and "Connected" of a dead one

Status: fixed

**Found by** the testers of field conditions and of the chat page (models), in Chromium.

**How it showed.** A file that was saved again after it was attached never went, and each try said "Swarmpost has stopped". After `ui` had really ended, any click brought "Connected" back.

**Cause.** Chromium refuses to upload a changed file, and every failed request was taken for a dead program. A click redrew the last state that had come, link and all.

**Fix.** The file is read first, and a failure there says to attach it again. The page remembers that its state is out of date until a new one comes. A file is now in the browser's memory while it is handed over.

**Test.** "a file that was saved again says so, and a program that has ended is never called connected", in `browser/keeping.test.js`. It fails on 0.3.0.
