// A package's files, and the choice of which to receive.
import { get, post } from "./api.js";
import { Choice } from "./choice.js";
import { arrowKeys, ask, button, card, crumbs, empty, fill, h, icon, latest, loading, pager, problem, searchBox, table } from "./dom.js";
import { count, size, when } from "./format.js";
import { placePicker } from "./places.js";
import { limitField } from "./send.js";

const perPage = 200;

// askReceive receives these entries, or the whole package if there are none.
export function askReceive(id, bytes, entries = []) {
  const out = placePicker("Folder to receive into", false, JSON.parse(localStorage.out ?? '{"text":"~/Downloads"}'));
  ask({
    title: `Receive ${size(bytes)}`, verb: "Receive",
    content: h(".stack",
      h("p", entries.length > 0 ? "The sender sees that you collected the key. You sign only if you take the whole package." : "baton checks every byte, and then signs for the delivery in your name."),
      h(".field", h("span", "Into this folder"), out.el), limitField(),
      h("label.check", h("input", { type: "checkbox", name: "overwrite" }), "Overwrite files that are in the way")),
    async submit({ limit, overwrite }) {
      await post("receive", { delivery: id, place: out.chosen(), limit, overwrite: Boolean(overwrite), entries });
      localStorage.out = JSON.stringify(out.chosen());
      scrollTo(0, 0);
    },
  });
}

// filesCard calls onlabel with the package's title and note.
export function filesCard(signal, id, mayChoose, onlabel) {
  const boxes = new Map(), trail = h(""), tally = h(".tools"), rows = arrowKeys(h(".scroll", loading("Reading the file list…")), "tr"), foot = h("");
  const search = searchBox("Search files", (filter) => show({ ...at, filter, offset: 0 }));
  const read = (where, more = "") => get(`deliveries/${id}/files?${new URLSearchParams(where)}${more}`, signal);
  let at, list, chosen;
  const open = (row) => {
    search.value = "";
    show((at = { folder: row.index, filter: "", offset: 0 })).then(() => document.activeElement !== search && trail.querySelector("button:last-child")?.focus());
  };
  const choose = (span, on) => {
    chosen[on ? "tick" : "untick"](span);
    drawChoice();
  };
  const chooseAll = latest(() => read(at, "&all"), ({ all = [] }) => {
    for (const [index, end, files, bytes] of all) chosen.tick({ index, end, files, bytes });
    drawChoice();
  }, (error) => fill(foot, problem(error)));
  function row(entry) {
    const name = [icon(entry.kind), h("bdi", entry.name), entry.target && h("span.dim", `→ ${entry.target}`)];
    const box = h("input", { type: "checkbox", "aria-label": entry.name, onchange: () => choose(entry, box.checked) });
    boxes.set(entry, box);
    return h("tr", h("td", h(".name", mayChoose && box, entry.kind === "folder" ? button(".plain.name", name, () => open(entry), { "data-key": `open${entry.index}` }) : name)),
      h("td.figure.dim", entry.kind !== "link" && size(entry.bytes)), h("td.figure.dim", entry.kind === "folder" ? count(entry.files, "file") : when(entry.modified)));
  }
  function drawChoice() {
    for (const [entry, box] of boxes) Object.assign(box, { checked: chosen.has(entry), disabled: chosen.covers(entry), indeterminate: chosen.touches(entry) });
    fill(tally, chosen.count > 0 ? h("span", `${count(chosen.files, "file")} chosen, ${size(chosen.bytes)}`) : h("span.dim", count(list.trail.at(-1).files, "file")),
      mayChoose && [
        button(".small", at.filter ? "Choose all found" : "Choose all", chooseAll, { "data-key": "all" }),
        chosen.count > 0 && [
          button(".small", "Clear", () => choose(list.trail[0], false)),
          button(".small.primary", "Receive chosen", () => askReceive(id, chosen.bytes, chosen.entries()))]]);
  }
  function draw() {
    chosen ??= new Choice(list.trail[0].end);
    boxes.clear();
    fill(trail, crumbs(list.trail, open));
    fill(rows, list.total > 0 ? table(".files", ["Name", "Size", ""], list.rows.map(row)) : empty("Nothing here", at.filter ? "No name in this folder contains that." : "This folder is empty."));
    fill(foot, pager(at.offset, perPage, list.total, (offset) => show({ ...at, offset })));
    drawChoice();
  }
  const show = latest(async (where) => [where, await read(where)], (found) => {
    [at, list] = found;
    onlabel(list);
    draw();
    rows.scrollTop = 0;
  }, (error) => fill(rows, h(".pad.stack", problem(error), h("", button(".small", "Try again", () => show(at))))));
  show((at = { folder: 0, filter: "", offset: 0 }));
  return card("Files", search, h(".bar.pad.tight", trail, tally), rows, foot);
}
