// Picks a file or folder of the machine that baton runs on.
import { post } from "./api.js";
import { arrowKeys, ask, button, crumbs, empty, fill, h, icon, latest, loading, pager, problem, searchBox, table } from "./dom.js";
import { size, when } from "./format.js";

const perPage = 200;

function browse(withFiles, onpick) {
  const trail = h(""), rows = arrowKeys(h(".scroll", loading("Reading the folder…")), "tr"), foot = h("");
  const search = searchBox("Filter", (filter) => show(wanted, filter));
  let here = JSON.parse(localStorage.folder ?? '{"text":"~"}'), wanted = here;
  const open = (entry) => {
    search.value = "";
    show((wanted = entry.place)).then(() => document.activeElement !== search && rows.querySelector("button")?.focus());
  };
  const pick = (entry) => {
    dialog.close();
    onpick(entry.place);
  };
  const row = (entry) => {
    const name = [icon(entry.folder ? "folder" : "file"), h("bdi", entry.name)];
    return h("tr",
      h("td", entry.folder || withFiles ? button(".plain.name", name, () => (entry.folder ? open : pick)(entry), { "data-key": entry.name }) : h("span.name.dim", name)),
      h("td.figure.dim", entry.folder ? "" : size(entry.bytes)), h("td.figure.dim", when(entry.modified)));
  };
  const show = latest(async (place, filter = "", offset = 0) => ({ ...(await post("folder", { place, filter, offset })), filter, offset }), (folder) => {
    here = folder.trail.at(-1).place;
    localStorage.folder = JSON.stringify(here);
    fill(trail, crumbs(folder.trail, open));
    fill(rows, folder.total > 0 ? table(".files", ["Name", "Size", "Modified"], folder.rows.map(row)) : empty("Nothing here", "Hidden names show if the filter starts with a dot.")).scrollTop = 0;
    fill(foot, pager(folder.offset, perPage, folder.total, (offset) => show(here, folder.filter, offset)));
  }, (error) => fill(rows, problem(error)));
  const dialog = ask({
    title: withFiles ? "Choose a file or folder" : "Choose a folder", spec: ".wide", verb: "Choose this folder",
    content: [h(".bar", button(".small", "Home", () => open({ place: { text: "~" } })), trail, search), rows, foot],
    submit: () => onpick(here),
  });
  show(here);
}

// placePicker's chosen() returns the path that was typed or picked.
export function placePicker(label, withFiles, initial = { text: "" }) {
  let picked = initial;
  const input = h("input", { name: "place", required: true, value: initial.text, "aria-label": label, placeholder: withFiles ? "A file or a folder on this computer" : "", spellcheck: "false", autocomplete: "off" });
  const onpick = (place) => {
    picked = place;
    input.value = place.text;
  };
  return {
    el: h(".bar", input, button("", "Browse…", () => browse(withFiles, onpick))),
    chosen: () => (input.value === picked.text ? picked : { text: input.value }),
  };
}
