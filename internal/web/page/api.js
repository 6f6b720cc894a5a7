// @ts-check
// Talks to baton. The session's token is in localStorage, which belongs to this
// port alone.
import { h } from "./dom.js";

/**
 * @typedef {{ key: string, name: string, id: string }} Network
 * @typedef {{ id?: string, guest?: boolean, network?: string, on?: string, networks?: Network[], contacts?: Record<string, string>, groups?: Record<string, string[]> }} Me
 */

// events tells of "signedout", "me" and "transfers", and of "leaving" a network.
export const events = new EventTarget();
/** @param {"signedout" | "me" | "transfers" | "leaving"} name */
export const emit = (name) => events.dispatchEvent(new Event(name));

/** @param {string} path @param {RequestInit} [options] */
async function request(path, options) {
  let response;
  try {
    response = await fetch(`/api/${path}`, { ...options, headers: { Authorization: `Bearer ${localStorage.token}`, "Baton-Network": sessionStorage.network ?? "" } });
  } catch (error) {
    throw error instanceof Error && error.name === "AbortError" ? error : new Error("baton does not answer. Is baton ui still running?");
  }
  if (response.ok) return response;
  const { error, ...advice } = await response.json();
  if (response.status === 401) emit("signedout");
  throw Object.assign(new Error(withNames(error)), advice);
}

/** @param {string} path @param {AbortSignal} [signal] */
export const get = async (path, signal) => (await request(path, { signal })).json();

/** @param {string} path @param {object} [body] @param {AbortSignal} [signal] */
export const post = async (path, body = {}, signal) => (await request(path, { method: "POST", body: JSON.stringify(body), signal })).json();

/** @param {string} path @param {string} name */
export async function download(path, name) {
  const href = URL.createObjectURL(await (await request(path)).blob());
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

// me has the user's id, network and contacts. It has no id until the home is made.
/** @type {Me} */
export const me = {};

// withNames puts the contacts' names for their ids in a message.
/** @param {string} text */
export const withNames = (text) => Object.entries(me.contacts ?? {}).reduce((text, [name, id]) => text.replaceAll(id, () => name), text);

/** @param {Me} now */
export function setMe(now) {
  if (now.on !== sessionStorage.network && now.networks?.some(({ key }) => key === sessionStorage.network)) return; // it was asked before goTo
  if (JSON.stringify(now) === JSON.stringify(me)) return;
  Object.assign(me, now);
  emit("me");
}

// goTo turns the page to another of the user's networks.
/** @param {string} key */
export async function goTo(key) {
  emit("leaving");
  sessionStorage.network = key;
  setMe(await get("me"));
}

// signIn spends the link's key, unless this browser has a session already.
export async function signIn() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (key) history.replaceState(null, "", "/");
  try {
    setMe(await get("me"));
  } catch (error) {
    if (!key) throw error;
    localStorage.token = (await post("session", { key })).token;
    setMe(await get("me"));
  }
}

/** @param {number} ms */
export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// visible resolves once the tab is shown, so that hidden tabs cost nothing.
export const visible = () =>
  document.hidden && new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));

// repeat calls work now, and again after each pause, until signal aborts. Work
// that takes long, such as reading many large records, gets longer pauses. Work
// that resolves to false has failed, and is soon tried again.
/** @param {AbortSignal} signal @param {number} ms @param {() => unknown} work */
export async function repeat(signal, ms, work) {
  while (!signal.aborted) {
    const began = performance.now();
    const failed = (await work()) === false;
    await pause(failed ? 2000 : Math.max(ms, Math.min(60_000, 5 * (performance.now() - began))));
    await visible();
  }
}

// manages says whether the user has sent a delivery, or is a deputy for it.
/** @param {{ from: string, as_deputy?: boolean }} d */
export const manages = (d) => d.from === me.id || Boolean(d.as_deputy);
