// The page's end of `shuttle.js`. To the app it is another tab, which takes its turn and gives it back.

/** Each of the pool's files begins with its name and SQLite's flags. */
const [HEADER_BYTES, NAME_BYTES, MAIN_DATABASE] = [4096, 512, 0x100];

const pause = () => new Promise((resolve) => setTimeout(resolve, 10));

/**
 * The request that waits is cut by a reload, and by a crash of Chromium's network service, which a guard that stops in
 * mid-handshake can cause. Neither is the app's error, and each of these requests is safe to repeat.
 * @param {string} path
 */
async function get(path) {
  for (; ; await pause()) {
    const answer = await fetch(`/shuttle/${path}`, { cache: "no-store" }).catch(() =>
      console.log(`shuttle/${path} was cut`),
    );
    if (answer) return answer;
  }
}

const home = await (await navigator.storage.getDirectory()).getDirectoryHandle("home", { create: true });
const name = await (await get("name")).text();

/** Returns what gives the turn back. */
async function takeTurn() {
  /** @type {(value?: any) => void} */
  const release = await new Promise((taken) => {
    navigator.locks.request("owner", { steal: true }, () => new Promise(taken)).catch(() => {});
  });
  const lock = await home.getFileHandle(".lock", { create: true });
  for (; ; await pause()) {
    const held = await lock.createWritable().catch(() => undefined);
    if (held) return () => held.abort().then(release);
  }
}

async function give() {
  for await (const slot of Object(await home.getDirectoryHandle(".opaque")).values()) {
    const file = await slot.getFile();
    const held = (await file.slice(0, NAME_BYTES).text()).split("\0")[0];
    if (held === name)
      await fetch("/shuttle/given", { method: "POST", body: await file.slice(HEADER_BYTES).arrayBuffer() });
  }
}

async function take() {
  const remove = () => home.removeEntry(".opaque", { recursive: true });
  while (await remove().catch((error) => error.name !== "NotFoundError")) await pause();
  const pool = await home.getDirectoryHandle(".opaque", { create: true });
  for (const [path, held] of Object.entries({ key: "key.db", store: name })) {
    const header = new Uint8Array(HEADER_BYTES);
    new TextEncoder().encodeInto(held, header);
    new DataView(header.buffer).setUint32(NAME_BYTES, MAIN_DATABASE);
    const slot = await (await pool.getFileHandle(path, { create: true })).createWritable();
    await slot.write(new Blob([header, await (await get(path)).arrayBuffer()]));
    await slot.close();
  }
}

navigator.locks.request("shuttle", async () => {
  for (let giveBack; ;) {
    const order = await (await get("next")).text();
    giveBack ??= await takeTurn();
    await (order === "give" ? give() : take());
    if (order === "give") continue;
    await giveBack();
    giveBack = undefined;
    await get("taken");
  }
});

while ((await (await get("place")).text()) !== "1") await pause();

export {};
