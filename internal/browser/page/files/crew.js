// @ts-check
// Hands the program's heavy jobs to helpers, which run the same program on other cores. See cmd/batonweb/crew.go.
import { view } from "./runtime.js";

/**
 * A job's bytes are the first of its buffer, and so are its answer's.
 * @typedef {{ buffer: ArrayBuffer, length: number }} Parcel
 */

/** @typedef {{ is: "hire", port: MessagePort }} Hire asks the page for a helper. */

const helperCount = 2;

class Helper {
  /** It answers in order. @type {((answer: Parcel) => void)[]} */
  waiting = [];
  load = 0;

  /** @param {MessagePort} port */
  constructor(port) {
    this.port = port;
    this.ready = new Promise((resolve) => this.waiting.push(resolve));
    port.onmessage = (/** @type {MessageEvent<Parcel>} */ { data }) => this.waiting.shift()?.(data);
  }
}

export class Crew {
  /** @type {Helper[]} */
  helpers = [];
  /** New memory costs more than a copy, so buffers go back and forth. By their sizes: @type {Map<number, ArrayBuffer[]>} */
  spare = new Map();

  /** @param {(port: MessagePort) => void} start has the page start a helper that listens at port */
  constructor(start) {
    this.start = start;
  }

  // hire resolves once a helper is ready. Each gets work only from then on.
  hire() {
    const hired = Array.from({ length: helperCount }, () => {
      const { port1, port2 } = new MessageChannel();
      this.start(port2);
      return new Helper(port1);
    });
    return Promise.race(hired.map((helper) => helper.ready.then(() => this.helpers.push(helper))));
  }

  /**
   * work sends a head and a body as one job. The answer's head overwrites the head, and the rest the body.
   * @param {number} head @param {number} headLength @param {number} body @param {number} bodyLength
   */
  async work(head, headLength, body, bodyLength) {
    const length = headLength + bodyLength, size = 2 ** Math.ceil(Math.log2(bodyLength + 1)) + headLength;
    const spare = this.spare.get(size) ?? [], buffer = spare.pop() ?? new ArrayBuffer(size), bytes = new Uint8Array(buffer);
    const helper = this.helpers.reduce((best, other) => (other.load < best.load ? other : best));
    this.spare.set(size, spare);
    bytes.set(view(head, headLength));
    bytes.set(view(body, bodyLength), headLength);
    helper.load += length;
    helper.port.postMessage({ buffer, length }, [buffer]);
    const answer = /** @type {Parcel} */ (await new Promise((resolve) => helper.waiting.push(resolve)));
    helper.load -= length;
    view(head, headLength).set(new Uint8Array(answer.buffer, 0, headLength));
    view(body, bodyLength).set(new Uint8Array(answer.buffer, headLength, answer.length - headLength));
    spare.push(answer.buffer);
  }
}
