// What the page does when things go wrong or come at a bad moment.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { refuseNext, stored } from "./posting.js";
import { file, largePhoto, newWorker, start, world } from "./setting.js";
import { UI_ONLY, askCore, keyBytes, measure } from "./world.js";

test("no name hides a tag", async (context) => {
  const { me, amina, page, screenshot } = await start(context);
  const stranger = newWorker();
  stranger.run("group", "create", `Amina${" .".repeat(21)}`, me.address, "--wait");
  amina.run("group", "create", "W".repeat(48), me.address, "--wait");
  amina.run("send", "W".repeat(48), "Flood", "--urgent", "--wait");
  for (const name of ["request", "urgent"]) await page.locator("nav .tag", { hasText: name }).waitFor();
  for (const width of [1100, 360]) {
    await page.setViewportSize({ width, height: 700 });
    for (const name of ["group", "request", "urgent"]) {
      const tag = page.locator("nav .tag", { hasText: name }).first();
      const isWhole = await measure(tag, (tag) => {
        const { right, top, height } = tag.getBoundingClientRect();
        return document.elementFromPoint(right - 4, top + height / 2) === tag;
      });
      assert.ok(isWhole, name);
    }
    await screenshot(`tags-${width}`);
  }
});

test("a request offers whoever invited the worker as a contact, and nothing from before", async (context) => {
  const { me, amina, page, button, open, screenshot } = await start(context);
  const [founder, inviter] = [newWorker(), newWorker()];
  inviter.run("contact", "add", "Founder", founder.address);
  founder.run("group", "create", "Convoy", inviter.address, "--wait");
  founder.run("group", "admin", "add", "Convoy", inviter.address, "--wait");
  inviter.run("sync");
  inviter.run("group", "add", "Convoy", me.address, "--wait");

  await button("+ Contact").click();
  await page.locator("#contact-name").fill("Somebody else");
  await page.locator("#contact-address").fill(amina.address);
  await button("Cancel").click();
  await open("Convoy");
  await page.locator("#subtitle", { hasText: "3 members" }).waitFor();
  await screenshot("invited");
  await button("Add to contacts").click();
  const fields = () => Promise.all(["name", "address"].map((id) => page.locator(`#contact-${id}`).inputValue()));
  assert.deepEqual(await fields(), ["", inviter.address]);
  await button("Cancel").click();
  await button("+ Contact").click();
  assert.deepEqual(await fields(), ["", ""]);
});

test("an urgent mark stays until its message has been on screen", async (context) => {
  const { me, amina, page, button, open, screenshot } = await start(context);
  // One is on an earlier page, and one on this page but scrolled out of sight.
  for (const [text, more] of /** @type {const} */ ([
    ["The bridge is down.", 25],
    ["The ford is closed.", 30],
  ])) {
    amina.run("send", "Me", text, "--urgent", "--wait");
    for (let number = 0; number < more; number++) amina.run("send", "Me", `${text.length}/${number}`, "--timeout", "0");
    amina.run("sync");
  }
  await page.locator("nav .unread", { hasText: "57" }).waitFor();
  await open("Amina");
  // Exact, since "19/2" runs on into a time such as "9:41".
  await page.locator(".message").getByText("19/29", { exact: true }).waitFor();
  await setTimeout(1500);
  const isUrgent = () => me.run("history")[0].urgent;
  assert.ok(isUrgent());
  await page.getByText("2 urgent messages that you have not seen").waitFor();
  await screenshot("unseen");
  await button("Show").click();
  const urgentLeft = async () =>
    (await askCore(page, "GetUnread", { conversation: keyBytes(page.url().split("#")[1]), limit: 9 })).urgent;
  for (let looks = 0; looks < 300 && (await urgentLeft()).length === 2; looks++) await setTimeout(100);
  assert.equal((await urgentLeft()).length, 1);
  await page.getByText("1 urgent message that you have not seen").waitFor();
  await screenshot("seen");
  await button("Show").click();
  await page.locator("nav .tag", { hasText: "urgent" }).waitFor({ state: "detached" });
  assert.ok(!isUrgent());
});

test("a photo shows while it is prepared, and a reload loses neither it nor the text behind it", async (context) => {
  const { amina, page, message, open, write, screenshot } = await start(context);
  await open("Amina");
  await page.locator("#file").setInputFiles(await largePhoto());
  await stored(page, async () => {
    await write("The north field");
    await page.locator(".unqueued", { hasText: "field.jpg" }).first().waitFor();
  });
  await stored(page, () => write("See the photo"));
  await screenshot("preparing");
  await page.reload();
  await message("The north field").getByText("Saved").waitFor();
  await message("See the photo").getByText("Saved").waitFor();
  amina.run("sync");
  const texts = amina.run("history", "Me").map((line) => line.text);
  assert.deepEqual(texts, ["The north field", "See the photo"]);
});

test("a photo that cannot be prepared is kept through a reload, and goes as it is", async (context) => {
  const { amina, page, button, message, open, write, screenshot } = await start(context);
  const broken = file("broken.png", randomBytes(5000));
  await open("Amina");
  await page.locator("#file").setInputFiles(broken);
  await write("The chart");
  await page.locator(".unqueued").getByText("Not sent").waitFor();
  await page.reload();
  await page.locator("nav .tag", { hasText: "not sent" }).waitFor();
  await screenshot("unqueued");
  await button("Edit").click();
  await page.locator("#chosen", { hasText: "broken.png" }).waitFor();
  await button("Send").click();
  await message("The chart").getByText("Saved").waitFor();
  assert.deepEqual(readFileSync(amina.run("fetch")[0].path), readFileSync(broken));
  await page.locator(".unqueued").waitFor({ state: "detached" });
});

test("a failed send displaces no later attachment, and its error goes with the next success", async (context) => {
  const { amina, page, button, message, open, write } = await start(context);
  await open("Amina");
  /** @type {(why: string) => void} */
  let refuse = () => {};
  await refuseNext(page, new Promise((resolve) => (refuse = resolve)));
  await page.locator("#file").setInputFiles(file("first.txt", "1"));
  await write("First");
  await page.locator("#file").setInputFiles(file("second.txt", "2"));
  refuse("No room");
  await page.getByRole("alert").getByText("No room").waitFor();
  assert.match(await page.locator("#chosen").innerText(), /second\.txt/);
  await write("Second");
  await message("Second").getByText("Saved").waitFor();
  await button("Edit").click();
  await button("Send").click();
  await message("First").getByText("Saved").waitFor();
  const got = amina.run("fetch").map((line) => `${line.text} ${line.file.name}`);
  assert.deepEqual(got, ["Second second.txt", "First first.txt"]);
});

test("an error does not outlast the next success", async (context) => {
  const { page, message, open, write } = await start(context);
  await open("Amina");
  await refuseNext(page, "Not sent.");
  await write("Once more");
  await page.getByRole("alert").getByText("Not sent.").waitFor();
  await page.keyboard.press("Enter");
  await message("Once more").getByText("Saved").waitFor();
  assert.ok(await page.locator("#problem").isHidden());
});

test("a draft stays within reach after its writer is removed", async (context) => {
  const { me, amina, page, button, open, screenshot } = await start(context);
  amina.run("group", "create", "Wells", me.address, "--wait");
  await open("Wells");
  await page.locator("#text").fill("A long report");
  await open("Amina");
  amina.run("group", "remove", "Wells", me.address, "--wait");
  await open("Wells");
  await page.getByText("You were removed from this group.").waitFor();
  await screenshot("removed");
  assert.ok((await page.locator("#text").isVisible()) && (await button("Send").isDisabled()));
  assert.equal(await page.locator("#text").inputValue(), "A long report");
});

test("deleting a message also deletes the copy of its file in the home", UI_ONLY, async (context) => {
  const { me, amina, answer, message, open } = await start(context);
  amina.run("send", "Me", "The list", "--file", file("names.txt", "Jonas"), "--wait");
  const { path } = me.run("fetch")[0];
  await open("Amina");
  await message("The list").getByRole("button", { name: "Delete" }).click();
  await answer("Delete");
  await message("The list").waitFor({ state: "detached" });
  assert.ok(!existsSync(path));
});

test("the question on leaving says what happens", async (context) => {
  const { me, amina, page, button, answer, open } = await start(context);
  me.run("group", "create", "Depot", amina.address, "--wait");
  await open("Depot");
  await button("Details").click();
  // Changes that are not yet in force decide it too.
  world.down();
  try {
    me.run("group", "admin", "add", "Depot", "Amina", "--timeout", "0");
    await button("Leave group").waitFor();
    me.run("group", "admin", "remove", "Depot", "Amina", "--timeout", "0");
  } finally {
    world.up();
  }
  await button("Close group").click();
  await page.getByRole("alertdialog").getByText("for everyone").waitFor();
  await answer("Close group");
  await page.locator("#closed").waitFor();
  await page.locator("#show-owed").waitFor({ state: "hidden" });
  amina.run("sync");
  assert.equal(amina.run("group", "list")[0].group.state, "closed");
});

test("changes that wait are listed, a rename shows once it is in force, and a stale change is asked about", async (context) => {
  const { me, amina, page, button, open, screenshot } = await start(context);
  const jonas = newWorker();
  me.run("contact", "add", "Jonas", jonas.address);
  me.run("group", "create", "Clinic", amina.address, "--wait");
  me.run("group", "admin", "add", "Clinic", amina.address, "--wait");
  amina.run("sync");
  await open("Clinic");
  await page.locator("#show-owed").waitFor({ state: "hidden" });

  world.down();
  await button("Details").click();
  await page.getByLabel("New name").fill("Hospital");
  await button("Rename group").click();
  await page.getByLabel("Add a member").fill("Jonas");
  await button("Add member").click();
  await page.locator("#group-owed li", { hasText: "Jonas" }).waitFor();
  await page.locator("#group-owed li", { hasText: "Hospital" }).waitFor();
  assert.equal(await page.locator("#title").textContent(), "Clinic");
  await screenshot("group-owed");
  await page.keyboard.press("Escape");
  await page.locator("#show-owed").click();
  await page.locator("#owed-list li", { hasText: /Clinic.*Jonas/ }).waitFor();
  await screenshot("owed");
  await page.keyboard.press("Escape");

  const resume = world.pause(me.home);
  try {
    world.up();
    amina.run("group", "add", "Clinic", jonas.address, "--wait");
    amina.run("group", "remove", "Clinic", jonas.address, "--wait");
  } finally {
    resume();
  }
  await page.locator("#held", { hasText: "Jonas" }).waitFor({ timeout: 120_000 });
  await page.getByRole("heading", { name: "Hospital" }).waitFor();
  await screenshot("held");
  assert.equal(me.run("group", "members", "Hospital").length, 2);
  await button("Do it anyway").click();
  await page.locator("#subtitle", { hasText: /^3 members$/ }).waitFor();
  await page.locator("#held").waitFor({ state: "hidden" });
});

test("a message that is discarded or cancelled can be had back", async (context) => {
  const { page, button, message, open, write } = await start(context);
  const box = page.getByRole("textbox", { name: "Message" });
  await open("Amina");
  await page.locator("#file").setInputFiles(file("locked.7z", Buffer.from("7z\xbc\xaf\x27\x1c\0\x04", "latin1")));
  await write("The survey");
  await button("Discard").click();
  await button("Undo").click();
  await page.locator("#chosen", { hasText: "locked.7z" }).waitFor();
  assert.equal(await box.inputValue(), "The survey");

  world.down();
  try {
    await page.locator("#file").setInputFiles(file("wells.csv", "well,depth\n".repeat(2000)));
    await button("Send").click();
    await message("The survey").getByRole("button", { name: "Cancel" }).click();
    await button("Write it again").click();
    await page.locator("#chosen", { hasText: /wells.csv\s+22 kB/ }).waitFor();
    assert.equal(await box.inputValue(), "The survey");
  } finally {
    world.up();
  }
});

test("a draft that could not be stored is stored later, with no more typing", UI_ONLY, async (context) => {
  const { page, open } = await start(context);
  await open("Amina");
  let refusals = 2;
  await page.route("**/api/call", (route) =>
    route.request().postDataJSON().name === "SetPageNote" && refusals-- > 0
      ? route.fulfill({ status: 500, body: "the local store failed: disk I/O error" })
      : route.continue(),
  );
  await page.getByRole("textbox", { name: "Message" }).fill("Half a thought");
  const isStored = async () => Object.values(await askCore(page, "GetPageNotes", {})).includes("Half a thought");
  for (let looks = 0; looks < 100 && !(await isStored()); looks++) await setTimeout(100);
  assert.ok(await isStored());
});
