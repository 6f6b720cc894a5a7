// Picks people from the contacts.
import { me } from "./api.js";
import { arrowKeys, button, fill, h, searchBox } from "./dom.js";
import { count, fold, lines, order, shortID } from "./format.js";
import { textarea } from "./forms.js";

// peoplePicker's chosen() returns the ticked ids and groups, and the pasted ids.
// refresh() shows the contacts as they are now, and keeps the ticks.
export function peoplePicker({ ticked = [], leaveOut = new Set() } = {}) {
  const known = new Set(Object.values(me.contacts)), picked = new Set(ticked.filter((id) => known.has(id)));
  const total = h("span.dim", { "aria-live": "polite" }), list = arrowKeys(h(".people", { role: "group", "aria-label": "Contacts" }), "label");
  const others = textarea("others", ticked.filter((id) => !known.has(id)).join("\n"), { rows: 1, placeholder: "Or paste ids, one a line", "aria-label": "Other people's ids" });
  const search = searchBox("Search contacts", filter);
  const bar = h(".bar", search, total, button(".small", "All shown", () => tick(rows.filter((row) => !row.el.hidden), true)), button(".small", "None", () => tick(rows, false)));
  let rows;
  function filter() {
    for (const row of rows) row.el.hidden = !row.name.includes(fold(search.value));
  }
  function tick(some, on) {
    for (const row of some) picked[on ? "add" : "delete"](row.id);
    for (const row of rows) row.box.checked = picked.has(row.id);
    total.textContent = picked.size > 0 ? `${picked.size.toLocaleString()} chosen` : "";
  }
  function refresh() {
    const groups = Object.entries(me.groups ?? {}).map(([name, members]) => [`@${name}`, `@${name}`, count(members.length, "person", "people")]);
    const contacts = Object.entries(me.contacts).filter(([, id]) => !leaveOut.has(id)).map(([name, id]) => [name, id, shortID(id)]);
    rows = [...groups, ...contacts.sort(([a], [b]) => order(a, b))].map(([name, id, detail]) => {
      const box = h("input", { type: "checkbox", "data-name": name, onchange: () => tick([{ id }], box.checked) });
      return { name: fold(name), id, box, el: h("label", box, h("bdi", name), h("code", detail)) };
    });
    fill(list, rows.length > 0 ? rows.map((row) => row.el) : h("p.dim", "There is no contact to choose."));
    bar.hidden = rows.length <= 5;
    tick([...picked.difference(new Set(rows.map((row) => row.id)))].map((id) => ({ id })), false);
    filter();
  }
  refresh();
  return { el: h(".stack.close", bar, list, others), refresh, chosen: () => [...picked, ...lines(others.value)] };
}
