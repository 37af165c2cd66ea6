// A bar for each of a run of rounds, as high as its outliers. Each links to its round.

import { link } from "./address.js";
import { byId, fill, h } from "./dom.js";
import { count, moment, plural } from "./format.js";
import { isExact } from "./scene.js";

const ROUNDS = 120;

/** The newest rounds, or a page of older ones that holds round `shown`. */
export function timelinePath(shown, newest) {
  if (shown > newest - ROUNDS) return `/api/timeline?limit=${ROUNDS}`;
  return `/api/timeline?limit=${ROUNDS}&before=${(Math.floor(shown / ROUNDS) + 1) * ROUNDS}`;
}

function cell(tally, most, shown) {
  const facts = `${tally.status}, ${plural(tally.outliers, "outlier")}, ${count(tally.unreached)} unreached`;
  const column = h("span");
  column.style.height = `${isExact(tally) ? 8 + (92 * tally.outliers) / most : 100}%`;
  const attributes = {
    href: link({ round: tally.round }),
    class: tally.status,
    title: `Round ${tally.round}, ${moment(tally.time)}: ${facts}`,
    "aria-current": tally.round === shown && "true",
    "data-key": tally.round,
    // The round's buttons and keys do the same, without 120 tab stops.
    tabindex: -1,
  };
  return h("a", attributes, column);
}

export function showTimeline(tallies, shown) {
  if (!tallies?.length) return;
  const most = Math.max(1, ...tallies.map(({ outliers }) => outliers));
  const blanks = Array.from({ length: ROUNDS - tallies.length }, () => h("span"));
  const caption = `Outliers in rounds ${tallies[0].round}–${tallies.at(-1).round}`;
  const cells = tallies.map((tally) => cell(tally, most, shown));
  fill(byId("timeline"), h("div", { class: "note" }, caption), h("div", { class: "cells" }, blanks, cells));
}
