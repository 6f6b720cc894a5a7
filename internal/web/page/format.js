// @ts-check
// Puts numbers, times and names into words.

/** @typedef {{ id: string, name?: string, member?: string }} Named */

/** @param {number} n @param {string} one */
export const count = (n, one, many = `${one}s`) => `${n.toLocaleString()} ${n === 1 ? one : many}`;

/** @param {number} bytes */
export function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  let unit = 0;
  for (; bytes >= 999.5 && unit < units.length - 1; unit++) bytes /= 1000;
  return `${bytes.toLocaleString(undefined, { maximumFractionDigits: unit > 0 && bytes < 100 ? 1 : 0 })} ${units[unit]}`;
}

// In the first moments of a send, only its home knows the delivery's size.
/** @param {{ size_unknown?: boolean, bytes: number }} d */
export const sizeOf = (d) => (d.size_unknown ? "unknown" : size(d.bytes));

const dates = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {string | number} [time] */
export const when = (time) => (time ? dates.format(new Date(time)) : "");

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 90) return count(Math.ceil(seconds), "second");
  if (seconds < 3600) return count(Math.round(seconds / 60), "minute");
  if (seconds < 48 * 3600 && seconds !== 86400) return count(Math.round(seconds / 3600), "hour");
  return count(Math.round(seconds / 86400), "day");
}

/** @param {string} text */
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @param {string} id */
export const shortID = (id) => `${id.slice(0, 14)}…`;

// called is the user's name for a recipient, or else the network's.
/** @param {Named} r */
export const called = (r) => r.name || r.member || shortID(r.id);

/** @param {{ from: string, from_name?: string, from_member?: string }} d */
export const senderOf = (d) => called({ name: d.from_name, member: d.from_member, id: d.from });

// some names the first few of total.
/** @param {string[]} names */
export function some(names, total = names.length, most = 3) {
  const shown = names.slice(0, most);
  return shown.join(", ") + (total > shown.length ? ` and ${(total - shown.length).toLocaleString()} more` : "");
}

/** @param {{ delivery: string, title?: string, name?: string }} d */
export const heading = (d) => d.title || d.name || `Delivery ${d.delivery.slice(0, 12)}`;

export const order = new Intl.Collator(undefined, { numeric: true }).compare;

// fold makes text comparable in a search.
/** @param {string} text */
export const fold = (text) => text.normalize().toLowerCase().trim();

// lines splits a list that was typed, or pasted from a mail or a spreadsheet.
/** @param {string} text @param {string | RegExp} [between] */
export const lines = (text, between = /[\n\t]/) => text.split(between).map((line) => line.trim()).filter(Boolean);
