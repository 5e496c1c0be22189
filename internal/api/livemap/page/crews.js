// What the crews have reported and the post has said: the calls for help first, then the newest, and last any feeds.
import {read} from "./ask.js";
import {goTo, removeButton, timesOf} from "./details.js";
import {features} from "./features.js";
import {drawCard, fill, find, make, newCard, showFate, write} from "./lists.js";
import {isolate} from "./names.js";
import {onOpen, opened} from "./panel.js";
import {photos, showPhoto} from "./photos.js";
import {Stored} from "./stored.js";
import {counted, when} from "./words.js";

/** @typedef {{key: string, seq: number, name?: string, report: CrewReport}} Listed */

const pageReports = 50, noticesMs = 2000, mostLooked = 10000, more = find("button", "#more-reports");
/** @type {Map<string, Listed>} */
const reports = new Map();
/** @type {Map<string, string>} The key of each crew's position, by its name. */
const positions = new Map();
/** @type {Notice[]} */
let notices = [];
let callNames = new Set(/** @type {string[]} */ ([]));
let most = pageReports, someAreGone = false, ownName = "";
// What the list had when it was last open. Neither times nor numbers would do, since a branch brings old messages late.
const looked = new Stored("messages looked at", {ids: /** @type {string[]} */ ([])});

/** @param {string} name */
export const placeOfCrew = name => positions.get(name) || "";

/** The program says which words call for help. An alarm may be a call's repeat, which has another name. @param {Listed} listed */
const isCall = ({name = "", report}) => report.kind === "sos" || callNames.has(name);

/** @param {string} [name] */
export const isCalling = name => [...reports.values()].some(one => one.report.kind === "sos" && one.report.sender === name && one.key.endsWith("/sos"));

/** hasCalledInWords reports a note or the like that is a call for help, and stands. @param {string} [name] */
export const hasCalledInWords = name => [...reports.values()].some(one => one.report.kind !== "sos" && one.report.sender === name && isCall(one));

/** listed leaves out a photo that belongs to a note. */
function listed() {
  const all = [...reports.values()], attached = new Set(all.filter(({report}) => report.kind !== "photo").map(({report}) => report.sender + report.photo));
  return all.filter(({report}) => report.kind !== "photo" || !attached.has(report.sender + report.photo));
}

/** @param {HTMLElement} card @param {Listed} listed */
function drawReport(card, listed) {
  const {key, seq, report} = listed;
  const show = find("button", ".show", card), who = isolate(report.call_sign || report.sender);
  drawCard(card, {title: isCall(listed) ? `SOS from ${who}` : report.kind === "safe" ? `${who} ${report.may_be_older ? "may have" : "has"} ended ${report.alert ? "an alert" : "its SOS"}` : who, words: report.text || "", small: timesOf(report, seq)});
  card.className = isCall(listed) ? "call" : "";
  showPhoto(find("span", ".photo", card), report);
  show.hidden = !features.has(key);
  show.onclick = () => goTo(key);
}

/** @param {Listed} listed */
const newReport = ({key}) => newCard(make("button", {className: "show", textContent: "Show"}), removeButton(() => ({target: key, name: (reports.get(key) || {}).name})),
  make("span", {className: "photo"}), make("p", {className: "outcome"}));

const newNotice = () => newCard(make("a", {className: "button", textContent: "Open", target: "_blank", rel: "noreferrer"}));

/** @param {HTMLElement} card @param {Notice} notice */
function drawNotice(card, {seq, time, text, link, chat, series, withdrawn}) {
  const title = withdrawn ? "WITHDRAWN: this was sent under a key that is revoked." : chat ? "Chat" : link ? "A file from the post" : series ? "A series from the post, the newest first" : "From the post";
  drawCard(card, {title, words: text, small: `Update ${seq}${time ? `, sent ${when(time)}` : ""}`});
  card.className = series ? "series" : "";
  Object.assign(find("a", "", card), {hidden: !link, href: link || ""});
}

/** @param {Listed | Notice} one */
const timeOf = one => Date.parse(("report" in one ? one.report.time : one.time) || "") || 0;

/** @param {Listed | Notice} one */
const idOf = one => "report" in one && one.name || one.key;

/** @param {Listed | Notice} one */
const rankOf = one => "report" in one ? isCall(one) ? 0 : one.seq ? 2 : 1 : one.feed ? 3 : 2;

function drawList() {
  const all = listed(), calls = all.filter(isCall).length, placed = [...positions.values()].filter(key => features.has(key)).length;
  const cards = [...all, ...notices], old = new Set(looked.value.ids);
  const news = cards.filter(one => rankOf(one) < 3 && !old.has(idOf(one)) && !("report" in one && one.report.sender === ownName));
  if (opened === "reports" && news.splice(0).length > 0) looked.save({ids: [...new Set([...cards.map(idOf), ...old])].slice(0, mostLooked)});
  const unread = news.filter(one => rankOf(one) > 0).length, counts = `${placed} on the map, ${counted(all.length, "report")}`;
  showFate(find("small", "#crew-count"), calls > 0 ? ["failed", `${counted(calls, "call")} for help${unread > 0 ? `. ${unread} new` : ""}`] : news.length > 0 ? ["waiting", `${news.length} new. ${counts}`] : ["", counts]);
  if (opened !== "reports") return;
  cards.sort((a, b) => rankOf(a) - rankOf(b) || b.seq - a.seq || timeOf(b) - timeOf(a));
  fill(find("ul", "#report-list"), cards.slice(0, most), one => "report" in one ? newReport(one) : newNotice(), (card, one) => "report" in one ? drawReport(card, one) : drawNotice(card, one));
  more.hidden = cards.length <= most;
  write(find("p", "#report-note"), someAreGone ? "The map has had no room for some older ones." : cards.length === 0 ? "There is no message, file or call for help." : "");
}

/** @param {Changes} changes */
export function refreshCrews(changes) {
  if (changes.whole) [reports, positions, photos].forEach(known => known.clear());
  let changed = !!changes.whole || !!changes.alerts;
  if (changes.alerts) callNames = new Set(changes.calls);
  for (const key in changes.features) {
    const {report, seq, name} = changes.features[key];
    if (!report && !reports.has(key) && !key.startsWith("crews/")) continue;
    changed = true;
    reports.delete(key);
    if (report && report.kind === "position") positions.set(report.sender, key);
    else if (report) reports.set(key, {key, seq, name, report});
    if (report && report.photo && report.cursor) photos.set(report.photo, report.cursor);
  }
  [someAreGone, ownName] = [!!changes.old_reports_gone, changes.name || ""];
  if (changed) drawList();
}

/** @param {number} count */
function listUpTo(count) {
  most = count;
  drawList();
}
more.onclick = () => listUpTo(2 * most);
onOpen(() => listUpTo(pageReports));

(async () => {
  for (;; await new Promise(resolve => setTimeout(resolve, noticesMs))) {
    notices = await read("messages").catch(() => notices); // the bar says why
    drawList();
  }
})();
