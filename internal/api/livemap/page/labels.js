// Labels go where they cover no other label and no point.
import {dotRadius, doubtOf, features, map} from "./features.js";

const mostLabels = 400, longestLabel = 40, height = 18, cell = 64, gap = dotRadius + 2;
const pane = map.createPane("labels");
pane.style.zIndex = 450;
pane.classList.add("leaflet-zoom-hide");
const ruler = Object.assign(document.createElement("canvas").getContext("2d"), {font: "13px system-ui, sans-serif"});
let shown = new Map(); // by key: {element, side, box}

// Boxes finds overlaps among boxes, which are [left, top, right, bottom].
class Boxes {
  cells = new Map();

  * cellsOf([left, top, right, bottom]) {
    for (let x = Math.floor(left / cell); x * cell <= right; x++) {
      for (let y = Math.floor(top / cell); y * cell <= bottom; y++) {
        const key = `${x} ${y}`;
        yield this.cells.get(key) ?? this.cells.set(key, []).get(key);
      }
    }
  }

  add(box) {
    for (const boxes of this.cellsOf(box)) boxes.push(box);
  }

  overlaps(a) {
    for (const boxes of this.cellsOf(a)) {
      if (boxes.some(b => a[0] < b[2] && b[0] < a[2] && a[1] < b[3] && b[1] < a[3])) return true;
    }
    return false;
  }
}

// sides are the boxes above a point, to its right, to its left and below it.
const sides = ({x, y}, width) => [[x - width / 2, y - gap - height], [x + gap, y - height / 2], [x - gap - width, y - height / 2], [x - width / 2, y + gap]]
  .map(([left, top]) => [left, top, left + width, top + height]);

function wordsOf(name) {
  const letters = [...name.slice(0, 4 * longestLabel).replace(/\s+/g, " ")];
  return letters.length > longestLabel ? `${letters.slice(0, longestLabel - 1).join("")}…` : letters.join("");
}

export function placeLabels() {
  const view = L.bounds(map.containerPointToLayerPoint([0, 0]), map.containerPointToLayerPoint(map.getSize()));
  const taken = new Boxes(), named = [], placed = new Map();
  for (const feature of features.values()) {
    const at = map.latLngToLayerPoint(feature.anchor);
    if (!view.contains(at)) continue;
    if (feature.rank === 0) taken.add([at.x - dotRadius, at.y - dotRadius, at.x + dotRadius, at.y + dotRadius]);
    if (feature.name.trim()) named.push({feature, at, last: shown.get(feature.key)});
  }
  // Points come first, and then those that had a label, so that labels do not flicker as units move.
  named.sort((a, b) => a.feature.rank - b.feature.rank || !a.last - !b.last);
  const fits = box => view.contains([box.slice(0, 2), box.slice(2)]) && !taken.overlaps(box);
  for (const {feature, at, last} of named) {
    if (placed.size === mostLabels) break;
    feature.label ??= wordsOf(feature.name) + doubtOf(feature);
    feature.labelWidth ??= ruler.measureText(feature.label).width + 6;
    const boxes = sides(at, feature.labelWidth), side = last && fits(boxes[last.side]) ? last.side : boxes.findIndex(fits);
    if (side < 0) continue;
    const element = last?.element ?? L.DomUtil.create("div", "label", pane), box = boxes[side];
    if (element.textContent !== feature.label) element.textContent = feature.label;
    element.dir = "auto";
    element.classList.toggle("unsure", !!(feature.unsure || feature.entry.doubt));
    L.DomUtil.setPosition(element, L.point(box[0], box[1], true));
    taken.add(box);
    placed.set(feature.key, {element, side, box});
  }
  for (const [key, {element}] of shown) if (!placed.has(key)) element.remove();
  shown = placed;
}

// labelledAt is the feature whose label is at a point of the map's pane, if any.
export function labelledAt({x, y}) {
  for (const [key, {box}] of shown) if (x >= box[0] && x <= box[2] && y >= box[1] && y <= box[3]) return features.get(key);
}

map.on("moveend resize", placeLabels);
