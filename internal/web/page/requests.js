// Upload links: a member makes, lists and revokes them, and a house sends by one.
import { me, post, repeat } from "./api.js";
import { badge, button, card, empty, fill, h, icon, latest, loading, notice, problem, table } from "./dom.js";
import { called, duration, sentence, size, when } from "./format.js";
import { ask, choice, field, form, input, limitField, textarea } from "./forms.js";
import { linkRow } from "./links.js";
import { sourcePicker } from "./sources.js";
import { openFilesBox, portableBox, symlinksField, weigher } from "./weigher.js";

const day = 86400;

const states = { open: ["info", "Not used yet"], in_use: ["warn", "In use"], spent: ["good", "Spent"], revoked: ["quiet", "Revoked"], lapsed: ["quiet", "Lapsed"] };

const showRequest = (r) => ask({
  title: "Upload link", spec: ".wide",
  content: r.link
    ? [h("p", "Pass it on by a way that you trust: the first computer to use it can send you one delivery."), h(".secrets", linkRow(r)), h("details", h("summary", "The message"), h("p.note", r.message))]
    : notice(h("p", "The link for ", h("strong", h("bdi", r.name)), " is in use, and works for nobody else. For a new one, revoke it or choose another name.")),
});

export function requestsView(signal) {
  const rows = h("", loading("Reading the record…")), trouble = h(""), warned = h(".stack");
  const warn = (warnings) => fill(warned, (warnings ?? []).map((text) => notice(h("p", { role: "alert" }, `${sentence(text)}.`))));
  const revoke = (r) => ask({
    title: "Revoke this upload link?", verb: "Revoke", tone: ".danger",
    content: h("p", h("strong", h("bdi", r.name)), " can then send nothing by it, and an upload that is under way ends."),
    async submit() {
      warn(await post("requests/revoke", { name: r.name }));
      refresh();
    },
  });
  const act = (r, label, work) => button(".small", label, () => work(r), { "data-key": `${label} ${r.id}`, "aria-label": `${label} for ${r.name}` });
  const row = (r) => h("tr", h("td", h("bdi", r.name), h("small", `at most ${size(r.max_bytes)}, before ${when(r.lapses)}`)), h("td", badge(...states[r.state])),
    h("td.end", h(".tools", r.link && act(r, "Show link", showRequest), ["open", "in_use"].includes(r.state) && act(r, "Revoke link", revoke),
      r.delivery && h("a.button.small", { href: `#/inbox/${r.delivery}` }, "Show delivery"))));
  let drawn;
  const refresh = latest(() => post("requests", {}, signal), (all) => {
    fill(trouble);
    if (drawn === (drawn = (all ?? []).map((r) => r.id + r.state).join())) return;
    fill(rows, all?.length ? table(".recipients", ["For", "Status", ""], all.reverse().map(row)) : empty("No upload links", "What comes by one shows in your Inbox."));
  }, (error) => fill(trouble, problem(error, "This page keeps trying.")));
  repeat(signal, 10000, refresh);

  const lapses = Object.fromEntries([1, 3, 7, 14, 30, 90].map((days) => [`In ${duration(days * day)}`, String(days * day)]));
  const maker = form(".pad", h(".columns",
    field("Who is to send", input("name", "", { required: true, placeholder: "Such as North Post" })),
    field("At most", input("max", "", { required: true, placeholder: "Such as 2TB" }), "It counts against your quota."),
    field("The link lapses", choice("expires", lapses, String(14 * day)))),
  h("button.primary", "Make the link"), async ({ name, max, expires }) => {
    const made = await post("requests/add", { name, max, expires: Number(expires) });
    warn(made.warnings);
    showRequest(made.request);
    maker.reset();
    refresh();
  });
  return [
    h("header.top", h("", h("h1", "Request files"), h("p.dim", "With an upload link, someone who has no account sends you one delivery."))),
    card("New upload link", null, maker), trouble, warned, card("Your upload links", null, rows),
  ];
}

// uploadView is what a house sees of an upload link that it has pasted.
export function uploadView(signal, r, link, back) {
  const fact = (name, ...value) => h("", h("dt", name), h("dd", value));
  const to = called({ member: r.to_member, id: r.to }), usable = r.to !== me.id && ["open", "in_use"].includes(r.state);
  const sources = sourcePicker(), symlinks = symlinksField(), portable = portableBox(), openFiles = openFilesBox();
  const contents = () => ({ ...sources.chosen(), symlinks: symlinks.chosen(), portable: portable.control.checked, open_files: openFiles.control.checked });
  const scale = weigher(contents);
  const fields = h(".pad.stack", { onchange: scale.check }, sources.el,
    field("Title", input("title", "", { maxlength: 1024, spellcheck: null })), field("Note", textarea("note", "", { spellcheck: null })),
    h(".columns", symlinks.el, limitField()), portable, openFiles, scale.trouble, h("p.dim", "The link is good for one delivery. Once you send, it works on this computer only."));
  const another = button("", "Another link", () => { scale.callOff(); back(); });
  const sending = form(".page", card("What to send", null, fields), [scale.tally, another, h("button.primary", icon("up"), "Send the files")], async ({ title, note, limit }) => {
    if (!(await scale.cleared(sending, () => [contents(), ...new FormData(sending)]))) return;
    await post("link/send", { ...contents(), link, title, note, limit }, signal);
    location.hash = "#/transfers";
  });
  return [
    h("header.top", h("", h("h1", "Send to ", h("bdi", to)), h("p.dim", "Your files are encrypted here, and the relays can't read them."))),
    h("dl.facts", fact("The link is for", h("bdi", r.name)), fact("At most", size(r.max_bytes)), fact("The link lapses", when(r.lapses)), fact("Status", badge(...states[r.state]))),
    !usable ? [notice(h("p", r.to === me.id ? "This is your own link. Pass it on." : "Nothing more can be sent by this link. Ask for a new one.")), h("", another)] : sending,
  ];
}
