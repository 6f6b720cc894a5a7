// The form for a new delivery.
import { events, get, me, post, setMe } from "./api.js";
import { sharedLimit } from "./board.js";
import { button, card, empty, fill, h, icon, latest, notice, problem } from "./dom.js";
import { count, lines, size } from "./format.js";
import { choice, field, form, input, limitField, textarea, tickBox } from "./forms.js";
import { regionPicker, volunteerPicker } from "./holders.js";
import { housePicker } from "./houses.js";
import { sourcePicker } from "./sources.js";
import { termFields, termsOf } from "./terms.js";

// A draft outlasts visits to other views, and a reload of its tab.
let draft;
addEventListener("pagehide", () => draft && (sessionStorage.draft = JSON.stringify(draft.fields())));

// weigher counts what would go, each time that contents() has changed.
function weigher(contents) {
  const tally = h("span.tally", { "aria-live": "polite" }), trouble = h("");
  let asked, scan;
  const weigh = latest((what) => post("preview", what, scan.signal),
    ({ files, bytes }) => fill(tally, `${count(files, "file")}, ${size(bytes)}`),
    (error) => { asked = null; fill(tally); fill(trouble, problem(error)); });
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

// newDraft starts from an earlier draft, from the form of a transfer that it then replaces, or from nothing.
function newDraft(from = {}, replaces = from.replaces ?? 0) {
  const sources = sourcePicker(from.places?.length ? from.places : undefined, from.name), houses = housePicker(from.to);
  const regions = regionPicker("Only in these regions", "With none ticked, any region will do.", { ticked: from.holders?.regions ?? [] });
  const volunteers = volunteerPicker("Only with these volunteers", "Every copy stays within both lists, for the life of the delivery.", from.holders?.volunteers);
  const exclude = textarea("exclude", from.exclude?.join("\n"), { rows: 1, placeholder: "Such as *.tmp, one a line" });
  const symlinks = choice("symlinks", { "Stop, and list them": "", "Send what they lead to": "follow", "Send only the shortcuts": "keep" }, from.symlinks ?? "");
  const contents = () => ({ ...sources.chosen(), exclude: lines(exclude.value), symlinks: symlinks.value }), scale = weigher(contents);
  const earlier = from.version_of, named = [from.to?.people, from.to?.teams, from.to?.links].flat().some(Boolean);
  const same = earlier && tickBox("same", "The same recipients as the earlier version", from.same ?? !named), isSame = () => Boolean(same) && same.firstChild.checked;
  const others = h("", houses.el), offerHouses = () => { others.hidden = isSame(); };
  offerHouses();
  const content = [
    earlier && notice(h("p", h("strong", "A new version "), "of ", h("a", { href: `#/sent/${earlier}` }, "an earlier delivery"),
      ". Only what has changed is uploaded, and the earlier one is marked as replaced.")),
    card("What to send", null, h(".pad.stack", { onchange: scale.check }, sources.el, scale.trouble,
      field("Title", input("title", from.title, { maxlength: 1024, spellcheck: null })),
      field("Note", textarea("note", from.note, { spellcheck: null }), "Recipients see the title, the note and the file list before they download. The relays never do."),
      h(".columns", field("Leave out", exclude), field("Shortcuts (symlinks) that lead elsewhere", symlinks)))),
    card("Recipients", null, h(".pad.stack", { onchange: offerHouses }, same, others)),
    card("Where it may be held", null, h(".pad.columns.broad", regions.el, volunteers.el)),
    card("Terms", null, h(".pad.stack",
      h(".columns", termFields(from.keep ?? 86400, from.expires ?? 0),
        field("Copies on relays", input("copies", from.copies ?? 3, { type: "number", min: 1, max: 16, required: true })), limitField(from.limit_bytes ?? sharedLimit(true))),
      tickBox("again", "Make a new delivery, even if the relays still hold the same files for the same people", from.again))),
  ];
  const clear = button("", "Start over", () => el.replaceWith((draft = newDraft()).el));
  const el = form(".page", content, [scale.tally, clear, h("button.primary", icon("up"), "Send")], async () => {
    await post("send", { ...fields(), same: undefined, to: isSame() ? {} : houses.chosen() });
    draft = null;
    delete sessionStorage.draft;
    location.hash = "#/transfers";
  });
  function fields() {
    const values = Object.fromEntries(new FormData(el));
    return {
      ...contents(), ...termsOf(values), to: houses.typed(), holders: { regions: regions.chosen(), volunteers: volunteers.chosen() },
      title: values.title, note: values.note, copies: Number(values.copies), limit: values.limit, again: Boolean(values.again), replaces,
      version_of: earlier, same: earlier && isSame(),
    };
  }
  if (from.limit) el.elements.limit.value = from.limit;
  scale.check();
  return { el, fields, refresh: houses.refresh };
}

// sendVersion opens the form for a version that replaces d.
export function sendVersion(d) {
  const expires = d.expires && Math.round((new Date(d.expires) - new Date(d.handed_off)) / 1000);
  draft = newDraft({ version_of: d.delivery, title: d.title, note: d.note, copies: d.copies, keep: d.keep_seconds, expires, holders: d.held_only_on });
  location.hash = "#/send";
}

// editSend opens the form of a send that did not finish.
export async function editSend(t) {
  draft = newDraft({ ...(await get(`transfers/${t.number}/form`)), limit_bytes: t.limit }, t.number);
  location.hash = "#/send";
}

export function sendView(signal) {
  const top = h("header.top", h("", h("h1", "New delivery"), h("p.dim", "Encrypted here and uploaded once. You can then go offline.")));
  if (me.guest) return [top, h("section.card", empty("You can receive, but not send", "To send, ask the network's operator for an invite."))];
  draft?.refresh();
  draft ??= newDraft(JSON.parse(sessionStorage.draft ?? "{}"));
  events.addEventListener("me", () => draft?.refresh(), { signal });
  get("me", signal).then(setMe, () => {}); // a command may have changed the contacts
  return [top, draft.el];
}
