// The page's address holds what it shows, so that every view has a link: #round=41&sensor=NAME&tab=absent.
// Without `round` the page follows the newest one. `from`, `to` and `about` filter the log, and `span`,
// `plot` and `beside` set the trend.

import { h } from "./dom.js";

export const parameters = () => new URLSearchParams(location.hash.slice(1));

/** A browser would take 30 February for a day in March. */
const isDay = (text) => /^(?!0000)\d{4}-\d\d-\d\d$/.test(text) && new Date(text).toJSON()?.startsWith(text);

export function address() {
  const given = parameters();
  const round = /^\d{1,15}$/.test(given.get("round")) ? Number(given.get("round")) : null;
  const date = (name) => (isDay(given.get(name)) ? given.get(name) : null);
  const words = ["sensor", "span", "plot", "beside", "tab", "about"];
  const [sensor, span, plot, beside, tab, about] = words.map((name) => given.get(name) || null);
  return { round, sensor, span, plot, beside, tab, from: date("from"), to: date("to"), about };
}

/** The present address with these changes. Null takes a part away. */
export function link(changes) {
  const parts = Object.entries({ ...address(), ...changes }).filter(([, value]) => value !== null);
  return `#${new URLSearchParams(parts)}`;
}

export function go(changes) {
  location.hash = link(changes);
}

/** As `go`, but with no step for the browser's Back, and no jump to the top at an empty address. */
export function amend(changes) {
  history.replaceState(null, "", link(changes));
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** `key` tells apart several links to the same thing in one list. */
export const sensorLink = (name, key = "") =>
  h("a", { class: "name", href: link({ sensor: name }), "data-key": `sensor ${key} ${name}` }, name);

export const roundLink = (round, words, key = "") =>
  h("a", { href: link({ round }), "data-key": `round ${key} ${round}` }, words);
