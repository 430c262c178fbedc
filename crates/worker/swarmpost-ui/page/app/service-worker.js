// Keeps one whole version of the app, so that it starts with no network and no host.
// A new version takes over only once all of it has come, and every tab of the old one has closed.
// `site.js` puts `SITE` before this.

/** @type {ServiceWorkerGlobalScope & {SITE: {version: string, policy: string, hashes: Record<string, string>}}} */
const scope = /** @type {any} */ (self);
const { SITE } = scope;

/** A first visit does not wait for them. */
const CODECS = "app/wasm/codecs_bg.wasm";
/** No other language is downloaded until the worker chooses it. */
const CATALOGUE = `languages/${new URLSearchParams(scope.location.search).get("language")}.json`;

/** @type {Map<string, Promise<void>>} */
const coming = new Map();

/**
 * A file's name in a cache. It has the hash, so that a new version can take what has not changed.
 * @param {string} path
 */
const nameOf = (path) => `${path}?${SITE.hashes[path]}`;

/** @param {string} path */
async function download(path) {
  const [url, integrity] = [path === "index.html" ? "./" : path, SITE.hashes[path]];
  // The page may have fetched it a moment ago. A host that is half updated, or a portal's page, fails the hash.
  const response =
    (await caches.match(nameOf(path))) ??
    (await fetch(url, { integrity, cache: "force-cache" }).catch(() => fetch(url, { integrity, cache: "reload" })));
  const headers = {
    "Content-Type": response.headers.get("Content-Type") ?? "",
    "Content-Security-Policy": `${SITE.policy}; frame-ancestors 'none'`,
  };
  await (await caches.open(SITE.version)).put(nameOf(path), new Response(response.body, { headers }));
}

/** @param {string} path */
async function kept(path) {
  const look = () => caches.match(nameOf(path), { cacheName: SITE.version });
  const found = await look();
  if (found) return found;
  if (!coming.has(path))
    coming.set(
      path,
      download(path).finally(() => coming.delete(path)),
    );
  await coming.get(path);
  return (await look()) ?? Response.error();
}

scope.oninstall = (event) => {
  const paths = Object.keys(SITE.hashes).filter((path) =>
    path.startsWith("languages/") ? path === CATALOGUE : scope.registration.active || path !== CODECS,
  );
  event.waitUntil(Promise.all(paths.map(kept)));
};

async function takeOver() {
  // They are in the order of their making, and a later version may be coming in.
  const versions = await caches.keys();
  await Promise.all(versions.slice(0, Math.max(0, versions.indexOf(SITE.version))).map((old) => caches.delete(old)));
  await scope.clients.claim();
}

scope.onactivate = (event) => event.waitUntil(takeOver());

scope.onfetch = (event) => {
  const url = event.request.url.split(/[?#]/)[0];
  const path = url.slice(scope.registration.scope.length) || "index.html";
  if (url.startsWith(scope.registration.scope) && Object.hasOwn(SITE.hashes, path)) event.respondWith(kept(path));
};

async function comeForward() {
  const [tab] = await scope.clients.matchAll({ type: "window" });
  await (tab?.focus() ?? scope.clients.openWindow("./"));
}

scope.onnotificationclick = (event) => {
  event.notification.close();
  event.waitUntil(comeForward());
};
