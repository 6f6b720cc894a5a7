// @ts-check
// The receiving page: it opens the link in its own address, and shows what that is for.
import { fill, h, notice, problem } from "./dom.js";
import { count, senderOf, size, when } from "./format.js";
import { filesCard } from "./list.js";
import { meter } from "./meter.js";
import { Program } from "./program.js";
import { savingCard } from "./saving.js";

/** @import { Child } from "./dom.js" */
/** @import { Cover, Trouble } from "./types.js" */

const main = /** @type {HTMLElement} */ (document.getElementById("main"));

// The link is a secret, so it leaves the address bar. The tab keeps it for a reload.
const link = /** @type {string} */ (location.hash.length > 1 ? location.href : history.state?.link ?? "");
history.replaceState({ link }, "", location.pathname);
addEventListener("hashchange", () => location.reload());

/** @param {string} title @param {...Child} children */
const gate = (title, ...children) => fill(main, h(".gate", h("h1", title), children));

const byProgram = "The baton program can receive the same link, unless this browser has begun to save it.";

/** @param {Program} program @param {Cover} cover */
function showDelivery(program, cover) {
  const fact = (/** @type {string} */ name, /** @type {Child[]} */ ...value) => h("", h("dt", name), h("dd", value));
  const standing = h("p.dim"), lapses = cover.lapses ? fact("The link lapses", when(cover.lapses)) : null;
  /** @param {Cover} now */
  function update(now) {
    standing.textContent = now.signed ? "Your receipt is on record." : now.used ? "This browser has used the link, and nothing is signed yet." : "You are only looking: the link is not used, and nothing is signed.";
    if (now.used) lapses?.remove();
  }
  document.title = `${cover.title || cover.name} · baton`;
  fill(main,
    h("header.top", h("", h("h1", h("bdi", cover.title || cover.name)), standing)),
    cover.replaces && notice(h("p", h("strong", "This replaces an earlier version. "), "If you have that one, save this in another folder: the page changes and removes no file.")),
    cover.replaced && notice(h("p", h("strong", "The sender has sent a newer version. "), "Ask for its link, unless you want this one.")),
    cover.note && h("p.note", { dir: "auto", tabindex: 0 }, cover.note),
    h("dl.facts", fact("From", h("bdi", senderOf(cover))), fact("Size", `${size(cover.bytes)} in ${count(cover.files, "file")}`), lapses),
    savingCard(program, cover, link, update), filesCard(program),
    h("small", "The title and the note are the sender's own words. ", cover.from_member && "The network's operator admitted the sender under that name. ", "The sender's id is ", h("code", cover.from), "."));
  update(cover);
  main.focus();
}

/** @param {Program} program @param {Trouble} [refusal] of the last passphrase */
function askPassphrase(program, refusal) {
  const input = h("input", { name: "passphrase", required: true, autocomplete: "off", autocapitalize: "off", spellcheck: "false" });
  const onsubmit = (/** @type {SubmitEvent} */ event) => { event.preventDefault(); open(program, input.value); };
  gate("This link has a passphrase", h("p.dim", "The sender passes it on separately."),
    h("form", { onsubmit }, refusal && problem(refusal), h("label.field", h("span", "Passphrase"), input), h("button.primary", "Look")));
  input.focus();
}

/** @param {Program} program @param {string} passphrase */
async function open(program, passphrase) {
  const progress = meter("Loading");
  program.onnews = (news) => news.is === "progress" && progress.show(news.progress);
  gate("Opening the link", h("p.dim", "Looking does not use it up."), h(".opening", progress.el));
  try {
    showDelivery(program, await program.call("open", link, passphrase));
  } catch (error) {
    const trouble = /** @type {Trouble} */ (error);
    if (trouble.remedy === "passphrase") askPassphrase(program, passphrase ? trouble : undefined);
    else gate("This link can't be opened here", problem(trouble), trouble.remedy === "program" && h("p.dim", "The link is still unused, and the baton program can receive it."));
  }
}

if (!link) {
  gate("This page needs a link", h("p.dim", "Open the whole link that the sender has passed to you."));
} else if (window.top !== window) {
  gate("This page is inside another", h("p.dim", "Open the link in a tab of its own."));
} else if (!isSecureContext) {
  gate("This page needs https", h("p.dim", "Tell the sender. ", byProgram));
} else {
  open(new Program((why) => gate("This page has stopped", problem({ message: why, hint: "load it again" }), h("p.dim", byProgram))), "");
}
