// Voice notes and spoken orders, with the browser's fake microphone.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { start, world } from "./setting.js";
import { askCore } from "./world.js";

const STEP_BYTES = 8188;
const SAMPLES = join(import.meta.dirname, "../../swarmpost-pack/tests/samples");

/**
 * Presses a button that records, and stops after two seconds.
 * @param {import("playwright-core").Page} page
 * @param {string} name
 */
async function speak(page, name, end = "Stop") {
  await page.context().grantPermissions(["microphone"]);
  await page.getByRole("button", { name, exact: true }).click();
  await page.locator("#recorded", { hasText: /0:0[2-9]/ }).waitFor();
  await page.locator("#recording").getByRole("button", { name: end }).click();
  await page.locator("#recording").waitFor({ state: "hidden" });
}

/**
 * Plays the voice note in `place`, and returns once sound has been decoded.
 * @param {import("playwright-core").Locator} place
 */
async function listen(place) {
  await place.getByRole("button", { name: "Listen" }).click();
  await place.locator("audio").waitFor();
  await place.page().waitForFunction(() => (document.querySelector("audio")?.currentTime ?? 0) > 0.2);
}

test("a recording outlasts a reload, and arrives as padded Opus at a constant rate", async (context) => {
  const { amina, page, button, message, open, screenshot } = await start(context);
  await page.setViewportSize({ width: 360, height: 640 });
  await open("Amina");
  await speak(page, "Speak", "Cancel");
  assert.ok(await page.locator("#chosen").isHidden());
  await speak(page, "Speak");
  await listen(page.locator("#chosen"));
  await screenshot("voice-draft");
  while (!JSON.stringify(await askCore(page, "GetPageNotes", {})).includes("voice")) await page.waitForTimeout(100);
  await page.reload();
  await page.locator("#chosen", { hasText: "Voice note" }).waitFor();
  await button("Send").click();
  await message("Voice note").getByText("Saved").waitFor();
  await screenshot("voice-sent");

  const [{ path, file }] = amina.run("fetch");
  assert.deepEqual([file.name, readFileSync(path).length % STEP_BYTES], ["voice-note.webm", 0]);
  const probe = ["-v", "error", "-show_entries", "stream=codec_name:packet=size,duration_time", "-of", "json", path];
  const { streams, packets } = JSON.parse(execFileSync("ffprobe", probe, { encoding: "utf8" }));
  assert.deepEqual(streams, [{ codec_name: "opus" }]);
  const rates = new Set(packets.map((/** @type {any} */ one) => Math.round((8 * one.size) / one.duration_time)));
  assert.ok(packets.length > 20 && rates.size === 1 && [...rates][0] <= 8000, [...rates].join());
});

test("each browser's format plays, goes on through a redraw, and ends with its message", async (context) => {
  const { amina, page, answer, message, open } = await start(context);
  await open("Amina");
  const [mp4, webm, ogg] = [join(SAMPLES, "chromium.m4a"), join(SAMPLES, "chromium.webm"), join(world.folder, "a.ogg")];
  execFileSync("ffmpeg", ["-v", "error", "-i", webm, "-c", "copy", ogg]);
  for (const [name, path] of Object.entries({ ogg, mp4, webm })) {
    amina.run("send", "Me", name, "--voice", path, "--wait");
    await listen(message(name));
  }
  const player = await page.locator("audio").elementHandle();
  // A new name draws her messages anew.
  await message("webm").evaluate((item) => item.classList.add("old"));
  await askCore(page, "AddContact", { name: "Amina Diallo", person: amina.address });
  await page.locator(".message:not(.old) audio").waitFor();
  assert.equal(await player?.evaluate((audio) => Object(audio).paused), false);
  await message("webm").getByRole("button", { name: "Delete" }).click();
  await answer("Delete");
  await page.waitForFunction((audio) => Object(audio).paused && !Object(audio).src, player);
});

test("an order is spoken, and its reminder has the recording too", async (context) => {
  const { me, amina, page, answer, button, open, screenshot } = await start(context);
  await page.setViewportSize({ width: 360, height: 640 });
  me.run("group", "create", "Clinic", "Amina", "--wait");
  await open("Clinic");
  await button("Details").click();
  await button("Start a roll call").click();
  await speak(page, "Speak it");
  await screenshot("voice-order");
  await button("Call the roll").click();
  await page.locator("#roll-calls", { hasText: "No call for help as of" }).waitFor();
  await button("Board").click();
  await button("Remind the silent").click();
  await answer("Remind");
  await page.locator(".message", { hasText: "Saved" }).nth(1).waitFor({ state: "attached" });

  amina.run("low-data", "on");
  const theirs = await (await page.context().browser()?.newContext({ viewport: page.viewportSize() }))?.newPage();
  assert.ok(theirs);
  context.after(() => theirs.context().close());
  await theirs.goto(await world.serve(amina.home));
  await listen(theirs.locator("#roll-calls"));
  if (process.env.SCREENSHOTS) await theirs.screenshot({ path: join(process.env.SCREENSHOTS, "voice-heard.png") });
  const files = amina.run("history", "Clinic").flatMap(({ file }) => file?.name ?? []);
  assert.deepEqual(files, ["voice-note.webm", "voice-note.webm"]);
});

test("a microphone that is refused is explained", async (context) => {
  const { page, button, open } = await start(context);
  await open("Amina");
  await button("Speak").click();
  await page.getByRole("alert").getByText("The microphone cannot be used").waitFor();
});
