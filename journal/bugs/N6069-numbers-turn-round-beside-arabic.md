# N6069: beside Arabic, the page drew a position or a telephone number backwards

Status: fixed

**Found by** the tester of field conditions (a model).

**How it showed.** A message had one line of Arabic and then `-1.29, 36.82`. Chromium drew `-36.82 ,1.29`, which is a valid position somewhere else.

**Cause.** Unicode's rules for mixed directions make each group of digits that follows an Arabic letter a word of its own, and lay those words out from right to left. Chromium carries that state over a line break.

**What was guessed wrong.** The report blamed the line break, and suggested one block for each line. That would have left the commoner case: a number on the same line as Arabic. The first thing that the new test saw fail was a one-line order, drawn as `36.82 ,1.29-`.

**Fix.** The function that builds the page's elements wraps each run of digits and Latin letters in a left-to-right span. It does so in every element that takes its direction from its text, so messages, previews, quotes, orders, notes and names all share it. A search's hit keeps its number whole when only a part was found.
A run at the start of a line is embedded and not isolated, because an isolate would hide the letter from which the line takes its direction.

**Cost.** Text with no right-to-left letter, or no digit, has the same elements as before. A range such as "10 - 12" in an Arabic sentence is now drawn from left to right too. Text boxes and the system's notifications cannot hold spans, and are drawn as before.

**Test.** `browser/numbers.test.js` reads where each character is drawn, on the English and the Arabic page. It failed without the fix. It runs in Chromium only.
