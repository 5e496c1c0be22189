// Finds a feature by its name or its id.
import {map} from "./chart.js";
import {goTo} from "./details.js";
import {byName, features, nameOf, titleOf} from "./features.js";
import {Choices, find} from "./lists.js";
import {plain} from "./names.js";
import {asText} from "./words.js";

const search = find("input", "#search"), found = find("div", "#found"), choices = new Choices(find("div", "#matches"), choose);

function matches() {
  const sought = plain(search.value), exact = [], others = [];
  for (const feature of sought ? features.values() : []) {
    const {id = ""} = feature.source, texts = feature.plain = feature.plain || [nameOf(feature), asText(id)].map(plain);
    if (texts.includes(sought)) exact.push(feature);
    else if (texts.some(text => text.includes(sought))) others.push(feature);
  }
  return exact.sort(byName).concat(others.sort(byName));
}

/** @param {string} key */
function choose(key) {
  found.hidden = true;
  search.blur(); // puts a touch keyboard away
  goTo(key);
}

export function refreshSearch() {
  if (found.hidden) return;
  choices.show(matches().map(feature => ({key: feature.key, title: titleOf(feature)})));
  find("span", "#nothing").hidden = choices.items.length > 0;
}

search.oninput = search.onfocus = () => {
  found.hidden = !search.value.trim();
  found.scrollTop = 0;
  choices.rewind();
  refreshSearch();
};
find("form", "#finder").onsubmit = event => {
  event.preventDefault();
  const [first] = matches();
  if (first) choose(first.key);
};
map.on("click dragstart", () => found.hidden = true);
