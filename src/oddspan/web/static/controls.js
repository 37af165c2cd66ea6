// Moving between rounds and finding a sensor, by pointer or by key.

import { address, go } from "./address.js";
import { byId, fill, h } from "./dom.js";

const SUGGESTIONS = 12;

/** `newest()` is the number of the newest round. `search(letters, most)` gives sensors' names. */
export function watchControls(newest, search) {
  const [number, find] = [byId("round-number"), byId("find")];
  const step = (by) => {
    const round = (address().round ?? newest()) + by;
    if (round >= 0 && round <= newest()) go({ round });
  };
  const keys = {
    "[": () => step(-1),
    "]": () => step(1),
    l: () => go({ round: null }),
    "/": () => find.focus(),
  };

  byId("earlier").addEventListener("click", keys["["]);
  byId("later").addEventListener("click", keys["]"]);
  byId("go-live").addEventListener("click", () =>
    go({ round: address().round === null ? (newest() ?? null) : null }),
  );
  byId("round-form").addEventListener("submit", (event) => {
    event.preventDefault();
    go({ round: number.valueAsNumber });
    number.blur();
  });

  find.addEventListener("input", () => {
    const names = find.value ? search(find.value, SUGGESTIONS) : [];
    fill(
      byId("find-names"),
      names.map((name) => h("option", { value: name })),
    );
  });
  byId("find-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const matches = search(find.value.trim(), 2);
    go({ sensor: matches.length === 1 ? matches[0] : find.value.trim() });
    event.target.reset();
  });

  addEventListener("keydown", (event) => {
    const typing = event.target.closest("input, textarea, select, dialog");
    const shortcut = event.metaKey || (event.ctrlKey && !event.getModifierState("AltGraph"));
    const action = keys[event.key.toLowerCase()];
    if (typing || shortcut || !action) return;
    event.preventDefault();
    action();
  });

  // On a phone the sensor's panel is far from the lists that choose a sensor.
  addEventListener("click", ({ target }) => {
    const { top } = byId("sensor").getBoundingClientRect();
    if (target.closest("a.name") && (top < 0 || top > innerHeight - 100)) byId("sensor").scrollIntoView();
  });
}

export function showControls(round, newest) {
  const shown = round ?? newest;
  if (document.activeElement !== byId("round-number")) byId("round-number").value = shown ?? "";
  byId("earlier").setAttribute("aria-disabled", !(shown > 0));
  byId("later").setAttribute("aria-disabled", !(shown < newest));
  byId("go-live").setAttribute("aria-pressed", round === null);
}
