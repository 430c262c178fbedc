// One browser with the rig's page, as a process that can run behind a bad link. Each line of input is a call, and each of
// output an answer. The arguments are `chromium` or `firefox`, and then any command that the browser runs under.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";

const RIG = process.env.RIG ?? join(import.meta.dirname, "../../../../target/rig");
const FOLDERS = { rig: RIG, js: join(import.meta.dirname, "../js"), browser: import.meta.dirname };
const FIREFOX_SETTINGS = {
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
};

const calls = createInterface(process.stdin)[Symbol.asyncIterator]();
const server = createServer(async (request, response) => {
  const [, first, ...rest] = new URL(request.url ?? "", "http://localhost").pathname.split("/");
  const folder = Object.entries(FOLDERS).find(([name]) => name === first)?.[1];
  if (first === "next") {
    console.log(await text(request));
    const { value, done } = await calls.next();
    return done ? end() : response.end(value);
  }
  const type = folder ? (request.url?.endsWith(".wasm") ? "application/wasm" : "text/javascript") : "text/html";
  response.setHeader("content-type", type);
  response.end(folder ? readFileSync(join(folder, ...rest)) : '<script type="module" src="/browser/rig.js"></script>');
}).listen(0, "127.0.0.1");
server.requestTimeout = 0;
await once(server, "listening");

const [kind, ...under] = process.argv.slice(2);
const profile = mkdtempSync(join(tmpdir(), "swarmpost-rig-"));
const settings = Object.entries(FIREFOX_SETTINGS).map(([name, value]) => `user_pref("${name}", ${value});\n`);
writeFileSync(join(profile, "user.js"), settings.join(""));
const [program, ...args] = [
  ...under,
  ...(kind === "firefox"
    ? ["firefox-esr", "--headless", "--no-remote", "--profile", profile]
    : ["chromium", "--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking"]
        .concat(
          "--disable-component-update",
          "--disable-crash-reporter",
          "--remote-debugging-port=0",
          `--user-data-dir=${profile}`,
        )
        .concat(process.getuid?.() === 0 ? "--no-sandbox" : [])),
  `http://127.0.0.1:${Object(server.address()).port}/`,
];
const browser = spawn(program, args, { stdio: "ignore", detached: true, env: { ...process.env, HOME: profile } });
process.on("SIGTERM", end);

function end() {
  process.kill(-Number(browser.pid), "SIGKILL");
  rmSync(profile, { recursive: true, maxRetries: 10 });
  process.exit();
}
