// Lists that are refreshed in place, so that a tap, a selection or the scroll outlasts the refresh.

export function write(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

export const make = (tag, properties = {}) => Object.assign(document.createElement(tag), properties);

// fill gives a list one element for each item, which keeps it for as long as its key is listed.
export function fill(list, items, create, update) {
  const old = new Map([...list.children].map(element => [element.dataset.key, element])), keys = new Set(items.map(item => item.key));
  for (const [key, element] of old) if (!keys.has(key)) element.remove();
  let next = list.firstElementChild;
  for (const item of items) {
    const element = old.get(item.key) ?? create(item);
    element.dataset.key = item.key;
    update(element, item);
    if (element === next) next = next.nextElementSibling;
    else list.insertBefore(element, next);
  }
}

const pageChoices = 100;

// Choices is a button for each of some features, a page of them at a time.
export class Choices {
  most = pageChoices;
  items = [];

  constructor(list, choose) {
    Object.assign(this, {list, choose});
  }

  rewind() {
    this.most = pageChoices;
    this.list.scrollTop = 0;
  }

  // show takes items of {key, title}.
  show(items, chosen) {
    const more = items.length - this.most;
    this.items = items;
    fill(this.list, more > 0 ? [...items.slice(0, this.most), {key: "more", title: `Show more: ${more} are left`}] : items,
      ({key}) => make("button", {type: "button", dir: "auto", onclick: () => key === "more" ? this.showMore() : this.choose(key)}),
      (button, {key, title}) => {
        write(button, title);
        button.ariaPressed = key === chosen;
      });
  }

  showMore() {
    this.most *= 2;
    this.show(this.items);
  }
}
