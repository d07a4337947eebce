// Signs in, keeps the listing fresh, and asks again whenever the request changes.

import { Answer } from "./answer.js";
import * as api from "./api.js";
import { Catalog } from "./catalog.js";
import { Choices } from "./choices.js";
import { $ } from "./dom.js";
import { Places } from "./places.js";

const POLL_EVERY = 2000;

const answer = new Answer();
const choices = new Choices(ask);
const catalog = new Catalog(ask);
const places = new Places(ask, (message) => answer.refuse(message));
let asked = "";
let timer;

/** All that an answer depends on: the request, and what the sites can deliver of it. */
function situation(query) {
  const { feature, ...keys } = query.request;
  const held = catalog.chosen.map(({ parts }) => parts.map(({ reachable, last }) => [reachable, last]));
  return JSON.stringify([keys, held, $("outage").hidden]);
}

function ask({ onlyIfChanged = false } = {}) {
  choices.follow(catalog.chosen);
  const query = choices.query(places.current);
  if (!query || (onlyIfChanged && (answer.isBusy || situation(query) === asked))) return;
  asked = situation(query);
  answer.ask(query, places.current);
}

function showSignIn(message) {
  api.session.close();
  catalog.showOutage("");
  $("sites").replaceChildren();
  $("sign-in-error").textContent = message;
  showPage(false);
  $("token").focus();
}

function showPage(isIn) {
  $("sign-in").hidden = isIn;
  $("sign-out").hidden = document.querySelector("main").hidden = !isIn;
}

async function poll() {
  const began = performance.now();
  try {
    if (!document.hidden || $("sign-out").hidden) {
      catalog.update(await api.listing());
      showPage(true);
      ask({ onlyIfChanged: true });
    }
  } catch (error) {
    if (error.code === "unauthorized") return showSignIn(`Not signed in: ${error.message}.`);
    catalog.showOutage(`This gateway is not answering (${error.message}). What you see may be out of date.`);
  }
  clearTimeout(timer);
  timer = setTimeout(poll, POLL_EVERY + 2 * (performance.now() - began)); // a large listing, less often
}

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

if (api.session.token) poll();
else showSignIn("");
