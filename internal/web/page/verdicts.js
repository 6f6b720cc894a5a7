// How well the relays hold a delivery, in a word.
import { get } from "./api.js";
import { badge } from "./dom.js";
import { isHeld } from "./states.js";

export const verdictBadge = (verdict) => badge(...{
  safe: ["good", "Safe"],
  short: ["warn", "Short of copies"],
  endangered: ["bad", "Endangered"],
  lost: ["bad", "Lost"],
  unknown: ["quiet", "Not known"],
  uploading: ["warn", "Not handed off"],
  released: ["quiet", "No longer kept"],
}[verdict]);

export const dangerBadge = (verdict) => (verdict === "endangered" || verdict === "lost") && verdictBadge(verdict);

// askVerdict asks only the few relays that look after the delivery. The answer has the verdict as custody, and what was checked.
export const askVerdict = (id, signal) => get(`deliveries/${id}/verdict`, signal);

const verdicts = new Map(); // by delivery: its verdict, and when that was asked

// dangerOf returns a badge if a delivery is endangered or lost. It asks at most
// once a minute unless it got no verdict, and calls changed when the answer is news.
export function dangerOf(d, signal, changed) {
  if (!isHeld(d)) return false;
  const known = verdicts.get(d.delivery) ?? verdicts.set(d.delivery, { asked: -Infinity }).get(d.delivery);
  if (performance.now() - known.asked > 60_000) {
    known.asked = performance.now();
    askVerdict(d.delivery, signal).then(({ custody: verdict }) => {
      const before = known.verdict;
      known.verdict = verdict;
      if (verdict === "unknown") known.asked = -Infinity;
      if (verdict !== before && (dangerBadge(verdict) || dangerBadge(before))) changed(); // a needless redraw could swallow a click
    }, () => (known.asked = -Infinity));
  }
  return dangerBadge(known.verdict);
}
