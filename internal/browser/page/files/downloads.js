// @ts-check
// Starts a download through the service worker, and keeps that worker awake for it.
import { h } from "./dom.js";

const pingMs = 5000, lookMs = 50;

// The worker's scope holds only the downloads, so it never sees the page's own files.
const scope = new URL("saving/", location.href).href;

/** @param {ServiceWorker} worker @param {object} message @param {Transferable[]} [transfer] @returns {Promise<boolean>} */
const ask = (worker, message, transfer = []) => new Promise((resolve) => {
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = ({ data }) => resolve(data);
  worker.postMessage(message, [port2, ...transfer]);
});

export const canDownload = "serviceWorker" in navigator;

// prepareDownloads fails if the browser won't run the worker, and so comes before the link is used.
/** @returns {Promise<ServiceWorker>} */
export async function prepareDownloads() {
  /** @type {unknown} */
  let refusal;
  navigator.serviceWorker.register("sw.js", { scope }).catch((error) => (refusal = error));
  // An earlier tab's worker will do, so this waits for no update of it.
  for (; !refusal; await new Promise((resolve) => setTimeout(resolve, lookMs))) {
    const registration = await navigator.serviceWorker.getRegistration(scope);
    if (registration?.scope === scope && registration.active) return registration.active;
  }
  throw refusal;
}

/**
 * startDownload calls onlost if the browser bypasses or ends the worker before signal ends. The download has then failed.
 * @param {ServiceWorker} worker @param {{ name: string, size: number, port: MessagePort }} offer
 * @param {AbortSignal} signal @param {() => void} onlost
 */
export async function startDownload(worker, { name, size, port }, signal, onlost) {
  const address = scope + crypto.randomUUID();
  // The browser lets go of this lock however the page goes, and the worker then fails the download.
  await new Promise((held) => navigator.locks.request(address, () => (held(null), new Promise(() => {}))));
  await ask(worker, { address, offer: { name, size, port } }, [port]);
  const check = async (/** @type {boolean} */ begun) => (await ask(worker, { address, begun })) || signal.aborted || onlost();
  // The frame loads the site's own error page if the browser has bypassed the worker.
  document.body.append(h("iframe", { hidden: true, src: address, onload: () => check(true) }));
  // A hidden tab's timers may run only once a minute, which a worker's do not.
  const clock = new Worker(`clock.js?${pingMs}`);
  clock.onmessage = () => (signal.aborted ? clock.terminate() : check(false));
}
