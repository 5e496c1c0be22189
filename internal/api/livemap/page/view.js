// Keeps the site in view, until the user takes the view over.
import {boundsOf, emptyBox, grow, map, placeAt} from "./chart.js";
import {features} from "./features.js";
import {find} from "./lists.js";

// A feature is a stray if it is this far from the middle of the others, and this many times as far as most.
const strayMetres = 50000, strayRatio = 8, metresPerUnit = 40075000 / 256, mostSampled = 1000;
let steered = false;
/** @type {import("./features.js").Feature[]} */
export let strays = [];

/** @param {number[]} values @param {number} share */
const quantile = (values, share) => Float64Array.from(values).sort()[Math.floor(share * (values.length - 1))];

/** siteBounds leaves out strays, since one slip of a sign would otherwise shrink the site to a dot. */
function siteBounds() {
  const all = [...features.values()], step = Math.ceil(all.length / mostSampled), sample = all.filter((_, i) => i % step === 0), site = emptyBox();
  strays = [];
  if (all.length === 0) return;
  const x = quantile(sample.map(f => f.middle.x), 0.5), y = quantile(sample.map(f => f.middle.y), 0.5);
  /** @param {{box: number[]}} feature */
  const reachOf = ({box}) => Math.sqrt(Math.max(x - box[0], box[2] - x) ** 2 + Math.max(y - box[1], box[3] - y) ** 2);
  const farthest = Math.max(strayMetres / metresPerUnit / Math.cos(placeAt(x, y).lat * Math.PI / 180), strayRatio * quantile(sample.map(reachOf), 0.75));
  for (const feature of all) {
    if (reachOf(feature) > farthest) strays.push(feature);
    else grow(site, feature.box);
  }
  return boundsOf(site);
}

/** @param {boolean} always */
export function follow(always) {
  const bounds = siteBounds();
  if (steered || !bounds) return;
  // A view that still suits is left alone, or the whole map would shake as the outermost unit moves.
  const zoom = Math.min(map.getBoundsZoom(bounds, false, L.point(100, 100)), 16);
  if (always || !map.getBounds().pad(-0.02).contains(bounds) || zoom > map.getZoom() + 0.5) {
    map.fitBounds(bounds, {padding: [50, 50], maxZoom: 16, animate: false});
  }
}

/** suggest gives an empty map something to show. @param {L.LatLngBounds} bounds */
export function suggest(bounds) {
  if (!steered && features.size === 0) map.fitBounds(bounds, {maxZoom: 16, animate: false});
}

for (const input of ["pointerdown", "wheel", "keydown"]) map.getContainer().addEventListener(input, () => steered = true, true);
map.on("steer", () => steered = true);
find("button", "#fit").onclick = () => {
  steered = false;
  map.closePopup();
  follow(true);
};
// What is around the map changes its size.
new ResizeObserver(() => {
  map.invalidateSize({pan: false});
  follow(false);
}).observe(map.getContainer());
