// Moves a link's bytes: by WebTransport here, or by WebRTC through the page. It decides nothing, and never calls back
// from inside a call.

/** @typedef {(what: string, stream?: number, bytes?: Uint8Array) => void} Tell */
/**
 * @typedef {object} LastGuard Keeps the read guard, so that the next start can dial it before the program has loaded.
 * @property {(url: string, hashes: ArrayBuffer[]) => {transport: WebTransport, took: Promise<number>} | undefined} claim
 * @property {(url: string, hashes: ArrayBuffer[]) => void} keep
 */

const NOTHING = new Uint8Array();
/** Begins a probe or its answer. A number follows, since the guard repeats each answer on its packets of data. */
const PROBE = 0;
/** The guard allows more streams with its welcome and as others end, and Chromium does not wait for that by itself. */
const STREAM_RETRY_MS = 20;

export class Lines {
  /** @type {Map<number, Session | Channel>} */
  #lines = new Map();
  #port;
  #tell;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #isTickDue = false;
  /** @type {LastGuard | undefined} */
  #lastGuard;

  /**
   * @param {MessagePort} port
   * @param {(line: number, what: string, stream: number, bytes: Uint8Array) => void} tell
   */
  constructor(port, tell) {
    this.#port = port;
    this.#tell = tell;
    port.onmessage = ({ data: { line, what, bytes } }) => {
      this.#teller(line)(what, 0, bytes);
      if (bytes) port.postMessage({ line, order: "taken", count: bytes.length });
    };
  }

  /** @param {LastGuard} lastGuard */
  useLastGuard(lastGuard) {
    this.#lastGuard = lastGuard;
  }

  /**
   * @param {number} line
   * @param {"session" | "reading" | "channel" | "return" | "knock" | "ring"} way
   * @param {string} host
   * @param {number} port
   * @param {Uint8Array<ArrayBuffer>} all The certificates, end to end.
   * @param {number} count
   */
  connect(line, way, host, port, all, count) {
    const size = all.length / count;
    const hash = (/** @type {number} */ at) => crypto.subtle.digest("SHA-256", all.slice(at * size, (at + 1) * size));
    const hashes = Promise.all(Array.from({ length: count }, (_, at) => hash(at)));
    const url = `https://${host.includes(":") ? `[${host}]` : host}:${port}/`;
    this.#lines.set(
      line,
      way === "session" || way === "reading"
        ? new Session(url, hashes, this.#teller(line), way === "reading" ? this.#lastGuard : undefined)
        : new Channel(this.#port, line, { host, port, way }, hashes),
    );
  }

  /**
   * @param {number} line
   * @param {number} stream
   * @param {Uint8Array} bytes A view of the program's memory, which lasts only for this call.
   * @param {boolean} last
   * @param {number} rank
   */
  write(line, stream, bytes, last, rank) {
    this.#lines.get(line)?.write(bytes.slice(), stream, last, rank);
  }

  /**
   * @param {number} line
   * @param {number} stream
   */
  cancel(line, stream) {
    this.#session(line)?.cancel(stream);
  }

  /** @param {number} line */
  probe(line) {
    this.#session(line)?.probe();
  }

  /**
   * @param {number} line
   * @param {number} rate Bytes a second.
   */
  tellRate(line, rate) {
    this.#session(line)?.tellRate(rate);
  }

  /** @param {number} line */
  close(line) {
    this.#lines.get(line)?.close();
    this.#lines.delete(line);
  }

  /** @param {number | undefined} milliseconds */
  tickAfter(milliseconds) {
    const tick = () => {
      this.#isTickDue = false;
      this.#tell(0, "tick", 0, NOTHING);
    };
    if (this.#isTickDue) return;
    clearTimeout(this.#timer);
    // A hidden page's timers are slow.
    this.#isTickDue = milliseconds === 0;
    if (this.#isTickDue) queueMicrotask(tick);
    else if (milliseconds !== undefined) this.#timer = setTimeout(tick, Math.ceil(milliseconds));
  }

  end() {
    [...this.#lines.keys()].forEach((line) => this.close(line));
    clearTimeout(this.#timer);
    this.#tell = () => {};
  }

  /** @param {number} line */
  #session(line) {
    const found = this.#lines.get(line);
    return found instanceof Session ? found : undefined;
  }

  /**
   * @param {number} line
   * @returns {Tell}
   */
  #teller(line) {
    return (what, stream = 0, bytes = NOTHING) => {
      if (this.#lines.has(line)) this.#tell(line, what, stream, bytes);
    };
  }
}

/** A WebRTC connection, which `rtc.js` holds on the page. */
class Channel {
  #post;

  /**
   * @param {MessagePort} port
   * @param {number} line
   * @param {{host: string, port: number, way: string}} guard
   * @param {Promise<ArrayBuffer[]>} hashes
   */
  constructor(port, line, guard, hashes) {
    const asked = hashes.then(([hash]) => port.postMessage({ line, order: "connect", ...guard, hash }));
    this.#post = (/** @type {object} */ order) => void asked.then(() => port.postMessage({ line, ...order }));
  }

  /** @param {Uint8Array} bytes */
  write(bytes) {
    this.#post({ order: "write", bytes });
  }

  close() {
    this.#post({ order: "close" });
  }
}

/** @typedef {{writer: WritableStreamDefaultWriter, reader: ReadableStreamDefaultReader<Uint8Array>}} Stream */

/** A WebTransport session. */
class Session {
  /** @type {WebTransport | undefined} */
  #transport;
  /** @type {WritableStreamDefaultWriter | undefined} */
  #probes;
  #lastProbe = 0;
  /** @type {Map<number, Promise<Stream | undefined>>} */
  #streams = new Map();
  /** @type {Promise<unknown>} */
  #first = Promise.resolve();
  #isClosed = false;
  #tell;

  /**
   * @param {string} url
   * @param {Promise<ArrayBuffer[]>} hashes
   * @param {Tell} tell
   * @param {LastGuard} [lastGuard]
   */
  constructor(url, hashes, tell, lastGuard) {
    this.#tell = tell;
    const closed = () => tell("closed");
    this.#run(url, hashes, lastGuard).then(closed, closed);
  }

  /**
   * @param {string} url
   * @param {Promise<ArrayBuffer[]>} hashing
   * @param {LastGuard} [lastGuard]
   */
  async #run(url, hashing, lastGuard) {
    const hashes = await hashing;
    const serverCertificateHashes = hashes.map((value) => ({ algorithm: "sha-256", value }));
    if (this.#isClosed) return;
    const ahead = lastGuard?.claim(url, hashes);
    const transport = (this.#transport = ahead?.transport ?? new WebTransport(url, { serverCertificateHashes }));
    transport.closed.catch(() => {});
    await transport.ready;
    const datagrams = /** @type {WebTransportDatagramDuplexStream & {createWritable(): WritableStream}} */ (
      transport.datagrams
    );
    this.#probes = (datagrams.writable ?? datagrams.createWritable()).getWriter();
    if (ahead) this.#tell("took", await ahead.took);
    this.#tell("up");
    lastGuard?.keep(url, hashes);
    let lastAnswer = 0;
    const told = (/** @type {Uint8Array} */ [kind, number = 0]) => {
      const isEcho = kind === PROBE && (number === 0 || number !== lastAnswer);
      if (isEcho) lastAnswer = number;
      this.#tell(isEcho ? "echo" : "heard");
    };
    readAll(datagrams.readable.getReader(), told).catch(() => {});
    await transport.closed;
  }

  /**
   * @param {Uint8Array} bytes
   * @param {number} number
   * @param {boolean} last
   * @param {number} rank
   */
  write(bytes, number, last, rank) {
    const stream = this.#streams.get(number) ?? this.#open(number, rank);
    this.#streams.set(number, stream);
    if (number === 0) this.#first = stream;
    stream
      .then(async (stream) => {
        if (!stream) return;
        // Closing resolves once the guard has acknowledged it all.
        await Promise.all([stream.writer.write(bytes), last && stream.writer.close()]);
        if (last) this.#tell("delivered", number);
      })
      // The reader tells of it.
      .catch(() => {});
  }

  /**
   * @param {number} number
   * @param {number} rank
   * @returns {Promise<Stream | undefined>}
   */
  async #open(number, rank) {
    // The guard takes the first stream for the hello's.
    await this.#first;
    const sendOrder = -(rank * 2 ** 32 + number);
    while (!this.#isClosed && this.#streams.has(number)) {
      const opened = await this.#transport?.createBidirectionalStream({ sendOrder }).catch(() => {});
      if (opened) {
        const stream = { writer: opened.writable.getWriter(), reader: opened.readable.getReader() };
        const ended = () => {
          this.#tell("end", number);
          this.#streams.delete(number);
        };
        readAll(stream.reader, (bytes) => this.#tell("data", number, bytes)).then(ended, ended);
        return stream;
      }
      await new Promise((later) => setTimeout(later, STREAM_RETRY_MS));
    }
  }

  /** @param {number} number */
  cancel(number) {
    this.#streams.get(number)?.then((stream) => Promise.allSettled([stream?.writer.abort(), stream?.reader.cancel()]));
    this.#streams.delete(number);
  }

  probe() {
    this.#lastProbe = (this.#lastProbe % 255) + 1;
    this.#probes?.write(Uint8Array.of(PROBE, this.#lastProbe)).catch(() => {});
  }

  /** @param {number} rate The browser puts the session's number, 0, before these bytes, and the guard reads all four. */
  tellRate(rate) {
    this.#probes?.write(Uint8Array.of(rate >> 8, rate >> 16, rate >> 24)).catch(() => {});
  }

  close() {
    this.#isClosed = true;
    try {
      this.#transport?.close();
    } catch {
      // Firefox throws for a session that is not up yet.
    }
  }
}

/**
 * @param {ReadableStreamDefaultReader<Uint8Array>} reader
 * @param {(bytes: Uint8Array) => void} take
 */
async function readAll(reader, take) {
  for (let next = await reader.read(); !next.done; next = await reader.read()) take(next.value);
}
