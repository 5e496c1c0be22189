// Keeps the page up with the program, and says how far it can be trusted.
import {closeDetails, refreshDetails} from "./details.js";
import {draw, erase, features, map} from "./features.js";
import {placeLabels} from "./labels.js";
import "./search.js";

const refreshMs = 500, freshSeconds = 5, silentMs = 3000;
const [status, notice] = ["status", "notice"].map(id => document.getElementById(id));
let last = {edition: "", revision: 0, seq: 0}, answeredAt = null, steered = false, explained = false, drawingMs = 0;

const whole = n => Math.round(n).toLocaleString("en");
const span = s => s < 90 ? `${whole(s)} s` : s < 5400 ? `${whole(s / 60)} min` : `${whole(s / 3600)} h`;

function fit(always) {
  const bounds = L.latLngBounds([]), view = map.getBounds();
  for (const feature of features.values()) bounds.extend(feature.bounds);
  if (!bounds.isValid()) return;
  // A view that still suits is left alone, or the whole map would shake as the outermost unit moves.
  const zoom = Math.min(map.getBoundsZoom(bounds, false, L.point(100, 100)), 16);
  if (always || !view.pad(-0.02).contains(bounds) || zoom > map.getZoom() + 0.5) map.fitBounds(bounds, {padding: [50, 50], maxZoom: 16, animate: false});
}

function freshness(silent) {
  if (answeredAt === null) return [true, "The map's program is not answering."];
  const stale = last.stale_s === null ? null : last.stale_s + (silent ? (Date.now() - answeredAt) / 1000 : 0);
  const age = stale === null ? "Not known to be up to date." : `Out of date: last up to date ${span(stale)} ago.`;
  if (silent) return [true, `The map's program is not answering. ${age}`];
  if (!last.connected) return [true, `The node is not answering. ${age}`];
  return stale === null || stale >= freshSeconds ? [true, age] : [false, "Live."];
}

function notices() {
  const missing = gone => (last.gaps ?? []).filter(gap => !!gap.gone === gone).reduce((sum, gap) => sum + gap.through - parseInt(gap.after), 0);
  const unread = missing(false), gone = missing(true);
  return [
    unread + gone > 0 && "This picture is partial: features may be missing or out of date." +
      (unread ? ` Earlier updates still to read: ${whole(unread)}.` : "") + (gone ? ` Earlier updates that this node lacks: ${whole(gone)}.` : ""),
    last.left_out && `This picture is partial: the map was full. Features left out: ${whole(last.left_out)}.`,
    explained && last.last_bad && `The last bad geometry was ${last.last_bad}.`,
    last.unsaved && `The map cannot be saved: ${last.unsaved}`,
  ].filter(Boolean).join("\n");
}

function say(silent) {
  const [stale, words] = freshness(silent), noticed = notices();
  status.textContent = `Update ${last.seq}. Features: ${features.size}.` + (last.skipped ? ` Other updates: ${last.skipped}.` : "") +
    (last.bad ? ` Bad geometry: ${last.bad}.` : "") + ` ${words}`;
  status.parentNode.className = stale ? "stale" : "";
  if (notice.textContent !== noticed) notice.textContent = noticed;
  notice.hidden = !noticed;
}

async function refresh() {
  const answer = await fetch(`changes?edition=${last.edition}&after=${last.revision}`, {signal: AbortSignal.timeout(60_000)});
  const {features: entries, ...changes} = await answer.json(), changed = Object.entries(entries), anew = changes.edition !== last.edition;
  const began = performance.now();
  if (anew) [...features.keys()].forEach(erase);
  for (const [key, entry] of changed) draw(key, entry);
  [last, answeredAt] = [changes, Date.now()];
  if (!anew && changed.length === 0) return;
  if (!steered) fit(anew);
  placeLabels();
  refreshDetails();
  drawingMs = performance.now() - began;
}

// The view follows the features until the user takes it over.
for (const input of ["pointerdown", "wheel", "keydown"]) map.getContainer().addEventListener(input, () => steered = true, true);
map.on("steer", () => steered = true);
document.getElementById("fit").onclick = () => {
  steered = false;
  closeDetails();
  fit(true);
};
status.onclick = () => explained = !explained;
// The bar and the notice change their height with their words.
new ResizeObserver(() => map.invalidateSize({pan: false})).observe(map.getContainer());

// A frozen program leaves a request open, so silence is noticed apart from the requests.
setInterval(() => Date.now() - answeredAt > silentMs && say(true), 1000);
(async () => {
  for (;;) {
    await refresh().then(() => say(false), () => say(true));
    // A crowded map is drawn less often, which leaves time for the user's fingers.
    await new Promise(resolve => setTimeout(resolve, Math.min(Math.max(refreshMs, 4 * drawingMs), silentMs / 2)));
  }
})();
