// @ts-check
// The worker that runs the Go program of cmd/batonweb, so that the page stays quick.
import { Crew } from "./crew.js";
import { install, mount } from "./home.js";
import { Downloads, Folder, ShownFile } from "./places.js";
import { runGo, view } from "./runtime.js";

/** @import { Calls, FromWorker, ToWorker } from "./types.js" */
/** @typedef {Record<keyof Calls, (done: (json: string) => void, ...args: unknown[]) => void>} Exports */

/** @param {FromWorker | import("./crew.js").Hire} message @param {Transferable[]} [transfer] */
const tell = (message, transfer = []) => postMessage(message, transfer);

const keyBytes = 32, nonceBytes = 12;
const downloads = new Downloads(tell);
/** @type {PromiseWithResolvers<Exports>} */
const started = Promise.withResolvers();

// The program calls these.
const host = {
  ready(/** @type {Exports} */ exported) {
    started.resolve(exported);
    tell({ is: "ready" });
  },
  mountHome: mount,
  warn: (/** @type {string} */ text) => tell({ is: "warning", text }),

  /** @param {string} phase @param {number} done @param {number} total @param {number} unread @param {string} waiting */
  progress: (phase, done, total, unread, waiting) => tell({ is: "progress", progress: { phase, done, total, unread, waiting } }),

  /**
   * run calls a method, and later tells settle its result or its error.
   * @param {(id: number, result: unknown, ...error: string[]) => void} settle @param {number} id
   * @param {Record<string, (...args: unknown[]) => unknown>} object @param {string} method @param {...unknown} args
   */
  run(settle, id, object, method, ...args) {
    new Promise((resolve) => resolve(object[method](...args)))
      .then((result) => settle(id, result), (error) => settle(id, null, String(error?.name), String(error?.message ?? error)));
  },

  /**
   * gcm takes addresses. At secrets is the key, and then the nonce.
   * @param {"encrypt" | "decrypt"} operation @param {number} secrets @param {number} from @param {number} length @param {number} to
   */
  async gcm(operation, secrets, from, length, to) {
    const key = await crypto.subtle.importKey("raw", view(secrets, keyBytes), "AES-GCM", false, [operation]);
    const result = await crypto.subtle[operation]({ name: "AES-GCM", iv: view(secrets + keyBytes, nonceBytes) }, key, view(from, length));
    view(to, result.byteLength).set(new Uint8Array(result));
  },
};

/** @param {WebAssembly.Module} module */
async function start(module) {
  install();
  await runGo(module, { ...host, crew: new Crew((port) => tell({ is: "hire", port }, [port])) });
}

/** @param {keyof Calls} name @param {unknown[]} args */
function wrapped(name, args) {
  if (name === "saveInto") return [new Folder(/** @type {FileSystemDirectoryHandle} */ (args[0]))];
  if (name === "signFor") return [new ShownFile(/** @type {File} */ (args[0]))];
  return name === "download" ? [downloads] : args;
}

onmessage = async (/** @type {MessageEvent<ToWorker>} */ { data }) => {
  if (data.is === "start") await start(data.module);
  else if (data.is === "shown") downloads.show(data.file);
  else (await started.promise)[data.name]((json) => tell({ is: "outcome", id: data.id, json }), ...wrapped(data.name, data.args));
};
onunhandledrejection = ({ reason }) => tell({ is: "crash", text: String(reason) });
