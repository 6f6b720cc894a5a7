// The versions of a package: who has which, and the form for the next one.
import { me, post } from "./api.js";
import { badge, card, fill, h, notice, table } from "./dom.js";
import { called, count, lines, order, some } from "./format.js";
import { ask, field, input, limitField, textarea, tickBox } from "./forms.js";
import { portableBox, symlinksField, weigher } from "./send.js";
import { sourcePicker } from "./sources.js";
import { isOpen } from "./states.js";

export const onlyChanges = "The relays hold only the changes, so each recipient needs its own copy of the earlier version.";

export const canReplace = (d) => d.from === me.id && !d.request && Boolean(d.handed_off) &&
  (d.versions ?? []).every((v) => v.version <= d.version || v.standing === "cancelled" || v.standing === "expired");

const housesOf = (heirs) => ({
  people: heirs.filter((r) => !r.link && !r.team).map((r) => r.id), links: heirs.filter((r) => r.link).map((r) => r.name),
  teams: heirs.filter((r) => r.team).map((r) => ({ name: r.name, members: r.team.map((member) => member.id) })),
});

// heirsText says who gets a new version of d. The heirs are known once the send has been rehearsed.
function heirsText(d, heirs) {
  const names = (who) => h("bdi", who.map((r) => called(d.recipients.find((known) => known.id === r.id) ?? r)).sort(order).join(", ")), unused = heirs.filter((r) => r.link);
  return ["It goes to ", heirs.length > 0 ? names(heirs) : "this version's recipients", ", and is kept at least as long as this one. Nobody who is revoked gets it. Everyone then sees this one as replaced.",
    unused.length > 0 && [" You must then pass on a new link to ", names(unused), "."]];
}

export function askReplace(d) {
  const sources = sourcePicker(), symlinks = symlinksField(), exclude = textarea("exclude", "", { rows: 1, placeholder: "Such as *.tmp, one a line" });
  const portable = portableBox(), everything = tickBox("no_exclude", "Leave nothing out, even if this version did");
  const named = h("", { hidden: true }, tickBox("named", "Send it to all who are named above, also those whom a former deputy added"));
  const contents = () => ({
    ...sources.chosen(), exclude: lines(exclude.value), symlinks: symlinks.querySelector("select").value, portable: portable.control.checked,
    earlier: d.delivery, drop: { exclude: everything.control.checked && !exclude.value.trim() },
  });
  let heirs = [];
  const whom = h("p", heirsText(d, heirs));
  const scale = weigher(contents, (to = [], unconfirmed) => {
    fill(whom, heirsText(d, (heirs = to)));
    named.hidden &&= !unconfirmed;
  });
  ask({
    title: "Send a new version", spec: ".wide", verb: "Send",
    content: h(".stack", { onchange: scale.check },
      whom, sources.el, field("Title", input("title", d.title, { maxlength: 1024 })), field("Note", textarea("note", d.note)),
      h(".columns", field("Leave out", exclude, "If this is empty, this version's patterns hold."), symlinks, limitField()), everything, portable,
      h("p.dim", isOpen(d) && !d.changes_only ? "Only what has changed is uploaded. The relays then keep this version's data for as long as the new one needs it." : "The relays don't hold all of this version, so everything is uploaded unless you send only the changes."),
      d.signed === d.named && tickBox("changes_only", "Send only the changes, and rely on the recipients to have kept this version's files"), scale.tally, scale.trouble, named),
    async submit({ title, note, limit, changes_only, named }, signal) {
      const what = contents(), drop = { ...what.drop, title: Boolean(d.title) && !title, note: Boolean(d.note) && !note };
      await post("send", { ...what, drop, title, note, limit, to: named && housesOf(heirs), changes_only: Boolean(changes_only) }, signal);
      location.hash = "#/transfers";
    },
  });
}

export const versionNotice = (d, box) => [
  replacedNotice(d, box), d.changes_only && notice(h("p", onlyChanges)),
  d.kept_for_later_version && notice(h("p", "Its data stays on the relays only because a later version needs it, and is deleted when that ends.")),
];

function replacedNotice(d, box) {
  if (!d.replaced_by) return null;
  const later = d.versions?.find((v) => v.delivery === d.replaced_by);
  return notice(h("p", h("strong", "The sender has replaced this delivery. "), later && [h("a", { href: `#/${box}/${later.delivery}` }, `Version ${later.version}`),
    later.standing === "cancelled" || later.standing === "expired" ? ` has since ${later.standing === "cancelled" ? "been cancelled" : "expired"}.` : " takes its place."]));
}

export function versionsCard(d, box) {
  if (!(d.versions?.length > 1)) return null;
  const having = (v) => [...d.recipients, ...(d.others ?? [])].filter((r) => r.has_delivery === v.delivery).map((r) => (r.id === me.id ? "You" : called(r)));
  const row = (v) => h("tr",
    h("td", v.delivery === d.delivery ? `Version ${v.version}, this one` : h("a", { href: `#/${box}/${v.delivery}` }, `Version ${v.version}`),
      (v.standing === "cancelled" || v.standing === "expired") && [" ", badge("quiet", v.standing === "cancelled" ? "Cancelled" : "Expired")]),
    h("td", h("bdi", having(v).join(", ")), having(v).length === 0 && h("span.dim", "Nobody")));
  return card("Versions", null, table(".versions", ["Version", "The latest that these have signed for"], d.versions.map(row)));
}

const keptText = (kept) => kept?.count > 0 ? ` ${count(kept.count, "item")} that this version lacks ${kept.count > 1 ? "stay" : "stays"} (${some(kept.first, kept.count, 5)}).` : "";

// changesText tells a recipient how a version differs from the one that it had.
export const changesText = (c) => c ? ` Since the earlier version: ${["added", "changed", "removed"]
  .map((how) => `${count(c[how].count, "file")} ${how}${c[how].count > 0 ? ` (${some(c[how].first, c[how].count, 5)})` : ""}`).join(", ")}.${keptText(c.kept)}` : "";
