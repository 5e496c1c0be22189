// Elements, and lists that are refreshed in place, so that a tap, a selection or the scroll outlasts the refresh.
// Users' words only ever go in as an element's text.

/** @param {Node} element @param {string} text */
export function write(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** tell shows an element only while it has something to say. @param {HTMLElement} element @param {string} text */
export function tell(element, text) {
  write(element, text);
  element.hidden = !text;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Partial<HTMLElementTagNameMap[Tag]>} [properties] @param {Node[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function make(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * find is for an element that is sure to be there.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string} selector @param {ParentNode} [within]
 */
export const find = (tag, selector, within = document) => /** @type {HTMLElementTagNameMap[Tag]} */ (within.querySelector(tag + selector));

/**
 * fill gives a list one element for each item, which keeps it for as long as its key is listed.
 * @template {{key: string}} Item
 * @param {HTMLElement} list @param {Item[]} items @param {(item: Item) => HTMLElement} create @param {(element: HTMLElement, item: Item) => void} update
 */
export function fill(list, items, create, update) {
  const old = new Map(/** @type {HTMLElement[]} */ ([...list.children]).map(element => [element.dataset.key || "", element]));
  const keys = new Set(items.map(item => item.key));
  for (const [key, element] of old) if (!keys.has(key)) element.remove();
  let next = list.firstElementChild;
  for (const item of items) {
    const element = old.get(item.key) || create(item);
    element.dataset.key = item.key;
    update(element, item);
    if (element === next) next = element.nextElementSibling;
    else list.insertBefore(element, next);
  }
}

/** A Fate is how far something has got: its class, and its words. @typedef {["" | "through" | "waiting" | "failed", string]} Fate */

/** @param {HTMLElement} element @param {Fate} fate */
export function showFate(element, [kind, words]) {
  write(element, words);
  element.className = `fate ${kind}`;
}

/** @param {Node[]} more */
export const newCard = (...more) => make("li", {}, make("strong", {dir: "auto"}), make("p", {className: "words", dir: "auto"}), make("small"), make("p", {className: "fate"}), ...more);

/** @param {HTMLElement} card @param {{title: string, words: string, small: string, fate?: Fate}} content */
export function drawCard(card, {title, words, small, fate = ["", ""]}) {
  [title, words, small].forEach((text, i) => write(card.children[i], text));
  showFate(find("p", ".fate", card), fate);
}

const pageChoices = 100;

/** Choices is a button for each of some things, a page of them at a time. */
export class Choices {
  /** @param {HTMLElement} list @param {(key: string) => void} choose */
  constructor(list, choose) {
    this.list = list;
    this.choose = choose;
    this.most = pageChoices;
    /** @type {{key: string, title: string}[]} */
    this.items = [];
  }

  rewind() {
    this.most = pageChoices;
    this.list.scrollTop = 0;
  }

  /** @param {{key: string, title: string}[]} items @param {string | null} [chosen] */
  show(items, chosen) {
    const more = items.length - this.most;
    this.items = items;
    fill(this.list, more > 0 ? [...items.slice(0, this.most), {key: "more", title: `Show more: ${more} are left`}] : items,
      ({key}) => make("button", {type: "button", dir: "auto", onclick: () => key === "more" ? this.showMore() : this.choose(key)}),
      (button, {key, title}) => {
        write(button, title);
        button.setAttribute("aria-pressed", String(key === chosen));
      });
  }

  showMore() {
    this.most *= 2;
    this.show(this.items);
  }
}
