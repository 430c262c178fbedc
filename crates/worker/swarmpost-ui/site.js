// Usage: node site.js BOUND LANGUAGES OUT. Puts the web app's static files together, from the page, what wasm-bindgen
// made, and the compiled catalogues.

import { execFile, execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdirSync, readFileSync, readdirSync, rmSync, statSync, writeFileSync } from "node:fs";
import { dirname, join, relative } from "node:path";
import { promisify } from "node:util";
import { brotliCompressSync, gzipSync } from "node:zlib";

import { shortKey } from "./page/short-key.js";

const [bound, languages, out] = process.argv.slice(2);

/** The service worker adds it as a header. Guards are at any address, and only the core's worker dials them. */
const POLICY =
  "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self' blob:; " +
  "media-src blob:; manifest-src 'self'; connect-src 'self' https:; base-uri 'none'; form-action 'none'; " +
  "require-trusted-types-for 'script'; trusted-types own-scripts";

const FOR_CODE = ["-c", "-q11", "-w24", "-l16", "-msb"];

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
// Nothing in the page depends on how its lines are indented.
put("index.html", take("index.html").replace(/^\s+/gm, ""));
for (const [path, input] of [...files].filter(([path]) => /\.(js|css)$/.test(path))) {
  const kind = path.endsWith(".css") ? ["--loader=css"] : ["--format=esm"];
  files.set(path, execFileSync("esbuild", ["--minify", "--charset=utf8", "--log-level=error", ...kind], { input }));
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
    const file = join(out, path);
    writeFileSync(file, data);
    // For hosts that serve files which are compressed already.
    writeFileSync(`${file}.gz`, gzipSync(data, { level: 9 }));
    // In code, each byte is best guessed from the high bits of the one before. Node's encoder cannot be told so.
    if (path.endsWith(".wasm")) await promisify(execFile)("brotli", [...FOR_CODE, file, `${file}.br`]);
    else writeFileSync(`${file}.br`, brotliCompressSync(data));
    return { path, bytes: statSync(`${file}.br`).size };
  }),
);
const sizesOf = (/** @type {RegExp} */ kind) => sizes.filter(({ path }) => kind.test(path)).map(({ bytes }) => bytes);
const total = (/** @type {RegExp} */ kind) => sizesOf(kind).reduce((sum, bytes) => sum + bytes, 0);
const [first, language] = [total(/^(?!languages|.*codecs_bg)/), Math.max(0, ...sizesOf(/^languages/))];
console.log(
  `${out}: by brotli, the first load has ${first} bytes, a language up to ${language} more, and the codecs ${total(/codecs_bg/)}`,
);
