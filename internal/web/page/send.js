// The form for a new delivery.
import { events, get, me, post, setMe } from "./api.js";
import { button, card, empty, fill, h, icon, latest, notice, problem } from "./dom.js";
import { count, lines, sentence, size } from "./format.js";
import { ask, choice, field, form, input, limitField, textarea, tickBox } from "./forms.js";
import { regionPicker, volunteerPicker } from "./holders.js";
import { housePicker } from "./houses.js";
import { sourcePicker } from "./sources.js";
import { linkTermsOf, termFields, termsOf } from "./terms.js";

// Each draft outlasts visits to other views: that of a new delivery under 0, and an edit under its transfer's number.
const drafts = new Map();

// The drafts also outlast a reload of the tab.
const shelf = () => `drafts ${me.id}`;
addEventListener("pagehide", () => drafts.size > 0 && sessionStorage.setItem(shelf(), JSON.stringify([...drafts].map(([number, draft]) => [number, draft.shown(), draft.first]))));

function restoreDrafts() {
  for (const [number, shown, first] of JSON.parse(sessionStorage.getItem(shelf()) ?? "[]")) newDraft(first, number, shown);
  sessionStorage.removeItem(shelf());
}

// weigher counts what would go, and shows what baton says of it, each time that contents() has changed.
export function weigher(contents, onweighed) {
  const tally = h("span.tally", { "aria-live": "polite" }), trouble = h("");
  let asked, scan;
  const refuse = (error) => { asked = null; fill(tally); fill(trouble, problem(error)); };
  const weigh = latest((what) => post("preview", what, scan.signal),
    ({ files, bytes, warnings = [], to, unconfirmed }) => {
      onweighed?.(to, Boolean(unconfirmed));
      if (unconfirmed) return refuse(unconfirmed);
      fill(tally, `${count(files, "file")}, ${size(bytes)}`, warnings.length > 0 && h("span.dim", ` · ${count(warnings.length, "warning")}`));
      fill(trouble, warnings.length > 0 && notice(warnings.map((text) => h("p", { role: "alert" }, text))));
    },
    refuse);
  function check() {
    const what = contents();
    if (asked === (asked = JSON.stringify(what))) return;
    scan?.abort();
    scan = new AbortController();
    fill(trouble);
    fill(tally, what.places.length > 0 && h("span.dim", "Counting files…"));
    if (what.places.length > 0) weigh(what);
  }
  return { tally, trouble, check };
}

export const symlinksField = (chosen = "") =>
  field("Shortcuts (symlinks) that lead elsewhere", choice("symlinks", { "Stop, and list them": "", "Send what they lead to": "follow", "Send only the shortcuts": "keep" }, chosen));

export const portableBox = (ticked) => tickBox("portable", "Refuse shortcuts (symlinks), and names that Windows or macOS can't hold", ticked);

// newDraft starts from the form of an earlier transfer, which it then replaces, or from nothing.
// After a reload it shows what the user had made of that first form.
function newDraft(first = {}, replaces = 0, from = first) {
  const sources = sourcePicker(from.places?.length ? from.places : undefined, from.name), houses = housePicker(from.to, undefined, from.link_terms);
  const regions = regionPicker("Only in these regions", "With none ticked, any region will do.", { ticked: from.holders?.regions ?? [] });
  const volunteers = volunteerPicker("Only with these volunteers", "Every copy stays within both lists, for the life of the delivery.", from.holders?.volunteers);
  const exclude = textarea("exclude", from.exclude?.join("\n"), { rows: 1, placeholder: "Such as *.tmp, one a line" });
  const symlinks = symlinksField(from.symlinks), portable = portableBox(from.portable);
  const contents = () => ({ ...sources.chosen(), exclude: lines(exclude.value), symlinks: symlinks.querySelector("select").value, portable: portable.control.checked });
  const scale = weigher(contents);
  const content = [
    card("What to send", null, h(".pad.stack", { onchange: scale.check }, sources.el,
      field("Title", input("title", from.title, { maxlength: 1024, spellcheck: null })),
      field("Note", textarea("note", from.note, { spellcheck: null }), "Recipients see the title, the note and the file list before they download. The relays never do."),
      h(".columns", field("Leave out", exclude), symlinks), portable, scale.trouble)),
    card("Recipients", null, h(".pad", houses.el)),
    card("Where it may be held", null, h(".pad.columns.broad", regions.el, volunteers.el)),
    card("Terms", null, h(".pad.stack",
      h(".columns", termFields(from.keep ?? 86400, from.expires ?? 0),
        field("Copies on relays", input("copies", from.copies ?? 3, { type: "number", min: 1, max: 16, required: true })), limitField(from.limit_bytes, from.limit)),
      tickBox("again", "Make a new delivery, even if the relays still hold the same files for these people, or I have revoked one of them from such files", from.again))),
  ];
  const clear = button("", "Start over", () => el.replaceWith(newDraft(first, replaces).el));
  function shown() {
    const values = Object.fromEntries(new FormData(el));
    return {
      ...contents(), ...termsOf(values), ...linkTermsOf(values), to: houses.shown(), holders: { regions: regions.chosen(), volunteers: volunteers.chosen() },
      title: values.title, note: values.note, copies: Number(values.copies), limit: values.limit, again: Boolean(values.again),
    };
  }
  const el = form(".page", content, [scale.tally, clear, h("button.primary", icon("up"), "Send")], async () => {
    const asked = { ...shown(), to: await houses.chosen(), replaces, was: first.was };
    async function send(discard, signal) {
      await post("send", { ...asked, discard }, signal);
      drafts.delete(replaces);
      location.hash = "#/transfers";
    }
    await send(false).catch((error) => {
      if (error.remedy !== "discard") throw error;
      ask({
        title: "Throw the upload away?", verb: "Cancel it and begin anew", tone: ".danger", submit: (_, signal) => send(true, signal),
        content: [h("p", `${sentence(error.message)}.`), h("p", error.hint)],
      });
    });
  });
  scale.check();
  return drafts.set(replaces, { el, first, shown, refresh: houses.refresh }).get(replaces);
}

// editSend opens the form of a send that did not finish.
export async function editSend(t) {
  restoreDrafts(); // or else an older one would replace this
  newDraft({ ...(await get(`transfers/${t.number}/form`)), limit_bytes: t.limit }, t.number);
  location.hash = `#/edit/${t.number}`;
}

function draftView(signal, number) {
  drafts.get(number).refresh();
  events.addEventListener("me", () => drafts.get(number)?.refresh(), { signal });
  get("me", signal).then(setMe, () => {}); // a command may have changed the contacts
  return drafts.get(number).el;
}

export function editView(signal, number) {
  restoreDrafts();
  return [
    h("header.top", h("", h("h1", "Edit a send"), h("p.dim", "It keeps what was uploaded. If a change needs a new upload, baton asks you first."))),
    drafts.has(Number(number)) ? draftView(signal, Number(number)) : h("section.card", empty("This form is closed", "Choose Edit under Transfers.")),
  ];
}

export function sendView(signal) {
  const top = h("header.top", h("", h("h1", "New delivery"), h("p.dim", "Encrypted here and uploaded once. You can then go offline.")));
  if (me.guest) return [top, h("section.card", empty("You can receive, but not send", "To send, ask the recipient for an upload link, or the network's operator for an invite."))];
  restoreDrafts();
  if (!drafts.has(0)) newDraft();
  return [top, draftView(signal, 0)];
}
