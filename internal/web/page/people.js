// Picks people from the contacts.
import { me } from "./api.js";
import { arrowKeys, button, fill, h, searchBox } from "./dom.js";
import { count, fold, lines, order, shortID } from "./format.js";
import { textarea } from "./forms.js";

// nameKeeper serves a draft that outlasts changes to the contacts. follow(ids) puts in the ids that have
// replaced others under their names. nameOf(id) also knows names that were removed.
export function nameKeeper() {
  const names = new Map();
  const learn = () => Object.entries(me.contacts).forEach(([name, id]) => names.set(id, name));
  learn();
  return {
    nameOf: (id) => names.get(id),
    follow(ids) {
      const current = new Set(Object.values(me.contacts));
      learn();
      return ids.map((id) => (!current.has(id) && names.has(id) && Object.hasOwn(me.contacts, names.get(id)) ? me.contacts[names.get(id)] : id));
    },
  };
}

// peoplePicker's chosen() returns the ticked ids and groups, and the pasted lines. A spreadsheet's row stays whole, and so is refused: its other cells may name other people.
// refresh() shows the contacts as they are now, and unticks nobody.
export function peoplePicker({ ticked = [], leaveOut = new Set() } = {}) {
  const known = new Set([...Object.values(me.contacts), ...Object.keys(me.groups ?? {}).map((name) => `@${name}`)]), picked = new Set(ticked.filter((id) => known.has(id)));
  const total = h("span.dim", { "aria-live": "polite" }), list = arrowKeys(h(".people", { role: "group", "aria-label": "Contacts" }), "label");
  const others = textarea("others", ticked.filter((id) => !known.has(id)).join("\n"), { rows: 1, placeholder: "Or paste ids, one a line", "aria-label": "Other people's ids" });
  const search = searchBox("Search contacts", filter);
  const bar = h(".bar", search, total, button(".small", "All shown", () => tick(rows.filter((row) => !row.el.hidden), true)), button(".small", "None", () => tick(rows, false)));
  const names = nameKeeper();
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
    const wanted = names.follow([...picked]), listed = new Set([...groups, ...contacts].map(([, id]) => id));
    const removed = wanted.filter((id) => !listed.has(id)).map((id) => [names.nameOf(id) ?? id, id, "removed from your contacts"]);
    picked.clear();
    rows = [...removed, ...groups, ...contacts.sort(([a], [b]) => order(a, b))].map(([name, id, detail]) => {
      const box = h("input", { type: "checkbox", "data-name": name, onchange: () => tick([{ id }], box.checked) });
      return { name: fold(name), id, box, el: h("label", box, h("bdi", name), h("code", detail)) };
    });
    fill(list, rows.length > 0 ? rows.map((row) => row.el) : h("p.dim", "There is no contact to choose."));
    bar.hidden = rows.length <= 5;
    tick(wanted.map((id) => ({ id })), true);
    filter();
  }
  refresh();
  return { el: h(".stack.close", bar, list, others), refresh, chosen: () => [...picked, ...lines(others.value, "\n")] };
}
