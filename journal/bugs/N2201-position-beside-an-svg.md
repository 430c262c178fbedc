# N2201: an inline SVG turned the search for positions off

Status: fixed

**Found by** the tester of the fixes (a model).

**How it showed.** After the fix of [N1891](N1891-position-in-wrappings.md), a page with an SVG logo and a video still left with its position.

**Cause.** Markup with `<svg` near its start counted as a drawing, and drawings kept their own, narrower check.

**Fix.** A drawing is also searched like any other text.

**Cost.** None.

**Tests.** "page with a logo" in `tests/wrappings.rs` of `swarmpost-pack`.
