# N4037: "safe" waited ten minutes, which is longer than a visit

Status: fixed for a worker who comes after the order's first ten minutes, and for one who closes the web app's tab

**Found by** a tester (a model), who closed the browser. The board kept "has it".

**Cause.** The random wait counted from when the device got the order. Its purpose is to keep a send guard from seeing who sends just after an order is posted. A worker who comes an hour later gains nothing from it.

**Fix.** An answer's wait ends within ten minutes of when the swarm saved the order. Followers wait as before. Receipts are unchanged, since no person's action lies between the read and the send.

**Not chosen.** A wait of 30 s for all would show a group's followers to a guard twenty times more sharply. Sending at once in the web app alone has the same cost for most of an organisation.

**A second fix.** A phone's page is hidden before it is closed, which sends the answer. On a laptop, closing the tab ended the core before the answer could leave. So the web app now sends a waiting answer when its tab is about to close, and has the browser ask first, which gives the core that time. It does not ask when it is offline, or for a lock or a wipe.
A link by WebRTC runs on the page's own thread, which the question probably stops. That was not tried.

**What stays.** Within those first ten minutes, a browser that is killed, or whose link ends, sends the answer when it next connects. Only giving up the wait would mend that. The page says when it leaves, and has "Send now". A device whose clock is fast waits less.

**Test.** `roll_calls::an_answer_to_an_order_that_is_over_ten_minutes_old_does_not_wait` in the simulator, and `app-closing.test.js`.
