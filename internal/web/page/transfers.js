// The rows that show sends and receives.
import { events, get, me, post, repeat } from "./api.js";
import { board, isActive, isIdle } from "./board.js";
import { badge, button, cause, empty, fill, h, icon, notice, problem, toast } from "./dom.js";
import { count, duration, sentence, size, some } from "./format.js";
import { ask, limitField } from "./forms.js";
import { showLinks } from "./links.js";
import { editReceive } from "./receive.js";
import { editSend } from "./send.js";

const parts = (...all) => all.filter(Boolean).join(" · ");

// The states of a transfer that can't go on, with a badge and the words for a receive and a send.
const endings = {
  cancelled: ["Cancelled", "The sender has cancelled this delivery.", "This delivery was cancelled. To send these files after all, make a new one."],
  expired: ["Expired", "The relays no longer keep this delivery.", "The relays no longer keep this delivery."],
  revoked: ["Revoked", "The sender has taken you off this delivery."],
  replaced: ["Replaced", "Another download has taken its place."],
};

function handoffText({ bytes, repeated, safe, delivered, copies }) {
  const done = repeated ? `The same ${size(bytes)} are already in custody.` : `Handed off ${size(bytes)}.`;
  if (safe) return `${done} It is safe to go offline.`;
  if (delivered) return `${done} Every recipient has signed for it.`;
  return copies ? `${done} Some parts are down to ${copies} copies, and the relays make the missing ones where there is room.` : done;
}

function summary(t) {
  const amount = t.total > 0 ? `${size(t.done)} of ${size(t.total)}` : "";
  if (t.state === "queued") return "Waiting for another transfer to finish";
  if (t.state === "running") {
    const moving = t.rate > 0 && !t.waiting;
    return parts(sentence(t.phase || "starting"), amount, moving && `${size(t.rate)}/s`, moving && t.total > t.done && `${duration((t.total - t.done) / t.rate)} left`);
  }
  if (isIdle(t)) return t.done > 0 || t.state === "stopped" ? parts(amount, "Resuming keeps what was done") : "";
  if (t.state !== "done") return endings[t.state][t.sending ? 2 : 1];
  if (t.sending) return handoffText(t.outcome);
  return `Verified ${size(t.outcome.bytes)}. ${t.outcome.partial ? "That is only a part, so you have not signed for it." : "Your receipt is on record."}`;
}

function stateBadge(t) {
  if (t.outcome?.partial) return badge("info", "Part saved");
  if (endings[t.state]) return badge("quiet", endings[t.state][0]);
  return t.state !== "running" && badge(...{ queued: ["quiet", "Queued"], stopped: ["warn", "Stopped"], failed: ["bad", "Failed"], done: ["good", "Done"] }[t.state]);
}

function tools(t) {
  const steer = (action, body) => post(`transfers/${t.number}/${action}`, body);
  const act = (label, work, key = label, spec = ".small") => button(spec, label, async () => {
    try { await work(); } catch (error) { toast(error.message); }
  }, { "data-key": key, disabled: board.offline });
  const speed = () => ask({ title: "Change the speed limit", verb: "Change", content: limitField(t.limit), submit: (values) => steer("limit", values) });
  const discard = () => ask({
    title: "Delete the partial download?", verb: "Delete", tone: ".danger", submit: () => steer("discard"),
    content: h("p", "This frees the space that the unfinished download takes in ", h("bdi", t.place), ". Files that have arrived whole under their own names stay."),
  });
  if (isActive(t)) return [act("Speed", speed), act("Stop", () => steer("stop"), "steer")];
  return [
    t.state === "done" && t.links > 0 && act(t.links > 1 ? `Get the ${t.links} links` : "Get the link", () => showLinks(t.delivery), "links", ".small.primary"),
    isIdle(t) && t.problem?.remedy === "overwrite" && act("Replace them", () => steer("overwrite")),
    isIdle(t) && act("Resume", () => steer("resume"), "steer"),
    (isIdle(t) || (t.sending && t.terms && t.state !== "done")) && act("Edit", () => (t.sending ? editSend : editReceive)(t)),
    t.leftover && act("Delete partial data", discard),
    act("Remove", () => steer("remove")),
  ];
}

function build(t) {
  const title = h("bdi", t.heading), unfinished = isActive(t) || isIdle(t);
  return [
    h(".disc", icon(t.sending ? "up" : "down")),
    h(".body",
      h(".line", h("strong", t.delivery ? h("a", { href: `#/${t.sending ? "sent" : "inbox"}/${t.delivery}`, "data-key": "link" }, title) : title), stateBadge(t)),
      t.to && h("p.to", "To ", h("bdi", some(t.to, t.named, 5))),
      h("small", parts(`${t.sending ? "From" : "Into"} ${t.outcome?.path ?? t.place}`, unfinished && (t.limit ? `at most ${size(t.limit)}/s` : "no speed limit"))),
      unfinished && h("progress", { max: 1, "aria-label": "Progress" }),
      h("p.summary"),
      t.state === "running" && t.waiting && notice(h("p", h("strong", "Held up. "), "What is done is kept, and baton keeps trying by itself."), cause(t.waiting)),
      t.problem && problem(t.problem),
      t.warnings && h("details.warnings", h("summary", count(t.warnings.length, "warning")), h("ul", t.warnings.map((w) => h("li", w))))),
    h(".tools", tools(t)),
  ];
}

// transferList shows the transfers that wanted picks. A row is built again only
// when its state changes, so that no click on it is lost.
export function transferList(signal, wanted, none) {
  const el = h("section.card.transfers"), rows = new Map();
  let order;
  function draw() {
    const shown = board.transfers.filter(wanted);
    for (const t of shown) {
      const row = rows.get(t.number) ?? rows.set(t.number, { el: h("article.transfer") }).get(t.number);
      const shape = [t.state, t.delivery, t.warnings?.length, t.limit, t.leftover, Boolean(t.waiting), board.offline].join();
      if (row.shape !== shape) fill(row.el, build(t)).dataset.state = t.state;
      row.shape = shape;
      row.el.querySelector(".summary").textContent = summary(t);
      row.el.querySelector(".cause p")?.replaceChildren(t.waiting);
      const bar = row.el.querySelector("progress");
      if (t.state === "running" && t.total === 0) bar.removeAttribute("value");
      else if (bar) bar.value = t.total > 0 ? t.done / t.total : 0;
    }
    const numbers = shown.map((t) => t.number).join();
    if (numbers !== order) fill(el, shown.length > 0 ? shown.map((t) => rows.get(t.number).el) : none);
    order = numbers;
  }
  events.addEventListener("transfers", draw, { signal });
  draw();
  return el;
}

export function transfersView(signal) {
  // Reading the records makes baton close the rows whose deliveries have ended or arrived.
  repeat(signal, 4000, () => me.id && board.transfers.some((t) => isIdle(t) && t.delivery) ? get("deliveries", signal).catch(() => false) : null);
  return [
    h("header.top", h("", h("h1", "Transfers"), h("p.dim", "They go on when you close this page, for as long as baton ui runs."))),
    transferList(signal, () => true, empty("No transfers", "What you send or receive on this page shows here.")),
  ];
}
