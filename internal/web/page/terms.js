// When the relays delete a delivery: the fields that choose it, and the words that tell it.
import { called, duration, when } from "./format.js";
import { choice, field, input, tickBox } from "./forms.js";

const day = 86400;

// A term of over a century is how the record says "until it is cancelled".
const endless = (seconds) => seconds > 100 * 365 * day;

export const oneCopy = "It has no second copy: only parity makes up for a relay that leaves.";

// termFields offers what is not among the usual choices too. A term of null stays as it is.
export function termFields(keep, expires) {
  const options = (chosen, days, label) => Object.fromEntries([
    ...(chosen === null ? [["Leave as it is", ""]] : []),
    ...[...days.map((n) => n * day), ...(chosen === null ? [] : [chosen])].map((seconds) => [label(seconds), String(seconds)])]);
  const select = (name, chosen, days, label) => choice(name, options(chosen, days, label), String(chosen ?? ""));
  return [
    field("Once all have signed", select("keep", keep, [0, 1, 7, 30], (seconds) => (seconds ? `Keep for ${duration(seconds)}` : "Delete at once"))),
    field("Delete at the latest", select("expires", expires, [0, 1, 3, 7, 14, 30, 90], (seconds) => (seconds ? `In ${duration(seconds)}` : "No deadline")),
      "Also if some have not signed."),
  ];
}

export const termsOf = ({ keep, expires }) => ({ keep: keep === "" ? null : Number(keep), expires: expires === "" ? null : Number(expires) });

// linkTermFields are for the links that a form issues.
export function linkTermFields({ expires = 0, passphrase, browser, page } = {}) {
  const inBrowser = tickBox("link_browser", "Let the links open in a browser, with nothing to install", browser);
  const where = field("The page that they open", input("link_page", page, { placeholder: "The network's page" }), "Whoever serves that page could read the files, and sign for these houses.");
  where.hidden = !browser;
  inBrowser.addEventListener("change", (event) => (where.hidden = !(/** @type {HTMLInputElement} */ (event.target).checked)));
  const options = [...[0, 1, 3, 7, 14, 30].map((days) => days * day), expires].map((seconds) => [seconds ? `If not used within ${duration(seconds)}` : "Never", String(seconds)]);
  return [
    field("Links lapse", choice("link_expires", Object.fromEntries(options), String(expires))),
    tickBox("link_passphrase", "Give each link a passphrase, to pass on by another way", passphrase),
    inBrowser, where,
  ];
}

export const linkTermsOf = (values) => ({
  link_terms: { expires: Number(values.link_expires ?? 0), passphrase: Boolean(values.link_passphrase), ...(values.link_browser && { browser: true, page: values.link_page.trim() }) },
});

function planned(keep, deadline) {
  if (endless(keep)) return deadline ? `The relays delete it ${deadline}.` : "The relays keep it until the sender cancels it.";
  const signed = keep > 0 ? `${duration(keep)} after the last recipient signs` : "as soon as the last recipient signs";
  return `The relays delete it ${signed}${deadline ? `, and at the latest ${deadline}.` : ". There is no deadline for that."}`;
}

// deletion says when the data goes.
export function deletion(d) {
  if (d.kept_for_later_version) return `It ${d.cancelled ? "was cancelled" : "can no longer be received"}, and the relays delete it once no later version needs it. The record stays.`;
  if (d.declined) return "The maker of its upload link has cancelled it, so the relays delete it. The record stays.";
  if (d.cancelled && d.cancelled_by) return `The deputy ${called(d.cancelled_by)} has cancelled it, so the relays delete it. The record stays.`;
  if (d.cancelled) return "It was cancelled, so the relays delete it. The record stays.";
  if (d.standing === "expired") return "Its deadline has passed, so the relays delete it. The record stays.";
  if (d.released) return "All have signed, so the relays no longer keep it. The record stays.";
  if (d.kept_until && d.partial) return `The relays delete it on ${when(d.kept_until)} or later.`;
  if (d.standing === "delivered" && d.keep_seconds === 0) return "All have signed, so the relays delete it as soon as no download runs.";
  if (d.kept_until) return Date.parse(d.kept_until) > Date.now() ? `The relays delete it on ${when(d.kept_until)}.` : "Its time is up, so the relays delete it as soon as no download runs.";
  if (d.handed_off) return planned(d.keep_seconds, d.expires && `on ${when(d.expires)}`);
  return `${planned(d.keep_seconds, d.expires_seconds && `${duration(d.expires_seconds)} after the handoff`)} They drop an upload that is left unfinished.`;
}

// afterKeep says when the data of a delivery for which all have signed goes, if it is kept that many seconds from a time.
function afterKeep(d, keep, from) {
  const end = Math.min(from + 1000 * keep, Date.parse(d.expires) || Infinity);
  return keep > 0 && end > Date.now() ? `on ${when(end)}` : "at once";
}

// shortening says what a shorter keep does to a delivery for which all have signed, or else nothing.
export const shortening = (d, keep) => d.standing === "delivered" && keep !== null && keep < d.keep_seconds &&
  `All have signed, so the relays delete the data ${afterKeep(d, keep, Date.parse(d.keep_from))}. Nobody can then fetch it again, and you can add nobody.`;

// afterLast says what a revocation that leaves nobody to wait for does to the data. It starts the time to keep anew.
export function afterLast(d) {
  if (endless(d.keep_seconds)) return "";
  return `Everyone else has signed, so the relays then delete the data ${afterKeep(d, d.keep_seconds, Date.now())}.`;
}
