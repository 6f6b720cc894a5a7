// Live progress of sends and receives.
import { emit, events, get, pause, post, visible } from "./api.js";
import { badge, button, empty, fill, h, icon, problem, toast } from "./dom.js";
import { count, duration, sentence, size } from "./format.js";

export const board = { version: 0, transfers: [], offline: false };

const samples = new Map(); // the last ten seconds of each running transfer

function rateOf(t) {
  const now = performance.now();
  const recent = (samples.get(t.number) ?? []).filter((s) => s.phase === t.phase && s.done <= t.done && now - s.at < 10_000);
  // The first step is left out: a resumed transfer jumps to where it had stopped.
  if (t.done > 0) recent.push({ at: now, phase: t.phase, done: t.done });
  samples.set(t.number, recent);
  return recent.length > 2 ? (t.done - recent[0].done) / ((now - recent[0].at) / 1000) : 0;
}

export async function watchTransfers(signal) {
  while (!signal.aborted) {
    await visible();
    try {
      const before = new Map(board.transfers.map((t) => [t.number, t.state]));
      Object.assign(board, await get(`transfers?seen=${board.version}`, signal), { offline: false });
      for (const t of board.transfers) {
        if (t.state === "running") t.rate = rateOf(t);
        else samples.delete(t.number);
        if (before.get(t.number) === "running" && t.state === "done") toast(`${t.sending ? "Handed off" : "Received"}: ${t.heading}`);
        if (before.get(t.number) === "running" && t.state === "failed") toast(`Failed: ${t.heading}`);
      }
    } catch {
      Object.assign(board, { version: 0, offline: true });
      await pause(1000);
    }
    emit("transfers");
  }
}

function summary(t) {
  const amount = t.total > 0 ? `${size(t.done)} of ${size(t.total)}` : "";
  const parts = (...all) => all.filter(Boolean).join(" · ");
  if (t.state === "queued") return "Waiting for another transfer to finish";
  if (t.state === "running") {
    const moving = t.rate > 0 && !t.waiting;
    return parts(sentence(t.phase || "starting"), amount, moving && `${size(t.rate)}/s`,
      moving && t.total > t.done && `${duration((t.total - t.done) / t.rate)} left`, t.waiting && `waiting: ${t.waiting}`);
  }
  if (t.state === "cancelled") return "This delivery was cancelled. To send these files after all, make a new one.";
  if (t.state !== "done") return parts(amount, "Resuming keeps what was done");
  if (t.outcome.repeated) return `The same ${size(t.outcome.bytes)} are already in custody for the same people. It is safe to go offline.`;
  if (t.sending) return `Handed off ${size(t.outcome.bytes)}. It is safe to go offline.`;
  return `Verified ${size(t.outcome.bytes)}. ${t.outcome.partial ? "That is only a part, so you have not signed for it." : "Your receipt is on record."}`;
}

const badges = { queued: ["quiet", "Queued"], stopped: ["warn", "Stopped"], failed: ["bad", "Failed"], done: ["good", "Done"], cancelled: ["quiet", "Cancelled"] };

function build(t) {
  const act = (label, action, key) => button(".small", label, () => post(`transfers/${t.number}/${action}`).catch((error) => toast(error.message)), { "data-key": key });
  const active = t.state === "running" || t.state === "queued";
  const unfinished = t.state !== "done" && t.state !== "cancelled";
  const title = h("bdi", t.heading);
  return [
    h(".disc", icon(t.sending ? "up" : "down")),
    h(".body",
      h(".line", h("strong", t.delivery ? h("a", { href: `#/${t.sending ? "sent" : "inbox"}/${t.delivery}`, "data-key": "link" }, title) : title),
        badges[t.state] && badge(...badges[t.state])),
      h("small", `${t.sending ? "From" : "To"} ${t.outcome?.path ?? t.place}`),
      unfinished && h("progress", { max: 1, "aria-label": "Progress" }),
      h("p.summary"),
      t.problem && problem(t.problem),
      t.warnings && h("details.warnings", h("summary", count(t.warnings.length, "warning")), h("ul", t.warnings.map((w) => h("li", w))))),
    h(".tools", active ? act("Stop", "stop", "steer") : [unfinished && act("Resume", "resume", "steer"), act("Remove", "remove", "remove")]),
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
      const shape = `${t.state} ${t.delivery} ${t.warnings?.length}`;
      if (row.shape !== shape) fill(row.el, build(t)).dataset.state = t.state;
      row.shape = shape;
      row.el.querySelector(".summary").textContent = summary(t);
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

export const transfersView = (signal) => [
  h("header.top", h("", h("h1", "Transfers"), h("p.dim", "They go on when you close this page, for as long as baton ui runs."))),
  transferList(signal, () => true, empty("No transfers", "What you send or receive on this page shows here.")),
];
