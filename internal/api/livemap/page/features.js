// The map, and the features that are drawn on it.

// touchReach is how many pixels from a feature a tap still means it.
export const touchReach = 14, dotRadius = 7;
export const map = L.map("map", {
  renderer: L.canvas({tolerance: touchReach}), attributionControl: false, zoomControl: false, maxZoom: 20, zoomSnap: 0.25, closePopupOnClick: false,
}).setView([0, 0], 2);
L.control.zoom({position: "bottomright"}).addTo(map); // at the top it would cover a popup's title
L.control.scale({imperial: false}).addTo(map);

// By key: {key, entry, name, layers, bounds, anchor, rank}. Points have rank 0, lines 1 and areas 2.
export const features = new Map();

export const asText = value => typeof value === "string" ? value : JSON.stringify(value);

export const nameOf = ({name, entry}) => name.trim().slice(0, 200) || asText(entry.feature.id ?? `Update ${entry.seq}`);
export const doubtOf = ({entry}) => entry.doubt ? ` (${entry.doubt.why})` : "";
export const titleOf = feature => nameOf(feature) + doubtOf(feature);

const collator = new Intl.Collator(undefined, {numeric: true});
export const byName = (a, b) => collator.compare(nameOf(a), nameOf(b));

// A canvas ignores a colour that it cannot read, and would go on with that of another feature.
const probe = document.createElement("canvas").getContext("2d");
function colourOf(wanted) {
  probe.fillStyle = "#1f6fd0";
  if (typeof wanted === "string") probe.fillStyle = wanted.trim().replace(/^(?=[0-9a-f]+$)/i, "#");
  return probe.fillStyle;
}

const parts = geometry => geometry.type === "GeometryCollection" ? geometry.geometries.flatMap(parts)
  : geometry.type === "MultiPoint" ? geometry.coordinates.map(coordinates => ({type: "Point", coordinates})) : [geometry];
const rankOf = layer => layer instanceof L.Polygon ? 2 : layer instanceof L.Polyline ? 1 : 0;
// On a site beside 180 degrees, the west is drawn east of that line.
let dateLine = false;
const toPlace = ([longitude, latitude]) => L.latLng(latitude, dateLine && longitude < 0 ? longitude + 360 : longitude);

function layerOf(geometry, color) {
  const layer = geometry.type === "Point"
    ? L.circleMarker(toPlace(geometry.coordinates), {radius: dotRadius, color: "#fff", weight: 1.5, fillColor: color, fillOpacity: 0.95, interactive: false})
    : L.GeoJSON.geometryToLayer(geometry, {color, weight: 2, fillOpacity: 0.25, interactive: false, coordsToLatLng: toPlace});
  layer.addTo(map);
  if (rankOf(layer) > 0) layer.bringToBack(); // or it would hide points
  return layer;
}

export function erase(key) {
  features.get(key)?.layers.forEach(layer => layer.remove());
  features.delete(key);
}

// draw takes an entry whose geometry the program has checked.
export function draw(key, entry) {
  erase(key);
  if (entry.removed) return;
  const {geometry, properties = {}} = entry.feature, colour = colourOf(entry.doubt ? "#8a94a3" : properties.color);
  const layers = parts(geometry).map(part => layerOf(part, colour)), bounds = L.latLngBounds([]);
  for (const layer of layers) bounds.extend(layer.getBounds?.() ?? layer.getLatLng());
  const name = properties.name == null ? "" : asText(properties.name);
  const anchor = layers[0].getLatLng?.() ?? (rankOf(layers[0]) === 1 ? middleOf(layers[0]) : layers[0].getBounds().getCenter());
  features.set(key, {key, entry, name, layers, bounds, anchor, rank: rankOf(layers[0])});
}

// reframe draws everything again if the site has turned out to lie beside 180 degrees, or not to.
export function reframe() {
  const all = [...features.values()], isNear = longitude => Math.abs(Math.abs(longitude) - 180) < 20;
  const near = all.filter(({bounds}) => isNear(bounds.getWest()) && isNear(bounds.getEast())).length;
  if (all.length === 0 || dateLine === (2 * near >= all.length)) return;
  dateLine = !dateLine;
  for (const {key, entry} of all) draw(key, entry);
  const {lat, lng} = map.getCenter().wrap();
  map.panTo(toPlace([lng, lat]), {animate: false});
}

// fadeUpTo fades the features that an update which is unread or lost, up to that one, may have changed.
export function fadeUpTo(seq) {
  for (const feature of features.values()) {
    const unsure = feature.entry.seq < seq, strength = unsure ? 0.35 : 1;
    if (unsure === !!feature.unsure) continue;
    feature.unsure = unsure;
    for (const layer of feature.layers) layer.setStyle({opacity: strength, fillOpacity: strength * (rankOf(layer) === 0 ? 0.95 : 0.25)});
  }
}

function middleOf(line) {
  const places = line.getLatLngs().flat(), at = (places.length - 1) / 2;
  return L.latLngBounds(places[Math.floor(at)], places[Math.ceil(at)]).getCenter();
}

// under lists the features at a point of the map's pane, the nearest point first and areas last.
export function under(point) {
  const distance = f => map.latLngToLayerPoint(f.anchor).distanceTo(point);
  // Leaflet's own test is the only one that knows the drawn shape, and it reports only the top feature.
  return [...features.values()].filter(f => f.layers.some(layer => layer._containsPoint(point)))
    .sort((a, b) => a.rank - b.rank || distance(a) - distance(b));
}
