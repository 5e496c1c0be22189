// The details of one feature, in a popup that follows it. Leaflet takes a string as HTML, so a payload's
// words only ever go in as an element's text.
import {asText, byName, features, map, titleOf, under} from "./features.js";
import {labelledAt} from "./labels.js";
import {Choices, write} from "./lists.js";
import {isolate} from "./names.js";

const longestText = 20_000, closeZoom = 16;
const content = L.DomUtil.create("div", "details"), about = L.DomUtil.create("div", "about", content);
const [title, lines, note] = [["h2"], ["div", "lines"], ["p"]].map(([tag, name]) => L.DomUtil.create(tag, name, about));
const count = L.DomUtil.create("p", "", content), others = new Choices(L.DomUtil.create("div", "choices", content), choose);
const popup = L.popup({maxWidth: 400, offset: [0, -2], autoPanPadding: [12, 12]}).setContent(content);
content.onclick = event => event.stopPropagation(); // or two quick taps on its buttons would zoom the map
// The spot is where the user tapped, until the chosen unit leaves it. A line's or an area's popup stays there.
let chosen = null, spot = null;

const isUnit = feature => feature?.rank === 0 && feature.layers.length === 1;

// refreshOthers lists what is at the spot now. Those that were listed keep their order, so that no button moves under a finger.
function refreshOthers(feature) {
  let here = under(map.latLngToLayerPoint(spot));
  if (isUnit(feature) && !here.includes(feature)) here = under(map.latLngToLayerPoint(spot = feature.anchor));
  const order = new Map(others.items.map(({key}, i) => [key, i])), rank = f => order.get(f.key) ?? order.size;
  here = [...new Set([...feature ? [feature] : [], ...here])].sort((a, b) => rank(a) - rank(b) || a.rank - b.rank || byName(a, b));
  const listed = here.some(f => f !== feature) ? here : [];
  write(count, listed.length === 0 ? "" : listed.length === 1 ? "1 is here:" : `${listed.length} are here:`);
  others.show(listed.map(f => ({key: f.key, title: titleOf(f)})), chosen);
}

export function refreshDetails() {
  if (chosen === null) return;
  const feature = features.get(chosen);
  refreshOthers(feature);
  if (!feature) return write(note, "This has been taken off the map.");
  const {entry} = feature, text = Object.entries(entry.feature.properties ?? {}).filter(([key]) => key !== "name" || feature.name.length > 200)
    .map(([key, value]) => `${isolate(key)}: ${isolate(asText(value))}`).join("\n");
  write(title, isolate(titleOf(feature)));
  write(lines, text.length > longestText ? `${text.slice(0, longestText)}…` : text);
  write(note, `From update ${entry.seq}.` + (entry.recovered ? " It was recovered, so it is older than its number says." : "") +
    (entry.doubt ? " This is its last known place." : feature.unsure ? " The map lacks some later updates, so it may have changed." : ""));
  popup.setLatLng(isUnit(feature) ? feature.anchor : spot);
}

function choose(key) {
  chosen = key;
  about.scrollTop = 0;
  popup.options.autoPan = true;
  refreshDetails();
  if (!popup.isOpen() && features.has(key)) popup.openOn(map);
  // The view keeps up with a unit, but nothing holds it to a road.
  popup.options.autoPan = features.get(key)?.rank === 0;
}

function showDetails(feature, at) {
  spot = at;
  others.show([]);
  others.rewind();
  choose(feature.key);
}

// goTo brings a feature into view, and opens its details.
export function goTo(key) {
  const feature = features.get(key);
  if (!feature) return;
  map.fire("steer").fitBounds(feature.bounds, {padding: [40, 40], maxZoom: Math.max(map.getZoom(), closeZoom), animate: false});
  showDetails(feature, feature.anchor);
}

export const closeDetails = () => map.closePopup();

map.on("click", ({layerPoint, latlng}) => {
  const feature = labelledAt(layerPoint) ?? under(layerPoint)[0];
  if (feature) showDetails(feature, latlng);
  else closeDetails();
});
map.on("popupclose", () => chosen = null);
map.on("dragstart", () => popup.options.autoPan = false);
map.on("zoomend", () => chosen !== null && refreshOthers(features.get(chosen)));
