// @ts-check
// Runs the Go program in this worker.
import "./wasm_exec.js";

/** @typedef {new () => { importObject: WebAssembly.Imports, run(instance: WebAssembly.Instance): Promise<void> }} Go */

/** @type {WebAssembly.Memory} */
let memory;

// view shows some of the program's memory. It lasts only until that grows, so none is kept across an await.
/** @param {number} address @param {number} length */
export const view = (address, length) => new Uint8Array(memory.buffer, address, length);

// runGo fails when the program ends, which it does only in a panic.
/** @param {WebAssembly.Module} module @param {object} host what the program may call */
export async function runGo(module, host) {
  const go = new /** @type {{ Go: Go }} */ (/** @type {unknown} */ (Object.assign(globalThis, { host }))).Go();
  const instance = await WebAssembly.instantiate(module, go.importObject);
  memory = /** @type {WebAssembly.Memory} */ (instance.exports.mem);
  await go.run(instance);
  throw new Error("the program has ended");
}
