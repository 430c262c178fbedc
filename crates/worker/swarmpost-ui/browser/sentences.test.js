// The page knows the core's sentences by their words, so the two must agree. No browser is needed.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { SENTENCES } from "../page/core-sentences.js";

const CRATES = join(import.meta.dirname, "../../..");
/** The code whose errors can reach the page. */
const SPEAKERS =
  /^(worker\/swarmpost-(mail|core|envelope|group|staff|pack)\/src\/.*|common\/\S+\/src\/(mail|text))\.rs$/;
/** These come only from commands: the page opens no home, gives no IDs or tokens, and names groups by their keys. */
const OF_COMMANDS =
  /--home|--after|`group |`swarmpost (init|repair|group)|is (still )?using|\bID\b|^#7 |^7(: 7)?$|are both called|groups are called|already holds an|is frozen|the home has been closed|on this home/;
/** These are the core's own business. */
const NEVER_SHOWN =
  /^(the message (is|needs)|the sender's signature|part of the group's record|not a member|a transaction)|by this release$/;

/** @param {RegExp} paths */
function sources(paths) {
  const all = ["common", "worker"].flatMap((layer) =>
    readdirSync(join(CRATES, layer)).flatMap((name) =>
      ["src", ...(name === "swarmpost-ui" ? ["page/app"] : [])].flatMap((folder) =>
        readdirSync(join(CRATES, layer, name, folder), { recursive: true }).map(
          (path) => `${layer}/${name}/${folder}/${path}`,
        ),
      ),
    ),
  );
  const read = (/** @type {string} */ path) => readFileSync(join(CRATES, path), "utf8").replace(/\\\n\s*/g, "");
  return all.filter((path) => paths.test(path)).map(read);
}

test("each error of the core is in `core-sentences.js`, and so in the catalogues", () => {
  const errors = sources(SPEAKERS).flatMap((code) => [...code.matchAll(/#\[error\(\s*"((?:[^"\\]|\\.)*)"/g)]);
  const said = errors.map(([, words]) => words.replaceAll('\\"', '"').replace(/\{[^}]*\}/g, "7"));
  assert.ok(said.length > 100);
  // An event's "{admin} added {people}" would fit too much.
  const exact = SENTENCES.filter(({ said }) => !/\{(admin|people)\}/.test(said));
  const isKnown = (/** @type {string} */ words) => exact.some(({ pattern }) => pattern.test(words));
  assert.deepEqual(
    said.filter((words) => !isKnown(words) && !OF_COMMANDS.test(words) && !NEVER_SHOWN.test(words)),
    [],
  );
});

test("the core still says each of those sentences", () => {
  const code = sources(/\.(rs|js)$/)
    .join("")
    .replaceAll('\\"', '"');
  // The core puts some together from parts, and SQLite's words are not in its code.
  const parts = (/** @type {string} */ said) =>
    said
      .split(/\{\w+\}|…|^(?:this file|name|office) |^there is |: (?:disk I|database or).*|column |[.;,:] |\.$/)
      .map((part) => part.trim());
  assert.deepEqual(
    SENTENCES.map(({ said }) => said).filter((said) => !parts(said).every((part) => code.includes(part))),
    [],
  );
});
