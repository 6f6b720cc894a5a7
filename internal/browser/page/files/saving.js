// @ts-check
// The card in which the user saves the delivery, and signs for it.
import { button, card, copy, fill, h, icon, notice, problem } from "./dom.js";
import { canDownload, prepareDownloads, startDownload } from "./downloads.js";
import { count } from "./format.js";
import { meter } from "./meter.js";

/** @import { Child } from "./dom.js" */
/** @import { Program } from "./program.js" */
/** @import { Cover, News, Trouble } from "./types.js" */
/** @typedef {(options: { mode: "readwrite", id: string }) => Promise<FileSystemDirectoryHandle>} FolderPicker */

const folderPicker = () => /** @type {{ showDirectoryPicker?: FolderPicker }} */ (/** @type {unknown} */ (window)).showDirectoryPicker?.bind(window);

/** @param {string} spec @param {string} label @param {(file: File) => void} onfile */
function fileButton(spec, label, onfile) {
  const input = h("input", { type: "file", hidden: true });
  input.onchange = () => input.files?.[0] && onfile(input.files[0]);
  return [button(spec, label, () => input.click()), input];
}

// busy keeps the computer awake, and has the browser ask before it closes the tab, until signal ends.
/** @param {AbortSignal} signal */
function busy(signal) {
  addEventListener("beforeunload", (event) => event.preventDefault(), { signal });
  const stayAwake = () => navigator.wakeLock?.request("screen").then((lock) => (signal.aborted ? lock.release() : signal.addEventListener("abort", () => lock.release()))).catch(() => {});
  document.addEventListener("visibilitychange", stayAwake, { signal }); // a hidden tab loses the lock
  stayAwake();
  navigator.storage.persist().catch(() => {}); // or a disk that fills could cost the user's key
}

/**
 * savingCard calls oncover when the cover has changed.
 * @param {Program} program @param {Cover} cover @param {string} link @param {(cover: Cover) => void} oncover
 */
export function savingCard(program, cover, link, oncover) {
  const body = h(".pad.stack.saving", { tabindex: -1 });

  /** @param {...Child} children */
  function step(...children) {
    const hadFocus = body.contains(document.activeElement);
    body.replaceChildren();
    fill(body, children);
    if (hadFocus) /** @type {HTMLElement} */ (body.querySelector("button.primary") ?? body).focus();
  }

  /** @param {Child} why */
  const sendOn = (why) => [why,
    cover.used ? h("p", "This browser has used the link. Ask the sender for a new one, and receive that with the baton program.") : [
      h("p", h("strong", "The link is still unused. "), "The baton program can receive all of it: run ", h("code", "baton ui"), " and paste the link there."),
      h(".buttons", button("", "Copy the link", () => copy(link, "The link is copied.")))]];

  function whyNot() {
    if (cover.borrows) return notice(h("p", h("strong", "A browser can't save this delivery. "), "It is a new version that holds only what has changed."));
    if (cover.one_file && canDownload) return null;
    if (cover.obstacle_count > 0) {
      const more = cover.obstacle_count - cover.obstacles.length;
      return [notice(h("p", h("strong", `A browser can't save ${count(cover.obstacle_count, "item")} of this delivery, `), "and a receipt is for all of it.")),
        h("ul.paths", { tabindex: 0, "aria-label": "What a browser can't save" }, cover.obstacles.map(({ path, why }) => h("li", h("bdi", path), h("span.dim", `: ${why}`))), more > 0 && h("li", `and ${more.toLocaleString()} more`))];
    }
    if (folderPicker()) return null;
    return notice(h("p", h("strong", cover.one_file ? "This window can't save a large download. " : "This browser can't save a folder. "),
      cover.one_file ? "Open the link in a window that is not private, or in another browser." : "Chrome and Edge on a computer can: open the link there."));
  }

  /** @param {Trouble} [trouble] of the last try */
  function offer(trouble) {
    const refusal = trouble?.remedy === "program" ? problem(trouble) : whyNot();
    if (refusal) return step(sendOn(refusal));
    const asDownload = cover.one_file && canDownload, intoFolder = folderPicker() && cover.obstacle_count === 0;
    step(
      trouble && (trouble.remedy === "stopped" ? notice(h("p", { role: "alert" }, "You have stopped it.", !cover.signed && " Nothing is signed.")) : problem(trouble)),
      cover.signed ? done("You have signed for this delivery", "You can save it again for as long as the network keeps it.")
        : h("p", asDownload ? "Your browser downloads the file. You then show it to this page, which checks it and signs your receipt."
          : "Choose a folder of your own, since browsers refuse some, such as Downloads itself. The page saves the files, reads them back and signs your receipt."),
      h(".buttons",
        asDownload && button(cover.signed ? "" : ".primary", [icon("down"), "Save"], download),
        intoFolder && button(asDownload || cover.signed ? "" : ".primary", [icon("folder"), "Save into a folder…"], saveInto),
        cover.one_file && cover.used && !cover.signed && fileButton("", "I have the file already…", (file) => run(() => program.call("signFor", file)))),
      !cover.signed && h("small", asDownload ? "Keep this tab open: a file starts again if it is closed. " : "If the tab is closed, open the link again and choose the same folder: whole files are kept. ",
        cover.used ? "The link now works in this browser only." : "Once you save, the link works in this browser only, so don't use a private window."));
  }

  /** @param {string} title @param {Child} text */
  const done = (title, text) => h(".done", { role: "status" }, h(".disc", { "aria-hidden": "true" }, "✓"), h("", h("strong", title), h("p.dim", text)));

  async function saveInto() {
    try {
      const folder = await /** @type {FolderPicker} */ (folderPicker())({ mode: "readwrite", id: "baton" });
      await run(() => program.call("saveInto", folder));
    } catch (error) {
      if (error instanceof Error && error.name !== "AbortError") offer(error);
    }
  }

  /** @type {ServiceWorker} */
  let serviceWorker;
  const download = () => run(async () => {
    serviceWorker = await prepareDownloads().catch((error) => Promise.reject({ message: `this browser won't let the page make a download: ${error.message}`, remedy: "program" }));
    await program.call("download");
  });

  const refresh = async () => oncover((cover = await program.call("cover")));

  /** @param {() => Promise<unknown>} save */
  async function run(save) {
    const running = new AbortController(), pouring = new AbortController(), progress = meter("Preparing"), warnings = h("ul.paths", { hidden: true });
    const stop = () => program.call("stop"), working = () => step(progress.el, warnings, h(".buttons", button("", "Stop", stop)));
    /** @type {Trouble | undefined} */
    let lost;
    program.onnews = (/** @type {News} */ news) => {
      if (news.is === "progress" && !cover.used) refresh();
      if (news.is === "progress") return progress.show(news.progress);
      if (news.is === "warning") return Object.assign(warnings, { hidden: false }).append(h("li", news.text));
      if (news.is === "download") {
        return startDownload(serviceWorker, news, AbortSignal.any([running.signal, pouring.signal]), () => {
          lost = { message: "the browser has broken off the download", hint: "save it again, and keep this computer awake" };
          stop();
        });
      }
      pouring.abort();
      refresh();
      step(news.complaint.message && problem(news.complaint),
        h("p", { role: "status" }, h("strong", "One step is left. "), "When your browser has finished the download, show the file ", h("bdi", cover.name), " to this page. It is only read here, and not uploaded."),
        h(".buttons", fileButton(".primary", "Choose the saved file…", (file) => { working(); program.show(file); }), button("", "Stop", stop)),
        h("small", "A browser does not tell a page whether a download was saved. So nothing is signed until the page has read the file."));
    };
    busy(running.signal);
    working();
    const trouble = await save().then(() => undefined, (/** @type {Trouble} */ error) => lost ?? error);
    running.abort();
    program.onnews = () => {};
    await refresh();
    if (trouble) offer(trouble);
    else step(done("Saved and signed", "Every byte was read back and is as it was sent. The sender can see your receipt, and you can close this tab."));
  }

  offer();
  return card("Save and sign", null, body);
}
