// The dialog in which an operator acknowledges or shelves alarms. It closes only once the note is saved.

import { alarmTitle } from "./alarms.js";
import { byId } from "./dom.js";
import { plural, sentence } from "./format.js";
import { Refusal } from "./stations.js";

const OPERATOR_KEY = "oddspan operator";
const VERBS = {
  acknowledge: {
    word: "Acknowledge",
    effect: "An acknowledged alarm stands until its cause clears. Everyone sees your name and comment.",
    path: "/api/alarms/acknowledge",
  },
  shelve: {
    word: "Shelve",
    effect: "A shelved alarm is set aside for everyone, and comes back by itself when the time is up.",
    path: "/api/alarms/shelve",
    seconds: () => Number(byId("note-seconds").value),
  },
  unshelve: {
    word: "Unshelve",
    effect: "The alarm comes back now.",
    path: "/api/alarms/shelve",
    seconds: () => 0,
  },
};

/** A function that opens the dialog for a verb and some alarms. `saved` is called after each success. */
export function noteDialog(stations, saved) {
  const [dialog, send, error] = [byId("note-dialog"), byId("note-send"), byId("note-error")];
  let subject;

  byId("note-cancel").addEventListener("click", () => dialog.close());
  byId("note-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const sent = subject;
    const [operator, comment] = [byId("note-operator").value.trim(), byId("note-comment").value.trim()];
    localStorage.setItem(OPERATOR_KEY, operator);
    send.disabled = true;
    error.textContent = "";
    try {
      await stations.ask(sent.path, { alarms: sent.ids, operator, comment, seconds: sent.seconds?.() });
      if (subject === sent) dialog.close();
      saved();
    } catch (failure) {
      const cause = failure instanceof Refusal ? failure.message : "no station answers";
      if (subject === sent) error.textContent = `Not confirmed as saved. ${sentence(cause)}`;
    }
    if (subject === sent) send.disabled = false;
  });

  return (verb, alarms) => {
    subject = { ...VERBS[verb], ids: alarms.map(({ id }) => id) };
    const what = alarms.length === 1 ? alarmTitle(alarms[0]) : plural(alarms.length, "alarm");
    byId("note-title").textContent = `${subject.word} ${what}`;
    byId("note-effect").textContent = subject.effect;
    byId("note-period").hidden = verb !== "shelve";
    byId("note-operator").value = localStorage.getItem(OPERATOR_KEY) ?? "";
    byId("note-comment").value = error.textContent = "";
    send.textContent = subject.word;
    send.disabled = false;
    dialog.showModal();
    byId(byId("note-operator").value ? "note-comment" : "note-operator").focus();
  };
}
