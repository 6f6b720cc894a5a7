// The three things that a coordinator asks of a delivery: is it safe, whom does it wait for, and when does it go.
import { manages } from "./api.js";
import { isActive, uploadOf } from "./board.js";
import { button, h } from "./dom.js";
import { called, some } from "./format.js";
import { holdersText } from "./holders.js";
import { isHeld, isOpen, isPending } from "./states.js";
import { deletion, oneCopy } from "./terms.js";
import { verdictBadge } from "./verdicts.js";

const meanings = {
  safe: "The relays hold every copy, as far as was checked, and can't read it. The sender can be offline.",
  short: "Some copies are missing or in doubt, and the relays make new ones. It is received from the others.",
  endangered: "It can be received now, but parts would not outlast the loss of another relay. With the files, “baton heal” uploads the parts that have no copy.",
  lost: "Parts of it can't be read. Their relays may return. Its sender, or a recipient who has the files, can run “baton heal”, which uploads only what is missing.",
  unknown: "The relays could not be asked in time. This page keeps trying.",
};

function safety(d, verdict, upload) {
  if (d.standing === "uploading") {
    return upload && isActive(upload) ? "Not yet. Stay online until the upload has ended." : "Not yet: the upload has not ended, and nobody can receive it before that.";
  }
  if (!isHeld(d)) return d.standing === "delivered" ? "It has arrived, and the receipts are on record." : "It can no longer be received.";
  if (!meanings[verdict]) return h("span.dim", "Asking the relays…");
  const only = holdersText(d.held_only_on), cramped = only && (verdict === "short" || verdict === "endangered");
  return [verdictBadge(verdict), " ", meanings[verdict], verdict === "safe" && d.copies === 1 && [" ", h("strong", oneCopy)], cramped && [" It may be held only ", h("bdi", only), ". If too few relays are left there, it stays so until the sender allows more."]];
}

function waiting(d, upload) {
  if (d.standing === "uploading") return ["The upload", upload?.to && [", and then ", h("bdi", some(upload.to, upload.named))], "."];
  const isAwaited = d.replaced_by ? (r) => r.still_awaited : isPending;
  if (d.replaced_by && !d.recipients.some(isAwaited)) return "Nobody: a later version has replaced it.";
  if (!manages(d)) {
    if (d.my_standing === "complete") return "Nothing from you: you have signed.";
    if (!isHeld(d)) return "Nothing from you.";
    return d.team_signed ? "Nothing from you: your team has signed." : "You. Receiving all of it signs for it.";
  }
  const pending = d.recipients.filter(isAwaited), names = h("bdi", some(pending.map(called), undefined, 5));
  const unused = pending.filter((r) => r.link && !r.owner && !r.lapsed).length, lapsed = pending.filter((r) => r.lapsed).length;
  if (pending.length === 0) return d.named > 0 ? "Nobody. All have signed." : d.recipients.length > 0 ? "Nobody: all are revoked." : "Nobody is named.";
  if (!isOpen(d)) return ["Nobody any more. ", names, " did not sign."];
  return [names, ".", unused > 0 && ` ${unused === 1 ? "One link is" : `${unused.toLocaleString()} links are`} not used yet.`,
    lapsed > 0 && ` ${lapsed === 1 ? "One link has" : `${lapsed.toLocaleString()} links have`} lapsed.`];
}

// standing has the sender's buttons if it is given edit.
export function standing(d, verdict, edit) {
  const upload = uploadOf(d.delivery), may = edit && !d.request && isHeld(d);
  const part = (name, text, tool) => h("", h("dt", name), h("dd", h("p", text), tool));
  const inDanger = verdict === "short" || verdict === "endangered" || verdict === "lost";
  return h("dl.card.standing",
    part(edit ? "Is it safe?" : "On the relays", safety(d, verdict, upload), may && !d.as_deputy && d.held_only_on && button(inDanger ? ".small.primary" : ".small", "Allow more relays", () => edit.widen(d))),
    part("Waiting for", waiting(d, upload)),
    part("When the data goes", deletion(d), may && button(".small", "Change", () => edit.terms(d), { "aria-label": "Change when it is deleted" })));
}
