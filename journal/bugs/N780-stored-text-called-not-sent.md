# N780: the page called a text not sent that the program had stored

Status: fixed

**Found by** a developer working on the chat page (a model), while writing tests that end `ui` at each step of a send.

**How it showed.** `ui` is killed after it has stored a text, and before the page has its answer. The text goes back into the box with "Swarmpost has stopped", as one that never left does. The next command sends it, so a worker who writes it again has sent it twice.

**Cause.** The page took no answer for a refusal.

**Fix.** It says "Perhaps not sent", and to look in the conversation before sending again. It cannot know more, since the program has gone.

**Tests.** "a text stays in the box if the program ends…", two in `browser/keeping.test.js`.
