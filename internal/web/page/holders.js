// Which relays may hold a delivery.
import { get } from "./api.js";
import { fill, h, loading, problem } from "./dom.js";
import { count } from "./format.js";
import { field, group, textarea } from "./forms.js";

// holdersText is empty if any relay may hold it.
export const holdersText = ({ regions, volunteers } = {}) =>
  [regions?.length && `in ${regions.join(", ")}`, volunteers?.length && `run by ${volunteers.join(", ")}`].filter(Boolean).join(" and ");

// regionPicker's chosen() returns the ticked regions. It lists those that have relays now.
export function regionPicker(label, help, { ticked = [], leaveOut = [] }) {
  const picked = new Set(ticked), list = h(".regionlist", loading("Looking for relays…"));
  const box = ([name, volunteers]) => h("label.check",
    h("input", { type: "checkbox", "data-name": name, checked: picked.has(name), onchange: ({ target }) => picked[target.checked ? "add" : "delete"](name) }),
    h("bdi", name), h("small", count(volunteers, "volunteer")));
  const draw = (found, trouble) => {
    const all = Object.entries({ ...Object.fromEntries(ticked.map((name) => [name, 0])), ...found }).filter(([name]) => !leaveOut.includes(name));
    fill(list, all.map(box), trouble || (all.length === 0 && h("p.dim", "There is no region to choose.")));
  };
  get("regions").then(draw, (error) => draw({}, problem(error)));
  return { el: group(label, list, help), chosen: () => [...picked] };
}

export function volunteerPicker(label, help, names = []) {
  const box = textarea("volunteers", names.map((name) => (name.includes(",") ? `"${name}"` : name)).join("\n"), { placeholder: 'Such as North, South, "Acme, Inc."' });
  const chosen = () => (box.value.match(/ *"[^\n\t]*?"(?= *(?:[,\n\t]|$))|[^,\n\t]+/g) ?? []).map((name) => name.trim().replace(/^"(.*)"$/, "$1")).filter(Boolean);
  return { el: field(label, box, help), chosen };
}
