// The structure seen from the side. It never pans or zooms, so a place on the screen is always the same
// place on the structure.
//
// Three canvases lie on each other. The lowest holds every sensor and is painted only when its size changes.
// The others hold the mesh's lines and the round's marks. The pointer's ring is an element, and paints none.

import { axis, begin, colour, line, scale, stamp, tag, text, ticks, whenLookChanges } from "./canvas.js";
import { byId, fill, h } from "./dom.js";
import { number } from "./format.js";

const MARGIN = { left: 50, right: 14, top: 28, bottom: 34 };
const REACH_PX = 14;
// More marks of one kind than this would hide each other, so they are drawn as coloured dots.
const MOST_SYMBOLS = 400;
// From the lowest to the highest, with the colour of their dots.
const LAYERS = {
  relay: "muted",
  lost: "absent",
  silent: "absent",
  unreached: "absent",
  flagged: "strong",
  shelved: "muted",
  fresh: "ink",
  beyond: "warning",
  standing: "strong",
  new: "alarm",
};
// From the lowest to the highest: colour, width, opacity and dashes.
const LINES = {
  route: ["sensor", 0.6, 0.35, []],
  trunk: ["strong", 2, 1, []],
  poor: ["warning", 1.5, 1, [6, 3]],
  way: ["ink", 3, 1, []],
};
const MOST_NAMED = 6;
// A name keeps this far from the middle of another sensor's alarm.
const CLEAR_PX = 12;

function extent(places, axis) {
  let [low, high] = [Infinity, -Infinity];
  for (const { position } of places) {
    low = Math.min(low, position[axis]);
    high = Math.max(high, position[axis]);
  }
  return { axis, low, high, length: high - low };
}

/** The longer of x and y runs across the page. A site whose sensors are all level is seen from above. */
export function chooseView(sensors, gateways) {
  const [x, y, z] = [0, 1, 2].map((axis) => extent(sensors.concat(gateways), axis));
  const [along, across] = x.length >= y.length ? [x, y] : [y, x];
  const level = extent(sensors, 2).length === 0;
  return { along, up: level ? across : z, title: level ? "Plan" : "Elevation" };
}

/** The place of these layers that is nearest to x, y, if one is within reach. */
export function nearest(layers, x, y) {
  let [best, least] = [undefined, REACH_PX ** 2];
  for (const { places, xs, ys } of layers) {
    for (let at = 0; at < xs.length; at++) {
      const squared = (xs[at] - x) ** 2 + (ys[at] - y) ** 2;
      if (squared < least) {
        best = places[at];
        least = squared;
      }
    }
  }
  return best;
}

/** Square dots written straight into pixels: at 60,000 sensors, far quicker than a call for each. */
function dots(pen, { xs, ys }, ink, sizePx, opacity) {
  const { width, height } = pen.canvas;
  const image = new ImageData(width, height);
  const [red, green, blue] = [1, 3, 5].map((at) => parseInt(ink.slice(at, at + 2), 16));
  const size = Math.max(1, Math.round(sizePx * devicePixelRatio));
  const pixels = image.data;
  for (let dot = 0; dot < xs.length; dot++) {
    const left = Math.round(xs[dot] * devicePixelRatio - size / 2);
    const top = Math.round(ys[dot] * devicePixelRatio - size / 2);
    for (let y = top; y < top + size; y++) {
      for (let at = (y * width + left) * 4, end = at + size * 4; at < end; at += 4) {
        pixels[at] = red;
        pixels[at + 1] = green;
        pixels[at + 2] = blue;
        pixels[at + 3] += (255 - pixels[at + 3]) * opacity;
      }
    }
  }
  const layer = new OffscreenCanvas(width, height);
  layer.getContext("2d").putImageData(image, 0, 0);
  pen.drawImage(layer, 0, 0, width / devicePixelRatio, height / devicePixelRatio);
}

export class Elevation {
  #sensors;
  #gateways;
  #view;
  #toX;
  #toY;
  #structure;
  #symbols = [];
  #marks = {};
  #selected;
  #lines;

  /** `describe(place)` gives the words at the pointer; `pick` gets clicks. Call `place` at once. */
  constructor(describe, pick) {
    const frame = byId("elevation");
    whenLookChanges(frame, () => this.#paintStructure());
    frame.addEventListener("pointermove", (event) => this.#point(this.#under(event), describe));
    frame.addEventListener("pointerleave", () => this.#point(undefined, describe));
    frame.addEventListener("click", (event) => {
      const place = this.#under(event);
      if (place) pick(place);
    });
  }

  /** Sensors and gateways are places. */
  place(sensors, gateways) {
    this.#sensors = sensors;
    this.#gateways = gateways;
    this.#view = chooseView(sensors, gateways);
    byId("elevation-title").textContent = this.#view.title;
    if (this.#structure) this.#paintStructure();
  }

  /** `marks` has a list of places for any of LAYERS. `selected` is a place, if there is one. */
  show(marks = {}, selected = undefined) {
    if (marks === this.#marks && selected?.name === this.#selected?.name) return;
    this.#marks = marks;
    this.#selected = selected;
    this.#paintMarks();
  }

  /** `lines` has a list of pairs of places for each of LINES. Without it, none are drawn. */
  connect(lines) {
    if (lines === this.#lines) return;
    this.#lines = lines;
    this.#paintLines();
  }

  #paintLines() {
    const { pen, width } = begin(byId("lines"));
    if (!width || !this.#structure || !this.#lines) return;
    for (const [kind, [ink, thickness, opacity, dashes]] of Object.entries(LINES)) {
      const stroke = colour(ink);
      pen.globalAlpha = opacity;
      pen.setLineDash(dashes);
      for (const [a, b] of this.#lines[kind]) line(pen, stroke, ...this.#locate(a), ...this.#locate(b), thickness);
    }
  }

  #locate({ position }) {
    return [this.#toX(position[this.#view.along.axis]), this.#toY(position[this.#view.up.axis])];
  }

  #layer(places) {
    const [xs, ys] = [new Float32Array(places.length), new Float32Array(places.length)];
    const [along, up] = [this.#view.along.axis, this.#view.up.axis];
    for (let at = 0; at < places.length; at++) {
      xs[at] = this.#toX(places[at].position[along]);
      ys[at] = this.#toY(places[at].position[up]);
    }
    return { places, xs, ys };
  }

  #paintStructure() {
    const { pen, width, height } = begin(byId("structure"));
    if (!width) return;
    const { along, up } = this.#view;
    const [left, right, floor] = [MARGIN.left, width - MARGIN.right, height - MARGIN.bottom];
    this.#toX = scale(along.low, along.high, left, right);
    this.#toY = scale(up.low, up.high, floor, MARGIN.top);
    this.#structure = this.#layer(this.#sensors);

    const metres = (value) => `${number(value)} m`;
    for (const level of ticks(up.low, up.high, (floor - MARGIN.top) / 30)) {
      const y = Math.round(this.#toY(level)) + 0.5;
      line(pen, colour("grid"), left, y, right, y);
      text(pen, colour("muted"), metres(level), left - 8, y, "right");
    }
    axis(pen, ticks(along.low, along.high, (right - left) / 70), this.#toX, metres, left, right, floor + 10);

    const crowding = this.#sensors.length / ((right - left) * (floor - MARGIN.top));
    dots(pen, this.#structure, colour("sensor"), crowding > 0.04 ? 1 : crowding > 0.002 ? 2 : 4, 0.6);
    // Hundreds of gateways would cover the structure.
    if (this.#gateways.length <= (right - left) / 14) {
      const gateway = stamp(pen, "gateway");
      for (const place of this.#gateways) gateway(...this.#locate(place));
    }
    this.#paintLines();
    this.#paintMarks();
  }

  #paintMarks() {
    const { pen, width, height } = begin(byId("marks"));
    if (!width || !this.#structure) return;
    // Names go under the marks, so that none can hide an alarm.
    this.#paintNames(pen, width, height);
    this.#symbols = [];
    for (const [kind, ink] of Object.entries(LAYERS)) {
      const layer = this.#layer(this.#marks[kind] ?? []);
      if (layer.places.length > MOST_SYMBOLS) {
        dots(pen, layer, colour(ink), kind === "new" ? 4 : 2, 1);
        continue;
      }
      const mark = stamp(pen, kind);
      layer.xs.forEach((x, at) => mark(x, layer.ys[at]));
      this.#symbols.unshift(layer);
    }
    if (this.#selected) {
      pen.beginPath();
      pen.arc(...this.#locate(this.#selected), 11, 0, 2 * Math.PI);
      pen.strokeStyle = colour("ink");
      pen.lineWidth = 1.75;
      pen.stroke();
    }
  }

  /** Name the selected sensor and a few new alarms, each on a side where it cannot be taken for another's. */
  #paintNames(pen, width, height) {
    const alarms = this.#marks.new ?? [];
    const named = [this.#selected, ...(alarms.length <= MOST_NAMED ? alarms : [])].filter(Boolean);
    const marked = ["new", "standing", "shelved"].flatMap((kind) => this.#marks[kind] ?? []);
    const taken = marked.map((place) => ({ name: place.name, at: this.#locate(place), half: CLEAR_PX }));
    for (const place of new Map(named.map((each) => [each.name, each])).values()) {
      const [x, y] = this.#locate(place);
      const half = pen.measureText(place.name).width / 2 + 4;
      const centre = Math.min(Math.max(x, half), width - half);
      const sides = [
        [centre, y - 20],
        [centre, y + 20],
        [x + half + 12, y],
        [x - half - 12, y],
      ];
      const free = ([tagX, tagY]) =>
        Math.min(tagX, width - tagX) >= half &&
        Math.min(tagY, height - tagY) >= 7 &&
        taken.every(
          (other) =>
            other.name === place.name ||
            Math.abs(other.at[0] - tagX) >= other.half + half ||
            Math.abs(other.at[1] - tagY) >= 7 + CLEAR_PX,
        );
      const at = sides.find(free);
      if (!at) continue;
      taken.push({ at, half });
      line(pen, colour("ink"), x, y, ...at);
      tag(pen, colour("ink"), place.name, ...at, width);
    }
  }

  /** The sensor that the pointer means. One with a symbol wins over a nearer one without. */
  #under(event) {
    if (!this.#structure) return undefined;
    const frame = byId("elevation").getBoundingClientRect();
    const [x, y] = [event.clientX - frame.left, event.clientY - frame.top];
    return nearest(this.#symbols, x, y) ?? nearest([this.#structure], x, y);
  }

  #point(place, describe) {
    const [ring, tip] = [byId("ring"), byId("tip")];
    ring.hidden = tip.hidden = !place;
    if (!place) return;
    const [x, y] = this.#locate(place);
    fill(tip, h("strong", null, place.name), describe(place));
    const fits = x + 16 + tip.offsetWidth <= byId("elevation").clientWidth;
    const left = Math.max(0, fits ? x + 16 : x - 16 - tip.offsetWidth);
    ring.style.transform = `translate(${x}px, ${y}px)`;
    tip.style.transform = `translate(${left}px, ${Math.max(0, y - tip.offsetHeight / 2)}px)`;
  }
}
