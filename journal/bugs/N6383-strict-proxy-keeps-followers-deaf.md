# N6383: behind a proxy that checks TLS hellos, followers stay deaf after an outage

Status: open

**Found by** a tester of the fixes (a model).

**How it showed.** A mock proxy passed real links, and hung up on anything but a whole hello. Its uplink was down for about half a minute. Four of six followers still had no mail 75 s later, where they used to have it in 3 s. This came from the fix of [N6013](N6013-portal-delays-mail-and-passes-the-budget.md), and no release has it.

**Cause,** from reading. A ring is now an empty hello, and counts only if an alert answers it. Such a proxy never lets one through, so only the rare blind dial is left.

**Fix to try.** Ring with a well-formed hello, or dial every few seconds even if rings are intercepted. Either costs bytes behind a portal, and must stay within the budget for retries. No fix has been tried.

**Test.** `regressions/trials/fixes/strict_proxy_delays_mail_after_an_outage` shows it.
