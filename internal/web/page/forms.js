// @ts-check
// Forms, their fields, and dialogs.
import { button, fill, h, problem } from "./dom.js";

/**
 * @typedef {import("./dom.js").Child} Child
 * @typedef {import("./dom.js").Attributes} Attributes
 * @typedef {Record<string, string>} Values A form's, by the names of its fields.
 */

/** @param {string} label @param {Child} control @param {Child} [help] */
export const field = (label, control, help) => h("label.field", h("span", label), control, help && h("small", help));

// group is a field of several controls.
/** @param {string} label @param {Child} controls @param {Child} [help] */
export const group = (label, controls, help) => h(".field", { role: "group", "aria-label": label }, h("span", label), controls, help && h("small", help));

/** @param {string} name @param {string | number} [value] @param {Attributes} [attributes] */
export const input = (name, value, attributes) => h("input", { name, value, autocomplete: "off", spellcheck: "false", dir: "auto", ...attributes });

/** @param {string} name @param {string} [value] @param {Attributes} [attributes] */
export const textarea = (name, value, attributes) => h("textarea", { name, rows: 2, spellcheck: "false", dir: "auto", ...attributes }, value);

/** @param {string} name @param {Child} label @param {boolean} [checked] */
export const tickBox = (name, label, checked) => h("label.check", h("input", { type: "checkbox", name, "data-name": name, checked }), label);

/** @param {string} name @param {Record<string, string>} options @param {string} [chosen] */
export const choice = (name, options, chosen) =>
  h("select", { name }, Object.entries(options).map(([label, value]) => h("option", { value, selected: value === chosen }, label)));

// rateText gives bytes a second in the unit that gives the same number back.
/** @param {number} bytes */
export function rateText(bytes) {
  const [unit, factor] = Object.entries({ MB: 1e6, Mbit: 125e3, kB: 1e3 }).find(([, factor]) => bytes % factor === 0) ?? ["B", 1];
  return bytes / factor + unit;
}

// limitField shows bytes a second, or else what was typed.
/** @param {number} [bytes] */
export const limitField = (bytes = 0, typed = "") => field("Speed limit", input("limit", bytes ? rateText(bytes) : typed, { placeholder: "None, or such as 200Mbit" }));

// form runs submit once at a time, and shows the error that it throws. Enter on a tick
// box does not submit it, nor does Enter in any field of a form that fills the page.
/** @param {string} spec @param {Child} content @param {Child} buttons @param {(values: Values) => unknown} submit */
export function form(spec, content, buttons, submit) {
  const trouble = h("");
  const el = /** @type {HTMLFormElement} */ (h(`form${spec}`, {
    oninput: () => fill(trouble),
    onkeypress(/** @type {KeyboardEvent & { target: HTMLInputElement }} */ event) {
      if (event.key !== "Enter" || !event.target.matches(".page :is(input, select), [type=checkbox]")) return;
      event.preventDefault();
      if (event.target.type === "text") event.target.dispatchEvent(new Event("change", { bubbles: true }));
    },
    async onsubmit(/** @type {SubmitEvent} */ event) {
      event.preventDefault();
      if (el.ariaBusy) return;
      el.ariaBusy = "true";
      try {
        fill(trouble);
        await submit(/** @type {Values} */ (Object.fromEntries(new FormData(el))));
      } catch (error) {
        fill(trouble, problem(/** @type {Error} */ (error))).scrollIntoView({ block: "center" });
      }
      el.ariaBusy = null;
    },
  }, content, trouble, h(".buttons", buttons)));
  return el;
}

// ask opens a dialog, which closes once submit has succeeded. Without a verb it only shows.
// submit also gets a signal that aborts when the dialog closes, so that Close calls off what still waits.
/**
 * @param {{ title: string, content: Child, verb?: string, tone?: string, spec?: string, submit?: (values: Values, signal: AbortSignal) => unknown }} dialog
 */
export function ask({ title, content, verb, tone = ".primary", spec = "", submit }) {
  const open = new AbortController();
  const dialog = /** @type {HTMLDialogElement} */ (h(`dialog${spec}`, { "aria-label": title, onclose() { open.abort(); dialog.remove(); } }));
  dialog.append(h("h2", title), form("", content, [button("", "Close", () => dialog.close()), verb && h(`button${tone}`, verb)], async (values) => {
    await submit?.(values, open.signal);
    dialog.close();
  }));
  document.body.appendChild(dialog).showModal();
  return dialog;
}
