// The base map: which one is shown, and copying one from a stick.
import {checkArchive, openArchive, readTile, sourceOf, vector} from "./archives.js";
import {ask, read, reasonOf} from "./ask.js";
import {map} from "./chart.js";
import {Choices, find, make, tell, write} from "./lists.js";
import {isolate} from "./names.js";
import {layersIn, styleFor, usualLayers} from "./style.js";
import {suggest} from "./view.js";

const lookGapMs = 3000, retryMs = 15000, longestCredit = 200, choiceName = "base map", none = "none";
const hint = find("p", "#no-base"), picker = find("input", "#base-file"), outcome = find("p", "#base-outcome"), choices = new Choices(find("div", "#base-list"), choose);
/** @type {BaseMap[]} */
let offered = [];
/** @type {BaseMap | undefined} The tablet's copy of one of the post's, and the one that is to take its place once it has proved good. */
let kept;
/** @type {BaseMap | undefined} */
let awaited;
/** @typedef {{version: string, dropped: AbortController, layer?: L.GridLayer, failed?: boolean, unlisted?: boolean, leastZoom?: number}} Showing */
/** @type {Showing} */
let shown = {version: "", dropped: new AbortController()};
/** @type {Map<string, {isGood?: boolean, trouble?: string, dueAt: number}>} What is known of each of the post's, by its version. */
const checks = new Map();
/** @type {Record<string, string>} What the program has found on reading all of one, by its version. */
let damaged = {};
let wanted = "", missing = "", broken = "", passedOver = "";
try {
  wanted = localStorage.getItem(choiceName) || "";
} catch {
  // A WebView may have no storage.
}

const lacking = () => map.getZoom() < (shown.leastZoom || 0) ? "Zoom in to see the base map."
  : shown.unlisted ? "The base map does not list its layers, so some of it may not be drawn." : "";
const coming = () => awaited && (kept || !shown.layer || shown.layer.isLoading()) ? `The base map ${isolate(awaited.name)} is on its way.${kept ? " This is the last one." : ""}` : "";
const explain = () => tell(hint, broken || missing || passedOver || coming() || lacking());
map.on("zoomend", explain);

/** Leaflet takes HTML, which the file's author must not be able to write. @param {unknown} credit */
function asPlainCredit(credit) {
  const words = typeof credit === "string" && new DOMParser().parseFromString(credit, "text/html").body.textContent || "";
  return make("span", {textContent: words.slice(0, longestCredit)}).innerHTML;
}

/** @param {BaseMap} baseMap @param {Showing} showing */
async function addLayer(baseMap, showing) {
  /** @param {any} error */
  function fail(error) {
    if (showing !== shown || error.name === "AbortError") return;
    [showing.failed, broken] = [true, `The base map ${isolate(baseMap.name)} cannot be drawn: ${reasonOf(error)}.`];
    explain();
  }
  try {
    const {archive, header, metadata} = await openArchive(sourceOf(baseMap, showing.dropped.signal), baseMap.size);
    if (showing !== shown) return;
    const getTile = archive.getZxy.bind(archive), options = {attribution: asPlainCredit(metadata.attribution), maxZoom: map.getMaxZoom()};
    archive.getZxy = (...tile) => readTile(getTile(...tile)).catch(error => Promise.reject((fail(error), error))); // the libraries would only log it
    const bounds = L.latLngBounds([header.minLat, header.minLon], [header.maxLat, header.maxLon]);
    const layers = layersIn(metadata);
    showing.unlisted = header.tileType === vector && !layers;
    showing.leastZoom = header.minZoom && header.minZoom + (header.tileType === vector ? 1 : -2);
    // Far below a picture's own zooms, the view would hold thousands of its tiles.
    showing.layer = /** @type {L.GridLayer} */ (header.tileType === vector
      ? protomapsL.leafletLayer({...options, ...styleFor(layers || usualLayers), url: /** @type {any} */ (archive), maxDataZoom: header.maxZoom})
      : pmtiles.leafletRasterLayer(archive, {...options, maxNativeZoom: header.maxZoom, minNativeZoom: header.minZoom, minZoom: header.minZoom - 2}));
    suggest(bounds);
    showing.layer.on("load", explain).addTo(map);
    broken = "";
    explain();
  } catch (error) {
    fail(error);
  }
}

/** @param {BaseMap} baseMap */
const isNewFromPost = ({path, version}) => path.startsWith("files/") && !(kept && kept.version === version);

/** checked says what is known of a base map so far. One that has failed is tried again, since the radio may have been at fault. @param {BaseMap} baseMap */
function checked(baseMap) {
  const check = checks.get(baseMap.version) || {dueAt: 0};
  checks.set(baseMap.version, check);
  if (performance.now() >= check.dueAt) {
    check.dueAt = Infinity;
    checkArchive(sourceOf(baseMap, new AbortController().signal), baseMap.size)
      .then(() => Object.assign(check, {isGood: true, trouble: ""}), error => Object.assign(check, {trouble: reasonOf(error), dueAt: performance.now() + retryMs}))
      .then(showChosen).then(explain);
  }
  return check;
}

/** showChosen passes over what the post has sent but cannot be drawn, and tries again one that has failed. */
function showChosen() {
  const preferred = wanted === none ? undefined : offered.find(one => one.path === wanted) || offered[0];
  /** @param {BaseMap} one */
  const troubleOf = one => isNewFromPost(one) && (damaged[one.version] || checked(one).trouble) || "";
  const chosen = preferred && ([preferred, ...offered].find(one => !troubleOf(one)) || kept);
  passedOver = preferred && chosen !== preferred ? `The base map ${isolate(preferred.name)} cannot be drawn: ${troubleOf(preferred)}.${chosen ? " This is the last good one." : ""}` : "";
  awaited = chosen && isNewFromPost(chosen) ? chosen : undefined;
  const drawn = awaited && kept || chosen, version = drawn ? drawn.version : "";
  choices.show([...offered.map(({path, name}) => ({key: path, title: name})), {key: none, title: "None"}], chosen ? chosen.path : none);
  if (version === shown.version && !shown.failed) return;
  shown.dropped.abort();
  if (shown.layer) shown.layer.remove();
  shown = {version, dropped: new AbortController()};
  if (drawn) addLayer(drawn, shown);
  else broken = "";
}

/** @param {string} path */
function choose(path) {
  wanted = path;
  showChosen();
  try {
    localStorage.setItem(choiceName, path);
  } catch {
    // The choice lasts until the page is closed.
  }
}

async function look() {
  /** @type {{maps: BaseMap[], trouble?: string, partial?: boolean, kept?: BaseMap, damaged: Record<string, string>}} */
  const {maps, trouble, partial, kept: copy, damaged: faults} = await read(`base?want=${awaited && checked(awaited).isGood ? awaited.version : ""}`);
  [kept, damaged] = [copy, faults];
  offered = partial ? [...maps, ...offered.filter(one => one.path.startsWith("files/"))] : maps;
  missing = trouble ? `The base map cannot be read: ${trouble}.` : "";
  showChosen();
  explain();
}

picker.onchange = async () => {
  const [file] = picker.files || [];
  if (!file) return;
  picker.disabled = true;
  write(outcome, "Copying. Leave the stick in.");
  try {
    await checkArchive(new pmtiles.FileSource(file), file.size);
    await ask("base/copied", {method: "PUT", body: file});
    await look();
    choose("copied");
    write(outcome, "");
  } catch (error) {
    write(outcome, `${isolate(file.name)} was not copied: ${reasonOf(error)}.`);
  }
  [picker.disabled, picker.value] = [false, ""];
};

(async () => {
  for (;;) {
    await look().catch(() => {}); // the bar says why
    await new Promise(resolve => setTimeout(resolve, shown.failed ? retryMs : lookGapMs));
  }
})();
