// Keeps the page up with the program, and says how far it can be trusted.
import {held, refreshAlerts, restingWhatMoves} from "./alerts.js";
import {isDispatcher, isReadOnly, read, Refusal} from "./ask.js";
import "./base.js";
import {refreshCrews} from "./crews.js";
import {refreshDetails} from "./details.js";
import {obstacle} from "./dispatch.js";
import {refreshDrafts, triedKeys} from "./drafts.js";
import {draw, erase, fade, features, nameOf, reframe} from "./features.js";
import {refreshHere} from "./here.js";
import {placeLabels} from "./labels.js";
import {find, tell, write} from "./lists.js";
import {isolate} from "./names.js";
import {refreshReceipts} from "./orders.js";
import {refreshSearch} from "./search.js";
import {refreshSent} from "./send.js";
import {paint} from "./sheets.js";
import {follow, strays} from "./view.js";
import {span, whole} from "./words.js";

const refreshMs = 250, freshSeconds = 5, silentMs = 3000, newPostSeconds = 600;
/** @type {Changes} */
let last = {edition: "", revision: 0, seq: 0, features: {}, stale_s: null, post_wait_s: 0, post_changed_s: 0};
let answeredAt = [-Infinity, -Infinity], failed = false, locked = false, explained = false, surveyIsDue = false, surveyAt = 0;

// The steady clock stops while a tablet sleeps, and the wall clock may be put back.
const clocks = () => [Date.now(), performance.now()];
const silenceMs = () => Math.max(...clocks().map((now, i) => now - answeredAt[i]));

/** @type {Record<string, string>} */
const lostContacts = {
  "silent": "The command post is silent. This tablet is not cut off, so moving will not help.",
  "lost": "No command post is heard. It may have stopped, or be out of reach. Crews in reach still hear each other, and an SOS rings on their tablets.",
  "cut off": "This tablet is cut off. It has no links: move towards another crew.",
  "searching": "This tablet's node has just started, and has yet to hear the command post.",
  "revoked": "This tablet has been revoked. Moving will not help: it must be enrolled anew.",
};
const lostContact = () => lostContacts[last.post_contact || ""] && !["revoked", "searching"].includes(last.post_contact || "") && last.name && last.name === last.post ? `The post reaches ${last.post_contact === "cut off" ? "no" : "too few"} tablets.` : lostContacts[last.post_contact || ""];
const isStale = () => last.stale_s === null || last.stale_s >= freshSeconds;
const isCatchingUp = () => !!last.backlog && !lostContact() && isStale();

/** @returns {[stale: boolean, words: string]} */
function freshness() {
  if (locked) return [true, "The map is locked. Open the link that its program printed when it started."];
  if (silenceMs() === Infinity) return [true, "The map's program is not answering."];
  const stale = last.stale_s === null ? null : last.stale_s + silenceMs() / 1000;
  const age = stale === null ? "Not known to be up to date." : `Out of date: last up to date ${span(stale)} ago.`;
  if (failed || silenceMs() > silentMs) return [true, `The map's program is not answering. ${age}`];
  if (!last.connected) return [true, `The node is not answering. ${age}`];
  if (lostContact()) return [true, `${lostContact()} ${age}`];
  const delay = last.post_wait_s > freshSeconds ? `Delayed: updates wait at least ${span(last.post_wait_s)} before the post sends them.` : "";
  if (isCatchingUp()) return [true, `Catching up: what you see is the past. ${age} Packets still to come: ${whole(last.backlog || 0)}. ${delay}`];
  if (stale === null || stale >= freshSeconds) return [true, `${age} ${delay}`];
  return [!!delay, delay || (last.gaps && last.gaps.length > 0 ? "Live. The picture is partial." : "Live.")];
}

function notices() {
  /** @param {boolean} gone */
  const missing = gone => (last.gaps || []).filter(gap => !!gap.gone === gone).reduce((sum, gap) => sum + gap.through - parseInt(gap.after), 0);
  const unread = missing(false), gone = missing(true);
  const lacksOrders = gone > 0 || last.orders && last.orders.lost || !last.has_orders && isStale();
  return [
    isReadOnly && "This browser cannot send an SOS or acknowledge orders. Open the link that the map's program printed when it started.",
    obstacle(last),
    held > 0 && `Earlier orders and calls still to check: ${whole(held)}. Any that stands will sound.`,
    unread + gone > 0 && `This picture is partial: features ${lacksOrders ? "and urgent updates " : ""}may be missing or out of date.` +
      (unread ? ` Earlier updates still to read: ${whole(unread)}.` : "") + (gone ? ` Earlier updates that this node lacks: ${whole(gone)}.` : "") +
      " They may change what is faded.",
    !lostContact() && !last.awaited && last.previous_post && last.post_changed_s < newPostSeconds && `The command post is now ${isolate(last.post || "")}${/^#\d+$/.test(last.previous_post) ? "" : `, in place of ${isolate(last.previous_post)}`}.`,
    last.left_out && `This picture is partial: the map was full. Features left out: ${whole(last.left_out)}.`,
    strays.length > 0 && `Far from the rest: ${strays.slice(0, 3).map(f => isolate(nameOf(f).slice(0, 40))).join(", ")}` +
      `${strays.length > 3 ? ` and ${whole(strays.length - 3)} more` : ""}. Find it by name to go there.`,
    explained && last.last_bad && `The last bad geometry was ${last.last_bad}.`,
    last.unsaved && `The map cannot be saved: ${last.unsaved}`,
    last.sent_damaged && "The list of what this tablet has sent is damaged. Send again whatever is missing from it.",
  ].filter(Boolean).join("\n");
}

function say() {
  const [stale, words] = freshness();
  if (isDispatcher || last.name) write(find("strong", "#name"), isDispatcher ? "Dispatcher" : last.call_sign || last.name || "");
  write(find("span", "#counts"), `Update ${last.seq}. Features: ${features.size}.` + (last.skipped ? ` Other updates: ${last.skipped}.` : "") + (last.bad ? ` Bad geometry: ${last.bad}.` : ""));
  write(find("b", "#verdict"), words);
  find("header", "").className = stale ? "stale" : "";
  tell(find("p", "#notice"), notices());
}

const newestUnread = () => isCatchingUp() ? Infinity : (last.gaps || []).reduce((newest, gap) => Math.max(newest, gap.through), 0);

function redraw() {
  const {features: entries, whole: anew = false, clock, name, here} = last;
  let changed = fade(newestUnread(), clock ? Date.parse(clock.reached) : 0) || anew;
  if (anew) for (const key of features.keys()) if (!(key in entries)) erase(key);
  for (const key in entries) {
    const {report} = entries[key];
    // "You are here" is fresher than what this tablet last told the others.
    if (here && report && report.kind === "position" && report.sender === name) erase(key);
    else draw(key, entries[key]);
    changed = true;
  }
  surveyIsDue = surveyIsDue || changed;
  if (anew || surveyIsDue && performance.now() >= surveyAt) survey(anew);
  else if (!changed) return;
  paint();
  placeLabels();
}

/** survey does what takes a look at every feature, so on a crowded map it is done less often. @param {boolean} anew */
function survey(anew) {
  const began = performance.now();
  reframe();
  follow(anew);
  refreshSearch();
  [surveyIsDue, surveyAt] = [false, began + Math.min(20 * (performance.now() - began), silentMs)];
}

async function refresh() {
  last = await read(`changes?edition=${last.edition}&after=${last.revision}${triedKeys()}`);
  answeredAt = clocks();
  redraw();
  for (const show of [refreshCrews, refreshDetails, refreshDrafts, refreshHere, refreshSent, refreshReceipts]) show(last);
  restingWhatMoves(() => refreshAlerts(last));
}

find("span", "#status").onclick = () => explained = !explained;

// What the page shows grows old between answers too, as when the program is frozen or the tablet sleeps.
const sayAgain = () => restingWhatMoves(say);
setInterval(sayAgain, 2 * refreshMs);
document.addEventListener("visibilitychange", sayAgain);
(async () => {
  for (;;) {
    const began = performance.now(), error = await refresh().catch(error => error);
    [failed, locked] = [!!error, error instanceof Refusal && error.status === 401];
    if (failed) last.edition = ""; // it may have shown only a part of the last changes
    sayAgain();
    // However crowded the map is, a quarter of the time is left for the user's fingers.
    const tookMs = performance.now() - began;
    await new Promise(resolve => setTimeout(resolve, Math.min(Math.max(refreshMs - tookMs, tookMs / 3), silentMs / 3)));
  }
})();
