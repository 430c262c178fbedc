// Finding a message by its words.

import assert from "node:assert/strict";
import { test } from "node:test";

import { start } from "./setting.js";
import { sendAll } from "./world.js";

test("a hit leads to its message, and goes when that is deleted", async (context) => {
  const { me, amina, page, button, screenshot } = await start(context);
  const texts = ["Le pont de l’École est fermé", "الجسر مُغلق قرب المدرسة (école)"];
  texts.push(...Array.from({ length: 120 }, (_, number) => `Reading ${number}`));
  sendAll(
    amina.home,
    texts.map((text) => ({ to: me.address, text })),
  );
  assert.deepEqual(
    amina.run("search", "مغلق", "مدرسه").map(({ text }) => text),
    [texts[1]],
  );
  await page.setViewportSize({ width: 360, height: 640 });
  const hits = page.locator("#hits button");
  await page.locator("#search").fill("reading");
  await button("Show more matches").click();
  await hits.nth(59).waitFor();

  await page.locator("#search").fill("ECOLE");
  await hits.nth(1).waitFor();
  assert.deepEqual(await hits.locator("mark").allInnerTexts(), ["école", "École"]);
  await screenshot("search-hits");
  await hits.nth(1).click();
  await page.locator("#messages .sought", { hasText: texts[0] }).waitFor();
  const y = (await page.locator(".sought").boundingBox())?.y ?? 0;
  assert.ok(y > 0 && y < 640, `it is at ${y}`);
  await screenshot("search-place");

  await page.locator("#back").click();
  await hits.nth(1).waitFor();
  me.run("delete", String(me.run("search", "ferme")[0].row));
  await hits.nth(1).waitFor({ state: "detached" });
  await page.locator("#search").fill("ferme");
  await page.locator("#found-text", { hasText: "No message has" }).waitFor();
});
