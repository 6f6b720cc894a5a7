// Who did what to a delivery, and when.
import { get, me } from "./api.js";
import { badge, button, card, fill, h, latest, loading, paged, problem, table } from "./dom.js";
import { saveButton } from "./evidence.js";
import { called, duration, sentence, when } from "./format.js";
import { holdersText } from "./holders.js";

const phrases = {
  offered: "Began to send", link_used: "Used the link", collected: "Collected the key", signed: "Signed the receipt", recipient_failed: "Could not receive",
  fetched_again: "Downloaded again", terms_changed: "Changed the terms", widened: "Allowed more relays",
  new_version: "Sent it in the place of", replaced: "Replaced it by",
  safe: "Found safe", short: "Found short of copies", endangered: "Found endangered", lost: "Found lost", unknown: "Could not ask the relays",
};

const person = (e, role) => (e[role] === me.id ? "You" : called({ name: e[`${role}_name`], member: e[`${role}_member`], id: e[role] }));

const details = (e) => [
  e.recipient && person(e, "recipient"),
  "expires_seconds" in e && (e.expires_seconds ? `expires after ${duration(e.expires_seconds)}` : "never expires"),
  "keep_seconds" in e && (e.keep_seconds ? `kept ${duration(e.keep_seconds)} after the last receipt` : "deleted as soon as the last recipient signs"),
  e.holders && holdersText(e.holders), e.other_version && `delivery ${e.other_version.slice(0, 12)}`, e.reason_text, e.error,
].filter(Boolean).join(", ");

const row = (e) => h("tr",
  h("td.dim", when(e.time), e.clock === "unknown" && " or later", e.clock === "local" && e.source === "record" && h("small", " by this computer")),
  h("td", e.source === "record" && h("bdi", { title: e.by }, person(e, "by"))),
  h("td", phrases[e.event] ?? sentence(e.event.replaceAll("_", " ")), details(e) && [": ", h("bdi", details(e))]),
  h("td", e.source === "record" ? badge("good", "On record") : h("span.dim", "Local")));

// historyCard reads only when it is asked to, since that takes every statement of the record.
export function historyCard(signal, id) {
  const trouble = h(""), rows = paged(50, (page) => table(".history", ["When", "Who", "What", "Source"], page.map(row)));
  const read = latest(() => get(`deliveries/${id}/log`, signal), rows.show, (error) => fill(rows.el, h(".pad", problem(error))));
  const show = button(".small", "Show history", () => {
    fill(show, "Read again");
    fill(rows.el, loading("Reading the record…"));
    read();
  });
  return card("History", [show, saveButton("History as CSV", `deliveries/${id}/log.csv`, `history-${id.slice(0, 12)}.csv`, trouble)], trouble, rows.el,
    h("p.foot", "Lines on record are signed by whoever did it. Local ones are what a watch on this computer noticed."));
}
