// @ts-check
// Builds elements. A string child is always a text node, never markup.
import { sentence } from "./format.js";

/**
 * @typedef {Node | string | number | boolean | null | undefined | readonly unknown[]} Child An array holds further children.
 * @typedef {Record<string, string | number | boolean | null | undefined | ((event: never) => unknown)>} Attributes
 * @typedef {{ message?: string, error?: string, hint?: string, remedy?: string, outage?: boolean }} Trouble An error, or a transfer's problem.
 */

/**
 * @template {string} Spec
 * @typedef {Spec extends `${infer Tag}.${string}` ? Built<Tag> : Spec extends keyof HTMLElementTagNameMap ? HTMLElementTagNameMap[Spec] : HTMLElement} Built
 */

// h("a.row.big", {href}, child, ...) returns an element. The attributes may be
// left out. Children that are null or false are skipped.
/**
 * @template {string} Spec
 * @param {Spec} spec
 * @param {...(Attributes | Child)} children
 * @returns {Built<Spec>}
 */
export function h(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const el = document.createElement(tag || "div");
  el.classList.add(...classes.filter(Boolean));
  const attributes = /** @type {Attributes} */ (children[0]?.constructor === Object ? children.shift() : {});
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) el.addEventListener(name.slice(2), /** @type {EventListener} */ (value));
    else if (value !== false && value != null) el.setAttribute(name, value === true ? "" : String(value));
  }
  el.append(...present(children));
  return /** @type {Built<Spec>} */ (el);
}

/** @param {unknown[]} children */
const present = (children) => /** @type {(Node | string)[]} */ (children.flat(Infinity).filter((child) => child || child === 0));

// fill replaces an element's children. The keyboard's focus stays on the control
// with the same data-key.
/**
 * @template {Element} Parent
 * @param {Parent} el
 * @param {...Child} children
 */
export function fill(el, ...children) {
  const key = document.activeElement instanceof HTMLElement && el.contains(document.activeElement) && document.activeElement.dataset.key;
  el.replaceChildren(...present(children));
  if (key) /** @type {HTMLElement | null} */ (el.querySelector(`[data-key="${CSS.escape(key)}"]`))?.focus({ preventScroll: true });
  return el;
}

const shapes = {
  inbox: "M3 13h5l1.5 3h5l1.5-3h5M3 13l3-8h12l3 8v6H3z",
  sent: "M21 3 3 10l7 4 4 7zM21 3 10 14",
  transfers: "M8 20V4M4 8l4-4 4 4M16 4v16M12 16l4 4 4-4",
  contacts: "M12 12a4 4 0 1 0 0-8 4 4 0 0 0 0 8M4 21c0-4 3-6 8-6s8 2 8 6",
  requests: "M12 3v12M7 10l5 5 5-5M4 20h16",
  plus: "M12 5v14M5 12h14",
  up: "M12 19V5M6 11l6-6 6 6",
  down: "M12 5v14M6 13l6 6 6-6",
  close: "M6 6l12 12M18 6 6 18",
  back: "m15 6-6 6 6 6",
  folder: "M3 6h6l2 2h10v11H3z",
  file: "M6 3h8l4 4v14H6zM14 3v4h4",
  link: "M10 14l4-4M9 10l-3 3a3.5 3.5 0 0 0 5 5l3-3M15 14l3-3a3.5 3.5 0 0 0-5-5l-3 3",
};

/** @param {keyof typeof shapes} name */
export function icon(name) {
  const space = "http://www.w3.org/2000/svg";
  const svg = document.createElementNS(space, "svg");
  svg.setAttribute("viewBox", "0 0 24 24");
  svg.setAttribute("aria-hidden", "true");
  svg.classList.add("icon");
  svg.appendChild(document.createElementNS(space, "path")).setAttribute("d", shapes[name]);
  return svg;
}

// button's spec holds its further classes, such as ".primary".
/** @param {string} spec @param {Child} label @param {(event: MouseEvent) => unknown} onclick @param {Attributes} [attributes] */
export const button = (spec, label, onclick, attributes = {}) =>
  h(`button${spec}`, { type: "button", "data-key": String(label), onclick, ...attributes }, label);

/** @param {string} tone @param {Child} text */
export const badge = (tone, text) => h(`span.badge.${tone}`, text);

/** @param {Child} title @param {Child} tools @param {...Child} children */
export const card = (title, tools, ...children) => h("section.card", h("header", h("h2", title), h(".tools", tools)), children);

/** @param {Child} title @param {Child} text */
export const empty = (title, text) => h(".empty", h("strong", title), h("p", text));

/** @param {string} text */
export const loading = (text) => h("p.loading", text);

/** @param {...Child} children */
export const notice = (...children) => h(".notice", children);

// cause folds away words that only an operator needs.
/** @param {string} text */
export const cause = (text) => h("details.cause", h("summary", "Details"), h("p", text));

// An error may start with a path or a name, whose case must stay. These words are baton's own.
const ownStart = /^(an?|another|can't|delivery|each|it|links lead|no|none|not|nothing|only|that|the|there|these|this|you|your) /;

// problem shows an error. next says what happens after an outage.
/** @param {Trouble} error */
export function problem(error, next = "Try again in a moment.") {
  const text = error.message ?? error.error ?? "";
  const proxy = (error.outage || error.remedy === "proxy") && button(".small", "Proxy settings…", () => dispatchEvent(new Event("askforproxy")));
  if (error.outage) {
    return notice(h("p", { role: "alert" }, h("strong", "The network does not answer just now. "),
      `What was handed off stays on the relays, and receipts stay on record. ${next}`), cause(text), proxy);
  }
  return h(".problem", { role: "alert" }, h("p", ownStart.test(text) ? sentence(text) : text), error.hint && h("p.hint", sentence(error.hint)), proxy);
}

/** @param {string} text @param {string} said */
export const copy = (text, said) => navigator.clipboard.writeText(text).then(() => toast(said), (error) => toast(error.message));

let click = Promise.resolve();
addEventListener("pointerdown", () => {
  click = new Promise((resolve) => {
    for (const end of ["pointerup", "pointercancel"]) addEventListener(end, () => setTimeout(resolve), { once: true, capture: true });
    setTimeout(resolve, 2000); // a list that opens keeps the release to itself
  });
}, { capture: true });

// afterClick resolves once a click that is under way has reached its target.
export const afterClick = () => click;

// single ignores the second click of a double one, which would land on what the first has opened.
/** @param {() => unknown} onclick @returns {(event: MouseEvent) => unknown} */
export const single = (onclick) => (event) => event.detail < 2 && onclick();

/** @param {string} spec @param {Child[]} headings @param {Child} rows */
export const table = (spec, headings, rows) =>
  h(`table${spec}`, h("thead", h("tr", headings.map((heading) => h("th", { scope: "col" }, heading)))), h("tbody", rows));

/** @param {string} text */
export function toast(text) {
  const toasts = /** @type {HTMLElement} */ (document.getElementById("toasts")), el = toasts.appendChild(h(".toast", h("span", text)));
  toasts.hidePopover();
  toasts.showPopover(); // above any dialog
  setTimeout(() => el.remove(), 6000);
}

// searchBox calls onchange once typing pauses. Enter in it submits no form.
/** @param {string} label @param {(text: string) => void} onchange */
export function searchBox(label, onchange) {
  let timer = 0;
  const box = h("input.search", {
    type: "search", placeholder: label, "aria-label": label,
    onkeydown: (/** @type {KeyboardEvent} */ event) => event.key === "Enter" && event.preventDefault(),
    oninput() {
      clearTimeout(timer);
      timer = setTimeout(() => onchange(box.value), 120);
    },
  });
  return box;
}

// pager is null if all rows fit on one page.
/** @param {number} offset @param {number} perPage @param {number} total @param {(offset: number) => void} go */
export function pager(offset, perPage, total, go) {
  if (total <= perPage && offset === 0) return null;
  const end = Math.min(offset + perPage, total);
  return h(".pager", h("span", `${(offset + 1).toLocaleString()}–${end.toLocaleString()} of ${total.toLocaleString()}`),
    button(".small", "Previous", () => go(Math.max(0, offset - perPage)), { disabled: offset === 0 }),
    button(".small", "Next", () => go(end), { disabled: end >= total }));
}

// paged shows items a page at a time, and keeps its place when they change.
/**
 * @template Item
 * @param {number} perPage
 * @param {(page: Item[]) => Child} draw
 */
export function paged(perPage, draw) {
  const el = h("");
  let items = /** @type {Item[]} */ ([]), offset = 0;
  const go = (/** @type {number} */ to) => {
    offset = to < items.length ? to : 0;
    fill(el, draw(items.slice(offset, offset + perPage)), pager(offset, perPage, items.length, go));
  };
  return { el, show: (/** @type {Item[]} */ all) => { items = all; go(offset); } };
}

// arrowKeys lets the arrow keys move between a list's rows, and Tab leave the
// list in one step.
/** @param {HTMLElement} list @param {string} rowSelector */
export function arrowKeys(list, rowSelector) {
  const controls = (/** @type {Element} */ el) => /** @type {HTMLElement[]} */ ([...el.querySelectorAll("input:enabled, button")]);
  const rowOf = (/** @type {Event} */ event) => /** @type {Element} */ (event.target).closest(rowSelector);
  const only = (/** @type {Element | null} */ row) => controls(list).forEach((control) => (control.tabIndex = !row || row.contains(control) ? 0 : -1));
  list.addEventListener("focusin", (event) => only(rowOf(event)));
  list.addEventListener("focusout", () => only(null));
  list.addEventListener("keydown", (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (!step || event.target === list) return;
    event.preventDefault();
    const rows = [...list.querySelectorAll(rowSelector)].filter((row) => !row.hasAttribute("hidden") && controls(row).length > 0);
    const next = rows[rows.findIndex((row) => row === rowOf(event)) + step];
    if (next) controls(next)[0].focus();
  });
  return list;
}

/**
 * @template {{ name: string }} Step
 * @param {Step[]} trail
 * @param {(step: Step) => void} go
 */
export const crumbs = (trail, go) =>
  h("nav.crumbs", { "aria-label": "Folders" }, trail.map((step, i) => button(".plain", step.name, () => go(step), { "data-key": `crumb${i}` })));

// latest wraps load so that only its newest call is drawn. A call resolves to whether it worked.
/**
 * @template {unknown[]} Args
 * @template Result
 * @param {(...args: Args) => Promise<Result>} load
 * @param {(result: Result) => void} draw
 * @param {(error: Trouble) => void} fail
 * @returns {(...args: Args) => Promise<boolean>}
 */
export function latest(load, draw, fail) {
  let calls = 0;
  return async (...args) => {
    const call = ++calls;
    try {
      const result = await load(...args);
      if (call === calls) draw(result);
      return true;
    } catch (error) {
      if (call === calls && error instanceof Error && error.name !== "AbortError") fail(error);
      return false;
    }
  };
}
