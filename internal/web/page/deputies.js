// The colleagues who manage the user's deliveries.
import { get, post, withNames } from "./api.js";
import { button, card, empty, fill, h, latest, loading, notice, problem, table, toast } from "./dom.js";
import { called, when } from "./format.js";
import { ask, field, input } from "./forms.js";

/**
 * @typedef {{delivery: string, title?: string}} Named
 * @typedef {{purpose: string, change: string, body: object}} Decision A plain change to the delivery.
 * @typedef {Named & {text: string, decisions: Decision[]}} BegunEdit A removed deputy's edit that may yet take effect.
 */

/** @param {Named} d */
const linkTo = (d) => h("a", { href: `#/sent/${d.delivery}` }, h("bdi", d.title || d.delivery.slice(0, 12)));

const addition = (a) => h("li", h("bdi", called(a.recipient)), a.recipient.link && " (a link)", " in ", linkTo(a));

/**
 * begunEdit offers the decisions on one edit, and calls decided after one of them.
 * @param {BegunEdit} edit
 * @param {(warnings: string[]) => Promise<void>} decided
 */
function begunEdit(edit, decided) {
  const begun = () => h("p", "In ", linkTo(edit), " she had begun to ", h("bdi", withNames(edit.text)), ".");
  /** @param {Decision} decision */
  const offer = ({ purpose, change, body }) => {
    const verb = purpose[0].toUpperCase() + purpose.slice(1);
    return button(".small", verb, () => ask({
      title: `${verb}?`, verb, tone: change === "cancel" || change === "revoke" ? ".danger" : ".primary",
      content: [begun(), h("p", "The record will show your decision as your own change.", (change === "add" || change === "revoke") && " It counts for later versions too.")],
      submit: async () => decided((await post(`deliveries/${edit.delivery}/${change}`, body)).warnings ?? []),
    }));
  };
  return h(".stack", begun(), h(".buttons", edit.decisions.map(offer)));
}

export function deputiesCard(signal) {
  const rows = h("", loading("Reading the record…")), told = h("");
  const read = latest(() => get("deputies", signal), (all) => fill(rows, all.length === 0
    ? empty("No deputies", "A deputy can revoke a link or add a house while you are away.")
    : table(".deputies", ["Deputy", "Since", ""], all.map(row))), (error) => fill(rows, h(".pad", problem(error))));

  async function change(verb, who, done, earlier = []) {
    const { added, begun, warnings: now = [] } = await post(`deputies/${verb}`, { who });
    const warnings = [...earlier, ...now];
    fill(told, (added || begun || warnings.length > 0) && h(".pad.stack", warnings.map((text) => notice(h("p", { role: "alert" }, `${text}.`))),
      begun && notice(h(".stack", h("p", { role: "alert" }, "That deputy can begin no more changes, but these may yet take effect. Decide each one."),
        begun.map((edit) => begunEdit(edit, (warned) => change(verb, who, done, warned))))),
      added && notice(h("", h("p", { role: "alert" }, "That deputy added these, and has seen the links among them. They stay until you revoke them."), h("ul", added.map(addition))))));
    if (!begun) toast(done);
    read();
  }

  const add = () => ask({
    title: "Name a deputy", verb: "Name this deputy", submit: ({ who }) => change("add", who, "The deputy is named"),
    content: [
      h("p", "A deputy can add, revoke, change the terms and cancel, in your live deliveries and all later ones. She gets each package's key, so ", h("strong", "she can read the files"), "."),
      field("Colleague", input("who", "", { required: true }), "A contact's name, or an id."),
    ],
  });

  const remove = (deputy) => ask({
    title: "Remove this deputy?", verb: "Remove the deputy", tone: ".danger", submit: () => change("remove", deputy.id, "The deputy is removed"),
    content: h("p", h("strong", h("bdi", called(deputy))), " can then change nothing more. Her edits stand, and she keeps the keys that she has fetched."),
  });

  const row = (deputy) => h("tr", h("td", h("bdi", { title: deputy.id }, called(deputy)), deputy.withdrawn && h("small", "left the network"), deputy.removing && h("small", "her removal has not ended")), h("td.dim", when(deputy.since)),
    h("td.end", button(".small", "Remove", () => remove(deputy), { "aria-label": `Remove the deputy ${called(deputy)}`, "data-key": deputy.id })));

  read();
  return card("Your deputies", button(".small", "Name a deputy", add), told, rows);
}
