// The sensors that the page can draw, under one revision: all of them, or an even sample of a very large site.

/** Case counts for nothing, and nor do spaces or the dashes that stand for them. */
const loosely = (name) => name.normalize("NFKC").toLowerCase().replace(/[\s_\p{Pd}]/gu, "");

/** Nor do the zeros before a number, so that “hanger 50” finds hanger-0050. */
function pattern(letters) {
  const parts = letters.normalize("NFKC").split(/(\d+)/);
  const literal = (text) => loosely(text).replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
  return new RegExp(parts.map((part, at) => (at % 2 ? `0*${part}` : literal(part))).join(""));
}

/** Stands for the channel of those that measure nothing. */
export const RELAY = { name: "relay" };

export class Roster {
  /** Places (name, number, position), by rising number, each with its channel. */
  places;
  #names;
  #loose;

  constructor(site, { numbers, names, channel, x, y, z, retired }) {
    this.site = site;
    this.#names = [...names, ...retired];
    this.places = numbers.map((number, at) => ({
      name: names[at],
      number,
      position: [x[at], y[at], z[at]],
      channel: site.channels[channel[at]] ?? RELAY,
    }));
    this.byChannel = Map.groupBy(this.places, ({ channel }) => channel);
    this.sampled = numbers.length < site.sensors;
  }

  /** The places of a sensor set. */
  within({ ranges }) {
    const found = [];
    for (const [first, end] of ranges) {
      let at = this.#firstFrom(first);
      while (this.places[at]?.number < end) found.push(this.places[at++]);
    }
    return found;
  }

  find(wanted) {
    return this.places.find(({ name }) => name === wanted);
  }

  /** The names that hold these letters. Those of retired sensors come last. */
  search(letters) {
    if (!loosely(letters)) return this.#names.filter((name) => name.includes(letters));
    const wanted = pattern(letters);
    this.#loose ??= this.#names.map(loosely);
    return this.#names.filter((_, at) => wanted.test(this.#loose[at]));
  }

  /** The one name that these letters can mean, if there is one. */
  meant(letters) {
    const names = this.search(letters);
    const narrowing = [names, names.filter((name) => loosely(name) === loosely(letters))];
    return names.includes(letters) ? letters : narrowing.find(({ length }) => length === 1)?.[0];
  }

  #firstFrom(number) {
    let [low, high] = [0, this.places.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.places[middle].number < number) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}

export const holds = ({ ranges }, number) => ranges.some(([first, end]) => first <= number && number < end);
