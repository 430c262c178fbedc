# N207: a double click sent the next picture with its location too

Status: fixed

**Found by** the tester who tried to break the page's fixes (a model). It came with the fix for [N72](N72-drafts-and-focus.md).

**How it showed.** A double click on "Send with location" sent two unsent pictures, and one on "Discard" destroyed two.

**Cause.** The first click removed its message, and the next one's button moved under the pointer. The old dialog had a guard against that, and the new buttons had none.

**Fix.** Every button that acts ignores the second click of a double click. It costs nothing.

**Test.** "a double click answers for one unsent message only", in `browser/keeping.test.js`, failed before the fix.
