// Leaflet's map, which has the view, the gestures and the base map.

export const map = L.map("map", {attributionControl: false, zoomControl: false, minZoom: 1, maxZoom: 20, zoomSnap: 0.25, closePopupOnClick: false}).setView([0, 0], 2);
L.control.zoom({position: "bottomright"}).addTo(map); // at the top it would cover a popup's title
L.control.attribution({position: "bottomleft", prefix: false}).addTo(map);
L.control.scale({imperial: false}).addTo(map);

["shapes", "places", "units", "here", "calls", "labels"].forEach((name, i) => map.createPane(name).style.zIndex = String(410 + i));

/** A Box is left, top, right and bottom. @typedef {number[]} Box */

/** @param {Box} a @param {Box} b */
export const meet = (a, b) => a[0] <= b[2] && b[0] <= a[2] && a[1] <= b[3] && b[1] <= a[3];

/** @param {Box} box @param {number} by */
export const widened = (box, by) => [box[0] - by, box[1] - by, box[2] + by, box[3] + by];

export const emptyBox = () => [Infinity, Infinity, -Infinity, -Infinity];

/** grow changes a box to hold another. @param {Box} box @param {Box} other */
export function grow(box, other) {
  for (let i = 0; i < 2; i++) {
    box[i] = Math.min(box[i], other[i]);
    box[i + 2] = Math.max(box[i + 2], other[i + 2]);
  }
}

// Features are kept in world units, which are pixels at zoom 0, so that drawing one takes no trigonometry.

/** @param {number} x @param {number} y */
export const placeAt = (x, y) => map.unproject([x, y], 0);

/** @param {Box} box */
export const boundsOf = box => L.latLngBounds(placeAt(box[0], box[1]), placeAt(box[2], box[3]));

export const pixelsPerUnit = () => 2 ** map.getZoom();
