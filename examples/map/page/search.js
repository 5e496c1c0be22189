// Finds a feature by its name or its id.
import {offer, showDetails, titleOf} from "./details.js";
import {asText, features, map} from "./features.js";
import {plain} from "./names.js";

const closeZoom = 16;
const [finder, search, found] = ["finder", "search", "found"].map(id => document.getElementById(id));
const collator = new Intl.Collator(undefined, {numeric: true});

function matches() {
  const sought = plain(search.value), matching = [];
  for (const feature of sought ? features.values() : []) {
    feature.plain ??= [titleOf(feature), asText(feature.entry.feature.id ?? "")].map(plain);
    if (feature.plain.some(text => text.includes(sought))) matching.push(feature);
  }
  const exact = feature => feature.plain.includes(sought);
  return matching.sort((a, b) => exact(b) - exact(a) || collator.compare(titleOf(a), titleOf(b)));
}

function goTo(key) {
  const feature = features.get(key);
  found.hidden = true;
  search.blur(); // puts a touch keyboard away
  if (!feature) return;
  map.fire("steer").fitBounds(feature.bounds, {padding: [40, 40], maxZoom: Math.max(map.getZoom(), closeZoom), animate: false});
  showDetails(feature);
}

search.oninput = search.onfocus = () => {
  const matching = matches();
  offer(found, matching, goTo);
  if (matching.length === 0) found.textContent = "Nothing on the map has that name.";
  found.hidden = !search.value.trim();
};
finder.onsubmit = event => {
  event.preventDefault();
  const [first] = matches();
  if (first) goTo(first.key);
};
map.on("click dragstart", () => found.hidden = true);
