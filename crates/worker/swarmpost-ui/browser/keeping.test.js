// Nothing that a worker has written is lost, or goes to anybody else.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, utimesSync } from "node:fs";
import { test } from "node:test";

import { postAll, stored } from "./posting.js";
import { file, largePhoto, newWorker, start, world } from "./setting.js";
import { UI_ONLY } from "./world.js";

for (const [signal, next] of /** @type {const} */ ([
  ["SIGINT", "ui"],
  ["SIGKILL", "sync"],
])) {
  test(`a photo and the texts behind it outlive ${signal}, and go with the next ${next}`, async (context) => {
    const { me, amina, page, message, open, write } = await start(context);
    await open("Amina");
    await page.locator("#file").setInputFiles(await largePhoto());
    const texts = ["The north field", "See the photo", "And answer"];
    for (const text of texts) await stored(page, () => write(text));
    await world.stop(me.home, signal);
    if (next === "ui") {
      await page.goto(await world.serve(me.home));
      await open("Amina");
      for (const text of texts) await message(text).getByText("Saved").waitFor();
    } else me.run("sync");
    amina.run("sync");
    assert.deepEqual(
      amina.run("history", "Me").map((line) => line.text),
      texts,
    );
  });
}

test("what was not sent outlives a restart, and an edit that is given up, and goes once", async (context) => {
  const { me, amina, page, button, message, open, write, screenshot } = await start(context);
  const broken = file('the "new" chart.png', randomBytes(5000));
  await open("Amina");
  await page.locator("#file").setInputFiles(broken);
  await write("The chart");
  await page.locator(".unqueued").getByText("Not sent").waitFor();
  await button("Edit").click();
  await page.locator("#chosen", { hasText: 'the "new" chart.png' }).waitFor();
  await world.stop(me.home, "SIGKILL");
  assert.throws(() => me.run("sync"), { status: 3 });

  await page.goto(await world.serve(me.home));
  await open("Amina");
  await page.locator(".unqueued", { hasText: "The chart" }).getByText("Not sent").waitFor();
  await screenshot("not-sent-after-restart");
  await button("Edit").click();
  await page.locator("#chosen").waitFor();
  await button("Send").click();
  await message("The chart").getByText("Saved").waitFor();
  me.run("sync");
  const got = amina.run("fetch");
  assert.deepEqual([got.length, got[0].file.name], [1, "the _new_ chart.png"]);
  assert.deepEqual(readFileSync(got[0].path), readFileSync(broken));
});

test("a reload asks before it discards a draft, in any conversation", async (context) => {
  const { page, open } = await start(context);
  await open("Amina");
  await page.locator("#text").fill("A long report");
  await page.keyboard.press("Escape");
  const asked = page.waitForEvent("dialog", { timeout: 10_000 });
  await page.evaluate(() => void setTimeout(() => location.reload()));
  await (await asked).dismiss();
  await open("Amina");
  assert.equal(await page.locator("#text").inputValue(), "A long report");
});

test("the question on a location leaves the typing alone", async (context) => {
  const { amina, page, button, message, open, write, screenshot } = await start(context);
  const samples = new URL("../../swarmpost-pack/tests/samples/", import.meta.url);
  await open("Amina");
  await page.locator("#file").setInputFiles(file("well.png", readFileSync(new URL("located.png", samples))));
  await page.getByLabel("Original").check();
  await write("The well");
  await page.keyboard.type("It is ");
  await button("Send with location").waitFor();
  await screenshot("location");
  await page.keyboard.type("dry again\n");
  await message("It is dry again").getByText("Saved").waitFor();
  assert.deepEqual(
    amina.run("fetch").map((line) => line.text),
    ["It is dry again"],
  );
});

test(
  "a file that was saved again says so, and a program that has ended is never called connected",
  UI_ONLY,
  async (context) => {
    const { me, page, open, write } = await start(context);
    await open("Amina");
    const report = file("report.txt", "First draft");
    await page.locator("#file").setInputFiles(report);
    utimesSync(file("report.txt", "The second draft"), 9, 9);
    await write("The report");
    await page.getByRole("alert").getByText("changed or moved").waitFor();

    await page.locator("#link", { hasText: "Connected" }).waitFor();
    await world.stop(me.home, "SIGKILL");
    await page.locator("#link", { hasText: "stopped" }).waitFor();
    const afterClick = await page.evaluate(() => {
      document.querySelector("#back")?.dispatchEvent(new MouseEvent("click", { bubbles: true, cancelable: true }));
      return document.querySelector("#link")?.textContent;
    });
    assert.match(afterClick ?? "", /stopped/);
  },
);

test("eight tabs hold up no message", async (context) => {
  const { page, message, open, write } = await start(context);
  await open("Amina");
  for (let tab = 1; tab < 8; tab++) {
    const other = await page.context().newPage();
    await other.goto(page.url(), { timeout: 15_000 });
    await other.locator("#link", { hasText: "Connected" }).waitFor({ timeout: 15_000 });
  }
  // For 20 s Chromium keeps requests for one address in line, on one connection.
  await page.waitForTimeout(28_000);
  await write("From the first tab");
  await message("From the first tab").waitFor({ timeout: 10_000 });
});

test("Enter in the search opens only a whole name, and ends the search", async (context) => {
  const { me, page, open } = await start(context);
  const [ali, khalid] = [newWorker(), newWorker()];
  me.run("contact", "add", "Ali", ali.address);
  me.run("contact", "add", "Khalid", khalid.address);
  khalid.run("send", me.address, "Hello", "--wait");
  await page.locator("nav li", { hasText: "Hello" }).waitFor();
  await open("Amina");
  await page.keyboard.press("Escape");
  await page.locator("#search:focus").waitFor();
  await page.keyboard.type("al\nThe convoy\nleaves at six\n");
  assert.ok(await page.locator("#thread").isHidden());
  await page.locator("#search").fill("ALI");
  await page.keyboard.press("Enter");
  assert.equal(await page.locator("#title").textContent(), "Ali");
  assert.equal(await page.locator("nav li").count(), 3);
});

test("a first post to a stranger's group is asked about", async (context) => {
  const { me, page, answer, message, open, write, screenshot } = await start(context);
  const stranger = newWorker();
  stranger.run("group", "create", "Amina", me.address, "--wait");
  await open("Amina-2");
  await page.locator("#subtitle", { hasText: "2 members" }).waitFor();
  await write("The convoy leaves at six");
  await page.getByRole("alertdialog").getByText("not in your contacts").waitFor();
  await screenshot("first-post");
  await answer("Cancel");
  assert.equal(await page.locator("#text").inputValue(), "The convoy leaves at six");

  await assert.rejects(postAll(page, ["Round the question"]), /join/i);
  await write("Who are you?");
  await answer("Join and send");
  await message("Who are you?").getByText("Saved").waitFor();
  assert.deepEqual(
    stranger.run("fetch").map((line) => line.text),
    ["Who are you?"],
  );
});

test("a double click answers for one unsent message only", async (context) => {
  const { me, page, button, open, write } = await start(context);
  await open("Amina");
  for (const name of ["first.png", "second.png"]) {
    await page.locator("#file").setInputFiles(file(name, randomBytes(5000)));
    await write("The chart");
    await page.locator(".unqueued", { hasText: name }).getByText("Not sent").waitFor();
  }
  const box = await button("Discard").last().boundingBox();
  assert.ok(box);
  await page.mouse.move(box.x + 5, box.y + 5);
  for (const clickCount of [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    await page.locator(".unqueued", { hasText: "second.png" }).waitFor({ state: "detached" });
  }
  await page.waitForTimeout(1000);
  assert.deepEqual(
    me.run("outbox").map((line) => line.file),
    ["first.png"],
  );
});

for (const step of ["before the program has it", "before the program's answer has come"]) {
  test(`a text stays in the box if the program ends ${step}`, UI_ONLY, async (context) => {
    const { me, amina, page, open, write } = await start(context);
    const isStored = step.includes("answer");
    await open("Amina");
    await page.route(/conversations\/\w+$/, async (route) => {
      if (isStored) await route.fetch();
      await world.stop(me.home, "SIGKILL");
      await route.abort();
    });
    await write("Fuel on Friday");
    await page.getByRole("alert").getByText("Perhaps not sent").waitFor();
    await page.waitForFunction(() => document.querySelector("textarea")?.value === "Fuel on Friday");
    me.run("sync");
    assert.equal(amina.run("fetch").length, Number(isStored));
  });
}
