// Finding a sensor by a part of its name, and bringing a chosen sensor's panel to the operator.

import { go, sensorLink } from "./address.js";
import { byId, fill, h, note, refocus } from "./dom.js";
import { count } from "./format.js";

const MOST_MATCHES = 24;

/** Where Escape goes back to: a part of the page, and the `data-key` of a link in it. */
let origin = null;

/** On a phone the panel is far from what chooses a sensor, and by keyboard it is hundreds of stops away. */
export function revealSensor() {
  const { top } = byId("sensor").getBoundingClientRect();
  const stacked = byId("sensor").offsetLeft <= byId("list").offsetLeft;
  if (stacked || top < 0 || top > innerHeight - 100) scrollBy(0, top - byId("notices").offsetHeight);
  byId("sensor-title").focus({ preventScroll: true });
}

/** `search(letters)` gives the names that hold them. */
export function watchFind(search) {
  const [find, list] = [byId("find"), byId("find-matches")];
  const matches = () => (find.value.trim() ? search(find.value.trim()) : []);
  const offer = () => {
    const names = matches();
    const links = names.slice(0, MOST_MATCHES).map((name) => sensorLink(name));
    const more = names.length > links.length && note(`and ${count(names.length - links.length)} more`);
    fill(list, names.length > 0 && h("div", { class: "names" }, links), more);
  };
  const clear = () => {
    find.value = "";
    offer();
  };

  find.addEventListener("input", offer);
  byId("find-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const [typed, names] = [find.value.trim(), matches()];
    const name = names.length === 1 ? names[0] : names.find((each) => each === typed);
    if (name === undefined && names.length > 1) return list.querySelector("a").focus();
    // A very large site has sensors that only the station knows.
    go({ sensor: name ?? typed });
    if (name === undefined) return;
    clear();
    revealSensor();
  });

  addEventListener("click", ({ target }) => {
    const link = target.closest("a.name");
    if (!link) return;
    origin = list.contains(link) ? null : [link.closest("[id][tabindex]"), link.dataset.key];
    revealSensor();
    // The browser follows only a link that is still in the page.
    if (list.contains(link)) setTimeout(clear);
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
}
