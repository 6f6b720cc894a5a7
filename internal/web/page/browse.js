// The dialog that shows the folders of the machine that baton runs on.
import { post } from "./api.js";
import { arrowKeys, button, crumbs, empty, fill, h, icon, latest, loading, pager, problem, searchBox, single, table } from "./dom.js";
import { count, size, when } from "./format.js";
import { ask, field, input } from "./forms.js";

const perPage = 200;

// browse opens at start, or the nearest folder above it, and passes what is chosen to onpick.
// With files, several entries may be ticked.
export function browse(start, withFiles, onpick) {
  const drives = h(".bar", { hidden: true }), trail = h(""), rows = arrowKeys(h(".scroll", loading("Reading the folder…")), "tr"), foot = h(""), verb = h("bdi", "Choose");
  const search = searchBox("Filter", () => show()), ticked = new Map();
  let wanted = start.text ? start : JSON.parse(localStorage.folder ?? '{"text":"~"}'), shown;
  const eligible = (entry) => entry.folder || withFiles;
  const open = (entry) => {
    search.value = "";
    wanted = entry.place;
    show().then(() => document.activeElement !== search && rows.querySelector("button")?.focus());
  };
  // What a filter has found is meant, and not the folder that it is in.
  function meant() {
    if (ticked.size > 0) return [...ticked.values()];
    if (!shown.filter) return shown.trail.slice(-1);
    return shown.total === 1 ? shown.rows.filter(eligible) : [];
  }
  function drawVerb() {
    const all = meant();
    verb.textContent = all.length === 1 ? `Choose “${all[0].name}”` : all.length > 1 ? `Choose ${count(all.length, "item")}` : "Choose";
  }
  function row(entry) {
    const name = [icon(entry.folder ? "folder" : "file"), h("bdi", entry.name)];
    const box = withFiles && h("input", { type: "checkbox", "aria-label": `Tick ${entry.name}`, checked: ticked.has(entry.place.raw), onchange() {
      ticked[box.checked ? "set" : "delete"](entry.place.raw, entry);
      drawVerb();
    } });
    return h("tr",
      h("td", h(".name", box, eligible(entry) ? button(".plain.name", name, single(() => (entry.folder ? open(entry) : box.click())), { "data-key": entry.name }) : h("span.name.dim", name))),
      h("td.figure.dim", entry.folder ? "" : size(entry.bytes)), h("td.figure.dim", when(entry.modified)));
  }
  const show = latest(async (offset = 0, filter = search.value.trim()) => ({ ...(await post("folder", { place: wanted, filter, offset })), filter, offset }), (folder) => {
    shown = folder;
    localStorage.folder = JSON.stringify((wanted = folder.trail.at(-1).place));
    fill(drives, (folder.drives ?? []).map((drive) => button(".small", drive.name, () => open(drive)))).hidden = !folder.drives;
    fill(trail, crumbs(folder.trail, open));
    fill(rows, folder.total > 0 ? table(".files", ["Name", "Size", "Modified"], folder.rows.map(row)) : empty("Nothing here", "Hidden names show if the filter starts with a dot.")).scrollTop = 0;
    fill(foot, pager(folder.offset, perPage, folder.total, show));
    drawVerb();
  }, (error) => fill(rows, problem(error)));
  const create = () => ask({
    title: "New folder", verb: "Create", content: field("Name", input("folder", "", { required: true })),
    submit: async ({ folder }) => open(await post("folder/new", { place: wanted, name: folder })),
  });
  ask({
    title: withFiles ? "Choose files and folders" : "Choose a folder", spec: ".wide", verb,
    content: [drives, h(".bar", button(".small", "Home", () => open({ place: { text: "~" } })), trail, !withFiles && button(".small", "New folder", create), search), rows, foot],
    async submit() {
      if (ticked.size === 0 && !(await show())) throw new Error("This folder can't be read.");
      if (meant().length === 0) throw new Error("Pick one of what the filter has found, or clear the filter.");
      onpick(meant().map((entry) => entry.place));
    },
  });
  show();
}
