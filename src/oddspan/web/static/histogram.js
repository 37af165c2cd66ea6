// A channel's readings as the station counted them, what it did with each bucket, and one reading's place.
//
// Buckets are uneven, so a bar's height is its readings for each unit of width. The scale is logarithmic,
// because the lone readings matter and the crowds do not.

import { axis, chart, colour, line, scale, stamp, tag, ticks } from "./canvas.js";
import { byId, fill, legend } from "./dom.js";
import { count, inUnits, number, plural, reading } from "./format.js";

const MARGIN = { side: 12, top: 34, bottom: 50 };
const FATES = {
  pruned: "Pruned: ruled out by counts",
  refined: "Refined: counted more finely",
  pulled: "Pulled: exact values",
};
// A lone reading is a bucket of one step. Taken at that width, it would tower over the crowds.
const NARROWEST_SHARE = 1 / 100;

function draw(pen, width, height, { channel, verdict, flag }) {
  const { buckets, flags } = verdict;
  const ends = [...buckets.flatMap(({ low, high }) => [low, high]), ...flags.map(({ value }) => value)];
  const [low, high] = [
    ends.reduce((a, b) => Math.min(a, b)),
    ends.reduce((a, b) => Math.max(a, b)) + channel.resolution,
  ];
  const [left, right, floor] = [MARGIN.side, width - MARGIN.side, height - MARGIN.bottom];
  const toX = scale(low, high, left, right);
  const narrowest = (high - low) * NARROWEST_SHARE;
  const crowd = (bucket) =>
    Math.log1p(
      (bucket.count * narrowest) / Math.max(narrowest, bucket.high - bucket.low + channel.resolution),
    );
  const toHeight = scale(0, Math.max(Math.LN2, ...buckets.map(crowd)), 0, floor - MARGIN.top);

  for (const fate of Object.keys(FATES)) {
    pen.fillStyle = colour(fate);
    for (const bucket of buckets.filter((each) => each.fate === fate && each.count > 0)) {
      const [from, to] = [toX(bucket.low), toX(bucket.high + channel.resolution)];
      const tall = Math.max(2, toHeight(crowd(bucket)));
      pen.fillRect(from, floor - tall, Math.max(1.5, to - from - 0.75), tall);
    }
  }
  line(pen, colour("rule"), left, floor + 0.5, right, floor + 0.5);
  const outlier = stamp(pen, "flagged");
  for (const other of flags) if (other.threshold) outlier(toX(other.value), floor + 11);
  axis(pen, ticks(low, high, width / 48), toX, number, left, right, floor + 22);
  if (!flag) return;

  const x = toX(flag.value);
  const [from, to] = [
    Math.max(left, toX(flag.value - flag.distance)),
    Math.min(right, toX(flag.value + flag.distance)),
  ];
  const bracket = MARGIN.top - 11;
  line(pen, colour("ink"), from, bracket, to, bracket, 1.5);
  pen.setLineDash([2, 3]);
  for (const end of [from, to])
    if (end > left && end < right) line(pen, colour("strong"), end, bracket, end, floor);
  pen.setLineDash([]);
  line(pen, colour("ink"), x, MARGIN.top - 16, x, floor + 11, 1.5);
  stamp(pen, "fresh")(x, floor + 11);
  tag(
    pen,
    colour("ink"),
    `${reading(flag.value, channel)} ± ${reading(flag.distance, channel)}`,
    x,
    9,
    width,
  );
}

/** Relays may stop counting a crowded bucket, and the count is then a lower bound. */
function total(buckets, words = count) {
  const sum = buckets.reduce((before, bucket) => before + bucket.count, 0);
  return `${buckets.some((bucket) => bucket.at_least) ? "≥ " : ""}${words(sum)}`;
}

const show = chart(byId("histogram"), draw);

/** `verdict` is the channel's part of a round's view. `flag` is the reading to point out, if there is one. */
export function showHistogram(channel, verdict, flag, passes) {
  byId("why-charts").hidden = !verdict?.buckets.length;
  if (byId("why-charts").hidden) return;
  const entries = Object.entries(FATES).map(([fate, meaning]) => {
    return [fate, `${meaning} (${total(verdict.buckets.filter((bucket) => bucket.fate === fate))})`];
  });
  const title = `Among ${total(verdict.buckets, (sum) => plural(sum, "reading"))} of ${channel.name}${inUnits(channel)}`;
  byId("histogram-title").textContent = title;
  byId("histogram-passes").textContent = `log scale · ${passes} radio ${passes === 1 ? "pass" : "passes"}`;
  byId("histogram").setAttribute("aria-label", `Histogram. ${title}.`);
  fill(
    byId("histogram-legend"),
    legend([...entries, ["flagged", "Outlier"], flag && ["reach", "Its distance"]].filter(Boolean)),
  );
  show({ channel, verdict, flag });
}
