// The dialog in which an operator acknowledges, shelves or resets alarms, pins a sensor, or plans works.
//
// A note that has been sent cannot be called back. If the dialog is closed before the stations confirm it, a
// banner follows it to its end, and from the end of an outage it is sent again until the stations answer for it.

import { callerName, mayAct } from "./caller.js";
import { banner, byId, fill, h, refocus } from "./dom.js";
import { plural, sentence } from "./format.js";
import { Review } from "./review.js";
import { isFinal, Refusal } from "./stations.js";
import { signIn } from "./token.js";
import { alarmTitle } from "./wording.js";
import { planning } from "./works.js";

const OPERATOR_KEY = "oddspan operator";
const RESEND_MS = 5000;
const MOST_NAMES = 10;

// Each gives what an action is about: in words, and as fields of its request.
const ofAlarms = (alarms, { round, notes }) => [
  alarms.length === 1 ? alarmTitle(alarms[0]) : plural(alarms.length, "alarm"),
  { alarms: alarms.map(({ id }) => id), round, notes },
];
const ofWorks = (id) => [`works ${id}`, { id }];
const ofSensor = (pinned) => (name) => [name, { name, pinned }];

const VERBS = {
  acknowledge: {
    word: "Acknowledge",
    effect:
      "An acknowledged alarm stands until it ends, or gets much worse. Everyone sees your name and comment.",
    path: "/api/alarms/acknowledge",
  },
  shelve: {
    word: "Shelve",
    effect:
      "A shelved alarm is set aside for everyone, and comes back by itself when the time is up. If it gets worse meanwhile, that pages then. A limit’s shelf covers only the sensors that are beyond it now.",
    path: "/api/alarms/shelve",
    typed: () => ({ seconds: Number(byId("note-seconds").value) }),
  },
  unshelve: {
    word: "Unshelve",
    effect: "The alarm comes back now, with any others that the same shelf holds.",
    path: "/api/alarms/shelve",
    of: (alarms, { notes }) => ofAlarms(alarms, { notes }),
    typed: () => ({ seconds: 0 }),
  },
  reset: {
    word: "Reset",
    effect:
      "A reset ends an alarm: you vouch that its sensor is sound. Damage also stops being an outlier when others come to read like it, so check that the latest value is where the sensor belongs. Times are in UTC.",
    path: "/api/alarms/reset",
    of: (alarms) => [alarms ? alarmTitle(alarms[0]) : "alarms", {}],
  },
  pin: {
    word: "Pin",
    effect: "Its exact value and its neighbours’ are fetched in every round, at a small cost in battery.",
    path: "/api/sensor/pin",
    of: ofSensor(true),
  },
  unpin: {
    word: "Unpin",
    effect: "It is watched only while it or a neighbour is in alarm. Its saved values stay.",
    path: "/api/sensor/pin",
    of: ofSensor(false),
  },
  snapshot: {
    word: "Fetch",
    effect: "Every sensor sends its reading of this round. That takes up to 20 rounds, at a small cost in battery.",
    path: "/api/snapshots",
    of: (round, near) => [`a snapshot of round ${round}`, { round, near }],
  },
  fetch: {
    word: "Fetch",
    effect: "The sensor sends its last two hours of readings, and a week of hourly medians.",
    path: "/api/histories",
    of: (name, round) => [`the past of ${name}`, { name, round }],
  },
  plan: {
    word: "Plan",
    effect: "These sensors stay listed in each round. Their absence raises no alarm, but an outlier still does.",
    path: "/api/works",
    of: () => ["works", {}],
    typed: planning,
    withdraw: ({ id }) => ["/api/works/end", { id, comment: "Replaced by a corrected plan" }],
  },
  end: {
    word: "End",
    effect: "From the next round on, the absence of its sensors counts towards an alarm.",
    path: "/api/works/end",
    of: ofWorks,
  },
  callOff: {
    word: "Call off",
    effect: "These works will not begin.",
    path: "/api/works/end",
    of: ofWorks,
  },
};

/** Not `randomUUID`, which a page served over plain HTTP lacks. */
const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

const keyIsTaken = (failure) => failure.status === 422 && failure.message.includes("Idempotency-Key");

const FAILURES = { refused: "Refused", unconfirmed: "Not confirmed as saved" };

/** A station can speak only of the try that it got, so what became of the note is for the page to say. */
function causeOf(failure, { inDoubt }) {
  const said = failure instanceof Refusal ? failure.message : "no station answers";
  const cause = sentence(said.replace(/^nothing was \w+, because /, ""));
  if (!isFinal(failure)) return cause;
  return `${cause} ${inDoubt ? "An earlier try may still be saved." : "Nothing was changed."}`;
}

export class Notes {
  /** How many notes this page has had saved. */
  saved = 0;
  #stations;
  #changed;
  /** What the dialog is about, with the note last `sent` from it. */
  #subject;
  /** Notes that were sent, and whose dialog was closed without a confirmation. */
  #left = new Set();

  constructor(stations, changed) {
    this.#stations = stations;
    this.#changed = changed;
    byId("note-cancel").addEventListener("click", () => byId("note-dialog").close());
    byId("note-dialog").addEventListener("close", () => this.#closed());
    byId("note-form").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#submit();
    });
  }

  /** `about` is a sensor's name, the id of works, or some alarms and the list in which they were seen. */
  open(verb, ...about) {
    if (!mayAct() && callerName() === null) return signIn();
    const { word, effect, of = ofAlarms } = VERBS[verb];
    const [words, fields] = of(...about);
    const title = `${word} ${words}`;
    const { activeElement } = document;
    const opener = [activeElement.closest("#trend-pin, #past, #snapshot") ?? byId("list"), activeElement.dataset.key];
    this.#subject = { ...VERBS[verb], title, opener, fields };
    byId("note-form").reset();
    byId("note-review").hidden = verb !== "reset";
    if (verb === "reset") this.#subject.review = new Review(this.#stations, () => this.#show(), ...about);
    byId("note-title").textContent = title;
    byId("note-effect").textContent = effect;
    byId("note-period").hidden = verb !== "shelve";
    byId("note-works").hidden = byId("note-works").disabled = verb !== "plan";
    byId("note-operator").value = callerName() ?? localStorage.getItem(OPERATOR_KEY) ?? "";
    byId("note-operator").readOnly = callerName() !== null;
    byId("note-send").textContent = word;
    this.#show();
    byId("note-dialog").showModal();
    const signing = byId("note-operator").value ? "note-comment" : "note-operator";
    byId(verb === "plan" ? "works-sensors" : signing).focus();
  }

  /** Call this with each status. Its key makes a note safe to repeat, and the answer settles what became of it. */
  follow(status) {
    const isSaving = Boolean(status?.saving && status.serving);
    for (const note of this.#left) {
      if (!isSaving) note.due = 0;
      else if (note.state === "unconfirmed" && performance.now() >= note.due) this.#send(note);
    }
  }

  #submit() {
    const { path, title, fields, typed, review, withdraw, sent } = this.#subject;
    if (review?.fields.alarms.length === 0) {
      byId("note-error").textContent = "Choose at least one alarm.";
      return;
    }
    const [operator, comment] = [byId("note-operator").value.trim(), byId("note-comment").value.trim()];
    if (callerName() === null) localStorage.setItem(OPERATOR_KEY, operator);
    const body = JSON.stringify({ ...fields, ...typed?.(), ...review?.fields, operator, comment });
    // The same words are the same action. Under the old key, new ones could be taken for a repeat and lost.
    if (sent?.body !== body) {
      const note = { path, title, body, key: newKey(), inDoubt: sent?.inDoubt, corrects: [] };
      // But a second plan would stand beside the first. Under one key, only one of them can be saved.
      const shared = withdraw && sent?.inDoubt && { key: sent.key, corrects: [...sent.corrects, sent.body] };
      this.#subject.sent = { ...note, ...shared, withdraw, operator, review };
    }
    this.#send(this.#subject.sent);
  }

  /** If a note that this one corrects was saved first, that is withdrawn. */
  async #save(note) {
    const ask = (path, post, expected) =>
      this.#stations.ask(path, post).catch((failure) => (expected(failure) ? null : Promise.reject(failure)));
    const answer = await ask(note.path, note, (failure) => note.corrects.length > 0 && keyIsTaken(failure));
    if (answer) return answer;
    for (const body of note.corrects) {
      const saved = await ask(note.path, { key: note.key, body }, isFinal);
      if (!saved) continue;
      const [path, fields] = note.withdraw(saved);
      const post = { key: newKey(), body: JSON.stringify({ ...fields, operator: note.operator }) };
      await ask(path, post, ({ status }) => status === 409);
    }
    return this.#stations.ask(note.path, Object.assign(note, { key: newKey(), corrects: [] }));
  }

  async #send(note) {
    note.state = "saving";
    this.#show();
    try {
      note.notReset = (await this.#save(note)).not_reset;
      if (note.notReset?.length) this.#left.add(note);
      note.state = "saved";
      this.saved++;
      if (this.#subject?.sent === note) byId("note-dialog").close();
    } catch (failure) {
      note.state = isFinal(failure) ? "refused" : "unconfirmed";
      note.cause = causeOf(failure, note);
      if (note.due !== undefined || failure instanceof Refusal) note.due = performance.now() + RESEND_MS;
    }
    this.#show();
    this.#changed();
  }

  #closed() {
    const { sent, opener, review } = this.#subject;
    review?.close();
    this.#subject = undefined;
    if (sent && sent.state !== "saved" && (sent.state !== "refused" || sent.inDoubt)) this.#left.add(sent);
    this.#show();
    // The list may have been built anew meanwhile, without the button that the browser would go back to.
    refocus(...opener);
  }

  #show() {
    const sent = this.#subject?.sent;
    byId("note-send").disabled = sent?.state === "saving" || !mayAct();
    byId("note-cancel").textContent = sent ? "Close" : "Cancel";
    byId("note-progress").textContent =
      sent?.state === "saving" ? "Saving. Closing this does not stop it." : "";
    byId("note-error").textContent = FAILURES[sent?.state] ? `${FAILURES[sent.state]}. ${sent.cause}` : "";
    const yours = callerName() === null ? "yours is not accepted" : "yours is a viewer’s";
    if (!mayAct()) byId("note-error").textContent = `This needs an operator’s token, and ${yours}.`;
    fill(
      byId("left-notes"),
      [...this.#left].map((note) => this.#banner(note)),
    );
  }

  #banner(note) {
    const button = (words, onclick) => [
      " ",
      h("button", { "data-key": `${words} ${note.key}`, onclick }, words),
    ];
    const dismiss = button("Dismiss", () => {
      this.#left.delete(note);
      this.#show();
    });
    if (note.state === "saving") return banner("warning", "Still saving:", `${note.title}.`);
    if (note.notReset?.length) {
      const names = note.notReset.slice(0, MOST_NAMES).map((id) => note.review.titleOf(id)).join(", ");
      const more = note.notReset.length > MOST_NAMES ? ", …" : "";
      const words = `${plural(note.notReset.length, "alarm")} could no longer be reset, and stayed active: ${names}${more}. The others have ended.`;
      return banner("warning", "Partly reset:", words, dismiss);
    }
    if (note.state === "saved")
      return banner("plain", "Saved after the dialog was closed:", `${note.title}.`, dismiss);
    const again = note.state === "unconfirmed" && button("Send again", () => this.#send(note));
    return banner("warning", `${FAILURES[note.state]}:`, `${note.title}. ${note.cause}`, again, dismiss);
  }
}
