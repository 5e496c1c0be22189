// The details of one feature, in a popup that follows it. Leaflet takes a string as HTML, so it is only given elements.
import {isDispatcher} from "./ask.js";
import {map} from "./chart.js";
import {sendOnce} from "./drafts.js";
import {byName, features, precedence, titleOf, under} from "./features.js";
import {labelledAt} from "./labels.js";
import {Choices, make, write} from "./lists.js";
import {isolate} from "./names.js";
import {onSecondTap, open, opened} from "./panel.js";
import {showPhoto} from "./photos.js";
import {point} from "./shapes.js";
import {asText, mayBeOld, notAtPost, span, whenHeard, whenSent} from "./words.js";

/** @typedef {import("./features.js").Feature} Feature */

const longestText = 20000, closeZoom = 16, leastHeight = 100;
const title = make("h2"), lines = make("div", {className: "lines"}), photo = make("div", {className: "photo"}), note = make("p", {className: "help"});
const count = make("p", {className: "help"}), others = new Choices(make("div", {className: "choices"}), choose), outcome = make("p", {className: "outcome"});
const remove = removeButton(() => ({target: chosen, name: (features.get(chosen || "") || {entry: {name: undefined}}).entry.name}));
const about = make("div", {className: "about"}, title, lines, photo, note), content = make("div", {className: "details"}, about, remove, outcome, count, others.list);
const popup = L.popup({maxWidth: 400, offset: [0, -2], autoPanPaddingTopLeft: [8, 12], autoPanPaddingBottomRight: [64, 12]}).setContent(content);
content.addEventListener("click", event => event.stopPropagation()); // or two quick taps on its buttons would zoom the map
/** @type {string | null} */
let chosen = null;
// The spot is where the user tapped, until the chosen unit leaves it. A line's or an area's popup stays there.
let spot = L.latLng(0, 0);

/**
 * removeButton removes what was shown at the first tap, and not a newer report that has taken its place since.
 * It removes nothing if the dispatcher has chosen something else between the taps.
 * @param {() => {target: string | null, name?: string}} shown
 */
export function removeButton(shown) {
  const words = "Remove", button = make("button", {className: "remove", textContent: words, hidden: !isDispatcher});
  /** @type {Record<string, unknown>} */
  let meant = {};
  button.addEventListener("click", () => meant = button.textContent === words ? shown() : meant);
  return onSecondTap(button, "Tap again to take it off every map", () =>
    meant.target === shown().target ? sendOnce("dispatch/remove", meant) : Promise.reject(new Error("you chose something else after the first tap")));
}

/** @param {Feature} feature */
const isUnit = feature => feature.rank === point && feature.parts.length === 1;

/** refreshOthers lists what is at the spot now. Those that were listed keep their order, so that no button moves under a finger. @param {Feature} [feature] */
function refreshOthers(feature) {
  let here = under(spot);
  if (feature && isUnit(feature) && !here.includes(feature)) here = under(spot = feature.anchor);
  const order = new Map(others.items.map(({key}, i) => [key, i + 1]));
  /** @param {Feature} f */
  const rank = f => order.get(f.key) || order.size + 1;
  here = [...new Set([...feature ? [feature] : [], ...here])].sort((a, b) => rank(a) - rank(b) || precedence(a) - precedence(b) || byName(a, b));
  const listed = here.some(f => f !== feature) ? here : [];
  write(count, listed.length === 0 ? "" : listed.length === 1 ? "1 is here:" : `${listed.length} are here:`);
  content.classList.toggle("crowded", listed.length > 0);
  others.show(listed.map(f => ({key: f.key, title: titleOf(f)})), chosen);
}

/** timesOf says when a report came, and whether it was old by then. @param {CrewReport} report @param {number} seq */
export const timesOf = ({time = "", sent = "", made_ms: made = Date.parse(sent), fix_age_s: fixAge, may_be_older: mayBeOlder}, seq) =>
  (mayBeOlder ? `${mayBeOld} ` : "") + (seq === 0 ? `${notAtPost} It was ${whenHeard(time, made)}.` : time && `It was ${whenSent(time, made)}.`) + (fixAge ? ` Its GPS fix was ${span(fixAge)} old.` : "");

/** @param {Feature} feature */
function linesOf({entry, source, name, anchor}) {
  if (entry.report) return `${isolate(entry.report.text || "")}\n${anchor.lat.toFixed(5)}, ${anchor.wrap().lng.toFixed(5)}`.trim();
  return Object.entries(source.properties || {}).filter(([key]) => key !== "color" && (key !== "name" || name.length > 200))
    .map(([key, value]) => `${isolate(key)}: ${isolate(asText(value))}`).join("\n");
}

export function refreshDetails() {
  if (chosen === null) return;
  const feature = features.get(chosen);
  refreshOthers(feature);
  remove.hidden = !isDispatcher || !feature;
  if (!feature) return write(note, "This has been taken off the map.");
  const {entry} = feature, {report} = entry, text = linesOf(feature);
  write(title, report && feature.symbol === "square" ? `From the crew ${isolate(report.call_sign || report.sender)}` : isolate(titleOf(feature)));
  write(lines, text.length > longestText ? `${text.slice(0, longestText)}…` : text);
  showPhoto(photo, report);
  write(note, (entry.seq === 0 ? "" : `From update ${entry.seq}.`) + (report ? ` ${timesOf(report, entry.seq)}` : "") + (entry.recovered ? " It was recovered, so it is older than its number says." : "") +
    (feature.doubt ? " This is its last known place." : feature.unsure ? " The map lacks some later updates, so it may have changed." : ""));
  popup.setLatLng(isUnit(feature) ? feature.anchor : spot);
}

/** @param {string} key */
function choose(key) {
  const feature = features.get(key);
  chosen = key;
  about.scrollTop = 0;
  write(outcome, "");
  popup.options.autoPan = true;
  refreshDetails();
  if (!popup.isOpen() && feature) popup.openOn(map);
  // The view keeps up with a unit, but nothing holds it to a road.
  popup.options.autoPan = !!feature && feature.rank === point;
}

/** @param {Feature} feature @param {L.LatLng} at */
function showDetails(feature, at) {
  spot = at;
  others.show([]);
  others.rewind();
  choose(feature.key);
}

/** goTo brings a feature into view, and opens its details. @param {string} key */
export function goTo(key) {
  const feature = features.get(key);
  if (!feature) return;
  if (map.getContainer().clientHeight < leastHeight || opened === "sos") open(""); // on a phone the panel has the map's room
  map.invalidateSize({pan: false}).fire("steer").fitBounds(feature.bounds, {padding: [40, 40], maxZoom: Math.max(map.getZoom(), closeZoom), animate: false});
  showDetails(feature, feature.anchor);
}

map.on("click", ({originalEvent, latlng}) => {
  const feature = opened !== "marker" && (labelledAt(originalEvent) || under(latlng)[0]);
  if (feature) showDetails(feature, latlng);
  else map.closePopup();
});
map.on("popupclose", () => chosen = null);
map.on("dragstart", () => popup.options.autoPan = false);
