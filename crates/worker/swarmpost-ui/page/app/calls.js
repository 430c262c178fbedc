// Calls from one thread to another.

/** @type {{createScriptURL(url: string): string} | undefined} */
const policy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("own-scripts", {
  createScriptURL: (/** @type {string} */ url) => url,
});

/**
 * One of the app's own scripts, as the security policy wants it.
 * @param {string} name
 */
export function script(name) {
  const url = new URL(name, import.meta.url).href;
  return policy?.createScriptURL(url) ?? url;
}

/** The worker has ended, and did not answer. */
export class Ended extends Error {}

/** A worker that runs `answer`. */
export class Thread {
  #worker;
  /** @type {Map<number, {resolve: (value: any) => void, reject: (error: Error) => void}>} */
  #waiting = new Map();
  #lastId = 0;
  /** @type {Ended | undefined} */
  #end;

  /**
   * @param {string} name
   * @param {(why: Ended) => void} [onEnd]
   */
  constructor(name, onEnd) {
    this.onEnd = onEnd;
    this.#worker = new Worker(script(name), { type: "module" });
    this.#worker.onerror = (event) => {
      event.preventDefault();
      this.end(event.message ?? "a part of the app could not be loaded");
    };
    this.#worker.onmessage = ({ data: { id, value, error, isFatal } }) => {
      const caller = this.#waiting.get(id);
      this.#waiting.delete(id);
      if (error === undefined) return caller?.resolve(value);
      caller?.reject(new Error(error, { cause: isFatal ? "panic" : undefined }));
      if (isFatal) this.end(error);
    };
  }

  /**
   * @param {string} method
   * @param {unknown[]} args
   * @returns {Promise<any>}
   */
  call(method, ...args) {
    return new Promise((resolve, reject) => {
      if (this.#end) throw this.#end;
      this.#waiting.set(++this.#lastId, { resolve, reject });
      const transfer = args.filter((arg) => arg instanceof MessagePort);
      this.#worker.postMessage({ id: this.#lastId, method, args }, transfer);
    });
  }

  /** @param {string} why */
  end(why) {
    if (this.#end) return;
    const end = (this.#end = new Ended(why));
    this.#worker.terminate();
    this.onEnd?.(end);
    this.#waiting.forEach(({ reject }) => reject(end));
  }
}

/**
 * Answers a `Thread`'s calls.
 * @param {Record<string, (...args: any[]) => unknown>} methods
 * @param {Promise<unknown>} ready Calls wait for it, and keep their order. If it fails, the thread is ended.
 */
export function answer(methods, ready) {
  let isBroken = false;
  ready.catch(() => (isBroken = true));
  self.onmessage = async ({ data: { id, method, args } }) => {
    try {
      await ready;
      self.postMessage({ id, value: await methods[method](...args) });
    } catch (error) {
      self.postMessage({
        id,
        error: error instanceof Error ? error.message : String(error),
        isFatal: isBroken || isPanic(error),
      });
    }
  };
}

/**
 * After one, nothing in that WebAssembly module can be trusted.
 * @param {unknown} error
 */
export function isPanic(error) {
  return error instanceof WebAssembly.RuntimeError || error instanceof RangeError;
}
