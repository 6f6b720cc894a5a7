// The versions of a package, and who has which.
import { me } from "./api.js";
import { badge, card, h, notice, table } from "./dom.js";
import { called, count, some } from "./format.js";

export const onlyChanges = "The relays hold only the changes, so each recipient needs its own copy of the earlier version.";

export const versionNotice = (d, box) => [
  replacedNotice(d, box), d.changes_only && notice(h("p", onlyChanges)),
  d.kept_for_later_version && notice(h("p", "Its data stays on the relays only because a later version needs it, and is deleted when that ends.",
    d.from === me.id && " To delete it now, cancel the later versions too, and send the files anew.")),
];

function replacedNotice(d, box) {
  if (!d.replaced_by) return null;
  const later = d.versions?.find((v) => v.delivery === d.replaced_by);
  return notice(h("p", h("strong", "The sender has replaced this delivery. "), later && [h("a", { href: `#/${box}/${later.delivery}` }, `Version ${later.version}`),
    later.standing === "cancelled" || later.standing === "expired" ? ` has since ${later.standing === "cancelled" ? "been cancelled" : "expired"}.` : " takes its place."],
  d.unused && "This link gives the old files. Ask the sender for a link to the new version."));
}

export function versionsCard(d, box) {
  if (!(d.versions?.length > 1)) return null;
  const having = (v) => (d.signers ?? []).filter((r) => r.has_delivery === v.delivery).map((r) => `${r.id === me.id ? "You" : called(r)}${r.revoked ? " (revoked)" : ""}`);
  const row = (v) => h("tr",
    h("td", v.delivery === d.delivery ? `Version ${v.version}, this one` : h("a", { href: `#/${box}/${v.delivery}` }, `Version ${v.version}`),
      (v.standing === "cancelled" || v.standing === "expired") && [" ", badge("quiet", v.standing === "cancelled" ? "Cancelled" : "Expired")]),
    h("td", h("bdi", having(v).join(", ")), having(v).length === 0 && h("span.dim", "Nobody")));
  return card("Versions", null, table(".versions", ["Version", "The latest that these have signed for"], d.versions.map(row)));
}

const keptText = (kept) => kept?.count > 0 ? ` ${count(kept.count, "item")} that this version lacks ${kept.count > 1 ? "stay" : "stays"} (${some(kept.first, kept.count, 5)}).` : "";

// changesText tells a recipient what an update has changed, or how a new copy differs from the version that it had.
export const changesText = (c) => c ? ` ${c.in_folder ? "In your folder" : "Since the earlier version"}: ${["added", "changed", "removed"]
  .map((how) => `${count(c[how].count, "file")} ${how}${c[how].count > 0 ? ` (${some(c[how].first, c[how].count, 5)})` : ""}`).join(", ")}.${keptText(c.kept)}` : "";
