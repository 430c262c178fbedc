// Watching and upsetting a page's posts, in either shell.

import { IN_APP } from "./world.js";

/** @import { Page } from "playwright-core" */

const POSTS = /conversations\/\w+$/;

let hooks = 0;

/**
 * Has the web app's next post wait for `before`, and fail with what that gives. `after` hears that it is stored.
 * @param {Page} page
 * @param {{before?: () => Promise<string>, after?: () => void}} hook
 */
async function hookNext(page, { before, after }) {
  const name = `hook${++hooks}`;
  await page.exposeFunction(name, (/** @type {boolean} */ isStored) => (isStored ? after?.() : before?.()));
  await page.evaluate(async (name) => {
    const { shell } = await import(new URL("shell.js", location.href).href);
    const { post } = shell;
    shell.post = async (/** @type {unknown[]} */ ...args) => {
      shell.post = post;
      const refusal = await Object(window)[name](false);
      if (refusal) throw new Error(refusal);
      await post(...args).then(() => Object(window)[name](true));
    };
  }, name);
}

/**
 * Does what posts a message, and waits until that is stored.
 * @param {Page} page
 * @param {() => Promise<unknown>} post
 */
export async function stored(page, post) {
  if (!IN_APP) return void (await Promise.all([page.waitForResponse(POSTS), post()]));
  await new Promise((resolve, reject) =>
    hookNext(page, { after: () => resolve(null) })
      .then(post)
      .catch(reject),
  );
}

/**
 * Has the next post fail, once `why` is known.
 * @param {Page} page
 * @param {string | Promise<string>} why
 */
export async function refuseNext(page, why) {
  if (IN_APP) return hookNext(page, { before: async () => why });
  await page.route(POSTS, async (route) => route.fulfill({ status: 500, body: await why }), { times: 1 });
}

/**
 * Posts texts to the open conversation, round the box and its questions.
 * @param {Page} page
 * @param {string[]} texts
 */
export function postAll(page, texts) {
  return page.evaluate(async (texts) => {
    const { post } = await import(new URL("api.js", location.href).href);
    for (const text of texts) await post(location.hash.slice(1), text, undefined, { urgent: false });
  }, texts);
}
