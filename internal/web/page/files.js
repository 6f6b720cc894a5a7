// A package's files, and the choice of which to receive.
import { get, post } from "./api.js";
import { arrowKeys, ask, button, card, crumbs, empty, fill, h, icon, latest, loading, pager, problem, searchBox, table } from "./dom.js";
import { count, size, when } from "./format.js";
import { placePicker } from "./places.js";
import { limitField } from "./send.js";

const perPage = 200;

// A Choice is a set of spans. A span is an entry with all inside it: the entries
// from index up to end.
class Choice {
  #spans = new Map();
  outermost = []; // those that lie in no other, in order

  set(spans, on) {
    for (const span of spans) on ? this.#spans.set(span.index, span) : this.#spans.delete(span.index);
    let end = 0;
    this.outermost = [...this.#spans.values()].sort((a, b) => a.index - b.index).filter((span) => span.index >= end && (end = span.end));
    this.#spans = new Map(this.outermost.map((span) => [span.index, span]));
  }

  has(span) { return this.#spans.has(span.index); }

  covers(span) { return this.outermost.some((outer) => outer.index < span.index && span.index < outer.end); }

  touches(span) { return this.outermost.some((inner) => span.index < inner.index && inner.index < span.end); }

  sum(name) { return this.outermost.reduce((sum, span) => sum + span[name], 0); }
}

// askReceive receives the spans, or the whole package if there are none.
export function askReceive(id, bytes, spans = []) {
  const out = placePicker("Folder to receive into", false, JSON.parse(localStorage.out ?? '{"text":"~/Downloads"}'));
  ask({
    title: `Receive ${size(bytes)}`, verb: "Receive",
    content: h(".stack",
      h("p", spans.length > 0 ? "The sender sees that you collected the key. You sign only if you take the whole package." : "baton checks every byte, and then signs for the delivery in your name."),
      h(".field", h("span", "Into this folder"), out.el), limitField(),
      h("label.check", h("input", { type: "checkbox", name: "overwrite" }), "Overwrite files that are in the way")),
    async submit({ limit, overwrite }) {
      await post("receive", { delivery: id, place: out.chosen(), limit, overwrite: Boolean(overwrite), entries: spans.map((span) => span.index) });
      localStorage.out = JSON.stringify(out.chosen());
      scrollTo(0, 0);
    },
  });
}

// filesCard calls onlabel with the package's title and note.
export function filesCard(signal, id, mayChoose, onlabel) {
  const chosen = new Choice(), trail = h(""), tally = h(".tools"), rows = arrowKeys(h(".scroll", loading("Reading the file list…")), "tr"), foot = h("");
  const search = searchBox("Search files", (filter) => show({ ...at, filter, offset: 0 }));
  const read = (where, more = "") => get(`deliveries/${id}/files?${new URLSearchParams(where)}${more}`, signal);
  let at, list;
  const open = (row) => {
    search.value = "";
    show((at = { folder: row.index, filter: "", offset: 0 })).then(() => document.activeElement !== search && trail.querySelector("button:last-child")?.focus());
  };
  const choose = (spans, on) => {
    chosen.set(spans, on);
    draw();
  };
  const chooseAll = latest(() => read(at, "&all"), (found) => choose(found.all ?? [], true), (error) => fill(foot, problem(error)));
  function row(entry) {
    const covered = chosen.covers(entry), name = [icon(entry.kind), h("bdi", entry.name), entry.target && h("span.dim", `→ ${entry.target}`)];
    const box = h("input", { type: "checkbox", "aria-label": entry.name, "data-key": entry.index, checked: covered || chosen.has(entry), disabled: covered, onchange: () => choose([entry], box.checked) });
    box.indeterminate = entry.kind === "folder" && chosen.touches(entry);
    return h("tr", h("td", h(".name", mayChoose && box, entry.kind === "folder" ? button(".plain.name", name, () => open(entry), { "data-key": `open${entry.index}` }) : name)),
      h("td.figure.dim", entry.kind !== "link" && size(entry.bytes)), h("td.figure.dim", entry.kind === "folder" ? count(entry.files, "file") : when(entry.modified)));
  }
  function draw() {
    const some = chosen.outermost, bytes = chosen.sum("bytes");
    fill(trail, crumbs(list.trail, open));
    fill(tally, some.length > 0 ? h("span.tally", `${count(chosen.sum("files"), "file")} chosen, ${size(bytes)}`) : h("span.dim", count(list.trail.at(-1).files, "file")),
      mayChoose && [
        button(".small", at.filter ? "Choose all found" : "Choose all", chooseAll, { "data-key": "all" }),
        some.length > 0 && [button(".small", "Clear", () => choose(some, false)), button(".small.primary", "Receive chosen", () => askReceive(id, bytes, some))]]);
    fill(rows, list.total > 0 ? table(".files", ["Name", "Size", ""], list.rows.map(row)) : empty("Nothing here", at.filter ? "No name in this folder contains that." : "This folder is empty."));
    fill(foot, pager(at.offset, perPage, list.total, (offset) => show({ ...at, offset })));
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
