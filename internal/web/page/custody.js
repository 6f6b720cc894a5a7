// The picture of where a delivery is held.
import { get, repeat } from "./api.js";
import { badge, button, card, empty, fill, h, latest, loading, paged, problem, table } from "./dom.js";
import { count, sentence, when } from "./format.js";
import { askVerdict, verdictBadge } from "./verdicts.js";

const asking = "Asking the relays what they hold…";

// maxStacks bounds the picture. Beyond it a stack stands for a run of lots, and
// shows the worst of them, so that one short lot among thousands is seen.
const maxStacks = 240;

function stacks(held) {
  const run = Math.ceil(held.lots / maxStacks), all = [];
  for (let first = 0; first < held.lots; first += run) {
    const lots = held.by_lot.slice(first, first + run), least = Math.min(...lots);
    const title = run === 1 ? `Lot ${first + 1}: ${count(least, "copy", "copies")}`
      : `Lots ${(first + 1).toLocaleString()}–${(first + lots.length).toLocaleString()}: at least ${count(least, "copy", "copies")}`;
    const tone = least >= held.copies ? "good" : least > 0 ? "warn" : "bad";
    all.push(h(`.lot.${tone}`, { title }, Array.from({ length: held.copies }, (_, copy) => h(copy < least ? "i.held" : "i"))));
  }
  const caption = run === 1 ? "The delivery is cut into lots. Each stack is a lot, and each block a copy." : `Each stack is ${run.toLocaleString()} lots, and shows the one with the fewest copies.`;
  return h("figure", h(all.length > 140 ? ".lots" : ".lots.large", { role: "img", "aria-label": `${count(held.lots, "lot")}, of which ${held.short_lots} lack a copy` }, all), h("figcaption", caption));
}

function regions(held) {
  const all = [...Map.groupBy(held.holders, (holder) => holder.region || "No region")]
    .map(([name, relays]) => ({ name, relays: relays.length, copies: relays.reduce((sum, relay) => sum + relay.lots, 0) }))
    .sort((a, b) => b.copies - a.copies || a.name.localeCompare(b.name));
  return h(".regions", all.map((region) => [
    h("bdi", region.name), h("progress", { max: all[0].copies, value: region.copies, "aria-label": region.name }),
    h("small", `${count(region.copies, "copy", "copies")} on ${count(region.relays, "relay")}`)]));
}

const checkedText = (checked) => checked ? `Checked ${when(checked.at)}: ${checked.text}.` : "";

export function custodyPicture(held) {
  const relays = paged(20, (page) => table("", ["Relay", "Volunteer", "Region", "Lots"], page.map((relay) =>
    h("tr", h("td", h("code", relay.id.slice(0, 14)), relay.draining && badge("warn", "Leaving"), relay.overdue && badge("warn", "Overdue")), h("td", h("bdi", relay.volunteer)), h("td", h("bdi", relay.region)), h("td", relay.lots.toLocaleString())))));
  relays.show(held.holders.toSorted((a, b) => b.lots - a.lots));
  return [
    h(".pad.stack", h("p.verdict", verdictBadge(held.verdict), `${sentence(held.text)}.`), h("small", checkedText(held.checked)), stacks(held), regions(held)),
    h("details.relays", h("summary", `${count(held.lots, "lot")} on ${count(held.holders.length, "relay")}`), relays.el),
  ];
}

// A check audits every holder, so a recipient's is made only on request. The verdict alone
// is cheap, and is followed: a picture that it no longer agrees with is made again.
export function custodyCard(signal, id, atOnce, onverdict) {
  const sampled = h("small");
  const body = h(".custody", atOnce ? loading(asking) : [empty("Held by volunteer relays", "Check now asks each of them to prove what it holds."), h(".pad", sampled)]);
  let wanted = atOnce, pictured;
  const check = latest(() => get(`deliveries/${id}/custody`, signal), (held) => {
    fill(body, custodyPicture(held));
    onverdict((pictured = held.verdict));
  }, (error) => {
    pictured = null;
    fill(body, h(".pad", problem(error, "This page keeps trying.")));
  });
  repeat(signal, 10_000, async () => {
    if (wanted && !pictured) return check();
    const { custody: verdict, checked } = await askVerdict(id, signal).catch(() => ({ custody: "unknown" }));
    sampled.textContent = checkedText(checked);
    if (pictured) return verdict === pictured || check();
    onverdict(verdict);
    return true;
  });
  return card("Copies on the relays", button(".small", "Check now", () => {
    wanted = true;
    fill(body, loading(asking));
    check();
  }), body);
}
