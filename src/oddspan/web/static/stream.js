// The newest round, kept up to date from a station's event stream.
//
// EventSource can send no token in a header and cannot move to another station, so this reads the stream
// with fetch. A browser has only six connections to a station for all its tabs, so a hidden tab lets go.

import { pause } from "./stations.js";

const RETRY_MS = 300;
// How long the stream may stay quiet about a round that the station says it has saved.
const STALL_MS = 4000;

/** The data of each server-sent event. */
async function* events(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const blocks = (rest + chunk.value).split("\n\n");
    rest = blocks.pop();
    for (const block of blocks) {
      const data = block.split("\n").filter((line) => line.startsWith("data:"));
      if (data.length) yield data.map((line) => line.slice("data:".length)).join("\n");
    }
  }
}

export class Stream {
  /** The views of the newest round and, if it was seen, of the one before. */
  newest = null;
  before = null;
  #owedSince = null;
  #aheadSince = null;
  #stations;
  #changed;

  constructor(stations, changed) {
    this.#stations = stations;
    this.#changed = changed;
    this.#follow();
  }

  /** Whether a saved round has failed to arrive although the stream has been opened anew. */
  get late() {
    return this.#owedSince !== null && performance.now() - this.#owedSince > 2 * STALL_MS;
  }

  async #follow() {
    for (;;) {
      if (this.#stations.status?.serving && !document.hidden) {
        const reading = new AbortController();
        const watch = this.#watch(reading);
        // However a stream ends, the cure is a new one. The banners tell of an outage that lasts.
        await this.#read(reading.signal).catch(() => this.#noteDebt());
        clearInterval(watch);
        reading.abort();
      }
      await pause(RETRY_MS);
    }
  }

  #noteDebt() {
    const owed = (this.#stations.status?.last_saved ?? -1) > (this.newest?.round ?? -1);
    this.#owedSince = owed ? (this.#owedSince ?? performance.now()) : null;
  }

  #watch(reading) {
    const opened = performance.now();
    return setInterval(() => {
      this.#noteDebt();
      const stalled =
        this.#owedSince !== null && performance.now() - Math.max(opened, this.#owedSince) > STALL_MS;
      if (stalled || document.hidden) reading.abort();
    }, 500);
  }

  /** Whether the station has the round that the page shows. Under a new log, the page starts afresh. */
  async #hasNewest() {
    const { last_saved, saving } = this.#stations.status;
    if ((last_saved ?? -1) < this.newest.round) {
      this.#aheadSince = saving ? (this.#aheadSince ?? performance.now()) : null;
      if (saving && performance.now() - this.#aheadSince > 2 * STALL_MS) location.reload();
      return false;
    }
    this.#aheadSince = null;
    const { digest } = await this.#stations.ask(`/api/rounds/${this.newest.round}/view`);
    if (digest !== this.newest.digest) location.reload();
    return digest === this.newest.digest;
  }

  async #read(signal) {
    if (this.newest && !(await this.#hasNewest())) return;
    // After a long absence only the last two rounds matter: the rest are in the timeline.
    const saved = this.#stations.status.last_saved ?? -1;
    const after = Math.max(this.newest?.round ?? -1, saved - 2);
    const path = `/api/stream?view=true${after < 0 ? "" : `&after=${after}`}`;
    let last = this.newest;
    for await (const data of events(await this.#stations.open(path, signal))) {
      const [before, view] = [last, JSON.parse(data)];
      last = view;
      // It comes only for comparison. Shown for a moment, it could be held or stepped from as the newest.
      if (view.round < saved) continue;
      this.before = before?.round === view.round - 1 ? before : null;
      this.newest = view;
      this.#owedSince = null;
      this.#changed();
    }
  }
}
