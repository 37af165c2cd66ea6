// Moving between rounds by pointer, and the page's keys.

import { address, go } from "./address.js";
import { byId } from "./dom.js";

/** `newest()` is the number of the newest round. What is pressed before the page is `ready` waits for that. */
export function watchControls(newest, ready) {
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
  const buttons = {
    earlier: keys["["],
    later: keys["]"],
    "go-live": () => go({ round: address().round === null ? (newest() ?? null) : null }),
  };

  for (const [id, action] of Object.entries(buttons)) {
    byId(id).addEventListener("click", () => ready.then(action));
  }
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
    ready.then(action);
  });
}

export function showControls(round, newest) {
  const shown = round ?? newest;
  if (document.activeElement !== byId("round-number")) byId("round-number").value = shown ?? "";
  byId("earlier").setAttribute("aria-disabled", !(shown > 0));
  byId("later").setAttribute("aria-disabled", !(shown < newest));
  byId("go-live").setAttribute("aria-pressed", round === null);
}
