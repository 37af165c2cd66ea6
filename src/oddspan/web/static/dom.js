// Building the page. Strings only ever become text nodes, so no name or comment can become markup.

import { count } from "./format.js";

const PAGE_ROWS = 100;

export const byId = (id) => document.getElementById(id);

const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);

/** An element. `on…` attributes are listeners; null and false attributes and children are left out. */
export function h(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value != null && value !== false) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...present(children));
  return element;
}

/**
 * Replace an element's content. Content that has not changed is left alone, with any text selected in it.
 * Otherwise the keyboard's focus moves to the new control with the same `data-key`.
 */
export function fill(parent, ...children) {
  const fresh = [...h("div", null, children).childNodes];
  const old = parent.childNodes;
  if (fresh.length === old.length && fresh.every((node, at) => node.isEqualNode(old[at]))) return;
  const key = parent.contains(document.activeElement) ? document.activeElement.dataset.key : undefined;
  parent.replaceChildren(...fresh);
  if (key !== undefined) refocus(parent, key);
}

/** Give the focus to the control in `parent` with this `data-key` or, without one, to `parent`. */
export function refocus(parent, key) {
  const successor = [...parent.querySelectorAll("[data-key]")].find((each) => each.dataset.key === key);
  (successor ?? parent).focus({ preventScroll: true });
}

/** The symbol that the elevation draws for this kind of sensor. */
export const symbol = (kind) => h("span", { class: `symbol ${kind}`, "aria-hidden": "true" });

export const note = (...children) => h("p", { class: "note" }, children);

export const banner = (kind, title, ...words) =>
  h("p", { class: `banner ${kind}` }, h("strong", null, title), " ", words);

export const section = (title, detail, ...content) =>
  h(
    "section",
    { class: "group" },
    h("header", null, h("h3", null, title, " ", h("span", { class: "note" }, detail))),
    content,
  );

const pageOf = new Map();

export const toFirstPage = (name) => pageOf.delete(name);

/** The items on the open page of the list called `name`, and the buttons that turn it, if it has several. */
export function pages(name, items, changed) {
  const last = Math.max(0, Math.ceil(items.length / PAGE_ROWS) - 1);
  const page = Math.min(pageOf.get(name) ?? 0, last);
  const shown = items.slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS);
  const turn = (words, to) => {
    const beyond = to < 0 || to > last;
    const onclick = () => {
      if (!beyond) pageOf.set(name, to);
      changed();
    };
    const attributes = { type: "button", "data-key": `${words} ${name}`, "aria-disabled": String(beyond) };
    return h("button", { ...attributes, onclick }, words);
  };
  const range = `${count(page * PAGE_ROWS + 1)}–${count(page * PAGE_ROWS + shown.length)} of ${count(items.length)}`;
  return [
    shown,
    last > 0 &&
      h("div", { class: "actions" }, note(range), turn("Previous", page - 1), turn("Next", page + 1)),
  ];
}

/** Headings are [title, class]; rows are `row()`s. */
export function table(headings, rows) {
  const cells = headings.map(([title, kind]) => h("th", { scope: "col", class: kind }, title));
  for (const each of rows) headings.forEach(([, kind], at) => kind && (each.cells[at].className = kind));
  return h("table", null, h("thead", null, h("tr", null, cells)), h("tbody", null, rows));
}

export const row = (cells, selected = false) =>
  h(
    "tr",
    { class: selected && "selected" },
    cells.map((cell) => h("td", null, cell)),
  );

export const figure = (label, value, detail, kind) =>
  h(
    "div",
    { class: `figure ${kind ?? ""}` },
    h("div", { class: "label" }, label),
    h("div", { class: "value" }, value),
    h("div", { class: "detail" }, detail),
  );

export const legend = (entries) =>
  h(
    "ul",
    { class: "legend" },
    entries.map(([kind, text]) => h("li", null, symbol(kind), text)),
  );

/** A bar filled to `share` of its length, with a tick at `mark` of it. */
export function bar(share, mark) {
  const length = (part) => `${Math.min(1, part) * 100}%`;
  const [filled, tick] = [h("span", { class: "filled" }), h("span", { class: "tick" })];
  filled.style.width = length(share);
  tick.style.left = length(mark ?? 0);
  return h("span", { class: "bar", "aria-hidden": "true" }, filled, mark != null && tick);
}
