// What is plotted, as a download or as text to copy.

import * as api from "./api.js";
import { $, element } from "./dom.js";
import { aboutAction, missingLines } from "./notice.js";
import { shown } from "./plot.js";
import { snippet } from "./snippets.js";
import { isLinkable, state } from "./state.js";

/** The button is marked and not disabled, which would take the keyboard's focus from it. */
async function download(button) {
  if (!shown || button.ariaBusy === "true") return;
  const { query, fields, snapshot, name, lacking } = shown;
  button.ariaBusy = true;
  try {
    const request = snapshot ? { ...query.request, as_of: snapshot } : query.request;
    const response = await api.extract({ ...query, request }, button.dataset.format, { lacking });
    if (Number(response.headers.get("X-Fields")) !== fields) throw new Error("the data changed after it was plotted");
    const [, ending] = response.headers.get("Content-Disposition").match(/filename="cubelake(.*)"/);
    const href = URL.createObjectURL(await response.blob());
    element("a", { href, download: name + ending }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
    aboutAction(null);
  } catch (error) {
    const Retry = () => {
      button.focus();
      download(button);
    };
    aboutAction({ lead: `The download failed: ${error.message}`, lines: missingLines(error.missing, query), buttons: { Retry } });
  }
  button.ariaBusy = false;
}

async function copy(button) {
  const text = snippet(button.dataset.kind, shown);
  const copied = await navigator.clipboard?.writeText(text).then(() => true, () => false);
  const lack = button.dataset.kind === "link" && !isLinkable(state.place) ? ". It lacks the place, which is too large for a link" : "";
  $("code-title").textContent = `${button.textContent}${copied ? ", copied to the clipboard" : ""}${lack}`;
  $("code-text").textContent = text;
  $("code").showModal();
}

$("downloads").addEventListener("click", ({ target }) => target.dataset.format && download(target));
$("snippets").addEventListener("click", ({ target }) => target.dataset.kind && copy(target));
