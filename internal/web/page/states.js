// Where a delivery and its recipients stand, in a word.
import { isActive, transfersOf, uploadOf } from "./board.js";
import { badge } from "./dom.js";

export const isOpen = (d) => !d.released && !d.kept_for_later_version && !d.cancelled && d.standing !== "expired";

// isHeld reports whether the relays are meant to hold it for this user.
export const isHeld = (d) => Boolean(d.handed_off) && isOpen(d) && d.my_standing !== "revoked";

export const canReceive = (d) => Boolean(d.my_standing) && isHeld(d);

export const isPending = (r) => r.standing !== "complete" && r.standing !== "revoked";

// mayHaveFiles reports whether a person has collected the key or signed, even if revoked since.
export const mayHaveFiles = (r) => r.key_collected || r.state === "complete";

// The record can't tell an upload that goes on from one that has stopped.
function uploadBadge(d) {
  const upload = uploadOf(d.delivery);
  return badge("warn", !upload ? "Not handed off" : isActive(upload) ? "Uploading" : "Upload stopped");
}

export const deliveryBadge = (d) => d.standing === "uploading" ? uploadBadge(d) : d.replaced_by ? badge("quiet", d.cancelled ? "Replaced and cancelled" : "Replaced") : badge(...{
  in_custody: d.named > 0 || d.partial ? ["info", "Awaiting receipts"] : ["warn", "All revoked"],
  delivered: ["good", "Delivered"],
  cancelled: ["quiet", "Cancelled"],
  expired: ["quiet", "Expired"],
  revoked: ["quiet", "Revoked"],
}[d.standing]);

// inboxBadge says where a delivery stands for this user as its recipient.
export function inboxBadge(d) {
  if (d.replaced_by && d.my_standing !== "revoked") return deliveryBadge(d);
  if (d.my_standing === "complete") return badge("good", "Received");
  if (d.my_standing === "revoked") return badge("quiet", "Revoked");
  if (d.team_signed) return badge("good", "Your team has signed");
  if (!canReceive(d)) return deliveryBadge(d);
  const downloads = transfersOf(d.delivery).filter((t) => !t.sending && isActive(t));
  if (downloads.length > 0) return downloads.some((t) => t.state === "running") ? badge("info", "Receiving") : badge("quiet", "Queued");
  if (d.my_percent !== undefined) return badge("info", `${d.my_percent}% downloaded`); // perhaps by a command, or on another computer
  return badge(...{ waiting: ["info", "Ready"], receiving: ["warn", "Not signed yet"], failed: ["bad", "Failed"] }[d.my_standing]);
}

export function recipientBadge(d, r) {
  if (isPending(r) && !isOpen(d)) return badge("quiet", "Did not sign");
  if (r.paused && r.standing === "receiving") return badge("quiet", r.percent > 0 ? `Paused at ${r.percent}%` : "In their queue");
  if (r.has_part && r.standing === "receiving") return badge("info", "Has some files");
  return badge(...{
    waiting: r.lapsed ? ["warn", "Link lapsed"] : ["quiet", r.link && !r.owner ? "Link not used" : "Waiting"],
    receiving: r.stalled ? ["warn", r.percent > 0 ? `Stopped at ${r.percent}%` : "Opened"] : ["info", r.percent > 0 ? `Has ${r.percent}%` : "Opened"],
    complete: ["good", "Signed"],
    failed: ["bad", "Failed"],
    revoked: ["quiet", "Revoked"],
  }[r.standing]);
}
