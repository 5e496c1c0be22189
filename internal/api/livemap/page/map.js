// Keeps the page up with the program, and says how far it can be trusted.
import {refreshAlerts, restingWhatMoves} from "./alerts.js";
import {ask} from "./ask.js";
import {refreshDetails} from "./details.js";
import {draw, erase, fadeUpTo, features, nameOf, reframe} from "./features.js";
import {placeLabels} from "./labels.js";
import {write} from "./lists.js";
import {isolate} from "./names.js";
import {refreshSearch} from "./search.js";
import {follow, strays} from "./view.js";

const refreshMs = 500, freshSeconds = 5, silentMs = 3000, newPostSeconds = 600;
const [status, notice] = ["status", "notice"].map(id => document.getElementById(id));
let last = {edition: "", revision: 0, seq: 0}, answeredAt = null, failed = false, locked = false, explained = false, drawingMs = 0, fadedTo = 0;

// The steady clock stops while a tablet sleeps, and the wall clock may be put back.
const clocks = () => [Date.now(), performance.now()];
const silenceMs = () => answeredAt === null ? Infinity : Math.max(...clocks().map((now, i) => now - answeredAt[i]));

const whole = n => Math.round(n).toLocaleString("en");
const span = s => s < 90 ? `${whole(s)} s` : s < 5400 ? `${whole(s / 60)} min` : `${whole(s / 3600)} h`;

const lostContact = {
  "silent": "The command post is silent. This tablet is not cut off, so moving will not help.",
  "cut off": "This tablet is cut off from the command post. Move towards a crew that is not.",
};
const isCatchingUp = () => last.backlog > 0 && !lostContact[last.post_contact] && (last.stale_s ?? Infinity) >= freshSeconds;

function freshness() {
  if (locked) return [true, "The map is locked. Open the link that its program printed when it started."];
  if (answeredAt === null) return [true, "The map's program is not answering."];
  const stale = last.stale_s === null ? null : last.stale_s + silenceMs() / 1000;
  const age = stale === null ? "Not known to be up to date." : `Out of date: last up to date ${span(stale)} ago.`;
  if (failed || silenceMs() > silentMs) return [true, `The map's program is not answering. ${age}`];
  if (!last.connected) return [true, `The node is not answering. ${age}`];
  if (lostContact[last.post_contact]) return [true, `${lostContact[last.post_contact]} ${age}`];
  const delay = last.post_wait_s > freshSeconds ? `Delayed: updates wait at least ${span(last.post_wait_s)} before the post sends them.` : "";
  if (isCatchingUp()) return [true, `Catching up: what you see is the past. ${age} Packets still to come: ${whole(last.backlog)}. ${delay}`];
  if (stale === null || stale >= freshSeconds) return [true, `${age} ${delay}`];
  return [!!delay, delay || (last.gaps?.length ? "Live. The picture is partial." : "Live.")];
}

function notices() {
  const missing = gone => (last.gaps ?? []).filter(gap => !!gap.gone === gone).reduce((sum, gap) => sum + gap.through - parseInt(gap.after), 0);
  const unread = missing(false), gone = missing(true);
  const lacksOrders = gone > 0 || last.orders?.lost || !last.has_orders && (last.stale_s ?? Infinity) >= freshSeconds;
  return [
    unread + gone > 0 && `This picture is partial: features ${lacksOrders ? "and urgent updates " : ""}may be missing or out of date.` +
      (unread ? ` Earlier updates still to read: ${whole(unread)}.` : "") + (gone ? ` Earlier updates that this node lacks: ${whole(gone)}.` : "") +
      " They may change what is faded.",
    last.previous_post && last.post_changed_s < newPostSeconds && `The command post is now ${isolate(last.post)}, in place of ${isolate(last.previous_post)}.`,
    last.held_up && "Another program on this tablet is reading old updates, and the radio cannot bring new ones too. Stop it to get them now.",
    last.left_out && `This picture is partial: the map was full. Features left out: ${whole(last.left_out)}.`,
    strays.length > 0 && `Far from the rest: ${strays.slice(0, 3).map(f => isolate(nameOf(f).slice(0, 40))).join(", ")}` +
      `${strays.length > 3 ? ` and ${whole(strays.length - 3)} more` : ""}. Find it by name to go there.`,
    explained && last.last_bad && `The last bad geometry was ${last.last_bad}.`,
    last.unsaved && `The map cannot be saved: ${last.unsaved}`,
  ].filter(Boolean).join("\n");
}

function say() {
  const [stale, words] = freshness(), noticed = notices();
  write(status, `Update ${last.seq}. Features: ${features.size}.` + (last.skipped ? ` Other updates: ${last.skipped}.` : "") +
    (last.bad ? ` Bad geometry: ${last.bad}.` : "") + ` ${words}`);
  status.parentNode.className = stale ? "stale" : "";
  write(notice, noticed);
  notice.hidden = !noticed;
}

const newestUnread = () => isCatchingUp() ? Infinity : last.gaps?.at(-1)?.through ?? 0;

async function refresh() {
  const answer = await ask(`changes?edition=${last.edition}&after=${last.revision}`, {signal: AbortSignal.timeout(60_000)}), arrived = clocks();
  locked = answer.status === 401;
  const {features: entries, ...changes} = await answer.json(), changed = Object.entries(entries), anew = !!changes.whole;
  const began = performance.now();
  if (anew) [...features.keys()].forEach(erase);
  for (const [key, entry] of changed) draw(key, entry);
  [last, answeredAt] = [changes, arrived];
  restingWhatMoves(() => refreshAlerts(changes.alerts, changes.alerts_dropped));
  if (!anew && changed.length === 0 && newestUnread() === fadedTo) return;
  reframe();
  fadeUpTo(fadedTo = newestUnread());
  follow(anew);
  placeLabels();
  refreshDetails();
  refreshSearch();
  drawingMs = performance.now() - began;
}

status.onclick = () => explained = !explained;

// What the page shows grows old between answers too, as when the program is frozen or the tablet sleeps.
const sayAgain = () => restingWhatMoves(say);
setInterval(sayAgain, refreshMs);
document.addEventListener("visibilitychange", sayAgain);
(async () => {
  for (;;) {
    failed = await refresh().then(() => false, () => true);
    sayAgain();
    // A crowded map is drawn less often, which leaves time for the user's fingers.
    await new Promise(resolve => setTimeout(resolve, Math.min(Math.max(refreshMs, 4 * drawingMs), silentMs / 2)));
  }
})();
