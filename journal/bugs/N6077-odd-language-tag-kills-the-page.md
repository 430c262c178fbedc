# N6077: a malformed language tag left the page dead

Status: fixed

**Found by** the tester of field conditions (a model).

**How it showed.** With `en-US@posix` among the browser's languages, no script ran, and the page's bare markup said that there was no mail.

**Cause.** The page passed the browser's tags to `Intl.NumberFormat` while its first module loaded, and that throws on a malformed one.

**Fix.** Only tags that `Intl.Locale` takes are used for dates and numbers. It costs nothing.

**Test.** "a language tag that is malformed hides no mail", in `browser/numbers.test.js`, which failed without the fix.
