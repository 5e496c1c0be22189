// Urgent updates, which stay up until somebody dismisses them. The program keeps which have been.
import {ask} from "./ask.js";
import {goTo} from "./details.js";
import {features} from "./features.js";
import {fill, make, write} from "./lists.js";

const [panel, list, summary, all] = ["alerts", "alert-list", "alert-count", "dismiss-all"].map(id => document.getElementById(id));
// A finger may be on its way to what was there before. So a button rests for lookMs after it has come or moved,
// after its words have changed, and after any dismissal.
const lookMs = 1000;
const warnings = {
  unconfirmed: "NOT CONFIRMED: this has yet to be found among the present post's updates.",
  withdrawn: "WITHDRAWN: this was sent under a key that is revoked. Do not act on it.",
};
let standing = [];

const buttons = () => [all, ...list.querySelectorAll(".dismiss")];

function rest(button) {
  clearTimeout(button.timer);
  Object.assign(button, {disabled: true, timer: setTimeout(() => button.disabled = false, lookMs)});
}

// restingWhatMoves makes a change to the panel, or to anything above it.
export function restingWhatMoves(change) {
  const placeOf = button => Math.round(button.getBoundingClientRect().top), before = new Map(buttons().map(button => [button, placeOf(button)]));
  change();
  buttons().filter(button => placeOf(button) !== before.get(button)).forEach(rest);
}

// If the program is not answering they stay up, and the bar says why.
function dismiss(alerts) {
  buttons().forEach(rest);
  ask("dismiss", {method: "POST", body: JSON.stringify(Object.fromEntries(alerts.map(a => [a.key, a.text])))}).catch(() => {});
}
all.onclick = () => dismiss(standing.filter((_, i) => performance.now() - list.children[i].shownAt >= lookMs));

function newItem() {
  const item = make("li"), words = make("div"), away = make("button", {textContent: "Dismiss", className: "dismiss"});
  words.append(make("strong"), make("p", {dir: "auto"}), make("small"));
  item.append(words, make("button", {textContent: "Show", className: "show"}), away);
  return item;
}

function drawItem(item, alert) {
  const [words, show, away] = item.children;
  const when = alert.time ? `, sent ${new Date(alert.time).toLocaleString([], {dateStyle: "medium", timeStyle: "medium"})}` : "";
  if (words.children[1].textContent !== alert.text || item.className !== (alert.astray ?? "")) {
    item.shownAt = performance.now();
    rest(away);
  }
  write(words.firstChild, warnings[alert.astray] ?? "");
  write(words.children[1], alert.text);
  item.className = alert.astray ?? "";
  write(words.lastChild, `Update ${alert.seq}${when}`);
  show.hidden = !!alert.astray || !features.has(alert.feature);
  show.onclick = () => goTo(alert.feature);
  away.onclick = () => dismiss([alert]);
}

// refreshAlerts is given the alerts only when they have changed.
export function refreshAlerts(alerts, dropped) {
  const newest = standing[0]?.seq;
  standing = alerts ?? standing;
  fill(list, standing, newItem, drawItem);
  if (standing[0]?.seq > newest) list.scrollTop = 0;
  write(summary, (standing.length === 1 ? "Urgent" : `${standing.length} urgent, the newest first`) + (dropped ? `. ${dropped} older ones did not fit` : ""));
  all.hidden = standing.length < 2;
  panel.hidden = standing.length === 0;
}
