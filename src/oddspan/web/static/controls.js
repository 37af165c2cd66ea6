// Moving between rounds by pointer, and the page's keys.

import { address, go } from "./address.js";
import { byId } from "./dom.js";

/** `newest()` is the number of the newest round. */
export function watchControls(newest) {
  const number = byId("round-number");
  const step = (by) => {
    const round = (address().round ?? newest()) + by;
    if (round >= 0 && round <= newest()) go({ round });
  };
  const keys = {
    "[": () => step(-1),
    "]": () => step(1),
    l: () => go({ round: null }),
    "/": () => byId("find").focus(),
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

  addEventListener("keydown", (event) => {
    const typing = event.target.closest("input, textarea, select, dialog");
    const shortcut = event.metaKey || (event.ctrlKey && !event.getModifierState("AltGraph"));
    const action = keys[event.key.toLowerCase()];
    if (typing || shortcut || !action) return;
    event.preventDefault();
    action();
  });
}

export function showControls(round, newest) {
  const shown = round ?? newest;
  if (document.activeElement !== byId("round-number")) byId("round-number").value = shown ?? "";
  byId("earlier").setAttribute("aria-disabled", !(shown > 0));
  byId("later").setAttribute("aria-disabled", !(shown < newest));
  byId("go-live").setAttribute("aria-pressed", round === null);
}
