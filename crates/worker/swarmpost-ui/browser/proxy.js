// An HTTP proxy that takes all that a relay sends at once, and passes it on slowly.

import { once } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:net";

const TICKS_PER_SECOND = 10;

/**
 * @param {import("node:test").TestContext} context It ends with this test.
 * @param {number} bytesPerSecond
 */
export async function hoardingProxy(context, bytesPerSecond) {
  /** @type {{to: import("node:stream").Duplex, data: Buffer}[]} */
  const queue = [];
  const server = createServer().on("connect", (request, near) => {
    const { hostname, port } = new URL(`http://${request.url}`);
    const far = connect(Number(port), hostname, () => {
      near.write("HTTP/1.1 200 OK\r\n\r\n");
      near.pipe(far);
    });
    far.on("data", (data) => queue.push({ to: near, data }));
    for (const end of [near, far]) end.on("error", () => [near, far].forEach((either) => either.destroy()));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const proxy = {
    bytesPerSecond,
    /** Runs a command through it. */
    under: ["env", `https_proxy=http://127.0.0.1:${port}`, "no_proxy=", "NO_PROXY="],
    heldBytes: () => queue.reduce((sum, { data }) => sum + data.length, 0),
  };
  const ticking = setInterval(() => {
    for (let room = proxy.bytesPerSecond / TICKS_PER_SECOND; room > 0 && queue.length > 0;) {
      const part = queue[0].data.subarray(0, room);
      queue[0].to.write(part);
      [room, queue[0].data] = [room - part.length, queue[0].data.subarray(part.length)];
      if (queue[0].data.length === 0) queue.shift();
    }
  }, 1000 / TICKS_PER_SECOND);
  context.after(() => {
    clearInterval(ticking);
    server.close();
  });
  return proxy;
}
