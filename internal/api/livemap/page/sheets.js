// Features are painted on a stack of canvases, so that 6,000 moving units do not repaint 20,000 roads, and never cover a call for help.
import {boundsOf, emptyBox, map, meet, pixelsPerUnit, widened} from "./chart.js";
import {make} from "./lists.js";
import {area, line, point} from "./shapes.js";

/** @typedef {import("./features.js").Feature} Feature @typedef {import("./chart.js").Box} Box */

// Each point of a crowd is a plain square, which is the quickest thing to paint.
export const crowd = 1600;
const callRadius = 11, speckRadius = 2.5;
// A sheet reaches overhang pixels beyond the view.
const overhang = 96, faded = 0.35, mostSymbols = 500, mostPatches = 40;

/** @param {HTMLCanvasElement} canvas */
export const penOf = canvas => /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
const sharpness = () => Math.min(devicePixelRatio, 2);

/** @type {Map<string, HTMLCanvasElement>} Copying a picture of a dot is several times as quick as painting one. */
const symbols = new Map();

/** @param {Feature} feature @param {number} radius */
function symbolOf({colour, symbol}, radius) {
  const key = symbol + radius + colour, known = symbols.get(key);
  if (known) return known;
  if (symbols.size >= mostSymbols) symbols.clear();
  const side = 2 * Math.ceil(sharpness() * (symbol === "call" ? 2 * radius : radius + 2)), canvas = make("canvas", {width: side, height: side}), pen = penOf(canvas);
  const outline = new Path2D();
  pen.setTransform(sharpness(), 0, 0, sharpness(), side / 2, side / 2);
  Object.assign(pen, {fillStyle: colour, strokeStyle: "#fff", lineWidth: radius / 4, lineJoin: "round"});
  if (symbol === "square") outline.rect(-0.85 * radius, -0.85 * radius, 1.7 * radius, 1.7 * radius);
  else outline.arc(0, 0, radius, 0, 2 * Math.PI);
  if (symbol === "call") {
    pen.globalAlpha = 0.25;
    pen.arc(0, 0, 2 * radius, 0, 2 * Math.PI);
    pen.fill();
    pen.globalAlpha = 1;
  }
  pen.fill(outline);
  pen.stroke(outline);
  if (symbol === "call") pen.stroke(new Path2D("M0 -6V2M0 3.7V6.5"));
  symbols.set(key, canvas);
  return canvas;
}

class Sheet {
  /** @param {string} pane */
  constructor(pane) {
    /** @type {Set<Feature>} */
    this.features = new Set();
    /** @type {Set<Feature>} Those that are on the canvas. */
    this.shown = new Set();
    this.canvas = make("canvas");
    // Leaflet moves and stretches any element in this way, as the user drags and pinches.
    this.overlay = L.svgOverlay(/** @type {any} */ (this.canvas), map.getBounds(), {pane}).addTo(map);
    this.covered = emptyBox();
    /** @type {Box[]} What must be painted again. */
    this.spoilt = [];
    this.scale = this.speck = 1;
    this.radius = callRadius;
  }

  /** @param {Feature} feature */
  add(feature) {
    this.features.add(feature);
    if (!meet(feature.box, this.covered)) return;
    this.shown.add(feature);
    this.spoilt.push(feature.box);
  }

  /** @param {Feature} feature */
  remove(feature) {
    this.features.delete(feature);
    if (this.shown.delete(feature)) this.spoilt.push(feature.box);
  }

  coverTheView() {
    const view = map.getPixelBounds(), {x: left, y: top} = view.getTopLeft().round(), {x: right, y: bottom} = view.getBottomRight().round();
    const pixels = widened([left, top, right, bottom], overhang), perUnit = pixelsPerUnit();
    for (const i of [1, 3]) pixels[i] = Math.min(Math.max(pixels[i], 0), Math.floor(256 * perUnit)); // the poles
    this.covered = pixels.map(n => n / perUnit);
    this.spoilt = [this.covered];
    this.shown = new Set([...this.features].filter(feature => meet(feature.box, this.covered)));
    this.scale = perUnit * sharpness();
    this.speck = Math.round(2 * speckRadius * sharpness());
    this.canvas.width = (pixels[2] - pixels[0]) * sharpness();
    this.canvas.height = (pixels[3] - pixels[1]) * sharpness();
    this.overlay.setBounds(boundsOf(this.covered));
  }

  paint() {
    const count = this.shown.size, radius = this === sheets.calls ? callRadius : count > crowd ? speckRadius : count > crowd / 2 ? 5 : 7;
    const isLarge = (/** @type {Box} */ box) => box[2] - box[0] > (this.covered[2] - this.covered[0]) / 2;
    const patches = radius !== this.radius || this.spoilt.length > mostPatches || this.spoilt.some(isLarge) ? [this.covered] : this.spoilt;
    [this.radius, this.spoilt] = [radius, []];
    if (patches.length === 0) return;
    const margin = (2 * radius + 2) * sharpness() / this.scale, reaches = patches.map(patch => widened(patch, 2 * margin));
    /** @type {Feature[][]} */
    const due = patches.map(() => []);
    for (const feature of this.shown) for (let i = 0; i < reaches.length; i++) if (meet(feature.box, reaches[i])) due[i].push(feature);
    patches.forEach((patch, i) => this.paintPatch(widened(patch, margin), due[i]));
  }

  /** @param {Box} spoilt @param {Feature[]} due */
  paintPatch(spoilt, due) {
    const {covered, scale, shown} = this, pen = penOf(this.canvas);
    const [left, top, right, bottom] = spoilt.map((n, i) => Math.round((Math.min(Math.max(n, covered[i % 2]), covered[i % 2 + 2]) - covered[i % 2]) * scale));
    pen.save();
    pen.beginPath();
    pen.rect(left, top, right - left, bottom - top);
    pen.clip();
    pen.clearRect(left, top, right - left, bottom - top);
    // A line of one pixel is painted by a much quicker method.
    Object.assign(pen, {lineWidth: shown.size > crowd ? 1 : 2.5 * sharpness(), lineJoin: "round"});
    let last;
    for (const rank of [area, line, point]) {
      for (const feature of due) {
        for (const part of feature.parts) {
          if (part.rank !== rank) continue;
          if (!last || last.colour !== feature.colour) pen.fillStyle = pen.strokeStyle = feature.colour;
          if (!last || last.unsure !== feature.unsure) pen.globalAlpha = feature.unsure ? faded : 1;
          this.paintPart(pen, last = feature, part);
        }
      }
    }
    pen.restore();
  }

  /** @param {CanvasRenderingContext2D} pen @param {Feature} feature @param {import("./shapes.js").Part} part */
  paintPart(pen, feature, {rank, rings}) {
    const {scale} = this, left = this.covered[0], top = this.covered[1], strength = feature.unsure ? faded : 1;
    if (rank === point) return this.paintPoint(pen, feature, Math.round((rings[0][0].x - left) * scale), Math.round((rings[0][0].y - top) * scale));
    pen.beginPath();
    for (const ring of rings) {
      ring.forEach(({x, y}, i) => pen[i === 0 ? "moveTo" : "lineTo"]((x - left) * scale, (y - top) * scale));
      if (rank === area) pen.closePath();
    }
    pen.stroke();
    if (rank !== area) return;
    pen.globalAlpha = strength / 4;
    pen.fill("evenodd");
    pen.globalAlpha = strength;
  }

  /** @param {CanvasRenderingContext2D} pen @param {Feature} feature @param {number} x @param {number} y */
  paintPoint(pen, feature, x, y) {
    if (this.radius === speckRadius) return pen.fillRect(x - (this.speck >> 1), y - (this.speck >> 1), this.speck, this.speck);
    const symbol = symbolOf(feature, this.radius);
    pen.drawImage(symbol, x - symbol.width / 2, y - symbol.width / 2);
  }
}

/** @type {Record<"shapes" | "places" | "units" | "calls", Sheet>} */
export const sheets = {shapes: new Sheet("shapes"), places: new Sheet("places"), units: new Sheet("units"), calls: new Sheet("calls")};

/** paint brings the canvases up to date. */
export const paint = () => Object.values(sheets).forEach(sheet => sheet.paint());

function coverTheView() {
  symbols.clear(); // the screen's sharpness may have changed
  Object.values(sheets).forEach(sheet => sheet.coverTheView());
  paint();
}
map.on("moveend", coverTheView);
coverTheView();
