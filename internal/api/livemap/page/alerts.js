// Urgent updates, which stay up and sound until somebody acknowledges them. The program keeps which have been.
import {answerButtons, offerAnswers, wordsOfAnswers} from "./answers.js";
import {ask, isDispatcher} from "./ask.js";
import {placeOfCrew} from "./crews.js";
import {goTo} from "./details.js";
import {sendOnce} from "./drafts.js";
import {features} from "./features.js";
import {fill, find, make, write} from "./lists.js";
import {isolate} from "./names.js";
import {onSecondTap} from "./panel.js";
import {sound} from "./sound.js";
import {mayBeOld, notAtPost, when, whenHeard, whenSent} from "./words.js";

const panel = find("section", "#alerts"), list = find("ul", "#alert-list"), all = find("button", "#dismiss-all");
// A finger may be on its way to what was there before. So a button rests for lookMs after it has come or moved,
// after its words have changed, and after any dismissal.
const lookMs = 1000;
const warnings = {
  sure: "",
  unsure: "MAY HAVE ENDED: this tablet cannot read all that came after it, so it does not sound.",
  untimed: "MAY HAVE EXPIRED: this tablet cannot be sure of the time at the post. Check the time that it is valid until.",
  unconfirmed: "NOT CONFIRMED: this has yet to be found among the present post's updates.",
  unordered: "THIS MAY HAVE CHANGED OR ENDED: two bridges have heard of it, in an order that is not known. Ask by voice radio.",
  repeated: "THIS MAY BE AN OLD ONE, SENT AGAIN. Ask by voice radio.",
  withdrawn: "WITHDRAWN: this was sent under a key that is revoked. Do not act on it.",
  unsigned: "WITHDRAWN: a stolen post gave this, and nothing shows that the crew sent it. Ask by voice radio.",
};
/** @type {Alert[]} */
let standing = [];
/** How many earlier ones are not listed, since their ends may be among the unread updates. */
export let held = 0;
/** The latest that it may be at the post, if this tablet cannot be sure. */
let mayBeAt = NaN;
/** @type {WeakMap<Element, number>} */
const timers = new WeakMap(), shownAt = new WeakMap();

const buttons = () => [all, ...[...list.children].flatMap(item => [find("button", ".dismiss", item), find("button", ".seen", item)])];

/** @param {HTMLButtonElement} button */
function rest(button) {
  clearTimeout(timers.get(button));
  button.disabled = true;
  timers.set(button, setTimeout(() => button.disabled = false, lookMs));
}

/** restingWhatMoves makes a change to the panel, or to anything above it. @param {() => void} change */
export function restingWhatMoves(change) {
  /** @param {Element} button */
  const placeOf = button => Math.round(button.getBoundingClientRect().top), before = new Map(buttons().map(button => [button, placeOf(button)]));
  change();
  buttons().filter(button => placeOf(button) !== before.get(button)).forEach(rest);
}

/** If the program is not answering they stay up, and the bar says why. @param {Alert[]} alerts */
function dismiss(alerts) {
  buttons().forEach(rest);
  ask("dismiss", {method: "POST", body: JSON.stringify(Object.fromEntries(alerts.map(a => [a.key, a.text])))}).catch(() => {});
}
all.onclick = () => dismiss(standing.filter((alert, i) => isAlarm(alert) && performance.now() - shownAt.get(list.children[i]) >= lookMs));

/** isAlarm is false for an order, which is never acknowledged in bulk, and for a warning. @param {Alert} alert */
const isAlarm = alert => sounds(alert) && !alert.astray && !!(alert.sender || alert.alarm || alert.shared);

/** @param {Alert} alert */
export const sounds = alert => alert.leave !== "unsure";

/** @param {Alert} alert */
export const warningOf = ({seq, sender, astray, until, leave = "sure", said_over_by: crew, may_be_older: mayBeOlder, may_repeat: mayRepeat}) =>
  warnings[sender && astray === "withdrawn" ? "unsigned" : astray || leave] || until && Date.parse(until) <= mayBeAt && warnings.untimed || mayRepeat && warnings.repeated ||
  (mayBeOlder && !sender ? warnings.unordered : mayBeOlder ? `${mayBeOld}${seq === 0 ? ` ${notAtPost}` : ""}` : seq === 0 ? notAtPost : crew ? `${isolate(crew)} says this is over. The post has not confirmed that the device is that crew's.` : "");

/** @param {Alert} alert */
export const wordsOf = alert => alert.cancels ? `CANCELLED: ${alert.cancels}` : alert.text;

/** @param {Alert} alert */
export const originOf = ({seq, time = "", until, sent_at: sent, made_ms: made = sent}) => seq === 0 ? `It was ${whenHeard(time, made)}` :
  `Update ${seq}${time ? `, ${whenSent(time, made)}` : ""}${until ? `, valid until ${when(until)}` : ""}`;

/** offerPlace has a button go to an alert's place, or else to its sender. @param {HTMLButtonElement} button @param {Alert} alert */
export function offerPlace(button, {feature = "", sender = "", astray}) {
  const key = features.has(feature) ? feature : placeOfCrew(sender);
  button.hidden = !!astray || !features.has(key);
  button.onclick = () => goTo(key);
}

/** deviceButton lets the dispatcher say whose device has raised an alarm, so that the crew can end it. @param {Alert} alert */
const deviceButton = ({key}) => onSecondTap(make("button", {textContent: "It is their device", className: "device"}), "Tap again to confirm", () => {
  const {device, said_over_by: crew} = standing.find(alert => alert.key === key) || {};
  return sendOnce("dispatch/device", {device, crew});
});

/** @param {Alert} alert */
const newItem = alert => make("li", {}, make("div", {}, make("strong"), make("p", {dir: "auto"}), make("small")), make("footer", {className: "actions"}, deviceButton(alert), ...answerButtons(),
  make("button", {textContent: "Show", className: "show"}), make("button", {textContent: "Acknowledge", className: "dismiss danger"}), make("p", {className: "outcome"})));

/** @param {HTMLElement} item @param {Alert} alert */
function drawItem(item, alert) {
  const [warning, words, origin] = item.children[0].children, away = find("button", ".dismiss", item), doubt = alert.astray || alert.leave || "";
  if (words.textContent !== wordsOf(alert) || item.className !== doubt) {
    shownAt.set(item, performance.now());
    [away, find("button", ".seen", item)].forEach(rest);
  }
  write(warning, warningOf(alert));
  write(words, wordsOf(alert));
  write(origin, [originOf(alert), wordsOfAnswers(alert.answers)].filter(Boolean).join(". "));
  offerAnswers(item, alert, () => dismiss([alert]));
  write(away, isDispatcher && alert.mark ? "Silence" : "Acknowledge");
  item.className = doubt;
  find("button", ".device", item).hidden = !isDispatcher || !alert.said_over_by;
  offerPlace(find("button", ".show", item), alert);
  away.onclick = () => dismiss([alert]);
}

/** @param {Changes} changes has the alerts only when they have changed. */
export function refreshAlerts({alerts: listed, alerts_held: unlisted = 0, alerts_dropped: dropped, may_be_at: latest = ""}) {
  mayBeAt = Date.parse(latest);
  if (listed) held = unlisted;
  const ours = (listed || standing).filter(alert => !isDispatcher || !alert.for_crew), calls = ours.filter(alert => isDispatcher && alert.unseen);
  const alerts = [...calls, ...ours.filter(alert => !calls.includes(alert))];
  const hasNewer = alerts.length > 0 && standing.length > 0 && (alerts[0].seq > standing[0].seq || (alerts[0].seq === 0 || calls.length > 0) && !standing.some(({key}) => key === alerts[0].key));
  fill(list, standing = alerts, newItem, drawItem);
  if (hasNewer) list.scrollTop = 0;
  write(find("span", "#alert-count"), (standing.length === 1 ? "Urgent" : `${standing.length} urgent, ${calls.length > 0 && calls.length < standing.length ? "calls" : "the newest"} first`) + (dropped ? `. ${dropped} older ones did not fit` : ""));
  all.hidden = standing.filter(isAlarm).length < 2;
  panel.hidden = standing.length === 0;
  document.body.classList.toggle("alerted", !panel.hidden);
  sound(standing.some(sounds));
}
