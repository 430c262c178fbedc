// The web app's own files, and all that the app makes of them.

export const PASSPHRASE = "a long walk to the well";

/**
 * Replaces the files of an app that is closed by what `change` makes of them. Each starts with its name, in 4,096 bytes.
 * @param {import("./phone.js").Phone} phone
 * @param {(files: Buffer[]) => Buffer[]} change
 */
export async function changeFiles(phone, change) {
  const { page } = await phone.open(`${phone.host.url}icon.svg`);
  const folder = await page.evaluateHandle(async () => {
    const home = await (await navigator.storage.getDirectory()).getDirectoryHandle("home", { create: true });
    return home.getDirectoryHandle(".opaque", { create: true });
  });
  const before = await folder.evaluate(async (folder) => {
    const all = [];
    for (const file of await Object(Array).fromAsync(Object(folder).values())) {
      all.push((await (await file.getFile()).bytes()).toBase64());
      await folder.removeEntry(file.name);
    }
    return all;
  });
  const after = change(before.map((file) => Buffer.from(file, "base64"))).map((file) => file.toString("base64"));
  await folder.evaluate(async (folder, all) => {
    for (const [place, file] of all.entries()) {
      const writer = await (await folder.getFileHandle(String(place), { create: true })).createWritable();
      await writer.write(Object(Uint8Array).fromBase64(file));
      await writer.close();
    }
  }, after);
  await page.close();
  return after;
}

/**
 * The address, drafts and mail of an app that is open, with each file's digest.
 * @param {import("playwright-core").Page} page
 */
export function contents(page) {
  return page.evaluate(async () => {
    const { call, history } = await import(new URL("api.js", location.href).href);
    const { shell } = await import(new URL("app/shell.js", location.href).href);
    await call("CheckStore");
    const { address, conversations } = await call("GetOverview");
    /** @type {Record<string, unknown[]>} */
    const mail = {};
    for (const { key, name, unread } of conversations) {
      mail[name] = [key, unread];
      for (const { row, text, from, state, file } of await history(key, undefined, 9999, 0)) {
        const digest = file ? await crypto.subtle.digest("SHA-256", await shell.fileOf(row)) : new ArrayBuffer(0);
        mail[name].push([from, text, state, new Uint8Array(digest).join()]);
      }
    }
    return { address, notes: await call("GetPageNotes"), mail };
  });
}
