# N3341: if one file of its first load failed, the web app said "Opening" for ever

Status: fixed

**Found by** `regressions/record/check`, in two of whose 15 runs the app did not offer to join. The fixer of links (a model) traced it.

**How it showed.** A hundred browsers, started one after another on a standing network, all opened. Of 11 that were each started just after a new network was made, five stuck. All five had logged `ERR_NETWORK_CHANGED`.

**Causes.** The check's wires got their IPv6 addresses a second or two after they were made, and Chromium aborts its requests when an address appears. A phone that changes network does the same.
A browser runs none of a page's modules if one fails, and all the code that reports a failure was among them. The host's short queue of connections was a wrong guess.

**Fix.** `arrival.js`, which needs no other module, says that the load failed and offers **Try again**. The invite is still in the link. In case that file is lost too, the first words say when to reload.
The check's wires have no IPv6, and 25 of 25 such starts then opened.

**Cost.** One more request, of under 1 kB.

**Test.** "a first load that loses one file says so, and trying again keeps the invite", in `app-mishaps.test.js`. It failed without the fix.
