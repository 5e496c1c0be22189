// Keeps the site in view, until the user takes the view over.
import {closeDetails} from "./details.js";
import {features, map} from "./features.js";

// A feature is a stray if it is this far from the middle of the others, and this many times as far as most.
const strayMetres = 50_000, strayRatio = 8;
let steered = false;
export let strays = [];

const quantile = (values, share) => Float64Array.from(values).sort()[Math.floor(share * (values.length - 1))];

// siteBounds leaves out strays, since one slip of a sign would otherwise shrink the site to a dot.
function siteBounds() {
  const all = [...features.values()], bounds = L.latLngBounds([]);
  strays = [];
  if (all.length === 0) return bounds;
  const middle = L.latLng(...["lat", "lng"].map(axis => quantile(all.map(f => f.anchor[axis]), 0.5)));
  const metres = all.map(f => Math.max(middle.distanceTo(f.bounds.getNorthEast()), middle.distanceTo(f.bounds.getSouthWest())));
  const farthest = Math.max(strayMetres, strayRatio * quantile(metres, 0.75));
  all.forEach((feature, i) => metres[i] > farthest ? strays.push(feature) : bounds.extend(feature.bounds));
  return bounds;
}

export function follow(always) {
  const bounds = siteBounds();
  if (steered || !bounds.isValid()) return;
  // A view that still suits is left alone, or the whole map would shake as the outermost unit moves.
  const zoom = Math.min(map.getBoundsZoom(bounds, false, L.point(100, 100)), 16);
  if (always || !map.getBounds().pad(-0.02).contains(bounds) || zoom > map.getZoom() + 0.5) {
    map.fitBounds(bounds, {padding: [50, 50], maxZoom: 16, animate: false});
  }
}

for (const input of ["pointerdown", "wheel", "keydown"]) map.getContainer().addEventListener(input, () => steered = true, true);
map.on("steer", () => steered = true);
document.getElementById("fit").onclick = () => {
  steered = false;
  closeDetails();
  follow(true);
};
// What is above the map changes its height with its words.
new ResizeObserver(() => {
  map.invalidateSize({pan: false});
  follow(false);
}).observe(map.getContainer());
