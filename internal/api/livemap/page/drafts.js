// A draft is what a form holds, with the keys under which it may have gone out. See journal/drafts.md.
import {ask, reasonOf, Refusal} from "./ask.js";
import {Stored} from "./stored.js";

/**
 * @typedef {{kind: "" | "unsettled" | "failed" | "blocked" | "through", words: string, waitsFor?: string}} Outcome
 * One that is blocked was refused by a node that accepted nothing. waitsFor is the key of a message that has yet to leave the tablet.
 * @typedef {{fields: Record<string, string>, isOpen: boolean, outcome: Outcome, tries: {content: string, key: string}[]}} Saved
 */

const mostTries = 5;
/** @type {Outcome} */
export const noOutcome = {kind: "", words: ""};
/** @type {Outcome} */
const goneOut = {kind: "through", words: "It has gone out after all. Do not send it again."};
/** @type {Map<string, Draft>} */
const drafts = new Map();
let isAccepting = true;

/** An Unsettled request may have been carried out. */
export class Unsettled extends Error {}

/** @param {unknown} error @returns {Outcome} */
export const outcomeOf = error => error instanceof Unsettled ? {kind: "unsettled", words: `Try again: ${error.message}.`}
  : {kind: error instanceof Refusal && !isAccepting ? "blocked" : "failed", words: `NOT SENT: ${reasonOf(error)}.`};

/** @param {string} reason */
const unsettled = reason => new Unsettled(`it may have been sent, and trying again will not send it twice: ${reason}`);

/** drawKey is the page's only source of keys. @param {string} order the words of an order or a marker, or nothing @returns {Promise<string>} */
const drawKey = order => ask("keys", {method: "POST", body: new URLSearchParams({order})}).then(answer => answer.json());

/** @extends {Stored<Saved>} */
class Draft extends Stored {
  /** @param {string} name */
  constructor(name) {
    super(`draft ${name}`, {fields: {}, isOpen: false, outcome: noOutcome, tries: []});
    this.isSending = false;
    /** It is called when the draft has changed by itself. */
    this.onchange = () => {};
    drafts.set(name, this);
  }

  /** @param {Record<string, string>} fields */
  edit(fields) {
    const words = this.hasTried(fields) ? "This may have been sent. Trying again will not send it twice." : "What you tried before may have been sent. This would go out as well.";
    this.save({fields, outcome: this.hasTried(fields) || this.value.outcome.kind === "unsettled" ? {kind: "unsettled", words} : noOutcome});
  }

  /** @param {Record<string, string>} fields */
  hasTried(fields) {
    return this.value.tries.some(one => one.content === JSON.stringify(fields));
  }

  /** @param {string} key */
  spend(key) {
    this.save({tries: this.value.tries.filter(one => one.key !== key)});
  }

  /**
   * send is safe to call again after an error. Other content is another message, and gets another key.
   * @param {string} path @param {Record<string, unknown>} request @param {string} content @param {string} [order]
   * @returns {Promise<void>}
   */
  async send(path, request, content, order = "") {
    const earlier = this.value.tries.find(one => one.content === content), isFirst = !earlier;
    let key = earlier ? earlier.key : await drawKey(order);
    // The same words with another expiry draw the same key. Every screen goes on from it to the same next one.
    while (isFirst && this.value.tries.some(one => one.key === key)) key = await drawKey(key);
    // It is saved first, since the page may be gone before the answer comes.
    this.save({tries: earlier ? this.value.tries : [...this.value.tries, {content, key}].slice(-mostTries), outcome: outcomeOf(unsettled("the page was closed before the answer came"))});
    this.isSending = true;
    const error = await ask(path, {method: "POST", body: JSON.stringify({...request, key, first: isFirst})}).then(() => undefined, error => error);
    this.isSending = false;
    if (error instanceof Refusal && error.status === 504) throw new Unsettled(error.message);
    if (error && !(error instanceof Refusal && isFirst)) throw unsettled(reasonOf(error));
    this.spend(key);
    if (error && error.status === 409 && order) return this.send(path, request, content);
    if (error) throw error;
  }

  /** @param {string[]} spent @param {Message[]} sent */
  hear(spent, sent) {
    /** @param {string} key @param {string[]} statuses */
    const hasPart = (key, ...statuses) => sent.some(one => one.key === key && one.parts.some(({status}) => statuses.includes(status)));
    /** @param {string} key */
    const waits = key => hasPart(key, "unsent", "queued");
    const {tries, fields, outcome} = this.value, gone = tries.filter(one => spent.includes(one.key));
    if (outcome.waitsFor && !waits(outcome.waitsFor)) {
      this.save({outcome: hasPart(outcome.waitsFor, "accepted") ? goneOut : noOutcome});
      this.onchange();
    }
    if (this.isSending || gone.length === 0 && !(outcome.kind === "blocked" && isAccepting)) return;
    const wasTried = this.hasTried(fields);
    gone.forEach(one => this.spend(one.key));
    const waitsFor = gone.map(one => one.key).find(waits);
    if (wasTried && !this.hasTried(fields)) this.save({fields: {}, outcome: waitsFor ? {kind: "through", words: "Saved, and waiting to leave this tablet. Do not send it again.", waitsFor} : goneOut});
    else if (gone.length === 0) this.save({outcome: {kind: "failed", words: "Not sent yet. This node can send it now."}});
    else if (!wasTried) this.save({outcome: {kind: "through", words: `What you tried before this ${waitsFor ? "was saved, and will go out" : "has gone out after all"}.`}});
    this.onchange();
  }
}

/** @param {string} name */
export const draftOf = name => drafts.get(name) || new Draft(name);

// Tabs share each draft, or what one has sent would stay in the other's form, to be sent again.
addEventListener("storage", ({key}) => drafts.forEach(draft => {
  if (key !== draft.name || draft.isSending) return;
  draft.load();
  draft.onchange();
}));

/**
 * sendOnce is for a button, whose request is all of its draft. Its tries end with the page, since the same request may later mean something new.
 * @param {string} path @param {Record<string, unknown>} request
 */
export function sendOnce(path, request) {
  if (!drafts.has(path)) draftOf(path).save({tries: []});
  return draftOf(path).send(path, request, JSON.stringify(request));
}

/** triedKeys asks the program which of them are spent. */
export const triedKeys = () => [...drafts.values()].map(({value}) => value.tries.map(one => `&tried=${one.key}`).join("")).join("");

/** @param {Changes} changes */
export function refreshDrafts({spent = [], sent = [], accepting = false}) {
  isAccepting = accepting;
  drafts.forEach(draft => draft.hear(spent, sent));
}
