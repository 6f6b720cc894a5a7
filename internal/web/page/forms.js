// Forms, their fields, and dialogs.
import { button, fill, h, problem } from "./dom.js";

export const field = (label, control, help) => h("label.field", h("span", label), control, help && h("small", help));

// group is a field of several controls.
export const group = (label, controls, help) => h(".field", { role: "group", "aria-label": label }, h("span", label), controls, help && h("small", help));

export const input = (name, value, attributes) => h("input", { name, value, autocomplete: "off", spellcheck: "false", dir: "auto", ...attributes });

export const textarea = (name, value, attributes) => h("textarea", { name, rows: 2, spellcheck: "false", dir: "auto", ...attributes }, value);

export const tickBox = (name, label, checked) => h("label.check", h("input", { type: "checkbox", name, "data-name": name, checked }), label);

export const choice = (name, options, chosen) =>
  h("select", { name }, Object.entries(options).map(([label, value]) => h("option", { value, selected: value === chosen }, label)));

// limitField shows bytes a second in the unit that gives the same number back, or else what was typed.
export function limitField(bytes, typed = "") {
  const [unit, factor] = [["MB", 1e6], ["Mbit", 125e3], ["kB", 1e3], ["B", 1]].find(([, factor]) => bytes % factor === 0) ?? [];
  return field("Speed limit", input("limit", bytes ? bytes / factor + unit : typed, { placeholder: "None, or such as 200Mbit" }));
}

// form runs submit once at a time, and shows the error that it throws. Enter on a tick
// box does not submit it, nor does Enter in any field of a form that fills the page.
export function form(spec, content, buttons, submit) {
  const trouble = h("");
  const el = h(`form${spec}`, {
    oninput: () => fill(trouble),
    onkeypress(event) {
      if (event.key !== "Enter" || !event.target.matches(".page input, [type=checkbox]")) return;
      event.preventDefault();
      if (event.target.type === "text") event.target.dispatchEvent(new Event("change", { bubbles: true }));
    },
    async onsubmit(event) {
      event.preventDefault();
      if (el.ariaBusy) return;
      el.ariaBusy = "true";
      try {
        fill(trouble);
        await submit(Object.fromEntries(new FormData(el)));
      } catch (error) {
        fill(trouble, problem(error)).scrollIntoView({ block: "center" });
      }
      el.ariaBusy = null;
    },
  }, content, trouble, h(".buttons", buttons));
  return el;
}

// ask opens a dialog, which closes once submit has succeeded. Without a verb it only shows.
// submit also gets a signal that aborts when the dialog closes, so that Close calls off what still waits.
export function ask({ title, content, verb, tone = ".primary", spec = "", submit }) {
  const open = new AbortController();
  const dialog = h(`dialog${spec}`, { "aria-label": title, onclose() { open.abort(); dialog.remove(); } });
  dialog.append(h("h2", title), form("", content, [button("", "Close", () => dialog.close()), verb && h(`button${tone}`, verb)], async (values) => {
    await submit?.(values, open.signal);
    dialog.close();
  }));
  document.body.appendChild(dialog).showModal();
  return dialog;
}
