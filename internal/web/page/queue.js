// @ts-check
// The home's queue, which also has the transfers of its watches and autosends.
import { events, get, me, post, repeat } from "./api.js";
import { badge, button, card, fill, h, latest, table, toast } from "./dom.js";
import { size } from "./format.js";
import { ask, field, input, rateText } from "./forms.js";

/**
 * @typedef {{ id: string, by: string, sending: boolean, delivery?: string, title?: string, from?: string, bytes?: number, urgent?: boolean, first?: boolean, running: boolean }} Queued
 * @typedef {{ transfers: Queued[] | null, limit: number, hourly?: { hours: string, limit: number }[], limit_now: number }} Queue
 */

const shownRows = 100;

/** @param {Queue} q */
const limitText = (q) => [...(q.hourly ?? []).map((part) => `${part.hours}=${rateText(part.limit)}`), ...(q.limit ? [rateText(q.limit)] : [])].join(",");

// queueCard has the queue, which shows once it has more than the page's running transfers, and the button for its limit.
/** @param {AbortSignal} signal */
export function queueCard(signal) {
  const el = h("", { hidden: true }), limit = h(".tools");
  /** @param {Queue} q */
  const askLimit = (q) => ask({
    title: "One limit for all transfers", verb: "Set it", submit: async (values) => draw(await post("queue/limit", values)),
    content: field("Limit", input("limit", limitText(q), { placeholder: "None, or such as 9-18=20Mbit,200Mbit" }),
      "This page, and each watch and autosend of this home, share it. 9-18=20Mbit applies from 9:00 to 18:00, and a rate with no hours at all other times."),
  });
  /** @param {Queued} t @param {number} at */
  function row(t, at) {
    const name = t.title || (t.delivery ? `Delivery ${t.delivery.slice(0, 12)}` : "A send");
    const first = () => post("queue/first", { id: t.id }).then(draw, (error) => toast(error.message));
    return h("tr", h("td", `${at + 1}. `, h("bdi", name), " ", t.urgent && badge("warn", "Urgent"), h("small", `${t.sending ? "Sent" : "Fetched"} by ${t.by === "page" ? "this page" : t.by}`,
      t.bytes ? ` · ${size(t.bytes)}` : "", t.from && [" · from ", h("bdi", t.from)])),
      h("td", t.running ? badge("info", "Running") : badge("quiet", "Waits")),
      h("td.end", !(t.first && t.running) && button(".small", "Do first", first, { "data-key": `first ${t.id}`, "aria-label": `Do first: ${name}` })));
  }
  let drawn = "";
  /** @param {Queue} q */
  function draw(q) {
    if (drawn === (drawn = JSON.stringify(q))) return;
    const all = q.transfers ?? [];
    fill(limit, q.limit_now > 0 && h("small", `Together at most ${size(q.limit_now)}/s now`), button("", "Limit for all", () => askLimit(q)));
    el.hidden = all.every((t) => t.by === "page" && t.running);
    fill(el, !el.hidden && card("The queue", all.length > shownRows && h("small", `The first ${shownRows} of ${all.length}`), table(".recipients", ["Transfer", "Status", ""], all.slice(0, shownRows).map(row))));
  }
  const read = latest(() => get("queue", signal), draw, () => {}); // the transfers' own list tells of an outage
  const refresh = () => me.id && read();
  repeat(signal, 2000, refresh);
  events.addEventListener("me", refresh, { signal });
  return { el, limit };
}
