// The web app does the main job on a bad link while nodes are killed, and what it shows is held to the five promises.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Phone } from "./phone.js";
import { SLOW_LINK, lookAtPhotos, sendPhotos } from "./photos.js";
import { postAll } from "./posting.js";
import { file, newWorker, world } from "./setting.js";
import { askCore, filesWith, keyBytes, sendAll } from "./world.js";

const PATIENCE = { timeout: 180_000 };

/**
 * @param {number} count
 * @param {string} word
 */
const numbered = (count, word) => Array.from({ length: count }, (_, place) => `${word} ${place + 1}.`);

for (const [carrier, link] of Object.entries({
  WebTransport: { drops: "tcp", loss: 0.1 },
  WebRTC: { drops: "udp", loss: 0.01 },
})) {
  test(`by ${carrier}, mail comes and goes once and in order while guards and members are killed`, async (context) => {
    const [phone, amina] = [await Phone.of(context, world), newWorker()];
    const { address, addContact } = await phone.join();
    await addContact("Amina", amina.address);
    await phone.kill();
    const survey = file("survey.bin", randomBytes(600_000));
    const [readings, answers] = [numbered(300, "Reading"), numbered(40, "Answer")];
    sendAll(amina.home, [{ to: address, text: "The survey", file: survey }]);
    sendAll(
      amina.home,
      readings.map((text) => ({ to: address, text: `${text} ${randomBytes(500).toString("hex")}` })),
    );

    phone.wire = { round_trip: 0.3, rates: [30_000, 60_000], ...link };
    const { page, message, open, write } = await phone.open();
    await open("Amina");
    await message("Reading 300.").waitFor(PATIENCE);
    assert.equal((await askCore(page, "GetLink", { duty: null })).tcp, carrier === "WebRTC");
    const [relays, members] = [world.nodes("relay"), world.nodes("storage")];
    for (let round = 0; round < 4; round++) {
      await postAll(page, answers.slice(10 * round, 10 * round + 10));
      // Every relay in turn, and so every guard in use.
      world.kill([...relays.filter((_, place) => place % 2 === round % 2), members[round], members[round + 1]]);
      await setTimeout(3000);
      world.up();
    }
    await message("Answer 40.").getByText("Saved").waitFor(PATIENCE);

    world.kill(members.slice(0, 3));
    await write("With two members");
    await setTimeout(10_000);
    assert.doesNotMatch(await message("With two members").innerText(), /Saved/, "Honest");
    world.up();
    await message("With two members").getByText("Saved").waitFor(PATIENCE);
    await page.locator("#catch-up").waitFor({ state: "hidden", ...PATIENCE });

    const stretch = {
      conversation: keyBytes(page.url().split("#")[1]),
      at: null,
      before: 999,
      from: 0,
      text_bytes: 99,
    };
    /** @type {import("../page/api.js").Entry[]} */
    const thread = await askCore(page, "Thread", stretch);
    const received = thread.filter(({ state }) => state === "received");
    assert.deepEqual(
      received.map(({ text }) => text.replace(/ \w+$/, "")),
      ["The", ...readings],
      "Ordered and once",
    );
    assert.equal(received[0].file?.state, "here");
    world.kill(members.slice(0, 2));
    assert.deepEqual(
      amina.run("fetch").map(({ text }) => text),
      [...answers, "With two members"],
      "Saved, and once",
    );
    world.up();

    assert.deepEqual(filesWith(world.network, "198.18.1.2"), [], "Unlinked");
    assert.deepEqual(phone.errors, []);
  });
}

test("photos are legible while they come, and the one that is opened comes first", async (context) => {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  const { address, addContact, page: first } = await phone.join();
  await addContact("Amina", amina.address);
  // The link will not reach the app's host, so the codecs must be kept first.
  const hasCodecs = () => caches.match("app/wasm/codecs_bg.wasm", { ignoreSearch: true }).then(Boolean);
  while (!(await first.evaluate(hasCodecs))) await setTimeout(500);
  await phone.kill();
  const path = await sendPhotos(amina, address);
  phone.wire = SLOW_LINK;
  const { page, open } = await phone.open();
  page.setDefaultTimeout(PATIENCE.timeout);
  await open("Amina");
  await lookAtPhotos(page, path);
});
