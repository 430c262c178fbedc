// Nothing that the web app has taken is lost, whatever becomes of its browser, its host or its room.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Phone } from "./phone.js";
import { file, largePhoto, newWorker, photo as drawPhoto, world } from "./setting.js";
import { sendAll } from "./world.js";

const PATIENCE = { timeout: 120_000 };
const CODECS = "app/wasm/codecs_bg.wasm";

/** @param {{text: string}[]} lines */
const texts = (lines) => lines.map(({ text }) => text);

/**
 * A phone that has joined, with its conversation with Amina open.
 * @param {import("node:test").TestContext} context
 * @param {(phone: Phone) => void} [setUp]
 */
async function start(context, setUp) {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  setUp?.(phone);
  const tab = await phone.join();
  await tab.addContact("Amina", amina.address);
  amina.run("contact", "add", "Me", tab.address);
  return { phone, amina, ...tab };
}

/**
 * Looks for an update, and gives the state in which that ends.
 * @param {import("playwright-core").Page} page
 */
function update(page) {
  return page.evaluate(async () => {
    const { installing: next } = await (await navigator.serviceWorker.ready).update().then((found) => Object(found));
    while (next.state === "installing") await new Promise((resolve) => (next.onstatechange = resolve));
    return next.state;
  });
}

test("with no network and no host it starts, warns, and keeps a text, a photo and a draft through a kill", async (context) => {
  const { phone, amina, page } = await start(context);
  // It fetches them unasked, once the link is quiet.
  while (!(await page.evaluate((path) => caches.match(path, { ignoreSearch: true }).then(Boolean), CODECS))) {
    await setTimeout(500);
  }
  await phone.kill();
  phone.host.stop();
  world.down();
  try {
    const { page, message, open, write, screenshot } = await phone.open();
    await open("Amina");
    await page.locator("#file").setInputFiles(await drawPhoto());
    await write("The pump");
    await write("It runs");
    await message("It runs").getByText("Queued").waitFor();
    await page.getByText("2 unsent messages could be lost").waitFor();
    await page.locator("#text").fill("And the filter");
    await screenshot("app-offline");
    await page.waitForFunction(async () => {
      const { call } = await import(new URL("api.js", location.href).href);
      // The last text may still be stored as the draft.
      while (!Object.values(await call("GetPageNotes")).includes("And the filter"));
      return true;
    });
    await phone.kill();
  } finally {
    world.up();
  }
  const again = await phone.open();
  await again.open("Amina");
  await again.message("It runs").getByText("Saved").waitFor(PATIENCE);
  assert.equal(await again.page.locator("#text").inputValue(), "And the filter");
  amina.run("sync");
  assert.deepEqual(texts(amina.run("history", "Me")), ["The pump", "It runs"]);
  assert.deepEqual(phone.errors, []);
});

test("a browser that is killed in the midst of sending and fetching loses and repeats nothing", async (context) => {
  const { phone, amina } = await start(context);
  await phone.kill();
  const survey = file("survey.bin", randomBytes(6_000_000));
  /** @type {string[][]} */
  const [taken, come] = [[], []];
  for (let round = 0; round < 6; round++) {
    come.push(`Survey ${round}.`);
    amina.run("send", "Me", `Survey ${round}.`, "--file", survey, "--wait");
    const { page } = await phone.open();
    await page.exposeFunction("note", (/** @type {string} */ text) => taken.push(text));
    await page.locator("nav li").waitFor();
    const before = taken.length;
    await page.evaluate(async (round) => {
      const { post } = await import(new URL("api.js", location.href).href);
      const key = document.querySelector("nav a")?.getAttribute("href")?.slice(1);
      const write = async () => {
        for (let number = 0; ; number++) {
          await post(key, `${round}/${number}`, undefined, { urgent: false });
          Object(window).note(`${round}/${number}`);
        }
      };
      write();
    }, round);
    while (taken.length < before + 3 + 7 * round) await setTimeout(5);
    await phone.kill();
  }
  const { page, message, open, write } = await phone.open();
  await open("Amina");
  await write("The last");
  await message("The last").getByText("Saved").waitFor(PATIENCE);
  await page.locator("#catch-up").waitFor({ state: "hidden", ...PATIENCE });
  const thread = await page.evaluate(async () => {
    const { call, history } = await import(new URL("api.js", location.href).href);
    await call("CheckStore");
    return history(location.hash.slice(1), undefined, 9999, 0);
  });
  const files = thread.filter((/** @type {any} */ line) => line.file?.state === "here");
  assert.deepEqual(texts(files), come);
  const got = texts(amina.run("fetch"));
  assert.equal(new Set(got).size, got.length);
  // A kill may come between the storing of a text and the answer.
  assert.deepEqual(
    got.filter((text) => taken.includes(text)),
    taken,
  );
});

test("the tab that is used has the mail, and the other goes on when that closes", async (context) => {
  const { phone, amina, page, message, write } = await start(context);
  await page.locator("#file").setInputFiles(await largePhoto());
  await write("The north field");
  await page.locator(".unqueued").getByText("Preparing").waitFor();
  const second = await phone.open();
  await second.open("Amina");
  await page.getByText("In use in another tab").waitFor();
  const written = ["The north field"];
  for (let turn = 0; turn < 6; turn++) {
    written.push(`Turn ${turn}.`);
    await (turn % 2 ? second.write : write)(`Turn ${turn}.`);
  }
  await page.locator("#text").click();
  await page.locator("#link", { hasText: "Connected" }).waitFor({ state: "attached" });
  await second.page.locator("#text").click();
  await second.message("Turn 5.").getByText("Saved").waitFor(PATIENCE);
  await second.page.close({ runBeforeUnload: false });
  amina.run("send", "Me", "Both came", "--wait");
  await message("Both came").waitFor();
  for (const text of written)
    await message(text)
      .getByText(/Saved|Delivered/)
      .waitFor();
  amina.run("sync");
  assert.deepEqual(texts(amina.run("history", "Me")).sort(), [...written, "Both came"].sort());
});

test("a draft follows the worker from tab to tab", async (context) => {
  const { phone, page } = await start(context);
  const second = await phone.open();
  await second.open("Amina");
  await second.page.locator("#text").fill("The bridge is down");
  // It is stored within a second.
  await setTimeout(3000);
  await second.page.close({ runBeforeUnload: false });
  await page.locator("#text").click();
  await page.waitForFunction(() => Object(document.querySelector("#text")).value === "The bridge is down");
});

test("texts pass files while the host holds back the codecs", async (context) => {
  const { page, message, write } = await start(context, (phone) => {
    phone.host.answers = (request) => !!request.url?.includes(CODECS);
  });
  await page.locator("#file").setInputFiles(await drawPhoto());
  await write("The pump");
  // If each had a wait of its own, they would outlast the test's patience.
  for (let number = 0; number < 12; number++) {
    await page.locator(".unqueued").nth(number).waitFor({ state: "attached" });
    await page.locator("#file").setInputFiles(file("report.csv", `well,${number}`));
    await write(`Report ${number}.`);
  }
  await write("Help");
  await message("Help").getByText("Saved").waitFor(PATIENCE);
});

test("a photo goes by itself once slow codecs have come, unless it has been taken back to edit", async (context) => {
  let hasCodecs = false;
  const { amina, page, button, message, write } = await start(context, (phone) => {
    phone.host.change = (path, data) => (path === CODECS && !hasCodecs ? undefined : data);
  });
  await page.locator("#file").setInputFiles(await drawPhoto());
  await write("The pump");
  await page.locator(".unqueued").waitFor();
  await page.locator("#file").setInputFiles(file("wells.csv", "well,4"));
  await write("The table");
  await button("Edit").nth(1).waitFor();
  await write("It runs");
  await message("It runs").getByText("Saved").waitFor(PATIENCE);
  await button("Edit").nth(1).click();
  await page.locator("#chosen").waitFor();
  hasCodecs = true;
  await message("The pump").getByText("Saved").waitFor(PATIENCE);
  await write("The new table");
  await message("The new table").getByText("Saved").waitFor(PATIENCE);
  amina.run("sync");
  assert.deepEqual(texts(amina.run("history", "Me")), ["It runs", "The pump", "The new table"]);
});

test("a long draft stays stored while a file that was set aside is edited", async (context) => {
  const { page, button, write } = await start(context, (phone) => {
    phone.host.change = (path, data) => (path === CODECS ? undefined : data);
  });
  await page.locator("#file").setInputFiles(file("wells.csv", "well,4"));
  await write("The table");
  await button("Edit").click();
  await page.locator("#chosen").waitFor();
  const text = "Well 4 is dry. ".repeat(2000);
  await page.locator("#text").fill(text);
  const stored = async () =>
    Object.values(await (await import(new URL("api.js", location.href).href)).call("GetPageNotes"));
  for (let looks = 0; !(await page.evaluate(stored)).includes(text); await setTimeout(200)) assert.ok(++looks < 150);
});

test("a file that the codecs had no memory for can be tried again", async (context) => {
  let hasMemory = false;
  const trap = `$1 async unpack(bytes) {
    if (!(await fetch("/memory", { method: "POST" })).ok) throw new RangeError("out of memory");
    return unpack(bytes);
  },`;
  const { amina, message } = await start(context, (phone) => {
    phone.host.publish("app/codec-worker.js", (text) => text.replace(/(answer\(\{ link: \w+, prepare,) unpack,/, trap));
    phone.host.answers = (request, response) => request.url === "/memory" && hasMemory && !!response.end();
  });
  amina.run("send", "Me", "Hers", "--file", await drawPhoto(), "--wait");
  const again = message("Hers").getByRole("button", { name: "Try again" });
  await again.waitFor(PATIENCE);
  hasMemory = true;
  await again.click();
  await message("Hers").locator(".save").waitFor(PATIENCE);
});

test("mail goes on after the browser's network service has died", async (context) => {
  const { amina, page, message, write } = await start(context);
  await write("Before");
  await message("Before").getByText("Saved").waitFor();
  const tools = await page.context().browser()?.newBrowserCDPSession();
  const service = (await tools?.send("SystemInfo.getProcessInfo"))?.processInfo.find(({ type }) =>
    /network/i.test(type),
  );
  assert.ok(service);
  process.kill(service.id, "SIGKILL");
  amina.run("send", "Me", "Meanwhile", "--wait");
  await write("After");
  await message("After").getByText("Saved").waitFor();
  await message("Meanwhile").waitFor();
  assert.deepEqual(texts(amina.run("fetch")), ["Before", "After"]);
});

test("an update takes over only when it is whole and the app has closed, and keeps what is unsent", async (context) => {
  const { phone, amina, page, message, write } = await start(context);
  world.down();
  try {
    await write("Before the update");
    await message("Before the update").getByText("Queued").waitFor();
    phone.host.publish("index.html", (text) => text.replace("Find a conversation", "Seek"));
    const whole = phone.host.change;
    phone.host.change = (path, data) => (path === "index.html" ? "A portal's page" : whole(path, data));
    assert.equal(await update(page), "redundant");
    phone.host.change = whole;
    phone.host.requests = [];
    assert.equal(await update(page), "installed");
    assert.ok(!phone.host.requests.some((request) => request.includes("core_bg")), "what is unchanged is not fetched");
    await page.reload();
    await page.getByPlaceholder("Find a conversation").waitFor({ state: "attached" });
    phone.host.stop();
    await page.goto("about:blank");
  } finally {
    world.up();
  }
  const next = await phone.open();
  await next.page.getByPlaceholder("Seek").waitFor();
  await next.open("Amina");
  await next.message("Before the update").getByText("Saved").waitFor(PATIENCE);
  assert.deepEqual(texts(amina.run("fetch")), ["Before the update"]);
});

test("a full quota refuses a message that it cannot keep, and mail goes on when there is room", async (context) => {
  const { phone, amina, page, tools, message, write, screenshot } = await start(context);
  await write("Before");
  await message("Before").getByText("Saved").waitFor();
  const origin = new URL(phone.host.url).origin;
  const { usage } = await tools.send("Storage.getUsageAndQuota", { origin });
  await tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: Math.ceil(usage) + 1_000_000 });
  await page.reload();
  await message("Before").waitFor();
  const long = randomBytes(1_500_000).toString("hex");
  await page.locator("#file").setInputFiles(file("long.txt", long));
  await write("Too much");
  await page
    .getByRole("alert")
    .getByText(/room|full/)
    .waitFor();
  assert.equal(await page.locator("#text").inputValue(), "Too much");
  await screenshot("app-full");

  amina.run("send", "Me", "The survey", "--file", file("survey.bin", randomBytes(6_000_000)), "--wait");
  amina.run("send", "Me", "Past it", "--wait");
  await message("Past it").waitFor();
  await message("The survey").getByRole("button", { name: "Fetch" }).waitFor();

  const readings = Array.from({ length: 600 }, (_, number) => `${number}. ${randomBytes(3000).toString("hex")}`);
  sendAll(
    amina.home,
    readings.map((text) => ({ to: "Me", text })),
  );
  await page.locator("#link", { hasText: "Mail has stopped" }).waitFor(PATIENCE);
  await phone.kill();

  const again = await phone.open();
  await again.open("Amina");
  await again.message(readings[599].slice(0, 40)).waitFor(PATIENCE);
  await again.page.locator("#catch-up").waitFor({ state: "hidden" });
  const thread = await again.page.evaluate(async () => {
    const { history } = await import(new URL("api.js", location.href).href);
    return history(location.hash.slice(1), undefined, 9999, 0);
  });
  assert.deepEqual(texts(thread), ["Before", "The survey", "Past it", ...readings]);
});

test("a codec's panic costs no message, and a core's is outlived", async (context) => {
  // Each file that the slow codecs are given kills them.
  const trap = `let isLinked; const die = (work) => (bytes) => {
    if (isLinked) throw new WebAssembly.RuntimeError("unreachable");
    return work(bytes);
  };
  answer({ link() { isLinked = true; }, prepare: die(prepare), unpack: die(unpack),`;
  const { amina, page, message, write } = await start(context, (phone) =>
    phone.host.publish("app/codec-worker.js", (text) => text.replace(/answer\(\{ link: \w+, prepare, unpack,/, trap)),
  );
  const photo = await drawPhoto();
  await page.locator("#file").setInputFiles(photo);
  await page.getByLabel("Original").check();
  await write("Mine");
  await message("Mine").getByText("Saved").waitFor();
  assert.deepEqual(readFileSync(amina.run("fetch")[0].path), readFileSync(photo));
  amina.run("send", "Me", "Hers", "--file", photo, "--wait");
  amina.run("send", "Me", "After it", "--wait");
  await message("After it").waitFor();
  await message("Hers").getByText("No longer available").waitFor(PATIENCE);

  const core = page.workers().find((worker) => worker.url().endsWith("/worker.js"));
  await core?.evaluate(
    () => void globalThis.setTimeout(() => reportError(new WebAssembly.RuntimeError("unreachable"))),
  );
  await page.locator("#link", { hasText: "Starting again" }).waitFor();
  await write("Still here");
  await message("Still here").getByText("Saved").waitFor();
});

test("a photo is packed here as on a laptop", async (context) => {
  const { amina, page, message, write } = await start(context);
  const photo = await drawPhoto();
  await page.locator("#file").setInputFiles(photo);
  await page.getByLabel("Original").check();
  await write("Mine");
  amina.run("send", "Me", "Hers", "--file", photo, "--wait");
  await message("Mine")
    .getByText(/Saved|Delivered/)
    .waitFor();
  await message("Hers").locator(".picture img.photo").waitFor();
  const digests = await page.evaluate(async () => {
    const { call, history } = await import(new URL("api.js", location.href).href);
    const lines = await history(location.hash.slice(1), undefined, 9, 0);
    const contents = await Promise.all(lines.map((/** @type {any} */ { row }) => call("GetContent", { row })));
    return contents.map(([, { parts }]) => [parts[0].packing.codec, ...parts[0].digest]);
  });
  assert.equal(digests[0][0], 1, "by Lepton");
  assert.deepEqual(digests[0], digests[1]);
});

test("a first load that loses one file says so, and trying again keeps the invite", async (context) => {
  const phone = await Phone.of(context, world);
  phone.host.answers = (request) => request.url === "/viewer.js" && !!request.socket.destroy();
  const { page } = await phone.open(phone.link);
  await page.getByText("A part of the app could not be loaded").waitFor();
  phone.host.answers = () => false;
  await page.getByRole("button", { name: "Try again" }).click();
  await page.getByText("You have an invite").waitFor();
});
