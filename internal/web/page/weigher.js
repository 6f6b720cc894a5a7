// @ts-check
// Counts what a form would send, and shows what baton says of it.
import { post } from "./api.js";
import { afterClick, fill, h, notice, paged, problem } from "./dom.js";
import { count, sentence, size } from "./format.js";
import { choice, field, tickBox } from "./forms.js";

/**
 * @typedef {{ text: string }} Place
 * @typedef {{ places: Place[], name: string, exclude?: string[], symlinks: string, portable: boolean, open_files: boolean, earlier?: string, again?: boolean }} Contents
 * @typedef {{ files: number, bytes: number, warnings?: string[], new_paths?: string[], approval?: string }} Tally
 * @typedef {{ tally: Tally, error?: undefined } | { tally?: undefined, error: import("./dom.js").Trouble }} Weight
 */

/** @param {string} [chosen] */
export function symlinksField(chosen = "") {
  const select = choice("symlinks", { "Stop, and list them": "", "Send what they lead to": "follow", "Send only the shortcuts": "keep" }, chosen);
  return { el: field("Shortcuts (symlinks) that lead elsewhere", select), chosen: () => select.value };
}

/** @param {boolean} [ticked] */
export const portableBox = (ticked) => tickBox("portable", "Refuse shortcuts (symlinks), and names that Windows or macOS can't hold", ticked);

/** @param {boolean} [ticked] */
export const openFilesBox = (ticked) => tickBox("open_files", "Send files that are open for writing, although they may be unfinished", ticked);

/**
 * newPathsNotice lists the paths for which the earlier version's patterns don't vouch, with a box for the consent.
 * @param {string[]} paths
 * @param {boolean} agreed
 */
function newPathsNotice(paths, agreed) {
  const list = paged(200, (/** @type {string[]} */ page) => h("ul.paths", { tabindex: 0, "aria-label": "New files" }, page.map((path) => h("li", h("bdi", path)))));
  list.show(paths);
  return notice(h(".stack.close.whole",
    h("p", h("strong", `${count(paths.length, "path is", "paths are")} new. `), "The earlier version left files out, and a new file may be one of those under another name."),
    list.el, tickBox("new_paths", paths.length === 1 ? "Send this new file too" : "Send these new files too", agreed)));
}

/**
 * weigher's check() counts anew if contents() has changed. Its cleared() is for the moment of sending.
 * @param {() => Contents} contents
 */
export function weigher(contents) {
  const tally = h("span.tally", { "aria-live": "polite" }), trouble = h(".stack");
  let asked = "", scan = new AbortController(), /** @type {Weight | undefined} */ shown, /** @type {string | undefined} */ approved;
  let weighing = Promise.resolve();
  trouble.addEventListener("change", ({ target }) => (approved = target instanceof HTMLInputElement && target.checked ? shown?.tally?.approval : undefined));

  /** @param {Weight} weight */
  function draw(weight) {
    shown = weight;
    if (weight.error) {
      fill(tally);
      fill(trouble, problem(weight.error));
      return;
    }
    const { files, bytes, warnings = [], new_paths, approval } = weight.tally;
    fill(tally, `${count(files, "file")}, ${size(bytes)}`, warnings.length > 0 && h("span.dim", ` · ${count(warnings.length, "warning")}`));
    fill(trouble, warnings.length > 0 && notice(h(".stack.close", warnings.map((text) => h("p", { role: "alert" }, text.startsWith("this ") ? sentence(text) : text)))),
      new_paths && newPathsNotice(new_paths, approved === approval));
  }

  // What was shown stays until the answer is there, and no click is under way: the fields below would move from under it.
  function weigh() {
    const what = contents();
    scan.abort();
    const { signal } = (scan = new AbortController());
    asked = JSON.stringify(what);
    fill(tally, what.places.length > 0 && h("span.dim", "Counting files…"));
    weighing = (async () => {
      /** @type {Weight | false} */
      const weight = what.places.length > 0 && await post("preview", what, signal).then((tally) => ({ tally: /** @type {Tally} */ (tally) }), (error) => ({ error }));
      await afterClick();
      if (signal.aborted) return;
      if (weight) return draw(weight);
      shown = undefined;
      fill(trouble);
    })();
  }

  const check = () => asked !== JSON.stringify(contents()) && weigh();

  let click = new AbortController();
  const callOff = () => click.abort();

  /** A click on Send is for the form as it stood. @param {HTMLFormElement} form @param {() => unknown} values */
  async function counted(form, values) {
    const { signal } = (click = new AbortController()), clicked = JSON.stringify(values());
    const isEdited = () => JSON.stringify(values()) !== clicked, calledOff = new Promise((resolve) => signal.addEventListener("abort", resolve));
    for (const type of ["input", "change", "click"]) form.addEventListener(type, () => isEdited() && callOff(), { signal });
    for (let awaited; awaited !== weighing && !signal.aborted;) await Promise.race([(awaited = weighing), calledOff]);
    const stands = !signal.aborted && !isEdited();
    callOff();
    if (!stands) throw new Error("Not sent: the form has changed since you chose Send.");
  }

  /**
   * cleared resolves to the consent for new paths, or to false if the form may not be sent as it is. An error may
   * have been mended on the disk, and a new version's files may have changed, so it looks at those again. Nothing
   * goes with a warning that the user has not seen. It throws if the form is edited, or callOff() is called, meanwhile.
   * @param {HTMLFormElement} form
   * @param {() => unknown} values all that the form would send
   * @returns {Promise<false | { approved?: string }>}
   */
  async function cleared(form, values) {
    const seen = shown, isNext = Boolean(contents().earlier);
    if (seen?.error || isNext) weigh();
    else check();
    await counted(form, values);
    const { warnings = [], approval } = shown?.tally ?? {};
    const unseen = warnings.some((text) => !seen?.tally?.warnings?.includes(text));
    if (!shown?.error && !unseen && (!approval || approval === approved)) return { approved: approval };
    tally.append(h("span.held", shown?.error ? "Not sent: see the error above." : unseen && !approval ? " · Not sent yet: read this, then choose Send again." : " · Not sent yet: decide about the new files."));
    trouble.scrollIntoView({ block: "center" });
    return false;
  }
  return { tally, trouble, check, cleared, callOff };
}
