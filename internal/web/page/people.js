// Picks recipients from the contacts.
import { me } from "./api.js";
import { arrowKeys, button, fill, h, searchBox } from "./dom.js";
import { count } from "./format.js";

// peoplePicker's chosen() returns the ids of the ticked contacts, and the pasted ones.
export function peoplePicker(leaveOut = new Set()) {
  const picked = new Set(), total = h("span.dim", { "aria-live": "polite" });
  const rows = Object.entries(me.contacts).filter(([, id]) => !leaveOut.has(id))
    .sort(([a], [b]) => a.localeCompare(b, undefined, { numeric: true }))
    .map(([name, id]) => {
      const box = h("input", { type: "checkbox", "data-name": name, onchange: () => tick([row], box.checked) });
      const row = { name: name.toLowerCase(), id, box, el: h("label", box, h("bdi", name), h("code", `${id.slice(0, 14)}…`)) };
      return row;
    });
  function tick(some, on) {
    for (const row of some) {
      row.box.checked = on;
      picked[on ? "add" : "delete"](row);
    }
    total.textContent = picked.size > 0 ? `${count(picked.size, "contact")} chosen` : "";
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
