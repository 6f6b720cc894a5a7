// Picks recipients from the contacts.
import { me } from "./api.js";
import { arrowKeys, button, fill, h, searchBox } from "./dom.js";
import { count, who } from "./format.js";

// peoplePicker's chosen() returns the ticked ids and groups, and the pasted ids.
export function peoplePicker(leaveOut = new Set()) {
  const picked = new Set(), total = h("span.dim", { "aria-live": "polite" });
  const groups = Object.entries(me.groups ?? {}).map(([name, members]) => [`@${name}`, `@${name}`, count(members.length, "person", "people")]);
  const contacts = Object.entries(me.contacts).filter(([, id]) => !leaveOut.has(id)).map(([name, id]) => [name, id, who("", id)]);
  const order = new Intl.Collator(undefined, { numeric: true }).compare;
  const rows = [...groups, ...contacts.sort(([a], [b]) => order(a, b))]
    .map(([name, id, detail]) => {
      const box = h("input", { type: "checkbox", "data-name": name, onchange: () => tick([row], box.checked) });
      const row = { name: name.toLowerCase(), id, box, el: h("label", box, h("bdi", name), h("code", detail)) };
      return row;
    });
  function tick(some, on) {
    for (const row of some) {
      row.box.checked = on;
      picked[on ? "add" : "delete"](row);
    }
    total.textContent = picked.size > 0 ? `${picked.size.toLocaleString()} chosen` : "";
  }
  const list = h(".people", { role: "group", "aria-label": "Contacts" }, rows.map((row) => row.el));
  if (rows.length === 0) fill(list, h("p.dim", "There is no contact to choose. Paste an id below, or add one under Contacts."));
  arrowKeys(list, "label");
  const shown = () => rows.filter((row) => !row.el.hidden);
  const search = searchBox("Search contacts", (text) => {
    for (const row of rows) row.el.hidden = !row.name.includes(text.toLowerCase());
  });
  const others = h("input", { name: "others", placeholder: "Or paste ids, with commas between them", "aria-label": "Other recipients' ids", spellcheck: "false", autocomplete: "off" });
  return {
    el: h(".stack", rows.length > 5 && h(".bar", search, total, button(".small", "All shown", () => tick(shown(), true)), button(".small", "None", () => tick(rows, false))), list, others),
    chosen() {
      if (picked.size === 0 && !others.value.trim()) throw new Error("Choose at least one recipient.");
      return [...[...picked].map((row) => row.id), others.value];
    },
  };
}
