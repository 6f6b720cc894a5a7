// @ts-check
// Shows how far the work has come.
import { fill, h, notice, cause } from "./dom.js";
import { duration, sentence, size } from "./format.js";

/** @import { Progress } from "./types.js" */

const paceMs = 10_000;

// These phases have other words in a browser, which syncs nothing and asks for no word like "claim".
/** @type {Record<string, string>} */
const words = { "claiming the link": "starting", "reading the record": "starting", "reading the file list": "starting", syncing: "finishing the files" };

/** @param {string} title what it says until the first news */
export function meter(title) {
  const phase = h("strong", { role: "status" }, title), figures = h("span.summary.dim"), bar = h("progress", { "aria-label": "Progress" }), trouble = h("");
  /** @type {{ at: number, done: number }[]} */
  let samples = [];
  let named = "", waitingFor = "", toRead = 0;
  /** @param {Progress} now */
  function show(now) {
    if (now.phase !== named) {
      [named, samples, toRead] = [now.phase, [], 0];
      phase.textContent = sentence(words[named] ?? named);
    }
    toRead = Math.max(toRead, now.unread);
    const reading = named === "reading the files back", total = reading ? toRead : named.startsWith("receiving") ? now.total : 0;
    const done = reading ? toRead - now.unread : now.done, at = performance.now();
    samples = [...samples.filter((sample) => sample.at > at - paceMs), { at, done }];
    const seconds = (at - samples[0].at) / 1000, rate = seconds > 1 ? (done - samples[0].done) / seconds : 0;
    figures.textContent = total > 0 ? `${size(done)} of ${size(total)}${rate > 0 ? `, ${size(rate)}/s, about ${duration((total - done) / rate)} left` : ""}` : "";
    if (total > 0) Object.assign(bar, { max: total, value: done });
    else bar.removeAttribute("value");
    if (now.waiting !== waitingFor) fill(trouble, (waitingFor = now.waiting) && notice(h("p", "Waiting for the network. This page keeps trying."), cause(now.waiting)));
  }
  return { el: h(".stack.close", h(".line", phase, figures), bar, trouble), show };
}
