// Usage: node site.js BOUND LANGUAGES OUT. Puts the web app's static files together, from the page, what wasm-bindgen
// made, and the compiled catalogues.

import { createHash } from "node:crypto";
import { mkdirSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join, relative } from "node:path";
import { promisify } from "node:util";
import { brotliCompress, constants, gzipSync } from "node:zlib";

import { shortKey } from "./page/short-key.js";

const [bound, languages, out] = process.argv.slice(2);

/** The service worker adds it as a header. Guards are at any address, and only the core's worker dials them. */
const POLICY =
  "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self' blob:; " +
  "media-src blob:; manifest-src 'self'; connect-src 'self' https:; base-uri 'none'; form-action 'none'; " +
  "require-trusted-types-for 'script'; trusted-types own-scripts";

/** @type {Map<string, Buffer>} */
const files = new Map();

/**
 * @param {string} folder
 * @param {string} under
 */
function add(folder, under) {
  for (const entry of readdirSync(folder, { recursive: true, withFileTypes: true })) {
    const path = join(entry.parentPath, entry.name);
    if (entry.isFile() && !path.endsWith(".d.ts")) files.set(join(under, relative(folder, path)), readFileSync(path));
  }
}

/** @param {string} path */
function take(path) {
  const text = String(files.get(path));
  files.delete(path);
  return text;
}

/**
 * @param {string} path
 * @param {string} text
 */
const put = (path, text) => files.set(path, Buffer.from(text));

/**
 * The modules that `path` needs. Named in the page, they take one round trip, and not one for each level.
 * @param {string} path
 * @param {Set<string>} found
 */
function imports(path, found = new Set()) {
  for (const [, name] of String(files.get(path)).matchAll(/^(?:import|export) (?:.* from )?"(\..+)";$/gm)) {
    const next = join(dirname(path), name);
    if (!found.has(next)) imports(next, found.add(next));
  }
  return found;
}

add(join(import.meta.dirname, "page"), "");
add(bound, "app/wasm");
add(languages, "languages");
files.set("app/wasm/rtc.js", readFileSync(join(import.meta.dirname, "../swarmpost-carriers/js/rtc.js")));
take("secret.js");
put("shell.js", 'export { shell } from "./app/shell.js";\n');
for (const path of [...files.keys()].filter((path) => path.endsWith(".js"))) {
  // Only comments that have their lines to themselves, which needs no parser.
  put(path, take(path).replace(/^ *(\/\/.*|\/\*\*((?!\*\/)[^])*\*\/)\n/gm, ""));
}
for (const path of [...files.keys()].filter((path) => /^languages\/.*json$/.test(path))) {
  const entries = Object.entries(JSON.parse(take(path)));
  const short = Object.fromEntries(entries.map(([english, forms]) => [shortKey(english), forms]));
  if (Object.keys(short).length < entries.length)
    throw new Error("two sentences have one short key; reword the new one");
  put(path, JSON.stringify(short));
}
const [head, body] = take("app/screens.html").split("<!-- The body -->");
const preloads = [...imports("main.js")].map((path) => `<link rel="modulepreload" href="${path}" />\n`).join("");
put(
  "index.html",
  take("index.html")
    .replace("<title>", `<meta http-equiv="Content-Security-Policy" content="${POLICY}" />\n$&`)
    .replace("</head>", `${head}${preloads}$&`)
    .replace("</body>", `${body}$&`),
);
for (const path of [...files.keys()].filter((path) => path.endsWith(".css"))) {
  put(path, take(path).replace(/^ *\/\*[^]*?\*\/\n/gm, ""));
}
// Nothing in the page depends on how its lines are indented.
for (const path of [...files.keys()].filter((path) => /\.(js|html|css)$/.test(path))) {
  put(path, take(path).replace(/^\s+/gm, ""));
}
const worker = take("app/service-worker.js");
const hash = (/** @type {Buffer} */ data) => `sha256-${createHash("sha256").update(data).digest("base64")}`;
const hashes = Object.fromEntries(
  [...files].sort(([a], [b]) => (a < b ? -1 : 1)).map(([path, data]) => [path, hash(data)]),
);
const version = hash(Buffer.from(JSON.stringify(hashes) + worker));
put("service-worker.js", `self.SITE = ${JSON.stringify({ version, policy: POLICY, hashes }, null, 1)};\n${worker}`);

rmSync(out, { recursive: true, force: true });
const sizes = await Promise.all(
  [...files].map(async ([path, data]) => {
    mkdirSync(dirname(join(out, path)), { recursive: true });
    const packed = await promisify(brotliCompress)(data, { params: { [constants.BROTLI_PARAM_LGWIN]: 24 } });
    writeFileSync(join(out, path), data);
    // For hosts that serve files which are compressed already.
    writeFileSync(join(out, `${path}.br`), packed);
    writeFileSync(join(out, `${path}.gz`), gzipSync(data, { level: 9 }));
    return { path, bytes: packed.length };
  }),
);
const sizesOf = (/** @type {RegExp} */ kind) => sizes.filter(({ path }) => kind.test(path)).map(({ bytes }) => bytes);
const total = (/** @type {RegExp} */ kind) => sizesOf(kind).reduce((sum, bytes) => sum + bytes, 0);
const [first, language] = [total(/^(?!languages|.*codecs_bg)/), Math.max(0, ...sizesOf(/^languages/))];
console.log(
  `${out}: by brotli, the first load has ${first} bytes, a language up to ${language} more, and the codecs ${total(/codecs_bg/)}`,
);
