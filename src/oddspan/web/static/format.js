// Numbers and times as the page shows them.

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const precise = new Intl.NumberFormat("en", { maximumSignificantDigits: 12 });

export const count = (number) => whole.format(number);

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const number = (value) => precise.format(value).replace("-", "−");

/** A value with as many decimals as one step of its channel has. */
export function reading(value, channel) {
  const [mantissa, exponent] = channel.resolution.toExponential().split("e");
  const digits = Math.min(20, Math.max(0, (mantissa.split(".")[1] ?? "").length - Number(exponent)));
  return value.toFixed(digits).replace("-", "−");
}

export const measure = (value, channel) => `${reading(value, channel)} ${channel.unit}`.trim();

/** The end of a title: the unit, and whether a baseline is subtracted. */
export const inUnits = ({ unit, values_are }) => (unit && `, in ${unit}`) + (values_are ? `, ${values_are}` : "");

/** Rounded down, so that one missing sensor in a million never reads as 100%. */
export function coverage(part, all) {
  return part === all ? "100%" : `${(Math.floor((part * 10000) / all) / 100).toFixed(2)}%`;
}

export const percent = (share) => `${(share * 100).toFixed(1)}%`;

export const moment = (iso) => `${new Date(iso).toISOString().slice(0, 19).replace("T", " ")} UTC`;

export const day = (iso) => moment(iso).slice(0, 10);

export const clock = (iso) => moment(iso).slice(11, 19);

const tenths = (value) => (value < 10 ? Math.round(10 * value) / 10 : Math.round(value));

export function duration(seconds) {
  if (seconds < 90) return `${Math.round(seconds)} s`;
  if (seconds < 120 * 60) return `${tenths(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${tenths(seconds / 3600)} h`;
  return `${tenths(seconds / 86400)} days`;
}

export const secondsBetween = (from, to) => (Date.parse(to) - Date.parse(from)) / 1000;

const ORDINALS = { one: "st", two: "nd", few: "rd", other: "th" };
const ordinalRules = new Intl.PluralRules("en", { type: "ordinal" });

const ordinal = (rank) => `${count(rank)}${ORDINALS[ordinalRules.select(rank)]}`;

/** The neighbour whose gap is a reading's distance. */
export const nearest = ({ k }) => (k === 1 ? "nearest" : `${ordinal(k)} nearest`);

export const where = ({ position: [x, y, z] }) =>
  Object.entries({ x, y, z })
    .map(([axis, metres]) => `${axis} ${number(+metres.toFixed(1))}`)
    .join(", ") + " m";

export const along = ({ position }, axis = 0) => `${number(Math.round(position[axis]) + 0)} m`;

/** A station's words as a sentence. */
export const sentence = (words) =>
  words ? `${words[0].toUpperCase()}${words.slice(1).replace(/\.$/, "")}.` : "";
