// The mesh itself: its links and routes, what is known of missing sensors, and when batteries are due.

import { link, sensorLink } from "./address.js";
import { byId, fill, h, note, row, section, table } from "./dom.js";
import { along, count, day, moment, percent, plural, sentence } from "./format.js";

const BASES = { reported: "estimated from reports", reckoned: "reckoned by the gateway" };
const LISTED = 100;
const DRAWN_POOR = 300;
const GROUPS = 8;
// Routes and batteries change slowly, and a whole site's take a station some work.
const FRESH_ROUNDS = 10;

const path = (what, query) => `/api/${what}?${new URLSearchParams(query)}`;
const lost = (share) => (share === null ? "–" : `${Math.round(share * 100)}%`);

export class Mesh {
  #stations;
  #want;
  #changed;
  #roster;
  #saved;
  #gateway;
  #exporting = {};
  #drawn = { from: [] };

  /** `want` is as in main.js. */
  constructor(stations, want, changed) {
    this.#stations = stations;
    this.#want = want;
    this.#changed = changed;
  }

  /** Call this first in each rendering. */
  follow(roster, saved) {
    this.#roster = roster;
    this.#saved = saved;
    const names = roster.site.gateways.map(({ name }) => name);
    if (!names.includes(this.#gateway)) [this.#gateway] = names;
  }

  /** Of the whole site or, if it is too large, of the chosen gateway's mesh. */
  #ofSite(what, query = {}) {
    const scope = this.#roster.sampled ? { gateway: this.#gateway } : {};
    return this.#want(`the ${what}`, path(what, { ...query, ...scope }), Math.floor(this.#saved / FRESH_ROUNDS)).value;
  }

  #ofSensor(what, sensor, query = {}) {
    return sensor && this.#want(`the sensor’s ${what}`, path(what, { sensor, ...query }), this.#saved).value;
  }

  #node(name, key) {
    return this.#roster.site.gateways.some((each) => each.name === name) ? h("span", { class: "name" }, name) : sensorLink(name, key);
  }

  /** The lines for the elevation, by kind. It is the same object while nothing has changed. */
  lines(tab, selected) {
    byId("mesh-legend").hidden = tab !== "links";
    if (tab !== "links") return undefined;
    const [routes, poor] = [this.#ofSite("routes"), this.#ofSite("links", { poor: true, limit: DRAWN_POOR })];
    const way = this.#ofSensor("routes", selected);
    const from = [this.#roster, routes, poor, way];
    if (from.some((each, at) => each !== this.#drawn.from[at])) {
      const places = new Map([...this.#roster.places, ...this.#roster.site.gateways].map((each) => [each.name, each]));
      const drawable = (ends) => ends.map((names) => names.map((name) => places.get(name))).filter(([a, b]) => a && b);
      const hops = (list = []) => drawable(list.map(({ sensor, parent }) => [sensor, parent]));
      const lines = {
        route: hops(routes?.routes.filter(({ part }) => part === "cluster")),
        trunk: hops(routes?.routes.filter(({ part }) => part === "trunk")),
        poor: drawable((poor?.links ?? []).map(({ a, b }) => [a, b])),
        way: hops(way?.routes),
      };
      this.#drawn = { from, lines };
    }
    return this.#drawn.lines;
  }

  #controls(what) {
    const choose = ({ target }) => {
      this.#gateway = target.value;
      this.#changed();
    };
    const option = ({ name }) => h("option", { value: name, selected: name === this.#gateway }, name);
    const attributes = { "aria-label": "Gateway", "data-key": "gateway", onchange: choose };
    return h(
      "div",
      { class: "actions" },
      this.#exporting[what] && note(this.#exporting[what]),
      this.#roster.sampled && h("select", attributes, this.#roster.site.gateways.map(option)),
      h("button", { type: "button", "data-key": `export ${what}`, onclick: () => this.#export(what) }, `Export ${what}.csv`),
    );
  }

  /** A plain link would carry no token, or leave it in the browser's list of downloads. */
  async #export(what) {
    const say = (words) => {
      this.#exporting[what] = words;
      this.#changed();
    };
    say("Exporting.");
    try {
      const response = await this.#stations.open(`/api/${what}.csv`, new AbortController().signal);
      const href = URL.createObjectURL(await response.blob());
      h("a", { href, download: `${what}.csv` }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
      say(null);
    } catch (error) {
      say(`The export failed: ${error.message}`);
    }
  }

  #linkTable(links, key) {
    const line = (link, at) =>
      row([
        this.#node(link.a, `${key} ${at}`),
        this.#node(link.b, `${key} ${at}`),
        link.basis === "survey" ? "–" : h(link.poor ? "strong" : "span", { title: measuredWords(link) }, lost(link.loss)),
        lost(link.surveyed),
        link.in_use ? "Yes" : "",
      ]);
    const headings = [["From"], ["To"], ["Measured loss", "right"], ["Surveyed", "right spare"], ["In use", "right spare"]];
    return links.length > 0 && table(headings, links.map(line));
  }

  linkList(selected) {
    const found = this.#ofSite("links", { poor: true, limit: DRAWN_POOR });
    if (!found) return note("Loading.");
    const own = this.#ofSensor("links", selected, { limit: 8 });
    return [
      this.#controls("links"),
      found.sources.slice(0, GROUPS).map(sourceWords),
      own?.count > 0 &&
        section(
          ["Links of ", h("span", { class: "name" }, selected)],
          `${count(own.poor)} of ${count(own.count)} are poor`,
          this.#linkTable(own.links.filter((link) => link.poor || link.in_use), "own"),
        ),
      section(
        `Poor links ${count(found.poor)}`,
        "measured to lose over a third of their frames",
        note(
          `${count(found.measured)} of ${plural(found.count, "link")} are measured. `,
          found.poor > 0 &&
            `Of the poor ones, routes use ${count(found.poor_in_use)}, and ${count(found.newly_poor)} lose over twice what the survey says. `,
          found.poor > LISTED && `The first ${LISTED} are listed, and ${count(found.links.length)} are drawn.`,
        ),
        this.#linkTable(found.links.slice(0, LISTED), "poor"),
      ),
    ];
  }

  batteryList(selected) {
    const found = this.#ofSite("batteries", { limit: LISTED });
    if (!found) return note("Loading.");
    const based = (figure, basis) => basis && [figure(), " ", h("span", { class: "note" }, BASES[basis])];
    const line = (each) =>
      row(
        [
          sensorLink(each.sensor),
          along({ position: [each.x] }),
          [each.due && `${day(each.due)} `, each.remark && h("span", { class: "note" }, sentence(each.remark))],
          based(() => percent(each.left_share), each.left_basis),
          based(() => count(each.drain_uc), each.drain_basis),
        ],
        each.sensor === selected,
      );
    return [
      this.#controls("batteries"),
      note("A battery is due when a tenth is left. These are worst cases, from what the sensors have told by radio, and most cautious in the first weeks. Mesh health gives the lives that the simulator’s meters expect, which are longer."),
      table([["Sensor"], ["At", "right spare"], ["Due at the earliest"], ["Left, at least", "right"], ["µC a round", "right spare"]], found.batteries.map(line)),
      found.count > LISTED && note(`The export has the other ${count(found.count - LISTED)}.`),
    ];
  }

  /** In the panel of the mesh's health. `lacking` says whether the newest round lacks any. */
  showMissing(lacking) {
    const asking = lacking && !this.#roster.sampled;
    const groups = (asking && this.#want("the missing sensors", path("missing", { limit: 1 }), this.#saved).value?.groups) || [];
    const item = ({ summary, ways_out: [way], sensors: [{ place }] }, at) => {
      const attributes = { href: link({ sensor: way?.sensor ?? place.name, round: null }), "data-key": `group ${at}` };
      const onclick = () => byId("sensor").scrollIntoView({ block: "center" });
      return h("p", { class: "account" }, summary, " ", h("a", { ...attributes, onclick }, "See where"));
    };
    const more = groups.length > GROUPS && `the ${GROUPS} largest groups of ${count(groups.length)}`;
    fill(byId("missing"), groups.length > 0 && section("Missing now", more, groups.slice(0, GROUPS).map(item)));
  }

  /** In the sensor's panel: what is known of it if the newest round lacks it, and otherwise its route. */
  showSensor(name, unheard) {
    const [group] = (unheard && this.#ofSensor("missing", name, { limit: 1 + GROUPS })?.groups) || [];
    const way = (!unheard && this.#ofSensor("routes", name)?.routes) || [];
    const [own, ...others] = group?.sensors ?? [];
    const hop = ({ parent, loss }) => [" → ", this.#node(parent, "way"), loss > 1 / 3 && ` (${lost(loss)} lost)`];
    fill(
      byId("sensor-mesh"),
      group && h("p", { class: "account" }, group.summary),
      others.length > 0 &&
        note(
          own.last_heard && [`This one was last heard at ${moment(own.last_heard)}`, own.parent && [", through ", this.#node(own.parent, "parent")], ". "],
          "With it went ",
          others.map(({ place }, at) => [at > 0 && ", ", sensorLink(place.name, "with")]),
          group.count > group.sensors.length ? ` and ${count(group.count - group.sensors.length)} more.` : ".",
        ),
      way.length > 0 && note("Its route", way.map(hop)),
    );
  }
}

const measuredWords = ({ basis, measured, a_to_b, b_to_a }) =>
  basis === "census"
    ? `${lost(a_to_b)} there and ${lost(b_to_a)} back, in the census of ${moment(measured)}`
    : `From failed traffic, reported ${moment(measured)}`;

function sourceWords({ gateway, answering, served_by, as_of, census }) {
  const facts = [
    answering === false && "it is not answering",
    served_by && served_by !== gateway && `${served_by} serves its mesh`,
    as_of ? `routes as of ${moment(as_of)}` : "the stations have no routes from it",
    census ? `links probed ${moment(census)}` : "no link is measured",
  ];
  return note(`Gateway ${gateway}: ${facts.filter(Boolean).join("; ")}.`);
}
