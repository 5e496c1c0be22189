// The panel beside the map, which shows one form or list at a time.
import {isDispatcher} from "./ask.js";
import {draftOf, noOutcome, outcomeOf} from "./drafts.js";
import {find, write} from "./lists.js";
import {Stored} from "./stored.js";

/** @typedef {import("./drafts.js").Outcome} Outcome */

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
  panel.dataset.shows = id;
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

/** @param {HTMLElement} element @param {Outcome} outcome */
function showOutcome(element, {kind, words}) {
  write(element, words);
  element.classList.toggle("through", kind === "through");
}

/**
 * attempt rests a button while its work goes on, and then says beside it what went wrong.
 * @param {HTMLButtonElement} button @param {() => Promise<unknown>} work @param {(outcome: Outcome) => void} [keep]
 */
export async function attempt(button, work, keep = () => {}) {
  const beside = find("p", ".outcome", button.parentNode || document);
  button.disabled = true;
  showOutcome(beside, {kind: "", words: "Sending…"});
  const rested = bounce(), outcome = await work().then(() => noOutcome, outcomeOf);
  keep(outcome);
  showOutcome(beside, outcome);
  if (outcome.words) beside.scrollIntoView({block: "nearest"});
  await rested;
  button.disabled = false;
}

/**
 * onSubmit keeps a form's draft as it is typed, and brings it back now. It locks the form while that is sent, and then empties it.
 * A script that sets a field must fire "input" at the form, and gets "restored" there when the draft has set them.
 * It returns a function that lends the form to another draft, which starts with some fields, until the form is closed.
 * @param {string} id
 * @param {(send: (path: string, request: Record<string, unknown>, words?: string) => Promise<void>) => Promise<unknown>} work
 * @param {(fields: Record<string, string>) => boolean} [isOwn] is true of a lent draft that has been made into one of the form's own kind. That comes back before the form's own.
 */
export function onSubmit(id, work, isOwn = () => false) {
  const form = find("form", `#${id}`), button = find("button", `#send-${id}`), outcome = find("p", ".outcome", form), loan = new Stored(`form ${id}`, {lentTo: ""});
  const fields = [.../** @type {NodeListOf<HTMLInputElement>} */ (form.querySelectorAll("input:not([type=file]), select, textarea"))];
  const typed = () => Object.fromEntries(fields.map(field => [field.id, field.value]));
  /** @param {boolean} locked */
  const lock = locked => form.querySelectorAll("input, select, textarea, .locks").forEach(field => field.toggleAttribute("disabled", locked));
  let draft = draftOf(loan.value.lentTo || id), sending = Promise.resolve();

  function restore() {
    draft.onchange = restore;
    form.reset();
    for (const field of fields) if (field.id in draft.value.fields) field.value = draft.value.fields[field.id];
    showOutcome(outcome, draft.value.outcome);
    form.dispatchEvent(new Event("restored"));
  }

  /** @param {string} name is empty for the form's own draft @param {Record<string, string>} [first] */
  async function lend(name, first) {
    await sending;
    draft.save({isOpen: false});
    draft.onchange = () => {};
    const aside = draftOf(`${id} aside`);
    // One that may have been sent stays with its keys.
    if (loan.value.lentTo && isOwn(draft.value.fields) && draft.value.tries.length === 0 && !isOwn(aside.value.fields)) {
      aside.save({fields: draft.value.fields, outcome: draft.value.outcome});
      draft.save({fields: {}, outcome: noOutcome});
    }
    if (!name && isOwn(aside.value.fields)) name = `${id} aside`;
    loan.save({lentTo: name});
    draft = draftOf(name || id);
    draft.save({fields: {...draft.value.fields, ...first}, isOpen: opened === id});
    restore();
  }

  form.addEventListener("input", () => {
    draft.edit(typed());
    showOutcome(outcome, draft.value.outcome);
  });
  form.onsubmit = event => {
    event.preventDefault();
    if (button.disabled) return;
    lock(true);
    const sent = work((path, request, words) => {
      draft.save({fields: typed()});
      return draft.send(path, request, JSON.stringify(typed()), words);
    }).then(() => {
      draft.save({fields: {}, outcome: noOutcome});
      restore();
    });
    sending = new Promise(resolve => attempt(button, () => sent.finally(() => lock(false)), outcome => resolve(draft.save({outcome}))));
  };

  restore();
  const isOffered = find("button", `[data-opens=${id}]`).classList.contains(isDispatcher ? "for-dispatcher" : "for-crew");
  if (isOffered && draft.value.isOpen && (Object.keys(draft.value.fields).length > 0 || draft.value.outcome.kind)) open(id);
  else if (isOffered && loan.value.lentTo) lend("");
  onOpen(() => {
    if (isOffered && loan.value.lentTo && opened !== id) lend("");
    if (!isOffered || draft.value.isOpen === (opened === id)) return;
    const wasRead = opened !== id && draft.value.outcome.kind === "through";
    draft.save({isOpen: opened === id, outcome: wasRead ? noOutcome : draft.value.outcome});
    if (wasRead) showOutcome(outcome, noOutcome);
  });
  return lend;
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
