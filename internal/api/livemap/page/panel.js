// The panel beside the map, which shows one form or list at a time.
import {reasonOf, Refusal} from "./ask.js";
import {find, write} from "./lists.js";

const panel = find("aside", "#panel"), openers = [...document.querySelectorAll("button")].filter(button => button.dataset.opens);
/** The id of what it shows, or nothing. */
export let opened = "";

/** @param {string} id */
export function open(id) {
  opened = id;
  panel.hidden = !id;
  for (const button of openers) {
    const isShown = button.dataset.opens === id;
    button.setAttribute("aria-pressed", String(isShown));
    /** @type {HTMLElement} */ (panel.querySelector(`#${button.dataset.opens}`)).hidden = !isShown;
  }
  panel.scrollTop = 0;
  panel.dispatchEvent(new Event("opened"));
}

/** @param {() => void} listener is also called when the panel closes. */
export const onOpen = listener => panel.addEventListener("opened", listener);

for (const button of openers) button.onclick = () => open(opened === button.dataset.opens ? "" : button.dataset.opens || "");
find("button", "#close").onclick = () => open("");

/**
 * attempt rests a button while its work goes on, and then says beside it what went wrong.
 * @param {HTMLButtonElement} button @param {() => Promise<unknown>} work
 */
export async function attempt(button, work) {
  const outcome = find("p", ".outcome", button.parentNode || document);
  button.disabled = true;
  write(outcome, "");
  try {
    await work();
  } catch (error) {
    const isUnknown = error instanceof TypeError || error instanceof Refusal && error.status === 504;
    write(outcome, `${isUnknown ? "Try again" : "NOT SENT"}: ${reasonOf(error)}.`);
  }
  button.disabled = false;
}

/** onSubmit empties a form once its work is done. @param {string} id @param {() => Promise<unknown>} work */
export function onSubmit(id, work) {
  const form = find("form", `#${id}`);
  form.onsubmit = event => {
    event.preventDefault();
    attempt(find("button", `#send-${id}`), () => work().then(() => form.reset()));
  };
}

/**
 * onSecondTap is for what cannot be undone. Leaving the button forgets the first tap.
 * @param {HTMLButtonElement} button @param {string} question @param {() => Promise<unknown>} work
 */
export function onSecondTap(button, question, work) {
  const words = button.textContent || "", forget = () => write(button, words);
  button.onblur = forget;
  button.onclick = () => {
    if (button.textContent === question) return attempt(button, work).then(forget);
    button.focus();
    write(button, question);
  };
  return button;
}
