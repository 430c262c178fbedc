# N1890: changing tabs lost a received photo

Status: fixed

**Found by** the tester of the web app (a model).

**How it showed.** After three changes of tab, or reloads, while a large photo unpacked, it showed as lost, with no button.

**Cause.** A trial that never ended counted against the file, so that one which exhausts memory cannot end every later run. A browser cuts trials short all day.

**Fix.** In the web app, a file whose three trials were cut short is delivered untried, and unpacked when it is opened. A file that is lost only because it has not unpacked has a button, **Try again**, on both pages. That also rescues files that 0.5.0 gave up.

Calling the trial off when the core closes, as the native program does, was rejected. A reload, a freeze and a closed tab never reach that call.

**Cost.** A file that ends the whole tab, and not only the thread of the codecs, can do so again when it is opened. A photo that is being sent still waits for **Edit** after three such endings. Nothing is lost by that.

**Tests.** `a_browser_delivers_a_file_whose_trials_are_all_cut_short`, and "a file that the codecs had no memory for can be tried again" in `browser/app-mishaps.test.js`.
