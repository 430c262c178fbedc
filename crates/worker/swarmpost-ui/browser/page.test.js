// One worker's day with the chat page, in a real browser and on a real network. Each step builds on the last.
// With SCREENSHOTS set to a folder, it also saves pictures there.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { postAll, refuseNext } from "./posting.js";
import "./witness.js";
import { IN_APP, UI_ONLY, World, apiOf, hands, launchBrowser, launchWithProfile, noteErrors, run } from "./world.js";

const browser = await launchBrowser();
const world = new World();
const lasting = IN_APP ? await launchWithProfile(join(world.folder, "profile")) : undefined;
after(() => Promise.all([browser.close(), lasting?.close()]).finally(() => world.end()));
world.up();
const [me, amina, jonas, stranger] = ["me", "amina", "jonas", "stranger"].map((name) => world.worker(name));
const url = await world.serve(me.home);

// The other pages are private windows, whose files are too slow for the app's largest messages.
const page = await (lasting ?? browser).newPage();
await page.setViewportSize({ width: 1100, height: 760 });
/** @type {string[]} */
const troubles = [];
noteErrors(page, troubles);
page.on(
  "request",
  (request) => new URL(request.url()).origin === new URL(url).origin || troubles.push(`loaded ${request.url()}`),
);
await page.goto(url);

const { button, answer, message, open, write, screenshot } = hands(page);
/** @param {string} text */
const footer = (text) => page.locator("footer").getByText(text);
/** @param {ReturnType<World["worker"]>} worker */
const fetched = (worker) => worker.run("fetch").map((line) => line.text);

async function drawPhoto() {
  const canvas = await browser.newPage({ viewport: { width: 360, height: 170 } });
  await canvas.setContent(`<body style="margin:0;background:linear-gradient(#8cc4e6,#f6e3b9)"><svg width=360 height=170>
    <circle cx=290 cy=45 r=20 fill=#fff6d0 /><path d="M0 115Q70 60 150 108T360 92V170H0" fill=#c2a06b />
    <path d="M0 140Q180 112 360 136V170H0" fill=#a98450 /><path d="M120 142V78M120 92H148V104M120 78L82 62"
    fill=none stroke=#35504a stroke-width=8 stroke-linecap=round /><path d="M148 110V142" stroke=#4aa3df stroke-width=5 />
    <filter id=grain><feTurbulence baseFrequency=0.9 /></filter><rect width=360 height=170 filter=url(#grain) opacity=0.4 /></svg>`);
  const path = join(world.folder, "pump.png");
  writeFileSync(path, await canvas.screenshot());
  assert.ok(readFileSync(path).length > 65_536, "its grain makes it large enough to travel in parts");
  await canvas.close();
  return path;
}
const photo = await drawPhoto();

test("a contact is added, a typo is caught, and a message is saved", async () => {
  await button("+ Contact").click();
  await page.keyboard.type("Amina");
  await page.keyboard.press("Tab");
  await page.keyboard.type(amina.address.slice(0, -1));
  await button("Add").click();
  await page.getByRole("alert").getByText("copy it again").waitFor();
  await screenshot("typo");
  await page.locator("#contact-address").fill(amina.address.toUpperCase());
  await button("Add").click();
  await page.getByRole("heading", { name: "Amina" }).waitFor();

  await write("Back in range.\nDid the parts arrive?");
  await message("Back in range").getByText("Saved").waitFor();
  assert.deepEqual(fetched(amina), ["Back in range.\nDid the parts arrive?"]);
  amina.run("send", me.address, "They came on Monday's truck.", "--wait");
  await message("Monday's truck").waitFor();
});

test("a stranger is a request, whose markup stays text, and can be blocked", async () => {
  const markup = '<img src=x onerror="document.title=1"><b>bold</b>';
  const disguised = join(world.folder, "<i>.png");
  writeFileSync(disguised, '<svg xmlns="http://www.w3.org/2000/svg"><script>document.title=1</script></svg>');
  stranger.run("send", me.address, markup, "--file", disguised, "--wait");
  await open("request");
  assert.equal(await message("bold").locator(".text").textContent(), markup);
  assert.equal(await page.locator("#messages :is(b, i), nav :is(b, img)").count(), 0);
  const row = Number((await message("bold").getAttribute("id"))?.slice(1));
  const type = await page.evaluate(
    async (row) => (await (await import(new URL("api.js", location.href).href)).fileOf(row)).type,
    row,
  );
  assert.equal(type, "application/octet-stream");
  if (!IN_APP) {
    const { headers } = await fetch(`${await apiOf(page)}files/${row}`);
    assert.deepEqual(
      [headers.get("content-type"), headers.get("content-disposition")],
      ["application/octet-stream", "attachment"],
    );
  }
  await screenshot("request");
  await button("Block").click();
  await answer("Block");
  await page.getByText("You blocked this sender.").waitFor();
  stranger.run("send", me.address, "again", "--wait");
  assert.ok(!fetched(me).includes("again"));
});

test("a group is made, and shows photos and right-to-left text", async () => {
  me.run("contact", "add", "Jonas", jonas.address);
  await button("+ Group").click();
  await page.keyboard.type("Well team\n");
  await page.getByRole("heading", { name: "Well team" }).waitFor();
  await button("Details").click();
  for (const name of ["Amina", "Jonas"]) {
    await page.getByLabel("Add a member").fill(name);
    await button("Add member").click();
    await page.locator("#details-body li", { hasText: name }).waitFor();
  }
  await screenshot("members");
  await page.keyboard.press("Escape");
  await write("How is the pump at the north well?");
  await message("north well").getByText("Saved").waitFor();
  me.run("sync");

  assert.deepEqual([fetched(amina), fetched(jonas)].flat(), Array(2).fill("How is the pump at the north well?"));
  [amina, jonas].forEach((member) => member.run("group", "join", "Well team"));
  jonas.run("send", "Well team", "Running again since this morning.", "--file", photo, "--wait");
  await page.waitForFunction(() => [...document.images].some((image) => image.naturalWidth === 360));
  amina.run("send", "Well team", "ممتاز! سأحضر الفلاتر يوم الخميس.", "--wait");
  assert.equal(
    await message("ممتاز")
      .locator(".text")
      .evaluate((text) => getComputedStyle(text).direction),
    "rtl",
  );
});

test("an urgent message stands out in the list until it is read, and in its conversation", async () => {
  amina.run("send", me.address, "The bridge is down.", "--urgent", "--wait");
  amina.run("send", me.address, "Call me.", "--wait");
  const tag = page.locator("#conversations li", { hasText: "Call me." }).getByText("urgent", { exact: true });
  await tag.waitFor();
  await open("Amina");
  await message("The bridge is down.").getByText("Urgent").waitFor();
  await tag.waitFor({ state: "detached" });
  await page.getByLabel("Urgent").check();
  await write("Stay there.");
  await write("More later.");
  await message("More later.").getByText("Saved").waitFor();
  await screenshot("urgent");
  const marks = amina.run("fetch").filter((line) => !line.group);
  assert.deepEqual(
    marks.map((line) => line.urgent),
    [true, false],
  );
  await open("Well team");
});

test("a stray click or Enter removes and blocks nobody", async () => {
  const members = () => me.run("group", "members", "Well team").length;
  await button("Details").click();
  await page.keyboard.press("Enter");
  await button("Details").click();
  await page.locator("#details-body li", { hasText: "Jonas" }).getByRole("button", { name: "Remove" }).click();
  await page.getByRole("alertdialog").getByText("Jonas").waitFor();
  await screenshot("question");
  await page.keyboard.press("Enter");
  await page.getByRole("alertdialog").waitFor({ state: "hidden" });
  await page.keyboard.press("Escape");
  assert.equal(members(), 3);

  await open("Jonas");
  await button("Details").click();
  await page.keyboard.press("Enter");
  await button("Details").click();
  await button("Block").click();
  await answer("Cancel");
  await page.keyboard.press("Escape");
  assert.ok(me.run("contact", "list").every((contact) => contact.name !== "Jonas" || !contact.blocked));
});

test("an announcement group is renamed and gets a second admin, and its readers see that", async () => {
  await button("+ Group").click();
  await page.locator("#group-name").fill("Orders");
  await page.getByLabel("Announcements").check();
  await button("Create").click();
  await page.getByRole("heading", { name: "Orders" }).waitFor();
  await button("Details").click();
  await page.getByLabel("Add a member").fill("Amina");
  await button("Add member").click();
  const member = page.locator("#details-body li", { hasText: "Amina" });
  await member.waitFor();
  await page.locator("#subtitle", { hasText: /^2 members · announcements$/ }).waitFor();

  const reader = await browser.newPage();
  await reader.goto(await world.serve(amina.home));
  await reader.locator("#conversations .name", { hasText: "Orders" }).click();
  await reader.getByText("Only admins can post in this group").waitFor();
  await member.getByRole("button", { name: "Make admin" }).click();
  await answer("Make admin");
  await reader.getByRole("textbox", { name: "Message" }).waitFor();
  await page.getByLabel("New name").fill("Standing orders");
  await button("Rename group").click();
  await reader.locator(".event", { hasText: "renamed the group" }).waitFor();
  await reader.getByRole("heading", { name: "Standing orders" }).waitFor();
  await button("Leave group").waitFor();
  await screenshot("admins");
  if (IN_APP) await world.stop(amina.home, "SIGINT");
  await reader.close();
  await page.keyboard.press("Escape");
});

test("adding a known address asks before it renames that contact", async () => {
  const name = () => me.run("contact", "list").find((contact) => contact.address === jonas.address).name;
  await button("+ Contact").click();
  await page.locator("#contact-name").fill("Driver");
  await page.locator("#contact-address").fill(jonas.address);
  await button("Add").click();
  await answer("Cancel");
  assert.equal(name(), "Jonas");
  await button("Add").click();
  await answer("Rename");
  await page.getByRole("heading", { name: "Driver" }).waitFor();
  me.run("contact", "add", "Jonas", jonas.address);
});

test("Escape and a failed send keep an attached file with its caption", async () => {
  await open("Amina");
  await page.locator("#file").setInputFiles(photo);
  await page.getByLabel("Original").check();
  await page.locator("#text").focus();
  await page.keyboard.type("The new pump");
  await page.keyboard.press("Escape");
  await open("Jonas");
  assert.ok(await page.locator("#chosen").isHidden());
  await open("Amina");
  await page.locator("#chosen", { hasText: "pump.png" }).waitFor();

  await refuseNext(page, "No room");
  await button("Send").click();
  await page.getByRole("alert").getByText("No room").waitFor();
  await button("Send").click();
  await message("The new pump").getByText("Saved").waitFor();
  const received = amina.run("fetch").find((line) => line.text === "The new pump");
  assert.deepEqual(readFileSync(received.path), readFileSync(photo));
});

test("a file goes out whole, and in low-data mode comes in only on request", async () => {
  await open("Jonas");
  await page.locator("#file").setInputFiles(photo);
  await page.getByLabel("Original").check();
  await write("For your report");
  await message("For your report").getByText("Saved").waitFor();
  const report = jonas.run("fetch").find(({ text }) => text === "For your report");
  assert.deepEqual(readFileSync(report.path), readFileSync(photo));

  await button("Me").click();
  await page.getByLabel("Low-data mode").click();
  await footer("Low-data mode").waitFor();
  await screenshot("me");
  await page.keyboard.press("Escape");
  const survey = join(world.folder, "survey.csv");
  writeFileSync(survey, "depth,flow\n".repeat(30_000));
  jonas.run("send", me.address, "And the readings.", "--file", survey, "--no-compress", "--wait");
  await message("readings").getByText("Expires").waitFor();
  await footer("1 file not fetched").waitFor();
  await screenshot("low-data");
  await button("Fetch").click();
  const [download] = await Promise.all([page.waitForEvent("download"), message("readings").locator(".save").click()]);
  assert.equal(download.suggestedFilename(), "survey.csv");
  assert.deepEqual(readFileSync(await download.path()), readFileSync(survey));
});

test("in low-data mode a picture shows as its preview", async () => {
  jonas.run("send", me.address, "The same again.", "--file", photo, "--wait");
  const preview = message("The same again").getByAltText("Preview of pump.png");
  const width = await preview.evaluate(async (/** @type {HTMLImageElement} */ image) => {
    await image.decode();
    return image.naturalWidth;
  });
  assert.ok(width >= 96);
  await screenshot("preview");
  await button("Fetch").click();
  await message("The same again").getByAltText("pump.png", { exact: true }).waitFor();
});

test("a picture goes as a photo by default, and its original keeps a location only when told to", async () => {
  const located = join(world.folder, "well.png");
  writeFileSync(located, Buffer.concat([readFileSync(photo), Buffer.from('exif:GPSLatitude="4,51N"')]));
  await page.locator("#file").setInputFiles(located);
  await write("Scaled");
  await message("Scaled").getByText("Saved").waitFor();
  const { path } = jonas.run("fetch").at(-1);
  assert.ok(path.endsWith("well.jpg") && !readFileSync(path).includes("GPS"));

  await page.locator("#file").setInputFiles(located);
  await page.getByLabel("Original").check();
  await screenshot("original");
  await write("As it is");
  await page.locator(".unqueued").getByText("says where it was taken").waitFor();
  assert.deepEqual(fetched(jonas), []);
  await button("Send with location").click();
  await message("As it is").getByText("Saved").waitFor();
  assert.deepEqual(readFileSync(jonas.run("fetch").at(-1).path), readFileSync(located));
});

test("offline, the page still opens, and a message waits and then goes by itself", async () => {
  world.down();
  await page.reload();
  await footer("Offline").waitFor({ timeout: 90_000 });
  await open("Well team");
  await write("Good. I leave for the south wells tomorrow, back in three days.");
  await message("south wells").getByText("Queued").waitFor();
  await screenshot("chat");
  world.up();
  await message("south wells").getByText("Saved").waitFor({ timeout: 120_000 });
});

test("it works from the keyboard, and on a phone", async () => {
  await page.keyboard.press("Escape");
  await page.locator("#search:focus").waitFor();
  await page.keyboard.type("ami");
  await page.keyboard.press("ArrowDown");
  await page.keyboard.press("Enter");
  await page.locator("#text:focus").waitFor();
  await page.keyboard.type("By keyboard\n");
  await message("By keyboard").getByText("Saved").waitFor();
  await page.locator("#search").fill("");

  await page.setViewportSize({ width: 360, height: 700 });
  await page.emulateMedia({ colorScheme: "dark" });
  assert.ok(await page.locator("nav").isHidden());
  await page.getByRole("link", { name: "Back to conversations" }).click();
  await page.locator("nav").waitFor();
  await screenshot("phone-list");
  await open("Well team");
  await message("ممتاز").waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  await screenshot("phone-thread");
  await page.setViewportSize({ width: 1100, height: 760 });
  await page.emulateMedia({ colorScheme: "light" });
});

test("earlier messages come a page at a time, and back again", async () => {
  await open("Amina");
  await postAll(
    page,
    Array.from({ length: 260 }, (_, place) => `Reading ${place + 1}.`),
  );
  await message("Reading 260.").getByText("Saved").waitFor();
  for (const number of [161, 111, 61, 11]) {
    await button("Show earlier messages").click();
    await message(`Reading ${number}.`).waitFor();
  }
  assert.equal(await page.locator(".message").count(), 200);
  await button("Jump to the latest").click();
  await message("Reading 260.").waitFor();
});

/** @param {string} name @param {{ newPage(): Promise<typeof page> }} windows */
async function catchUp(name, windows) {
  const returning = world.worker(name);
  const large = join(world.folder, "large.bin");
  writeFileSync(large, randomBytes(25_000_000));
  for (let count = 0; count < 4; count++) amina.run("send", returning.address, "--file", large, "--wait");
  const other = await windows.newPage();
  try {
    await other.goto(await world.serve(returning.home));
    await other.getByText(/Catching up: .* of files to go/).waitFor();
    await other.locator("#catch-up").waitFor({ state: "hidden", timeout: 120_000 });
    await other.locator("#used", { hasText: /10\d\.\d MB received/ }).waitFor();
  } finally {
    await other.close();
  }
}

test("a catch-up shows its progress", () => catchUp("returning", lasting ?? browser));

test("so does a catch-up in a private window", { skip: !IN_APP, todo: "N521: too slow on a busy machine" }, () =>
  catchUp("private", browser),
);

test("a refusal shows its reason, and the message can be cancelled", async () => {
  run("network", "--dir", world.network, "set", "--mailbox-bytes", "30000000");
  const [full, large] = [world.worker("full"), join(world.folder, "large.bin")];
  amina.run("send", full.address, "--file", large, "--wait");
  me.run("contact", "add", "Depot", full.address);
  await open("Depot");
  await page.locator("#file").setInputFiles(large);
  await write("The whole survey");
  await message("The whole survey").getByText("Refused: the recipient's mailbox is full").waitFor();
  await screenshot("refused");
  await button("Cancel").click();
  await message("The whole survey").getByText("Cancelled").waitFor();
});

test("a message is deleted for good", async () => {
  await open("Jonas");
  await message("readings").getByRole("button", { name: "Delete" }).click();
  await screenshot("delete");
  await answer("Delete");
  await message("readings").waitFor({ state: "detached" });
  assert.ok(!me.run("history", "Jonas").some((line) => line.text.includes("readings")));
});

test("a message that may have been delivered is not called cancelled", UI_ONLY, async () => {
  const doubted = {
    ...me.run("history", "Jonas").at(-1),
    text: "In doubt",
    state: "cancelled",
    reason: "it may have been delivered",
  };
  await open("Amina");
  await page.route(/api\/call$/, (route) =>
    route.request().postDataJSON().name === "Thread" ? route.fulfill({ json: [doubted] }) : route.continue(),
  );
  await open("Jonas");
  await message("In doubt").getByText("Stopped, but it may have been delivered").waitFor();
  await page.unrouteAll();
});

test("mail that expired unread is counted", async () => {
  const absent = Array.from({ length: 12 }, (_, number) => world.worker(`absent${number}`));
  run("network", "--dir", world.network, "set", "--retention", "2s", "--yes");
  absent.forEach((worker) => amina.run("send", worker.address, "too late", "--wait"));
  // A fetch before the expiry would take the message, so each look is through a new recipient.
  for (const worker of absent) {
    await setTimeout(10_000);
    if (fetched(worker).length > 0) continue;
    const other = await browser.newPage();
    await other.goto(await world.serve(worker.home));
    await other.getByText("1 message expired").waitFor();
    await other.getByRole("button", { name: "Dismiss" }).click();
    return other.getByText("1 message expired").waitFor({ state: "hidden" });
  }
  assert.fail("nothing expired");
});

test("another site in the same browser gets nothing, even with the link", UI_ONLY, async () => {
  const site = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
  await once(site, "listening");
  const other = await browser.newPage();
  await other.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (site.address()).port}/`);
  const key = me.run("contact", "list").find((contact) => contact.name === "Jonas").key;
  const outcomes = await other.evaluate(
    async ([link, key, row]) => {
      const body = new FormData();
      body.set("text", "forged");
      const image = Object.assign(new Image(), { src: `${link}files/${row}` });
      const post = fetch(`${link}conversations/${key}`, { method: "POST", body, mode: "no-cors" });
      return (await Promise.allSettled([fetch(`${link}state`), image.decode(), post])).map(({ status }) => status);
    },
    [await apiOf(page), key, me.run("history", "Jonas").find((line) => line.text === "For your report").row],
  );
  site.close();
  assert.deepEqual(outcomes.slice(0, 2), ["rejected", "rejected"]);
  assert.ok(!me.run("history", "Jonas").some((line) => line.text === "forged"));
  assert.equal((await fetch(new URL("/api/state", url))).status, 403);
});

test("the page threw no error, and loaded nothing from elsewhere", () => assert.deepEqual(troubles, []));
