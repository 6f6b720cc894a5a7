// Puts numbers, times and states into words.
import { badge } from "./dom.js";

export const count = (n, one, many = `${one}s`) => `${n.toLocaleString()} ${n === 1 ? one : many}`;

export function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  let unit = 0;
  for (; bytes >= 999.5 && unit < units.length - 1; unit++) bytes /= 1000;
  return `${bytes.toLocaleString(undefined, { maximumFractionDigits: unit > 0 && bytes < 100 ? 1 : 0 })} ${units[unit]}`;
}

const dates = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export const when = (time) => (time ? dates.format(new Date(time)) : "");

export function duration(seconds) {
  if (seconds < 90) return count(Math.ceil(seconds), "second");
  if (seconds < 90 * 60) return count(Math.round(seconds / 60), "minute");
  if (seconds < 48 * 3600) return count(Math.round(seconds / 3600), "hour");
  return count(Math.round(seconds / 86400), "day");
}

export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export const who = (name, id) => name || `${id.slice(0, 14)}…`;

export const heading = (d) => d.title || d.name || `Delivery ${d.delivery.slice(0, 12)}`;

export const isOpen = (d) => !d.released && d.state !== "cancelled" && d.state !== "expired";

export const canReceive = (d) => d.my_state && d.my_state !== "revoked" && d.handed_off && isOpen(d);

const deliveryStates = {
  uploading: ["warn", "Uploading"],
  in_custody: ["info", "In custody"],
  delivered: ["good", "Delivered"],
  cancelled: ["quiet", "Cancelled"],
  expired: ["quiet", "Expired"],
};

export const deliveryBadge = (d) => badge(...deliveryStates[d.state]);

// inboxBadge says where a delivery stands for this user as its recipient.
export function inboxBadge(d) {
  if (d.my_state === "complete") return badge("good", "Received");
  if (d.my_state === "revoked") return badge("quiet", "Revoked");
  if (!canReceive(d)) return deliveryBadge(d);
  return badge(...{ waiting: ["info", "Ready"], receiving: ["warn", "Started"], failed: ["bad", "Failed"] }[d.my_state]);
}

export const recipientBadge = (r) => badge(...{
  waiting: ["quiet", "Waiting"],
  receiving: ["info", `Receiving ${r.percent}%`],
  complete: ["good", "Signed"],
  failed: ["bad", "Failed"],
  revoked: ["quiet", "Revoked"],
}[r.state]);

export const expiries = { "Never": "0", "In 1 day": "1d", "In 3 days": "3d", "In 7 days": "7d", "In 14 days": "14d", "In 30 days": "30d", "In 90 days": "90d" };
