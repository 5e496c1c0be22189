// The panel beside the map, which shows one form or list at a time.
import {reasonOf, Refusal} from "./ask.js";
import {find, write} from "./lists.js";

const panel = find("aside", "#panel"), openers = [...document.querySelectorAll("button")].filter(button => button.dataset.opens);
// A second tap within bounceMs is a slip of the finger.
const bounceMs = 700;
const bounce = () => new Promise(resolve => setTimeout(resolve, bounceMs));
/** The id of what it shows, or nothing. */
export let opened = "";

/** @param {string} id */
export function open(id) {
  opened = id;
  panel.hidden = !id;
  panel.classList.toggle("calling", id === "sos");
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

for (const button of openers) {
  let justOpened = false;
  button.onclick = () => {
    if (opened !== button.dataset.opens) {
      open(button.dataset.opens || "");
      justOpened = true;
      bounce().then(() => justOpened = false);
    } else if (!justOpened) open("");
  };
}
find("button", "#close").onclick = () => open("");

/**
 * attempt rests a button while its work goes on, and then says beside it what went wrong.
 * @param {HTMLButtonElement} button @param {() => Promise<unknown>} work
 */
export async function attempt(button, work) {
  const outcome = find("p", ".outcome", button.parentNode || document);
  button.disabled = true;
  write(outcome, "Sending…");
  const rested = bounce();
  try {
    await work();
    write(outcome, "");
  } catch (error) {
    const isUnknown = error instanceof TypeError || error instanceof Refusal && error.status === 504;
    write(outcome, `${isUnknown ? "Try again" : "NOT SENT"}: ${reasonOf(error)}.`);
  }
  await rested;
  button.disabled = false;
}

/** onSubmit locks a form while its work goes on, and empties it once that is done. @param {string} id @param {() => Promise<unknown>} work */
export function onSubmit(id, work) {
  const form = find("form", `#${id}`);
  form.onsubmit = event => {
    event.preventDefault();
    const button = find("button", `#send-${id}`), fields = /** @type {NodeListOf<HTMLInputElement>} */ (form.querySelectorAll("input, select, textarea"));
    /** @param {boolean} locked */
    const lock = locked => fields.forEach(field => field.disabled = locked);
    if (button.disabled) return;
    lock(true);
    attempt(button, () => work().then(() => form.reset()).finally(() => lock(false)));
  };
}

/**
 * onSecondTap is for what cannot be undone. Leaving the button forgets the first tap.
 * @param {HTMLButtonElement} button @param {string} question @param {() => Promise<unknown>} work
 */
export function onSecondTap(button, question, work) {
  const words = button.textContent || "", forget = () => write(button, words);
  button.onblur = () => button.disabled || forget();
  button.onclick = async () => {
    if (button.textContent === question) return attempt(button, work).then(forget);
    write(button, question);
    button.disabled = true;
    await bounce();
    button.disabled = false;
    button.focus({preventScroll: true});
    if (document.activeElement !== button) forget();
  };
  return button;
}
