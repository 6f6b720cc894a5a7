// @ts-check
// The cards that `baton autosend` holds for a person.
import { get, post, repeat } from "./api.js";
import { button, card, fill, h, latest, problem, table, toast } from "./dom.js";
import { ask } from "./forms.js";

/** @typedef {{ name: string, folder: string, why: string, effect: string, hold: string }} HeldCard */

// heldCards is empty while no card is held.
/** @param {AbortSignal} signal */
export function heldCards(signal) {
  const el = h("", { hidden: true });
  /** @param {HeldCard} c */
  const decide = (c) => ask({
    title: "Send this card?", verb: "Allow it",
    content: [h("p", h("strong", h("bdi", c.name)), " is held, because"), h("p.note", c.why), h("p", `If you allow it, autosend ${c.effect}. If you mend the cause, it needs no answer.`)],
    async submit() {
      await post("cards/allow", { hold: c.hold });
      toast("It goes when autosend next looks.");
      refresh();
    },
  });
  /** @param {HeldCard} c */
  const row = (c) => h("tr", h("td", h("bdi", c.name), h("small", h("bdi", c.folder))), h("td", c.why.split("\n")[0].replace(/:$/, "")),
    h("td.end", button(".small", "Decide", () => decide(c), { "data-key": c.hold, "aria-label": `Decide on ${c.name}` })));
  let drawn = "";
  const refresh = latest(() => get("cards", signal), (/** @type {HeldCard[]} */ all) => {
    if (drawn === (drawn = all.map((c) => c.hold).join())) return;
    el.hidden = all.length === 0;
    fill(el, all.length > 0 && card("Cards that wait for you", null, table(".recipients", ["Card", "Why", ""], all.map(row))));
  }, (error) => {
    if (!el.hidden) fill(el, problem(error, "This page keeps trying."));
    drawn = "?";
  });
  repeat(signal, 10000, refresh);
  return el;
}
