// Which relays may hold a delivery.
import { get } from "./api.js";
import { fill, h, loading, problem } from "./dom.js";
import { count, lines } from "./format.js";
import { ask, field, group, textarea } from "./forms.js";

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

// askWider lets submit have the regions and volunteers to add to those that may hold a delivery now.
export function askWider(now, submit) {
  const regions = now.regions && regionPicker("Also these regions", "", { leaveOut: now.regions }), volunteers = now.volunteers && volunteerPicker("Also these volunteers");
  ask({
    title: "Allow more relays", verb: "Allow",
    content: [h("p", "It is held only on relays ", h("bdi", holdersText(now)), ". What you allow here can't be taken back, and shows in the proof."), regions?.el, volunteers?.el],
    submit() {
      const holders = { regions: regions?.chosen(), volunteers: volunteers?.chosen() };
      if (!holdersText(holders)) throw new Error("Choose what to allow.");
      return submit({ holders });
    },
  });
}

export function volunteerPicker(label, help, names = []) {
  const box = textarea("volunteers", names.join("\n"), { placeholder: "One name a line" });
  return { el: field(label, box, help), chosen: () => lines(box.value) };
}
