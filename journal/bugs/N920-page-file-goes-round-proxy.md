# N920: a file that was sent on a page with a proxy went round it

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** An earlier `ui` without the proxy still ran, and sent the file directly. Other files were said to have ended the program.

**Cause.** The check for mail that another process would send left out what was still to be prepared. A try that failed with an error was counted as a crash.

**Fix.** Both are counted rightly, so the page refuses the file as it does a text.

**Tests.** `browser/troubles.test.js`, and `regressions/device/page_file_goes_round_proxy`.
