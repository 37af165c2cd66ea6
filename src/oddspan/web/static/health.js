// What the mesh costs to run: air time, the busiest relays, battery life, and its weak points.

import { sensorLink } from "./address.js";
import { axis, chart, colour, line, scale, text, ticks } from "./canvas.js";
import { bar, byId, figure, fill, h, note, row, table } from "./dom.js";
import { count, day, duration, moment, percent, plural } from "./format.js";

const MOST_SHARE = 0.2;
const LEAST_LIFE_YEARS = 3;
const RELAYS = 6;
const SINGLE_PARENTS = 24;

function drawShares(pen, width, height, shares) {
  const [left, right, top, floor] = [46, width - 4, 10, height - 22];
  const [first, last] = [shares[0][0], shares.at(-1)[0]];
  const most = Math.max(MOST_SHARE * 1.15, ...shares.map(([, share]) => share));
  const toX = scale(first - 0.5, Math.max(last, first + 19) + 0.5, left, right);
  const toY = scale(0, most, floor, top);
  for (const share of ticks(0, most, 4)) {
    line(pen, colour("grid"), left, toY(share), right, toY(share));
    text(pen, colour("muted"), `${Math.round(share * 100)}%`, left - 6, toY(share), "right");
  }
  const [within, beyond] = [colour("sensor"), colour("warning")];
  for (const [round, share] of shares) {
    pen.fillStyle = share > MOST_SHARE ? beyond : within;
    pen.fillRect(toX(round - 0.4), toY(share), toX(round + 0.4) - toX(round - 0.4), floor - toY(share));
  }
  pen.setLineDash([4, 3]);
  line(pen, colour("strong"), left, toY(MOST_SHARE), right, toY(MOST_SHARE));
  pen.setLineDash([]);
  text(pen, colour("strong"), `limit ${MOST_SHARE * 100}%`, right, toY(MOST_SHARE) - 8, "right");
  axis(pen, ticks(first, last, width / 70).filter(Number.isInteger), toX, String, left, right, floor);
}

const showShares = chart(byId("share"), drawShares);

const YEAR_S = 365 * 86_400;

const years = (life) => (life > 100 ? "100 years or more" : life >= 1 ? `${life.toFixed(1)} years` : duration(life * YEAR_S));

/** Early on the figure is far too short, and is that of whichever relay has its turn. So it neither warns nor names one. */
function life({ worst, empty, assumes_turns, life_too_short }) {
  const label = "Least battery life left";
  if (empty > 0) return figure(label, "None", `By the meters, ${count(empty)} ${empty === 1 ? "is" : "are"} empty`, "warning");
  if (!worst) return null;
  const rate = assumes_turns ? " at its rate so far" : "";
  const doubt = worst.life_years < LEAST_LIFE_YEARS && !life_too_short ? ". It is too early to tell, as relays may yet take turns" : "";
  const detail = `${years(worst.life_years)} from full${rate}; ${LEAST_LIFE_YEARS} years are needed${doubt}`;
  const kind = life_too_short ? "warning" : "";
  return figure(label, years(worst.years_left), [!assumes_turns && [sensorLink(worst.place.name), " · "], detail], kind);
}

function figures(health) {
  const { share_of_raw: share, busiest, median_radio_uc: median, single_parent_count } = health;
  const ratio =
    busiest.length > 0 &&
    median > 0 &&
    `${(busiest[0].radio_uc / median).toFixed(1)} × the median of ${count(median)} µC`;
  return [
    share !== null &&
      figure(
        "Share of raw",
        percent(share),
        `Radio bytes, against sending every reading to the gateway. The limit is ${MOST_SHARE * 100}%`,
        share > MOST_SHARE ? "warning" : "",
      ),
    life(health),
    busiest.length > 0 && figure("Busiest relay, radio a round", `${count(busiest[0].radio_uc)} µC`, ratio),
    figure("Single-parent sensors", count(single_parent_count), "One surveyed neighbour nearer the gateway"),
  ];
}

const chargeLeft = ({ dead, left_share }) => (dead ? "Dead" : percent(left_share));

function leastCharge({ lowest: [least], low, dead }) {
  if (!least) return null;
  if (dead > 0)
    return figure("Dead batteries", count(dead), `Low, and no longer heard · ${count(low - dead)} more low. Other unreached sensors may be dead too`, "warning");
  const silence = least.unreached_since && `; unreached since ${moment(least.unreached_since)}`;
  const about = [sensorLink(least.place.name), low > 0 && ` · ${count(low)} low`, ` · reported ${day(least.time)}`, silence];
  return figure("Least charge left", chargeLeft(least), about, low > 0 || silence ? "warning" : "");
}

function showBatteries(batteries, site) {
  if (!batteries) return fill(byId("batteries"));
  const battery = ({ place, left_share, dead, time, unreached_since }) =>
    row([
      sensorLink(place.name),
      unreached_since ? "unreached" : bar(left_share),
      chargeLeft({ dead, left_share }),
      h("time", { title: moment(time) }, day(time)),
    ]);
  const headings = [["Sensor"], ["Charge", "grow"], ["Left", "right"], ["Reported", "right"]];
  fill(
    byId("batteries"),
    h("h3", null, "Lowest batteries"),
    batteries.reported > 0 && table(headings, batteries.lowest.slice(0, RELAYS).map(battery)),
    note(`${count(batteries.reported)} of ${plural(site.sensors, "sensor")} have reported by radio.`),
  );
}

export function showHealth(health, site) {
  byId("health").hidden = Boolean(site.wired);
  const charge = health?.batteries && leastCharge(health.batteries);
  showBatteries(health?.batteries, site);
  const reported = health?.round != null;
  byId("health-details").hidden = !reported;
  if (!reported) return fill(byId("health-figures"), charge, note("No meters have been reported yet."));
  const whose =
    health.sensors < site.sensors
      ? `${count(health.sensors)} of ${count(site.sensors)} sensors`
      : plural(health.sensors, "sensor");
  const period = `${plural(health.metered_rounds, "round")} (${duration(health.metered_rounds * site.round_seconds)})`;
  byId("health-period").textContent =
    `Meters of ${whose}, as of round ${health.round}. Charges are means over ${period}, without one-off costs`;
  fill(byId("health-figures"), figures(health), charge);

  const shares = health.recent_shares;
  byId("share").setAttribute(
    "aria-label",
    shares.length ? `Share of raw in the last round: ${percent(shares.at(-1)[1])}` : "No rounds",
  );
  showShares(shares.length ? shares : null);

  const relay = ({ place, radio_uc, life_years }) =>
    row([
      sensorLink(place.name),
      bar(radio_uc / health.busiest[0].radio_uc),
      count(radio_uc),
      years(life_years),
    ]);
  const headings = [["Sensor"], ["Radio a round", "grow"], ["µC", "right"], ["Life", "right"]];
  fill(
    byId("relays"),
    h("h3", null, "Busiest relays"),
    table(headings, health.busiest.slice(0, RELAYS).map(relay)),
  );

  const single = health.single_parents.slice(0, SINGLE_PARENTS);
  fill(
    byId("single-parents"),
    h("h3", null, "Sensors with a single parent"),
    h(
      "div",
      { class: "names" },
      single.map(({ name }) => sensorLink(name)),
    ),
    single.length === 0 && note("None."),
    health.single_parent_count > single.length &&
      note(`and ${count(health.single_parent_count - single.length)} more`),
  );
}
