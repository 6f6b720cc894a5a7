// @ts-check
// A worker of the crew. The page gives it the program, and the port on which the jobs come.
import { runGo, view } from "./runtime.js";

/** @import { Parcel } from "./crew.js" */

/**
 * @param {MessagePort} port
 * @param {(length: number) => number} room returns the address for a job
 * @param {() => number} work does the job that is there, and returns its answer's length
 */
function serve(port, room, work) {
  port.onmessage = (/** @type {MessageEvent<Parcel>} */ { data: { buffer, length } }) => {
    const address = room(length);
    view(address, length).set(new Uint8Array(buffer, 0, length));
    const answered = work();
    new Uint8Array(buffer).set(view(address, answered));
    port.postMessage({ buffer, length: answered }, [buffer]);
  };
  port.postMessage(null);
}

onmessage = (/** @type {MessageEvent<WebAssembly.Module>} */ { data, ports: [port] }) => runGo(data, { isHelper: true, ready: serve.bind(null, port) }).catch(reportError);
