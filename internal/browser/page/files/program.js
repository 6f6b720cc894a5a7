// @ts-check
// The page's end of the worker that runs baton's Go code.

/** @import { Calls, FromWorker, News, ToWorker, Trouble } from "./types.js" */

const firstLimitMs = 10_000;

async function compile() {
  const { ok, status, body } = await fetch("baton.wasm.bin");
  if (!ok || !body) throw new Error(`its site answers ${status} for baton.wasm.bin`);
  return WebAssembly.compileStreaming(new Response(body.pipeThrough(new DecompressionStream("gzip")), { headers: { "Content-Type": "application/wasm" } }));
}

export class Program {
  /** @type {(news: News) => void} */
  onnews = () => {};
  /** @type {Promise<Worker>} */
  #worker;
  /** @type {Map<number, (json: string) => void>} */
  #waiting = new Map();
  #calls = 0;

  /** @param {(why: string) => void} oncrash */
  constructor(oncrash) {
    this.#worker = this.#start(oncrash);
    this.#worker.catch((error) => oncrash(error.message));
  }

  // A worker that is not ready in time has done nothing yet, so another takes its place.
  /** @param {(why: string) => void} oncrash */
  async #start(oncrash) {
    const compiled = compile();
    // Only the page starts workers. In Firefox a worker that starts one may hang for good.
    const spawn = (/** @type {string} */ script) => Object.assign(new Worker(script, { type: "module" }), {
      onerror: (/** @type {ErrorEvent} */ event) => oncrash(event.message ?? `${script} did not load`),
    });
    for (let limitMs = firstLimitMs; ; limitMs *= 2) {
      const worker = spawn("worker.js"), module = await compiled;
      worker.postMessage({ is: "start", module });
      const isReady = await new Promise((resolve) => {
        setTimeout(resolve, limitMs, false);
        worker.onmessage = (/** @type {MessageEvent<FromWorker | { is: "hire", port: MessagePort }>} */ { data }) => {
          if (data.is === "ready") return resolve(true);
          if (data.is === "hire") return spawn("helper.js").postMessage(module, [data.port]);
          if (data.is === "crash") return oncrash(data.text);
          if (data.is !== "outcome") return this.onnews(data);
          this.#waiting.get(data.id)?.(data.json);
          this.#waiting.delete(data.id);
        };
      });
      if (isReady) return worker;
      worker.terminate();
    }
  }

  /** @param {ToWorker} message */
  #send(message) {
    this.#worker.then((worker) => worker.postMessage(message), () => {}); // the crash is told
  }

  /**
   * call rejects with a Trouble.
   * @template {keyof Calls} Name
   * @param {Name} name
   * @param {Parameters<Calls[Name]>} args
   * @returns {Promise<ReturnType<Calls[Name]>>}
   */
  call(name, ...args) {
    return new Promise((resolve, reject) => {
      this.#waiting.set(++this.#calls, (json) => {
        const { result, trouble } = /** @type {{ result: ReturnType<Calls[Name]>, trouble?: Trouble }} */ (JSON.parse(json));
        if (trouble) reject(trouble);
        else resolve(result);
      });
      this.#send({ is: "call", id: this.#calls, name, args });
    });
  }

  /** show answers the news "askFor". @param {File} file */
  show(file) {
    this.#send({ is: "shown", file });
  }
}
