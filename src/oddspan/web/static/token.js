// The token: taken from the address (#token=…) or asked for, and kept for this tab only.

import { link, parameters } from "./address.js";
import { byId } from "./dom.js";

const KEY = "oddspan token";
const dialog = byId("token-dialog");
/** The token, or null, with which the operator has chosen not to be asked again. */
let declined;

export const token = () => sessionStorage.getItem(KEY);

/** An empty one signs out. Also wipes it from the address, so that a link copied from there does not give it away. */
function takeFromAddress() {
  const given = parameters().get("token");
  if (given === null) return;
  // A token may hold "+", which an address reads as a space.
  if (given) sessionStorage.setItem(KEY, given.replaceAll(" ", "+"));
  else sessionStorage.removeItem(KEY);
  history.replaceState(null, "", link({}));
}

/** Ask for a token, because the stations turned down `tried`. */
export function askForToken(tried) {
  if (dialog.open || tried !== token() || tried === declined) return;
  byId("token-error").textContent = tried === null ? "" : "That token was not accepted.";
  dialog.showModal();
}

export function signIn() {
  byId("token-error").textContent = "";
  dialog.showModal();
}

/** Loading the page again leaves nothing on it that the token had fetched. `url` is that of a station that answers. */
export function forgetToken(url) {
  sessionStorage.removeItem(KEY);
  if (location.href.startsWith(`${url}/`)) location.reload();
  else location.replace(`${url}/${link({ token: "" })}`); // The tab keeps a token for each station.
}

/** Encoding changes no real token, and turns a mistyped one into a header that can be sent and refused. */
export const authorization = () => (token() ? { Authorization: `Bearer ${encodeURI(token())}` } : {});

byId("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(KEY, byId("token").value.trim());
  event.target.reset();
  dialog.close();
});
byId("token-cancel").addEventListener("click", () => {
  declined = token();
  dialog.close();
});
addEventListener("hashchange", () => {
  takeFromAddress();
  if (token() !== null) dialog.close();
});
takeFromAddress();
