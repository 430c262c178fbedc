// The page under test: one engine on the carriers. It asks its server for a call, makes it, and posts the answer.

export {};

const { default: init, Rig } = await import(String("/rig/rig.js"));
const { serveRtc } = await import(String("/js/rtc.js"));
await init();

/** @type {any} */
let rig;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let isDue = false;
const flushes = new MessageChannel();
flushes.port1.onmessage = () => {
  isDue = false;
  clearTimeout(timer);
  const wait = rig.flush(performance.now());
  if (wait !== undefined) timer = setTimeout(wake, Math.ceil(wait));
};

function wake() {
  if (!isDue) flushes.port2.postMessage(0);
  isDue = true;
}

/**
 * The milliseconds until `isMet`, or null after `seconds`.
 * @param {() => boolean} isMet
 * @param {number} seconds
 */
async function until(isMet, seconds) {
  const began = performance.now();
  while (isDue || !isMet()) {
    if (performance.now() - began > seconds * 1000) return null;
    await new Promise((later) => setTimeout(later, 20));
  }
  return performance.now() - began;
}

/** @type {Record<string, (...args: any[]) => unknown>} */
const calls = {
  /** @param {string} invite */
  join(invite) {
    const { port1, port2 } = new MessageChannel();
    serveRtc(port1);
    rig = new Rig(invite, port2, wake);
    return rig.address();
  },
  online: (/** @type {boolean} */ online) => rig.set_online(performance.now(), online),
  /** @type {(to: string, text: string, bytes?: number) => void} */
  send: (to, text, bytes = 0) =>
    rig.send(
      to,
      text,
      Uint8Array.from({ length: bytes }, () => Math.random() * 256),
    ),
  synced: (/** @type {number} */ seconds) => until(() => rig.is_synced(), seconds),
  /** @type {(count: number, seconds: number) => unknown} */
  has: (count, seconds) => until(() => rig.delivered().length >= count, seconds),
  inLine: (/** @type {number} */ seconds) => until(() => rig.is_in_line(performance.now()), seconds),
  delivered: () => rig.delivered(),
  state: () => ({ isTcp: rig.used_tcp(), obstacle: rig.obstacle(), bytes: rig.received_bytes(), dials: rig.dials }),
  /** @type {(way: string, host: string, port: number) => unknown} */
  knock(way, host, port) {
    const { port1, port2 } = new MessageChannel();
    serveRtc(port1);
    port2.postMessage({ line: 1, order: "connect", way, host, port, hash: new ArrayBuffer(32) });
    return new Promise((told) => {
      port2.onmessage = ({ data }) => told(data.what);
      setTimeout(told, 5000, "nothing");
    });
  },
  date: () => Date.now(),
};

for (let answer = {}; ;) {
  const [name, ...args] = await (await fetch("/next", { method: "POST", body: JSON.stringify(answer) })).json();
  try {
    const value = calls[name](...args);
    wake();
    answer = { value: await value };
  } catch (error) {
    answer = { error: String(error) };
  }
}
