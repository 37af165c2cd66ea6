// One answer of the stations, kept fresh. The page says what it wants, and shows whatever has arrived.

import { pause } from "./stations.js";

const RETRY_MS = 1000;

export class Resource {
  #stations;
  #changed;
  #wanted = {};
  #held = {};
  #busy = false;

  constructor(stations, changed) {
    this.#stations = stations;
    this.#changed = changed;
  }

  /**
   * `{value}` for this path, `{missing: true}` if there is no such thing, or `{}` until that is known. It is
   * asked for again when `version` changes, and meanwhile the old answer stands. If asking fails, `error`
   * says why, and it is tried again. So is an answer that is `stale`, once its station has a pair.
   */
  get(path, version) {
    this.#wanted = { path, version };
    this.#refresh();
    return this.#held.path === path ? this.#held : {};
  }

  async #refresh() {
    const { path, version } = this.#wanted;
    const held = this.#held.path === path ? this.#held : { path };
    const answered = held === this.#held && held.version === version && !held.error;
    if (this.#busy || (answered && !(held.stale && this.#stations.status?.saving))) return;
    this.#busy = true;
    if (answered) await pause(RETRY_MS);
    try {
      this.#held = { path, version, ...(await this.#stations.answer(path)) };
    } catch (error) {
      this.#held = error.status === 404 ? { path, version, missing: true } : { ...held, error };
      if (this.#held.error) await pause(RETRY_MS);
    }
    this.#busy = false;
    this.#changed();
  }
}
