// What the drawings share: sharp canvases that follow their size and the colour scheme, axes and symbols.

const LABEL_GAP = 8;
const darkScheme = matchMedia("(prefers-color-scheme: dark)");

/** A colour of the style sheet, so that drawings and legends cannot disagree. */
export const colour = (name) =>
  getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

export function whenLookChanges(element, redraw) {
  new ResizeObserver(redraw).observe(element);
  darkScheme.addEventListener("change", redraw);
}

/** A cleared 2D context that measures in CSS pixels, with the canvas's size. */
export function begin(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = Math.max(1, Math.round(width * devicePixelRatio));
  canvas.height = Math.max(1, Math.round(height * devicePixelRatio));
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  return { pen, width, height };
}

/** A function that shows `data` by `draw(pen, width, height, data)`, and again whenever the look changes. */
export function chart(canvas, draw) {
  let shown = null;
  const redraw = () => {
    const { pen, width, height } = begin(canvas);
    if (shown && width) draw(pen, width, height, shown);
  };
  whenLookChanges(canvas, redraw);
  return (data) => {
    shown = data;
    redraw();
  };
}

/** The linear map of low..high onto from..to; the middle of from..to if low and high are equal. */
export function scale(low, high, from, to) {
  if (low === high) return () => (from + to) / 2;
  return (value) => from + ((value - low) * (to - from)) / (high - low);
}

/** Round values in low..high, no more than about `most` of them. */
export function ticks(low, high, most) {
  if (!(high > low)) return [low];
  const least = (high - low) / Math.max(1, most);
  const power = 10 ** Math.floor(Math.log10(least));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= least);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, at) => (first + at) * step + 0);
}

export function line(pen, ink, fromX, fromY, toX, toY, width = 1) {
  pen.strokeStyle = ink;
  pen.lineWidth = width;
  pen.beginPath();
  pen.moveTo(fromX, fromY);
  pen.lineTo(toX, toY);
  pen.stroke();
}

export function text(pen, ink, words, x, y, align = "center") {
  pen.fillStyle = ink;
  pen.textAlign = align;
  pen.textBaseline = "middle";
  pen.fillText(words, x, y);
}

/** Text on a patch of the panel's colour, kept between 0 and `width`. */
export function tag(pen, ink, words, x, y, width) {
  const half = pen.measureText(words).width / 2 + 3;
  const centre = Math.min(Math.max(x, half), width - half);
  pen.fillStyle = colour("panel");
  pen.fillRect(centre - half, y - 7, 2 * half, 14);
  text(pen, ink, words, centre, y);
}

/** A horizontal axis at height `y`, labelled below it. A label that would touch the last is left out. */
export function axis(pen, values, toX, label, left, right, y) {
  const [rule, ink] = [colour("rule"), colour("muted")];
  line(pen, rule, left, y + 0.5, right, y + 0.5);
  let free = -Infinity;
  for (const value of values) {
    const x = Math.round(toX(value)) + 0.5;
    const half = pen.measureText(label(value)).width / 2;
    line(pen, rule, x, y, x, y + 4);
    const centre = Math.min(Math.max(x, half), pen.canvas.clientWidth - half);
    if (centre - half < free) continue;
    text(pen, ink, label(value), centre, y + 13);
    free = centre + half + LABEL_GAP;
  }
}

const OUTLINES = {
  triangle: (pen, x, y, r) => {
    pen.moveTo(x, y - r * 1.15);
    pen.lineTo(x + r, y + r * 0.7);
    pen.lineTo(x - r, y + r * 0.7);
  },
  diamond: (pen, x, y, r) => {
    pen.moveTo(x, y - r);
    pen.lineTo(x + r, y);
    pen.lineTo(x, y + r);
    pen.lineTo(x - r, y);
  },
  circle: (pen, x, y, r) => pen.arc(x, y, r, 0, 2 * Math.PI),
  square: (pen, x, y, r) => pen.rect(x - r, y - r, 2 * r, 2 * r),
};

// Each kind differs from the others in shape or size as well as in colour.
const SYMBOLS = {
  new: { outline: "triangle", radius: 8, inside: "alarm", edge: "panel" },
  standing: { outline: "triangle", radius: 5.5, inside: "strong", edge: "panel" },
  shelved: { outline: "triangle", radius: 4.5, inside: "panel", edge: "muted" },
  beyond: { outline: "diamond", radius: 4.5, inside: "warning", edge: "ink" },
  fresh: { outline: "circle", radius: 4.5, inside: "ink", edge: "panel" },
  flagged: { outline: "circle", radius: 3.5, inside: "panel", edge: "strong" },
  unreached: { outline: "square", radius: 4, inside: "absent", edge: "panel" },
  silent: { outline: "square", radius: 3, inside: "panel", edge: "absent" },
  relay: { outline: "diamond", radius: 4, inside: "muted", edge: "panel" },
  lost: { outline: "diamond", radius: 6, inside: "absent", edge: "panel" },
  gateway: { outline: "diamond", radius: 5.5, inside: "panel", edge: "ink" },
};

/** A function that draws the symbol of this kind at x, y. */
export function stamp(pen, kind) {
  const { outline, radius, inside, edge } = SYMBOLS[kind];
  const [insideInk, edgeInk] = [colour(inside), colour(edge)];
  return (x, y) => {
    pen.beginPath();
    OUTLINES[outline](pen, x, y, radius);
    pen.closePath();
    pen.fillStyle = insideInk;
    pen.strokeStyle = edgeInk;
    pen.lineWidth = 1.25;
    pen.fill();
    pen.stroke();
  };
}
