// Who is signed in at this tab, by the stations' word.

import { byId, fill, h } from "./dom.js";
import { forgetToken, signIn, token } from "./token.js";

let caller;

/** The name that the stations will put on an action. Without one, the operator types a name. */
export const callerName = () => caller?.name ?? null;

export const mayAct = () => caller?.role !== "viewer";

/** `known` is the stations' answer for this tab's token, if it has come. */
export function showCaller(stations, known, locked = false) {
  caller = known;
  const button = (words, onclick) => h("button", { type: "button", "data-key": "caller", onclick }, words);
  const who = known?.name && h("span", null, h("strong", null, known.name), ` ${known.role} `);
  // On its own machine a station lets anyone read, so it answers for a token that it does not know.
  const isNobody = locked || (!mayAct() && callerName() === null);
  const refused = isNobody && token() && h("strong", { class: "error" }, "Your token is not accepted. ");
  fill(byId("caller"), who, refused, isNobody ? button("Sign in", signIn) : token() && button("Sign out", () => forgetToken(stations.current.url)));
}
