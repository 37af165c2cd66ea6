// Which station the page reads from.
//
// Every station is asked for its status all the time, each on its own clock, so one that hangs delays no
// other. The page stays with its station until another is in better shape. That covers a dead station, a
// hung one, one that has not caught up, and one that answers but is cut off from the rest. Leaving a station
// aborts every request to it, and those requests are then made again at the new one.

import { askForToken, authorization, token } from "./token.js";

const POLL_MS = 1000;
const STATUS_PATIENCE_MS = 2500;
const REQUEST_PATIENCE_MS = 30_000;
// Stations learn of a saved round at slightly different moments, so being behind counts only if it lasts.
const LAG_PATIENCE_MS = 4000;

/** The station that served the page. A proxy may have put it under a path. */
export const HOME = new URL("..", import.meta.url).href.replace(/\/$/, "");

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A station's answer that is not a success. The message is the station's own. */
export class Refusal extends Error {
  constructor(status, detail, asksForToken = false) {
    super(typeof detail === "string" ? detail : `the station answered ${status}`);
    this.status = status;
    this.asksForToken = asksForToken;
  }
}

/** Whether asking again would only get the same refusal. */
export const isFinal = (error) => error instanceof Refusal && error.status < 500;

async function open(url, signal, post) {
  const posting = post && { "Content-Type": "application/json", "Idempotency-Key": post.key };
  const response = await fetch(url, {
    method: post ? "POST" : "GET",
    headers: { ...authorization(), ...posting },
    signal,
    body: post?.body,
    cache: "no-store",
  });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({}));
  throw new Refusal(response.status, problem.detail, response.headers.has("WWW-Authenticate"));
}

/** A station that only awaits its alarms can show its rounds already. */
function forRounds(status) {
  return { ...status, serving: true, reason: status.saving ? (status.stalls.rounds ?? null) : status.reason };
}

function fitness({ status, behind }) {
  if (!status) return 0;
  if (!status.serving) return 1;
  if (behind && performance.now() - behind.since > LAG_PATIENCE_MS) return 2;
  if (!status.saving) return 3;
  return status.stalls.alarms || status.indexing ? 4 : 5;
}

export class Stations {
  /** Each has a `name`, a `url` and a `status`: undefined until it is first asked, null while it is silent. */
  all = [{ name: null, url: HOME }];
  current = this.all[0];
  #leaving = new AbortController();
  #changed;

  constructor(changed) {
    this.#changed = changed;
    this.#poll(this.current);
  }

  get status() {
    return this.current.status;
  }

  /** The station that served the page keeps the address by which the browser has reached it. */
  add(urls) {
    for (const [name, url] of Object.entries(urls)) {
      if (this.all.some((station) => station.name === name)) continue;
      this.all.push({ name, url: url.replace(/\/$/, "") });
      this.#poll(this.all.at(-1));
    }
  }

  /** A response from the current station, which is cut short when the page leaves that station. */
  open(path, signal, post) {
    return open(this.current.url + path, AbortSignal.any([signal, this.#leaving.signal]), post);
  }

  /**
   * The JSON answer to a GET, or to a `post` of a `body`, which its `key` makes safe to repeat. A post
   * is marked `inDoubt` once a try has ended without a verdict, since any station may yet save that one.
   */
  async ask(path, post) {
    return (await this.answer(path, post)).value;
  }

  /** That answer as `value`, and whether it is `stale`: the station may lack what the others have saved. */
  async answer(path, post) {
    for (let attempt = 1; ; attempt++) {
      const station = this.current;
      try {
        const response = await this.open(path, AbortSignal.timeout(REQUEST_PATIENCE_MS), post);
        return { value: await response.json(), stale: response.headers.has("Oddspan-Stale") };
      } catch (error) {
        if (isFinal(error)) throw error;
        if (post) post.inDoubt = true;
        if (station === this.current) await this.#check(station);
        if (station === this.current || attempt > this.all.length) throw error;
      }
    }
  }

  async #poll(station) {
    for (;;) {
      await this.#check(station);
      await pause(POLL_MS);
    }
  }

  async #check(station) {
    const tried = token();
    try {
      const signal = AbortSignal.timeout(STATUS_PATIENCE_MS);
      station.status = await (await open(`${station.url}/api/status`, signal)).json();
      if (station.status.indexing) station.status = forRounds(station.status);
      station.name ??= station.status.name;
      station.locked = false;
    } catch (error) {
      station.status = null;
      station.locked = error.status === 401 || error.asksForToken === true;
    }
    this.#choose();
    if (station.locked && this.all.every((each) => !each.status)) askForToken(tried);
    this.#changed();
  }

  #choose() {
    const saved = (station) => station.status?.last_saved ?? -1;
    const furthest = Math.max(...this.all.map(saved));
    for (const station of this.all) {
      if (station.behind && saved(station) >= station.behind.round) station.behind = null;
      if (saved(station) < furthest) station.behind ??= { round: furthest, since: performance.now() };
    }
    const best = this.all.reduce(
      (kept, other) => (fitness(other) > fitness(kept) ? other : kept),
      this.current,
    );
    if (best === this.current) return;
    this.current = best;
    this.#leaving.abort();
    this.#leaving = new AbortController();
  }
}
