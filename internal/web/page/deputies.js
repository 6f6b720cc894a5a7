// The colleagues who manage the user's deliveries.
import { get, post } from "./api.js";
import { button, card, empty, fill, h, latest, loading, notice, problem, table, toast } from "./dom.js";
import { called, when } from "./format.js";
import { ask, field, input } from "./forms.js";

const addition = (a) => h("li", h("bdi", called(a.recipient)), a.recipient.link && " (a link)", " in ", h("a", { href: `#/sent/${a.delivery}` }, h("bdi", a.title || a.delivery.slice(0, 12))));

export function deputiesCard(signal) {
  const rows = h("", loading("Reading the record…")), told = h("");
  const read = latest(() => get("deputies", signal), (all) => fill(rows, all.length === 0
    ? empty("No deputies", "A deputy can revoke a link or add a house while you are away.")
    : table(".deputies", ["Deputy", "Since", ""], all.map(row))), (error) => fill(rows, h(".pad", problem(error))));

  async function change(verb, who, done) {
    const { added, warnings = [] } = await post(`deputies/${verb}`, { who });
    fill(told, (added || warnings.length > 0) && h(".pad.stack", warnings.map((text) => notice(h("p", { role: "alert" }, `${text}.`))),
      added && notice(h("", h("p", { role: "alert" }, "That deputy added these, and has seen the links among them. They stay until you revoke them."), h("ul", added.map(addition))))));
    toast(done);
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

  const row = (deputy) => h("tr", h("td", h("bdi", { title: deputy.id }, called(deputy)), deputy.withdrawn && h("small", "left the network")), h("td.dim", when(deputy.since)),
    h("td.end", button(".small", "Remove", () => remove(deputy), { "aria-label": `Remove the deputy ${called(deputy)}`, "data-key": deputy.id })));

  read();
  return card("Your deputies", button(".small", "Name a deputy", add), told, rows);
}
