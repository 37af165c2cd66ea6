// Finding a sensor by a part of its name, and bringing a chosen sensor's panel to the operator.

import { address, go, sensorLink } from "./address.js";
import { byId, fill, h, note, refocus } from "./dom.js";
import { count } from "./format.js";

const MOST_MATCHES = 24;

/** Where Escape goes back to: a part of the page, and the `data-key` of a link in it. */
let origin = null;

/** The panel that the link which opened the page is about, until the page has loaded or the operator acts. */
let linked = address().tab ? "lists" : address().sensor && "sensor";
for (const act of ["pointerdown", "wheel", "keydown"]) addEventListener(act, () => (linked = null));

const stacked = () => byId("sensor").offsetLeft <= byId("list").offsetLeft;

const toTop = (id) => scrollBy(0, byId(id).getBoundingClientRect().top - byId("notices").offsetHeight);

/** On a phone the panel is far from what chooses a sensor, and by keyboard it is hundreds of stops away. */
export function revealSensor() {
  const { top } = byId("sensor").getBoundingClientRect();
  if (stacked() || top < 0 || top > innerHeight - 100) toTop("sensor");
  byId("sensor-title").focus({ preventScroll: true });
}

/** Called at each rendering, as what loads above the panel pushes it down. */
export function openAtLink(loaded) {
  if (linked && stacked()) toTop(linked);
  if (loaded) linked = null;
}

/** The first of these names, each as `toLink` makes it. */
export const matchList = (names, toLink) => [
  h("div", { class: "names" }, names.slice(0, MOST_MATCHES).map((name) => toLink(name))),
  names.length > MOST_MATCHES && note(`and ${count(names.length - MOST_MATCHES)} more`),
];

/** `roster()` is that of the round shown, once one has loaded. Returns what to call when it changes. */
export function watchFind(roster) {
  const [find, list] = [byId("find"), byId("find-matches")];
  const matches = () => (roster() && find.value.trim() ? roster().search(find.value.trim()) : []);
  const offer = () => {
    if (!roster()) return;
    const names = matches();
    const none = roster().sampled ? "No sensor of the sample matches. Enter a whole name." : "No sensor matches.";
    fill(list, names.length > 0 ? matchList(names, sensorLink) : find.value.trim() !== "" && note(none));
  };
  const clear = () => {
    find.value = "";
    offer();
  };

  find.addEventListener("input", offer);
  // Each link holds the whole address.
  addEventListener("hashchange", offer);
  byId("find-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const [typed, names] = [find.value.trim(), matches()];
    const name = roster()?.meant(typed);
    if (name === undefined && names.length > 1) return list.querySelector("a").focus();
    // A very large site has sensors that only the station knows.
    go({ sensor: name ?? typed });
    if (name === undefined) return;
    clear();
    revealSensor();
  });

  addEventListener("click", (event) => {
    const link = event.target.closest("a.name");
    if (!link || event.ctrlKey || event.metaKey || event.shiftKey) return;
    origin = list.contains(link) ? null : [link.closest("[id][tabindex]"), link.dataset.key];
    // Back returns to where the page stood when its address changed, so that must come before the scrolling.
    event.preventDefault();
    location.hash = link.hash;
    if (list.contains(link)) clear();
    revealSensor();
  });
  byId("sensor").addEventListener("keydown", ({ key, target }) => {
    if (key !== "Escape") return;
    if (target === find || list.contains(target)) {
      clear();
      byId("sensor-title").focus();
    } else {
      refocus(...(origin?.[0] ? origin : [byId("list")]));
      document.activeElement.scrollIntoView({ block: "nearest" });
    }
  });
  return offer;
}
