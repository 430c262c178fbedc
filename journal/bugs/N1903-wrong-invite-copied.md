# N1903: "Copy the invite" copied a colleague's personal invite

Status: fixed

**Found by** a review of the page in Chromium (a model).

**How it showed.** On the registrar's page, the button under Devices copied the invite of the colleague last viewed. Elsewhere it copied nothing, as did the staff's button.

**Cause.** Two buttons had the id `copy-invite`. Both handlers went to the first, and the later one stayed.

**Fix.** Each has its own id.

**Cost.** None.

**Tests.** `browser/markup.test.js` refuses any repeated id. This was the only one. The clipboard itself is not tested.
