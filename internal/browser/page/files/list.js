// @ts-check
// The package's files, a folder at a time.
import { arrowKeys, button, card, crumbs, empty, fill, h, icon, latest, loading, pager, problem, single, table } from "./dom.js";
import { count, size } from "./format.js";

/** @import { Program } from "./program.js" */
/** @import { Row } from "./types.js" */

/** @param {Program} program */
export function filesCard(program) {
  const trail = h(".bar.pad.tight"), rows = arrowKeys(h(".scroll", loading("Reading the file list…")), "tr"), foot = h("");
  const open = (/** @type {Row} */ folder) => show(folder.index, 0).then(() => [...trail.querySelectorAll("button")].at(-1)?.focus());
  /** @param {Row} entry */
  function row(entry) {
    const name = [icon(entry.kind), h("bdi", entry.name)];
    return h("tr", h("td", entry.kind === "folder" ? button(".plain.name", name, single(() => open(entry)), { "aria-label": `Open ${entry.name}` }) : h(".name", name)),
      h("td.figure.dim", entry.kind !== "link" && size(entry.bytes)), h("td.figure.dim", entry.kind === "folder" && count(entry.files, "file")));
  }
  const read = async (/** @type {number} */ index, /** @type {number} */ offset) => ({ index, offset, page: await program.call("folder", index, offset) });
  const show = latest(read, ({ index, offset, page }) => {
    trail.hidden = page.trail.length === 0;
    fill(trail, crumbs(page.trail, open));
    fill(rows, page.total > 0 ? table(".files", ["Name", "Size", "Files"], page.rows.map(row)) : empty("Nothing here", "This folder is empty."));
    fill(foot, pager(offset, page.per_page, page.total, (to) => show(index, to)));
    rows.scrollTop = 0;
  }, (error) => fill(rows, problem(error)));
  show(0, 0);
  return card("Files", null, trail, rows, foot);
}
