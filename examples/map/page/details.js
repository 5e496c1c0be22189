// The details of one feature, in a popup that follows it. Leaflet takes a string as HTML, so a payload's
// words only ever go in as an element's text.
import {asText, features, map, under} from "./features.js";
import {labelledAt} from "./labels.js";
import {isolate} from "./names.js";

const mostChoices = 50, longestText = 20_000;
const content = L.DomUtil.create("div", "details");
const [title, lines, note, others] = [["h2"], ["div", "lines"], ["p"], ["div", "choices"]].map(([tag, name]) => L.DomUtil.create(tag, name, content));
const popup = L.popup({maxWidth: 400, offset: [0, -2], autoPanPadding: [12, 12]}).setContent(content);
content.onclick = event => event.stopPropagation(); // or two quick taps on its buttons would zoom the map
// A point's popup follows it. That of a line or an area stays where it was tapped.
let chosen = null, tapped = null;

export const titleOf = ({name, entry}) => name.trim().slice(0, 200) || asText(entry.feature.id ?? `Update ${entry.seq}`);

// offer fills a list with a button for each feature.
export function offer(list, offered, choose) {
  list.replaceChildren(...offered.slice(0, mostChoices).map(feature => {
    const button = Object.assign(document.createElement("button"), {type: "button", dir: "auto", textContent: titleOf(feature)});
    button.dataset.key = feature.key;
    button.onclick = () => choose(feature.key);
    return button;
  }));
  if (offered.length > mostChoices) list.append(`and ${offered.length - mostChoices} more`);
}

function write(element, text) {
  if (element.textContent !== text) element.textContent = text; // a selection outlasts the refresh
}

export function refreshDetails() {
  if (chosen === null) return;
  const feature = features.get(chosen);
  for (const button of others.querySelectorAll("button")) button.ariaPressed = button.dataset.key === chosen;
  if (!feature) return write(note, "This has been taken off the map.");
  const {entry} = feature, text = Object.entries(entry.feature.properties ?? {}).filter(([key]) => key !== "name" || feature.name.length > 200)
    .map(([key, value]) => `${isolate(key)}: ${isolate(asText(value))}`).join("\n");
  write(title, isolate(titleOf(feature)));
  write(lines, text.length > longestText ? `${text.slice(0, longestText)}…` : text);
  write(note, `From update ${entry.seq}.` + (entry.recovered ? " It was recovered, so it is older than its number says." : ""));
  popup.setLatLng(feature.rank === 0 && feature.layers.length === 1 ? feature.anchor : tapped ?? feature.anchor);
}

function choose(key) {
  chosen = key;
  popup.options.autoPan = true;
  refreshDetails();
  if (!popup.isOpen() && features.has(key)) popup.openOn(map);
  // The view keeps up with a unit, but nothing holds it to a road.
  popup.options.autoPan = features.get(key)?.rank === 0;
}

// showDetails opens those of a feature, with buttons for the others that share its place.
export function showDetails(feature, beside = [], at = null) {
  tapped = at;
  offer(others, beside.length > 1 ? beside : [], choose);
  if (beside.length > 1) others.prepend(Object.assign(document.createElement("p"), {textContent: `${beside.length} are here:`}));
  choose(feature.key);
}

export const closeDetails = () => map.closePopup();

map.on("click", ({layerPoint, latlng}) => {
  const labelled = labelledAt(layerPoint), here = [...new Set([...labelled ? [labelled] : [], ...under(layerPoint)])];
  if (here.length > 0) showDetails(here[0], here, latlng);
  else closeDetails();
});
map.on("popupclose", () => chosen = null);
map.on("dragstart", () => popup.options.autoPan = false);
