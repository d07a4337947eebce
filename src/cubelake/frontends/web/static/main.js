// Signs in, keeps the listing fresh, and asks again whenever the request or its data changes.

import * as answer from "./answer.js";
import * as api from "./api.js";
import * as catalog from "./catalog.js";
import * as choices from "./choices.js";
import { $ } from "./dom.js";
import "./places.js";
import { changes } from "./state.js";

const POLL_EVERY = 2000;

let timer;
let polls = 0;

function update() {
  const { chosen, lost, silent } = catalog.current();
  const { query, problem } = choices.follow(chosen);
  if (lost || problem) answer.refuse(lost || problem, { clear: true });
  else if (query) answer.follow(query, chosen, silent);
}

function showPage(isIn) {
  $("sign-in").hidden = isIn;
  $("sign-out").hidden = document.querySelector("main").hidden = !isIn;
}

function showSignIn(message) {
  api.session.close();
  catalog.showSites([]);
  $("sign-in-error").textContent = message;
  showPage(false);
  $("token").focus();
}

async function poll() {
  const [began, own] = [performance.now(), ++polls];
  clearTimeout(timer);
  try {
    if (document.hidden && !$("sign-out").hidden) return;
    const listing = await catalog.read();
    if (own !== polls) return;
    showPage(true);
    catalog.show(listing);
    update();
  } catch (error) {
    if (error.code === "unauthorized") return showSignIn(`Not signed in: ${error.message}.`);
    catalog.showOutage(`The list cannot be read: ${error.message}. What you see may be out of date.`);
    if (!(error instanceof api.Refusal)) reportError(error);
  } finally { // A large listing is asked for less often.
    if (own === polls && api.session.token) timer = setTimeout(poll, POLL_EVERY + 2 * (performance.now() - began));
  }
}

changes.addEventListener("change", ({ detail }) => (detail.simulations ? poll() : update()));
$("filter").addEventListener("input", () => {
  clearTimeout(timer);
  timer = setTimeout(poll, 200);
});
$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  api.session.open($("token").value.trim());
  $("token").value = "";
  poll();
});
$("sign-out").addEventListener("click", () => {
  api.session.close();
  location.reload();
});

$("catalog").open = innerWidth > 860; // as in style.css
if (api.session.token) poll();
else showSignIn("");
