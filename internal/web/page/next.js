// @ts-check
// What the form for a send has in addition when it is for the next version of a delivery.
import { me } from "./api.js";
import { h, notice } from "./dom.js";
import { called, sentence, shortID, some } from "./format.js";
import { tickBox } from "./forms.js";

/**
 * @typedef {{ regions?: string[], volunteers?: string[] }} Holders
 * @typedef {{ name: string, old: string, new?: string, second?: string }} KeyChange
 * @typedef {object} Next The part of a form that only a new version has.
 * @property {string} [earlier] the id of the delivery that it replaces
 * @property {string} [heading] of that delivery
 * @property {boolean} [lends] the relays hold all of that delivery
 * @property {boolean} [all_signed]
 * @property {boolean} [changes_only]
 * @property {boolean} [patterns_lost]
 * @property {KeyChange[]} [key_changes]
 * @property {import("./format.js").Named[]} [by_former_deputies]
 * @property {string[]} [left_out]
 * @property {Holders} [holders]
 */

/** @param {{ from: string, request?: object, handed_off?: string, version: number, versions?: { version: number, standing: string }[] }} d */
export const canReplace = (d) => d.from === me.id && !d.request && Boolean(d.handed_off) &&
  (d.versions ?? []).every((v) => v.version <= d.version || v.standing === "cancelled" || v.standing === "expired");

/** @param {KeyChange} change */
const keyChangeText = (change) => h("p", h("strong", h("bdi", change.name)), change.second
  ? [" may have a new id, that of your contact ", h("strong", h("bdi", change.second)), `. This form still has the earlier id, ${shortID(change.old)}`]
  : change.new ? ` has another id than the earlier version went to. This form has the new id, ${shortID(change.new)}`
  : ` is no longer your contact. This form still has that id, ${shortID(change.old)}`);

/**
 * doubts says why the earlier recipients can't simply be carried over, and asks for the user's word.
 * @param {Next} next
 */
export function doubts({ key_changes = [], by_former_deputies = [], left_out = [] }) {
  const asks = key_changes.length + by_former_deputies.length > 0;
  return (asks || left_out.length > 0) && notice(h(".stack.close",
    left_out.map((text) => h("p", `${sentence(text)}.`)), key_changes.map(keyChangeText),
    key_changes.length > 0 && h("p", "An old id can fetch the earlier version until you revoke it there."),
    by_former_deputies.length > 0 && h("p", "A former deputy of yours has added ", h("strong", h("bdi", some(by_former_deputies.map(called), undefined, 50))), "."),
    asks && tickBox("named", "I have checked the recipients below")));
}

/** @param {Next} next */
export const patternsNotice = ({ patterns_lost }) =>
  patterns_lost && notice(h("p", "The earlier version left files out, and this computer has not kept its patterns. Name them again under Leave out."));

/**
 * uploadChoice says how much a new version uploads.
 * @param {Next} next
 * @param {boolean} [ticked]
 */
export const uploadChoice = ({ lends, all_signed, changes_only }, ticked) => [
  lends !== undefined && h("p.dim", lends ? "Only what has changed is uploaded. The relays then keep the earlier version's data for as long as this one needs it."
    : "The relays don't hold all of the earlier version, so everything is uploaded unless you send only the changes."),
  (all_signed || changes_only) && tickBox("changes_only", "Send only the changes, and rely on the recipients to have kept the earlier version's files", ticked),
];

/**
 * checkNext throws if the form leaves a question open, or shows what a new version can't do.
 * @param {Next} next
 * @param {Required<Holders>} holders as they are in the form
 * @param {HTMLFormElement} form
 */
export function checkNext(next, holders, form) {
  if (form.querySelector("[name=named]:not(:checked)")) throw new Error("Check the recipients, and tick the box above them.");
  for (const kind of /** @type {const} */ (["regions", "volunteers"])) {
    const before = next.holders?.[kind] ?? [];
    if (next.earlier && before.length > 0 && holders[kind].length === 0) {
      throw new Error(`The earlier version was only for the ${kind} ${before.join(", ")}. A new version can have other ${kind}, but can't do without a list.`);
    }
  }
}
