// Signs in, keeps the listing fresh, and asks again whenever the request or its data changes.

import * as session from "./session.js"; // first, since it puts back the address that state.js reads
import * as answer from "./answer.js";
import * as api from "./api.js";
import * as catalog from "./catalog.js";
import * as choices from "./choices.js";
import { $ } from "./dom.js";
import "./exports.js";
import * as outline from "./outline.js";
import "./places.js";
import * as sites from "./sites.js";
import { changes, forgetChoices, markVisit, state } from "./state.js";

const POLL_EVERY = 2000;
const FAREWELL = "cubelake-farewell";

let timer;
let polls = 0;
let isTokenNew = false; // It was just typed or fetched, and nothing has been seen with it.

const isShown = () => !document.querySelector("main").hidden;
const isClosed = ({ message }) => message.includes("maintenance");

function update() {
  const { chosen, lost } = catalog.current();
  if (lost || chosen.length) $("choices").hidden = Boolean(lost);
  const place = state.place ? outline.current() : {};
  const { job, problem = lost ?? place.problem } = choices.follow(chosen, place.outline);
  if (job) answer.follow(job, sites.silent());
  else if (problem || !state.place || !state.simulations.length) answer.giveUp(problem);
  else answer.wait();
}

function showPage(isIn) {
  $("sign-in").hidden = isIn;
  $("sign-out").hidden = document.querySelector("main").hidden = !isIn;
}

function showSignIn(message) {
  session.close();
  $("sign-in-error").textContent = message;
  showPage(false);
  $("token").focus();
  offerProvider().catch(showTrouble);
}

async function offerProvider() {
  const provider = await session.provider();
  $("use-provider").hidden = !provider;
  if (!provider) return;
  $("use-provider").textContent = `Continue with ${new URL(provider.issuer).hostname}`;
  $("use-provider").onclick = () => session.leaveToSignIn(provider).catch(showTrouble);
  $("sign-in").querySelector("button[type=submit]").classList.remove("primary");
  $("use-provider").focus();
}

function showTrouble({ message }) {
  $("sign-in-error").textContent ||= `Cannot sign in: ${message}.`;
}

/** Loads the page afresh at its bare address, so that the next user finds nothing of this one's. */
function signOut(message) {
  session.close();
  sessionStorage.setItem(FAREWELL, message);
  document.querySelector("main").hidden = true;
  forgetChoices();
  location.reload();
}

async function poll() {
  const [began, own] = [performance.now(), ++polls];
  clearTimeout(timer);
  try {
    if (document.hidden && isShown()) return;
    const listing = await catalog.read();
    if (own !== polls || !session.token()) return;
    isTokenNew = false;
    markVisit();
    showPage(true);
    sites.show(listing.sites);
    catalog.show(listing);
    update();
  } catch (error) {
    if (own !== polls) return;
    if (["unauthorized", "forbidden"].includes(error.code)) return (isTokenNew ? showSignIn : signOut)(`Not signed in: ${error.message}.`);
    $("sign-out").hidden = false; // The token stays in the tab, though nothing can be shown with it.
    sites.showUnknown(error.message, isClosed(error) ? await api.sites().catch(() => ({})) : {});
    if (!(error instanceof api.Refusal)) reportError(error);
  } finally { // A large listing is asked for less often.
    if (own === polls && session.token()) timer = setTimeout(poll, POLL_EVERY + 2 * (performance.now() - began));
  }
}

changes.addEventListener("outline", update);
changes.addEventListener("change", ({ detail }) => {
  if (detail.simulations) poll();
  if (isShown()) update();
});
$("filter").addEventListener("input", () => {
  clearTimeout(timer);
  timer = setTimeout(poll, 200);
});
$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  session.open($("token").value.trim());
  $("token").value = $("sign-in-error").textContent = "";
  isTokenNew = true;
  poll();
});
$("sign-out").addEventListener("click", () => signOut(""));
// The browser's Back button may bring back a page as it was before its user signed out.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

$("catalog").open = innerWidth > 860; // as in style.css
let farewell = sessionStorage.getItem(FAREWELL) ?? "";
sessionStorage.removeItem(FAREWELL);
try {
  isTokenNew = await session.finishSignIn();
} catch (error) {
  farewell = `Not signed in: ${error.error_description ?? error.error ?? error.message}.`;
}
if (session.token()) poll();
else showSignIn(farewell);
