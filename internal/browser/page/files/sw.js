// @ts-check
// The service worker, which turns the bytes on a port into one of the browser's own downloads. It caches nothing.

/** @import { DownloadNews } from "./types.js" */
/** @typedef {{ name: string, size: number, port: MessagePort }} Offer */

const scope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
const writesAhead = 4;

/** The downloads that have not begun, by their addresses. @type {Map<string, Offer>} */
const offers = new Map();
/** All that this run of the worker has heard of. @type {Set<string>} */
const known = new Set();

scope.oninstall = () => scope.skipWaiting();

// A message names a download, and may offer it or say that it has begun. The answer is whether all is well with it.
// Each message also keeps this worker awake.
scope.onmessage = (/** @type {ExtendableMessageEvent} */ { data, ports: [answer] }) => {
  const { address, offer, begun } = /** @type {{ address: string, offer?: Offer, begun?: boolean }} */ (data);
  if (offer) offers.set(address, offer), known.add(address);
  answer.postMessage(known.has(address) && !(begun && offers.has(address)));
};

/** @param {MessagePort} port @param {string} address the name of a lock that the page holds */
function streamOf(port, address) {
  const tell = (/** @type {DownloadNews} */ news) => port.postMessage(news);
  /** @type {(Uint8Array | "end")[]} */
  const arrived = [];
  let wake = () => {}, isWhole = false;
  return new ReadableStream({
    start(out) {
      port.onmessage = (/** @type {MessageEvent<Uint8Array | "end" | "abort">} */ { data }) => {
        if (data === "abort") return out.error(new Error("the page has stopped the download"));
        isWhole = data === "end";
        arrived.push(data);
        wake();
      };
      // Firefox would list what it has as complete once this worker ends, and Chromium would wait for ever.
      navigator.locks.request(address, () => isWhole || out.error(new Error("the page has gone")));
      for (let i = 0; i < writesAhead; i++) tell("more");
    },
    async pull(out) {
      if (arrived.length === 0) await new Promise((resolve) => (wake = () => resolve(null)));
      const next = arrived.shift();
      if (next === "end") out.close();
      else out.enqueue(next);
      tell(next === "end" ? "ended" : "more");
    },
    cancel: () => tell("cancelled"),
  }, { highWaterMark: 0 });
}

/** RFC 8187 allows fewer characters than a URL does. @param {string} name */
const escaped = (name) => encodeURIComponent(name).replace(/['()*]/g, (c) => `%${c.charCodeAt(0).toString(16).toUpperCase()}`);

scope.onfetch = (/** @type {FetchEvent} */ event) => {
  const offer = offers.get(event.request.url);
  if (!offer) return;
  offers.delete(event.request.url);
  event.respondWith(new Response(streamOf(offer.port, event.request.url), {
    headers: {
      "Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff", "Content-Length": String(offer.size),
      "Content-Disposition": `attachment; filename*=UTF-8''${escaped(offer.name)}`,
    },
  }));
};
