// Urgent updates, which stay up until somebody dismisses them. The program keeps which have been.
import {goTo} from "./details.js";
import {features} from "./features.js";
import {fill, make, write} from "./lists.js";

const [panel, list, summary, all] = ["alerts", "alert-list", "alert-count", "dismiss-all"].map(id => document.getElementById(id));
// A new alert may appear under a finger that was aimed at another, so it cannot be dismissed at once.
const lookMs = 1000;
const warnings = {
  unconfirmed: "NOT CONFIRMED: this has yet to be found among the present post's updates.",
  withdrawn: "WITHDRAWN: this was sent under a key that is revoked. Do not act on it.",
};
let standing = [];

// If the program is not answering they stay up, and the bar says why.
const dismiss = alerts => fetch("dismiss", {method: "POST", body: JSON.stringify(Object.fromEntries(alerts.map(a => [a.key, a.text])))}).catch(() => {});
all.onclick = () => dismiss(standing.filter((_, i) => !list.children[i].lastChild.disabled));

function newItem() {
  const item = make("li"), words = make("div"), away = make("button", {textContent: "Dismiss", className: "dismiss", disabled: true});
  setTimeout(() => away.disabled = false, lookMs);
  words.append(make("strong"), make("p", {dir: "auto"}), make("small"));
  item.append(words, make("button", {textContent: "Show", className: "show"}), away);
  return item;
}

function drawItem(item, alert) {
  const [words, show, away] = item.children;
  const when = alert.time ? `, sent ${new Date(alert.time).toLocaleString([], {dateStyle: "medium", timeStyle: "medium"})}` : "";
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
