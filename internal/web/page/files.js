// A package's files, and the choice of which to receive.
import { pause, post, visible } from "./api.js";
import { Choice } from "./choice.js";
import { arrowKeys, badge, button, card, crumbs, empty, fill, h, icon, latest, loading, pager, problem, searchBox, single, table } from "./dom.js";
import { count, size, when } from "./format.js";

const perPage = 200, retryMs = 2000;

let last = {}; // the ticks in the delivery that was looked at last

// filesCard calls onlabel with the package's title and note, and receive, if given, with
// a Choice. Each folder is a step in the browser's history. refresh() reads the marks again.
export function filesCard(signal, id, receive, onlabel) {
  const boxes = new Map(), trail = h(""), tally = h(".tools"), rows = arrowKeys(h(".scroll", loading("Reading the file list…")), "tr"), foot = h("");
  const search = searchBox("Search files", (filter) => show({ ...at, filter, offset: 0 }));
  const read = (where) => post(`deliveries/${id}/files`, where, signal);
  const shownAt = location.hash;
  let at, list, chosen;
  const enter = () => {
    search.value = "";
    return show((at = { folder: history.state?.folder ?? 0, filter: "", offset: 0 }));
  };
  const open = (row) => {
    if (row.index !== at.folder) history.pushState({ folder: row.index }, "");
    enter().then(() => document.activeElement !== search && trail.querySelector("button:last-child")?.focus());
  };
  const chooseAll = latest(() => read({ ...at, all: true }), ({ all = [] }) => {
    for (const [index, end, files, bytes] of all) chosen.set({ index, end, files, bytes }, true);
    drawChoice();
  }, (error) => fill(foot, problem(error)));
  function row(entry) {
    const name = [icon(entry.kind), h("bdi", entry.name), entry.target && h("span.dim", `→ ${entry.target}`), entry.received && badge("good", "Saved")];
    const box = h("input", { type: "checkbox", "aria-label": entry.name, "data-key": `tick${entry.index}`, onchange: () => { chosen.set(entry, box.checked); drawChoice(); } });
    boxes.set(entry, box);
    return h("tr", h("td", h(".name", receive && box, entry.kind === "folder" ? button(".plain.name", name, single(() => open(entry)), { "data-key": `open${entry.index}`, "aria-label": `Open ${entry.name}` }) : name)),
      h("td.figure.dim", entry.kind !== "link" && size(entry.bytes)), h("td.figure.dim", entry.kind === "folder" ? count(entry.files, "file") : when(entry.modified)));
  }
  function drawChoice() {
    for (const [entry, box] of boxes) Object.assign(box, chosen.of(entry));
    const any = Object.values(chosen.of(list.trail[0])).includes(true);
    fill(tally, any && receive ? h("span", `${count(chosen.files, "file")} chosen, ${size(chosen.bytes)}`) : h("span.dim", at.filter ? `${list.total.toLocaleString()} found` : count(list.trail.at(-1).files, "file")),
      receive && [
        button(".small", at.filter ? "Choose all found" : "Choose all", chooseAll, { "data-key": "all" }),
        any && [button(".small", "Clear", () => chosen.clear()), button(".small.primary", "Receive chosen", () => receive(chosen))]]);
  }
  function draw() {
    if (last.id !== id) last = { id, chosen: new Choice(list.trail[0].end) };
    (chosen = last.chosen).addEventListener("clear", drawChoice, { signal });
    boxes.clear();
    fill(trail, crumbs(list.trail, open));
    fill(rows, list.total > 0 ? table(".files", ["Name", "Size", ""], list.rows.map(row)) : empty("Nothing here", at.filter ? "No name or path in this folder matches that." : "This folder is empty."));
    fill(foot, pager(at.offset, perPage, list.total, (offset) => show({ ...at, offset })));
    drawChoice();
  }
  const show = latest(async (where, scrolled = 0) => [(at = where), await read(where), scrolled], ([, found, scrolled]) => {
    onlabel((list = found));
    draw();
    rows.scrollTop = scrolled;
  }, (error) => {
    const failure = h(".pad.stack", problem(error, "This page keeps trying."), h("", button(".small", "Try again", () => show(at))));
    fill(rows, failure);
    if (error.outage) pause(retryMs).then(visible).then(() => failure.isConnected && !signal.aborted && show(at));
  });
  addEventListener("popstate", () => location.hash === shownAt && enter(), { signal });
  // The user may have deleted saved files meanwhile. A needless redraw could swallow a click.
  const refresh = () => show(at, rows.scrollTop), marks = (found) => found.rows.map((entry) => entry.received).join();
  addEventListener("focus", () => list && read(at).then((found) => marks(found) !== marks(list) && refresh(), () => {}), { signal });
  enter();
  return { el: card("Files", search, h(".bar.pad.tight", trail, tally), rows, foot), refresh };
}
