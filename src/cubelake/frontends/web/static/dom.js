// Elements are built from nodes and never from markup, so text from the lake stays text.

export const $ = (id) => document.getElementById(id);

export function element(tag, { style, ...properties } = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  Object.assign(made.style, style);
  made.append(...children.filter(Boolean));
  return made;
}

export const swatch = (background) => element("span", { className: "swatch", style: { background } });

export const themed = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

export const onTheme = (redraw) => matchMedia("(prefers-color-scheme: dark)").addEventListener("change", redraw);

const drawn = new WeakMap();

/** Builds a part again only when its facts change, and gives the keyboard's focus back. */
export function render(part, facts, build) {
  if (drawn.get(part) === JSON.stringify(facts)) return;
  drawn.set(part, JSON.stringify(facts));
  const focused = part.contains(document.activeElement) && document.activeElement.name;
  part.replaceChildren(...build().filter(Boolean));
  if (focused) [...part.querySelectorAll("[name]")].find(({ name }) => name === focused)?.focus({ preventScroll: true });
}
