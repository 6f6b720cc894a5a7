// The rows that show sends and receives.
import { events, get, me, post, repeat, withNames } from "./api.js";
import { board, isActive, isIdle, uploadOf } from "./board.js";
import { badge, button, cause, empty, fill, h, icon, notice, problem, single, toast } from "./dom.js";
import { count, duration, sentence, size, some } from "./format.js";
import { ask, limitField, textarea } from "./forms.js";
import { holdersText } from "./holders.js";
import { showLinks } from "./links.js";
import { queueCard } from "./queue.js";
import { editReceive, updates } from "./receive.js";
import { editSend } from "./send.js";
import { oneCopy } from "./terms.js";
import { dangerBadge, dangerOf } from "./verdicts.js";
import { changesText, onlyChanges } from "./versions.js";

const parts = (...all) => all.filter(Boolean).join(" · ");

// The states of a transfer that can't go on, with a badge and the words for a receive and a send.
const endings = {
  cancelled: ["Cancelled", "This delivery was cancelled.", "This delivery was cancelled. To send these files after all, make a new one."],
  expired: ["Expired", "The relays no longer keep this delivery.", "The relays no longer keep this delivery."],
  revoked: ["Revoked", "The sender has taken you off this delivery."],
  replaced: ["Replaced", "Another download has taken its place."],
};

// The record shows an upload whose link was revoked as expired.
const endingOf = (t) => (t.by_link && t.sending && t.state === "expired" ? ["Ended", null, "Its link was revoked, or the upload ran out of time. Nothing was delivered."] : endings[t.state]);

// A new version that an earlier release has queued names no recipients, and so has no form.
const isEditable = (t) => !t.by_link && (!t.earlier || t.named > 0);

// hintOf leaves out the advice that needs an Edit button, if a send's row has none.
const hintOf = (t) => (t.sending && !isEditable(t) ? t.problem.hint?.split(/(?<=\.) /).filter((advice) => !/\bEdit\b/.test(advice)).join(" ") : t.problem.hint);

// What may become of a delivery after its handoff.
const sequels = {
  delivered: "Every recipient has signed for it.",
  cancelled: "It has since been cancelled.",
  expired: "It has since expired.",
  endangered: "Parts of it have since come close to being lost.",
  lost: "Parts of it have since been lost. Their relays may return. To heal it, run “baton heal”, or send the same files to the same people again. Either uploads only what is missing.",
};

const sequelOf = (t) => t.sending && (t.since?.standing ?? t.since?.danger);

function handoffText({ earlier, outcome: { bytes, sent_bytes = 0, repeated, healed, safe, delivered, copies, changes_only } }, sequel) {
  if (sequels[sequel]) return `Handed off ${size(bytes)}. ${sequels[sequel]}`;
  const again = healed ? `Made up what was missing: the ${size(bytes)} are in custody again.` : `The same ${size(bytes)} are already in custody.`;
  const done = repeated ? again : `Handed off ${size(bytes)}.${earlier && sent_bytes > 0 ? ` This run uploaded ${size(sent_bytes)}.` : ""}`;
  if (safe) return `${done} It is safe to go offline.${copies === 1 ? ` ${oneCopy}` : ""}${changes_only ? ` ${onlyChanges}` : ""}`;
  if (delivered) return `${done} ${sequels.delivered}`;
  return copies ? `${done} Some parts are down to ${copies} copies, and the relays make the missing ones where there is room.` : done;
}

/**
 * lackingText counts only files, though some of the names may be those of folders.
 * @param {{left_out?: string[], lacks?: number, lacks_files?: number}} outcome
 */
const lackingText = ({ left_out, lacks = 0, lacks_files }) =>
  left_out ? ` It leaves out ${lacks_files ? `${count(lacks_files, "file")}: ` : ""}${left_out.join(", ")}${lacks > left_out.length ? " and more" : ""}.` : "";

function summary(t) {
  const amount = t.total > 0 ? `${size(t.done)} of ${size(t.total)}` : "";
  if (t.state === "queued") return parts("Waiting for another transfer to finish", t.done > 0 && `paused at ${amount}`);
  if (t.state === "running" && t.waiting && t.in_line) return parts(`Number ${t.in_line} in line`, t.wait_seconds > 0 && `about ${duration(t.wait_seconds)} to go`);
  if (t.state === "running") {
    const moving = t.rate > 0 && !t.waiting && !t.silent;
    return parts(sentence(t.phase || "starting"), amount, moving && `${size(t.rate)}/s`, moving && t.secondsLeft > 0 && `${duration(t.secondsLeft)} left`);
  }
  if (t.arrived && t.state !== "done") return `All files have arrived and are verified. ${isIdle(t) ? "Resume to sign your receipt." : `${endings[t.state][1]} Your receipt may not be on record.`}`;
  if (isIdle(t)) return t.done > 0 || t.state === "stopped" ? parts(amount, "Resuming keeps what was done") : "";
  if (t.state !== "done") return endingOf(t)[t.sending ? 2 : 1];
  if (t.sending) return handoffText(t, sequelOf(t));
  if (!t.outcome.partial) return `Verified ${size(t.outcome.bytes)}. Your receipt is on record.${changesText(t.outcome.changes)}`;
  if (t.since?.signed) return `Verified ${size(t.outcome.bytes)}. That was a part. You have since signed for the whole.`;
  return `Verified ${size(t.outcome.bytes)}. That is only a part, so you have not signed for it.${lackingText(t.outcome)}`;
}

// holdUp says why a running transfer does not move.
function holdUp(t) {
  const held = (...why) => h("p", h("strong", "Held up. "), why, "What is done is kept, and baton keeps trying by itself.");
  if (t.silent) return notice(held("The folder ", h("bdi", t.place), " does not answer. Check its drive or share. "));
  const only = holdersText(t.holders), needs = [`Too few relays can take it just now. It needs ${count(t.copies ?? 0, "copy", "copies")}, each with another volunteer`, only && [", on relays ", h("bdi", only)], ". "];
  return t.waiting && notice(held(t.lacks_relays && needs), t.lacks_relays && isEditable(t) && h("p", `To ${only ? "allow more relays or " : ""}ask for fewer copies, choose Stop and then Edit.`), cause(t.waiting));
}

function stateBadge(t) {
  if (t.outcome?.partial) return badge("info", "Part saved");
  const ending = endingOf(t) ?? endings[sequelOf(t)];
  if (ending) return badge("quiet", ending[0]);
  if (dangerBadge(sequelOf(t))) return dangerBadge(sequelOf(t));
  return t.state !== "running" && badge(...{ queued: ["quiet", "Queued"], stopped: ["warn", "Stopped"], failed: ["bad", "Failed"], done: ["good", "Done"] }[t.state]);
}

// A row's problem shows this many files at a glance. It scrolls a longer list, and may only count its end.
const fewFiles = 5;

/**
 * @param {string[]} paths all the files that are in the way
 * @param {() => Promise<unknown>} submit
 */
const askReplaceAll = (paths, submit) => ask({
  title: `Replace ${count(paths.length, "file")}?`, verb: "Replace", tone: ".danger", submit,
  content: [h("p", "Any of these may be work of your own."), textarea("obstacles", paths.join("\n"), { rows: 12, readonly: true, wrap: "off", "aria-label": "The files in the way" })],
});

function tools(t) {
  const steer = (action, body) => post(`transfers/${t.number}/${action}`, body);
  const remedy = () => steer(t.problem.remedy, { shown: t.problem.error });
  const act = (label, work, key = label, spec = ".small") => button(spec, label, single(async () => {
    try { await work(); } catch (error) { toast(error.message); }
  }), { "data-key": key, disabled: board.offline });
  const speed = () => ask({ title: "Change the speed limit", verb: "Change", content: limitField(t.limit), submit: (values) => steer("limit", values) });
  const discard = () => ask({
    title: t.arrived ? "Delete baton's hidden folder?" : "Delete the partial download?", verb: "Delete", tone: ".danger", submit: () => steer("discard"),
    content: h("p", "This frees the space that the unfinished download takes in ", h("bdi", t.place), ". Files that have arrived whole under their own names stay."),
  });
  const abandon = () => ask({
    title: "Remove it, and leave its partial data?", verb: "Remove", submit: () => steer("abandon"),
    content: h("p", "What has arrived stays in a hidden folder in ", h("bdi", t.place), ". Receiving into that folder again goes on from there."),
  });
  const despiteRevocation = () => ask({
    title: "Send to someone whom you have revoked?", verb: "Send to them", tone: ".danger", submit: remedy,
    content: h("p", `${sentence(withNames(t.problem.error))}. The new delivery would be for them too.`),
  });
  const update = () => ask({ title: "Turn the earlier version into this one?", verb: "Update", submit: () => steer("update"), content: h("p", updates) });
  const goBack = () => ask({
    title: `Go back to version ${t.version ?? 1}?`, verb: "Go back", tone: ".danger", submit: remedy,
    content: h("p", "The later version's files in ", h("bdi", t.place), " are replaced by this one's. Files that only the later version has stay, and so do your own. The sender still sees the latest version that you have signed for."),
  });
  const replace = async () => (t.problem.files > fewFiles ? askReplaceAll(await get(`transfers/${t.number}/obstacles`), remedy) : remedy());
  const remove = () => steer("remove").catch((error) => (error.remedy === "abandon" ? abandon() : toast(error.message)));
  if (isActive(t)) return [act("Speed", speed), act("Stop", () => steer("stop"), "steer")];
  return [
    t.state === "done" && t.links > 0 && !t.since?.closed && act(t.links > 1 ? `Get the ${t.links} links` : "Get the link", () => showLinks(t.delivery), "links", ".small.primary"),
    isIdle(t) && t.later && !t.update && ["overwrite", "beside"].includes(t.problem?.remedy) && act("Update that copy", update, "update", ".small.primary"),
    isIdle(t) && t.problem?.remedy === "overwrite" && act("Replace them", replace),
    isIdle(t) && t.problem?.remedy === "back" && act("Go back to this version", goBack),
    isIdle(t) && t.problem?.remedy === "beside" && act("Add beside", remedy),
    isIdle(t) && t.problem?.other && h("a.button.small", { href: `#/sent/${t.problem.other}` }, "Show that delivery"),
    isIdle(t) && t.problem?.remedy === "second" && act("Make a second delivery", remedy),
    isIdle(t) && t.problem?.remedy === "revoked" && act("Send after all", despiteRevocation),
    isIdle(t) && act("Resume", () => steer("resume"), "steer"),
    isEditable(t) && (isIdle(t) || (t.sending && t.copies && t.state !== "done")) && act("Edit", () => (t.sending ? editSend : editReceive)(t)),
    t.leftover && act(t.arrived ? "Clean up" : "Delete partial data", discard),
    act("Remove", remove),
  ];
}

function build(t) {
  const title = h("bdi", t.heading), unfinished = isActive(t) || isIdle(t);
  return [
    h(".disc", icon(t.sending ? "up" : "down")),
    h(".body",
      h(".line", h("strong", t.delivery ? h("a", { href: `#/${t.sending ? "sent" : "inbox"}/${t.delivery}`, "data-key": "link" }, title) : title), t.version && badge("quiet", `Version ${t.version}`), stateBadge(t)),
      t.earlier && h("p.to", "A new version of ", h("a", { href: `#/sent/${t.earlier}` }, `delivery ${t.earlier.slice(0, 12)}`)),
      t.to && h("p.to", "To ", h("bdi", some(t.to, t.named, 5))),
      h("small", parts(`${t.sending ? "From" : "Into"} ${t.outcome?.path ?? t.place}`, unfinished && (t.limit ? `at most ${size(t.limit)}/s` : "no speed limit"))),
      unfinished && h("progress", { max: 1, "aria-label": "Progress" }),
      h("p.summary"),
      t.outcome?.old_files && notice(h("p", "The files that were removed or given up are kept in ", h("bdi", t.outcome.old_files), ". Look through that folder for work of your own before you delete it.")),
      t.state === "running" && holdUp(t),
      t.problem && problem({ ...t.problem, error: withNames(t.problem.error), hint: hintOf(t) }),
      t.warnings && h("details.warnings", { open: t.sending && t.warnings.length <= 3 }, h("summary", count(t.warnings.length, "warning")), h("ul", t.warnings.map((w) => h("li", withNames(w)))))),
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
      const shape = [t.state, t.heading, t.version, t.arrived, t.silent, t.since?.closed, t.lacks_relays, t.delivery, t.warnings?.length, t.limit, t.leftover, t.to, t.named, t.links, sequelOf(t), t.problem?.error, t.problem?.files, t.update, Boolean(t.waiting), board.offline].join();
      if (row.shape !== shape) fill(row.el, build(t)).dataset.state = t.state;
      row.shape = shape;
      row.el.querySelector(".summary").textContent = summary(t);
      row.el.querySelector(".cause p")?.replaceChildren(t.waiting);
      const bar = row.el.querySelector("progress");
      if (t.state === "running" && t.total === 0) bar.removeAttribute("value");
      else if (bar) bar.value = t.total > 0 ? t.done / t.total : Number(Boolean(t.arrived));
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
  // Reading the records and the verdicts makes baton bring the rows up to date.
  const judge = (all) => all.filter((d) => d.standing === "in_custody" && uploadOf(d.delivery)).forEach((d) => dangerOf(d, signal, () => {}));
  const follow = () => (me.id && board.transfers.some((t) => t.state !== "running" && t.delivery) ? get("deliveries", signal).then(judge, () => false) : null);
  repeat(signal, 4000, follow);
  const queue = queueCard(signal);
  return [
    h("header.top", h("", h("h1", "Transfers"), h("p.dim", "They go on when you close this page, for as long as baton ui runs.")), queue.limit),
    queue.el,
    transferList(signal, () => true, empty("No transfers", "What you send or receive on this page shows here.")),
  ];
}
