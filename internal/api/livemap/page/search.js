// Finds a feature by its name or its id.
import {goTo} from "./details.js";
import {asText, byName, features, map, nameOf, titleOf} from "./features.js";
import {Choices} from "./lists.js";
import {plain} from "./names.js";

const [finder, search, found, nothing] = ["finder", "search", "found", "nothing"].map(id => document.getElementById(id));
const choices = new Choices(found.firstElementChild, choose);

function matches() {
  const sought = plain(search.value), matching = [];
  for (const feature of sought ? features.values() : []) {
    feature.plain ??= [nameOf(feature), asText(feature.entry.feature.id ?? "")].map(plain);
    if (feature.plain.some(text => text.includes(sought))) matching.push(feature);
  }
  const exact = feature => feature.plain.includes(sought);
  return matching.sort((a, b) => exact(b) - exact(a) || byName(a, b));
}

function choose(key) {
  found.hidden = true;
  search.blur(); // puts a touch keyboard away
  goTo(key);
}

export function refreshSearch() {
  if (found.hidden) return;
  choices.show(matches().map(feature => ({key: feature.key, title: titleOf(feature)})));
  nothing.hidden = choices.items.length > 0;
}

search.oninput = search.onfocus = () => {
  found.hidden = !search.value.trim();
  found.scrollTop = 0;
  choices.rewind();
  refreshSearch();
};
finder.onsubmit = event => {
  event.preventDefault();
  const [first] = matches();
  if (first) choose(first.key);
};
map.on("click dragstart", () => found.hidden = true);
