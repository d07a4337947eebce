// What the user has chosen. It lives in the address, so a reload keeps it and a link shares it.

const LONGEST_PLACE = 8000; // characters in a link. Only this tab remembers a larger one.
const DEFAULTS = { simulations: [], param: "", keys: {}, from: "", to: "", show: "", partial: false, join: false, place: null };
const VISIT = "cubelake-visit";

// Each entry of the tab's history is marked with its user's visit, so that Back shows none of an earlier user's.
if (history.state?.visit && history.state.visit !== sessionStorage.getItem(VISIT)) history.replaceState(null, "", location.pathname);

export function markVisit() {
  const visit = sessionStorage.getItem(VISIT) ?? String(performance.timeOrigin);
  sessionStorage.setItem(VISIT, visit);
  if (history.state?.visit !== visit) history.replaceState({ ...history.state, visit }, "");
}

export function forgetChoices() {
  sessionStorage.removeItem(VISIT);
  history.replaceState(null, "", location.pathname);
}

function fromAddress() {
  const read = {};
  for (const [name, text] of new URLSearchParams(location.hash.slice(1))) {
    try {
      const value = typeof DEFAULTS[name] === "string" ? text : JSON.parse(text);
      if (value.constructor === (DEFAULTS[name] ?? {}).constructor) read[name] = value;
    } catch { // A link that was cut short keeps what can still be read.
    }
  }
  return read;
}

export const state = { ...DEFAULTS, place: history.state?.place ?? null, ...fromAddress() };

export const changes = new EventTarget();

export const isLinkable = (place) => JSON.stringify(place).length <= LONGEST_PLACE;

export function choose(chosen) {
  Object.assign(state, chosen);
  const spell = (value) => (typeof value === "string" ? value : JSON.stringify(value));
  const pairs = Object.keys(DEFAULTS)
    .filter((name) => spell(state[name]) !== spell(DEFAULTS[name]) && isLinkable(state[name]))
    .map((name) => [name, spell(state[name])]);
  history.replaceState({ visit: history.state?.visit, ...(!isLinkable(state.place) && { place: state.place }) }, "", `#${new URLSearchParams(pairs)}`);
  changes.dispatchEvent(new CustomEvent("change", { detail: chosen }));
}

addEventListener("hashchange", () => location.reload());
