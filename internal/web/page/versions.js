// How a delivery stands to its earlier and later versions.
import { badge, h, notice } from "./dom.js";
import { count, some } from "./format.js";

// numberOf returns a version's number from 1, or 0 for any other delivery.
export const numberOf = (d, id = d.delivery) => (d.versions?.indexOf(id) ?? -1) + 1;

export const hasLater = (d, r) => Boolean(r.latest) && numberOf(d, r.latest) > numberOf(d);

export const otherVersion = (d, r) => r.latest && r.latest !== d.delivery && h("small", `has version ${numberOf(d, r.latest)}`);

export const isReplaced = (d) => Boolean(d.replaced_by) && !d.later_cancelled;

export const replacedBadge = (d) => isReplaced(d) && badge("quiet", "Replaced");

export const versionFact = (d, box) => [`${numberOf(d)} of ${d.versions.length}`, d.replaces && [" ", h("a.button.small", { href: `#/${box}/${d.replaces}` }, "Earlier")]];

export function replacedNotice(d, box) {
  const later = (words) => h("a", { href: `#/${box}/${d.replaced_by}` }, words);
  if (d.later_cancelled) return notice(h("p", later("The next version"), " was cancelled."));
  return d.replaced_by && notice(h("p", h("strong", "Replaced. "), "There is ", later("a later version"),
    box === "inbox" ? ". If that is not in your inbox, ask the sender for it." : "."));
}

// changesOf shows what a receive has found since the earlier version. It has the first few names of each kind.
export function changesOf(changes) {
  const kinds = ["added", "changed", "removed"];
  return changes && h("details.warnings", h("summary", `Since your earlier version: ${kinds.map((kind) => `${changes[kind].count.toLocaleString()} ${kind}`).join(", ")}`),
    h("ul", kinds.filter((kind) => changes[kind].count > 0).map((kind) =>
      h("li", `${count(changes[kind].count, "file")} ${kind}: `, h("bdi", some(changes[kind].first, changes[kind].count, changes[kind].first.length))))));
}
