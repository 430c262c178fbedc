// The page's markup, without a browser.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

test("no two elements share an id, since the first would get the other's handler", () => {
  const ids = readFileSync(new URL("../page/index.html", import.meta.url), "utf8").match(/\sid="[^"]*"/g);
  assert.ok(ids);
  const repeated = ids.filter((id, place) => ids.indexOf(id) !== place);
  assert.deepEqual(repeated, []);
});
