// The form for a send: a new delivery, the next version of one, or an edit of either.
import { events, get, me, post, setMe } from "./api.js";
import { button, card, empty, fill, h, icon, toast } from "./dom.js";
import { heading, lines, sentence } from "./format.js";
import { ask, field, form, input, limitField, textarea, tickBox } from "./forms.js";
import { regionPicker, volunteerPicker } from "./holders.js";
import { housePicker } from "./houses.js";
import { checkNext, doubts, patternsNotice, uploadChoice } from "./next.js";
import { sourcePicker } from "./sources.js";
import { isOpen } from "./states.js";
import { linkTermsOf, termFields, termsOf } from "./terms.js";
import { openFilesBox, portableBox, symlinksField, weigher } from "./weigher.js";

// Each draft outlasts visits to other views: that of a new delivery under 0, an edit under its transfer's number, and a
// new version under the earlier one's id.
const drafts = new Map();

// The drafts also outlast a reload of the tab.
const shelf = () => `drafts ${me.id} ${me.on}`;
const shelve = () => drafts.size > 0 && sessionStorage.setItem(shelf(), JSON.stringify([...drafts].map(([key, draft]) => [key, draft.shown(), draft.first])));
addEventListener("pagehide", shelve);
events.addEventListener("leaving", () => { shelve(); drafts.clear(); });

function restoreDrafts() {
  for (const [key, shown, first] of JSON.parse(sessionStorage.getItem(shelf()) ?? "[]")) newDraft(first, key, shown);
  sessionStorage.removeItem(shelf());
}

// newDraft starts from the form of an earlier transfer, which it then replaces, from that of a new version, or from nothing.
// After a reload it shows what the user had made of that first form.
function newDraft(first = {}, key = 0, from = first) {
  const { earlier } = first, replaces = typeof key === "number" ? key : 0;
  const sources = sourcePicker(from.places?.length ? from.places : undefined, from.name), houses = housePicker(from.to, undefined, from.link_terms);
  const regions = regionPicker("Only in these regions", "With none ticked, any region will do.", { ticked: from.holders?.regions ?? [] });
  const volunteers = volunteerPicker("Only with these volunteers", "Every copy stays within both lists, for the life of the delivery.", from.holders?.volunteers);
  const exclude = textarea("exclude", from.exclude?.join("\n"), { rows: 1, placeholder: "Such as *.tmp, one a line" });
  const symlinks = symlinksField(from.symlinks), portable = portableBox(from.portable), openFiles = openFilesBox(from.open_files);
  const again = tickBox("again", earlier ? "Send it even if it lacks most of the earlier version, or I have revoked one of these people from such files"
    : "Make a new delivery, even if the relays still hold the same files for these people, or I have revoked one of them from such files", from.again);
  const contents = () => ({ ...sources.chosen(), exclude: lines(exclude.value), symlinks: symlinks.chosen(), portable: portable.control.checked, open_files: openFiles.control.checked, earlier, again: again.control.checked });
  const scale = weigher(contents);
  again.addEventListener("change", scale.check);
  const content = [
    card("What to send", null, h(".pad.stack", { onchange: scale.check }, sources.el,
      field("Title", input("title", from.title, { maxlength: 1024, spellcheck: null })),
      field("Note", textarea("note", from.note, { spellcheck: null }), "Recipients see the title, the note and the file list before they download. The relays never do."),
      h(".columns", field("Leave out", exclude), symlinks.el), patternsNotice(first), portable, openFiles, uploadChoice(first, from.changes_only), scale.trouble)),
    card("Recipients", null, h(".pad.stack", doubts(first), houses.el)),
    card("Where it may be held", null, h(".pad.columns.broad", regions.el, volunteers.el)),
    card("Terms", null, h(".pad.stack",
      h(".columns", termFields(from.keep ?? 86400, from.expires ?? 0),
        field("Copies on relays", input("copies", from.copies ?? 3, { type: "number", min: 1, max: 16, required: true })), limitField(from.limit_bytes, from.limit)),
      tickBox("urgent", "Urgent: the recipients' queues fetch it first", from.urgent), again)),
  ];
  const clear = button("", "Start over", () => { scale.callOff(); el.replaceWith(newDraft(first, key).el); });
  function shown() {
    const values = Object.fromEntries(new FormData(el));
    return {
      ...contents(), ...termsOf(values), ...linkTermsOf(values), to: houses.shown(), holders: { regions: regions.chosen(), volunteers: volunteers.chosen() },
      title: values.title, note: values.note, copies: Number(values.copies), limit: values.limit, changes_only: Boolean(values.changes_only), urgent: Boolean(values.urgent),
    };
  }
  const el = form(".page", content, [scale.tally, clear, h("button.primary", icon("up"), "Send")], async () => {
    checkNext(first, shown().holders, el);
    const consent = await scale.cleared(el, shown);
    if (!consent) return;
    const asked = { ...shown(), ...consent, to: await houses.chosen(), replaces, was: first.was };
    async function send(discard, signal) {
      await post("send", { ...asked, discard }, signal);
      drafts.delete(key);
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
  return drafts.set(key, { el, first, shown, refresh: houses.refresh }).get(key);
}

// editSend opens the form of a send that did not finish.
export async function editSend(t) {
  restoreDrafts(); // or else an older one would replace this
  newDraft({ ...(await get(`transfers/${t.number}/form`)), limit_bytes: t.limit }, t.number);
  location.hash = `#/edit/${t.number}`;
}

// sendNext opens the form for the version after the delivery d.
export async function sendNext(d) {
  restoreDrafts();
  try {
    const [first, now] = await Promise.all([get(`deliveries/${d.delivery}/next`), get("me")]);
    setMe(now);
    newDraft({ ...first, heading: heading(d), lends: isOpen(d) && !d.changes_only, all_signed: d.signed === d.named }, d.delivery);
    location.hash = `#/next/${d.delivery}`;
  } catch (error) {
    toast(error.message);
  }
}

function draftView(signal, key) {
  drafts.get(key).refresh();
  events.addEventListener("me", () => drafts.get(key)?.refresh(), { signal });
  get("me", signal).then(setMe, () => {}); // a command may have changed the contacts
  return drafts.get(key).el;
}

export function editView(signal, number) {
  restoreDrafts();
  return [
    h("header.top", h("", h("h1", "Edit a send"), h("p.dim", "It keeps what was uploaded. If a change needs a new upload, baton asks you first."))),
    drafts.has(Number(number)) ? draftView(signal, Number(number)) : h("section.card", empty("This form is closed", "Choose Edit under Transfers.")),
  ];
}

export function nextView(signal, id) {
  restoreDrafts();
  const back = h("a.back", { href: `#/sent/${id}` }, icon("back"), h("bdi", drafts.get(id)?.first.heading ?? "The earlier version"));
  return [
    back, h("header.top", h("", h("h1", "New version"), h("p.dim", "The form starts with what the earlier version passes on. Once this one is handed off, everyone sees that one as replaced."))),
    drafts.has(id) ? draftView(signal, id) : h("section.card", empty("This form is closed", "Choose Send a new version on the delivery's page.")),
  ];
}

export function sendView(signal) {
  const top = h("header.top", h("", h("h1", "New delivery"), h("p.dim", "Encrypted here and uploaded once. You can then go offline.")));
  if (me.guest) return [top, h("section.card", empty("You can receive, but not send", "To send, ask the recipient for an upload link, or the network's operator for an invite."))];
  restoreDrafts();
  if (!drafts.has(0)) newDraft();
  return [top, draftView(signal, 0)];
}
