// Earlier orders: for a crew, whether the post has its acknowledgement, and for the dispatcher, whose it lacks.
import {offerPlace, originOf, sounds, warningOf, wordsOf} from "./alerts.js";
import {answerButtons, canBeAnswered, offerAnswers, wordsOfAnswers} from "./answers.js";
import {isDispatcher, read, reasonOf} from "./ask.js";
import {sendOnce} from "./drafts.js";
import {drawCard, fill, find, make, newCard, showFate, write} from "./lists.js";
import {isolate} from "./names.js";
import {onOpen, onSecondTap, opened} from "./panel.js";
import {Stored} from "./stored.js";
import {whole} from "./words.js";

/** @typedef {import("./lists.js").Fate} Fate */

const refreshMs = 1000, mostListed = 200, firstPost = "post", sought = find("input", "#order-words"), note = find("p", "#order-note");
/** @type {Record<"saved" | "confirmed" | "refused", Fate>} */
const receiptFates = {
  saved: ["waiting", "Acknowledged here. The post has not confirmed that."],
  confirmed: ["through", "The post has your acknowledgement."],
  refused: ["failed", "Your acknowledgement could not be sent. Use the voice radio."],
};
/** @type {Map<number, Receipts>} By the order's number. */
let receipts = new Map();
// The key of the order whose crews are listed, and the count of refreshes begun and under way.
let unfolded = "", begun = 0, underWay = 0;

/** @type {NonNullable<Changes["receipts"]>} */
let counts = {};
let isAnswerNeeded = false;
// The counts when the crew last looked at a list with a missed order.
const looked = new Stored("orders looked at", {missed: 0, confirmed: 0});

/** @returns {Fate} */
function fateOfAll() {
  const {saved, confirmed = 0, refused, missed = 0} = counts;
  if (isDispatcher) return ["", "Who has answered"];
  if (isAnswerNeeded) return ["waiting", "Answer needed"];
  if (missed > 0 && missed !== looked.value.missed) return ["failed", "An order was missed"];
  if (refused || saved) return refused ? ["failed", "Answer not sent"] : ["waiting", "Answer not through yet"];
  return confirmed > (missed > 0 ? looked.value.confirmed : 0) ? ["through", "Answer got through"] : ["", "Look up earlier ones"];
}

/** @param {Changes} changes has the receipts only with the alerts. */
export function refreshReceipts({alerts, receipts: fresh = {}}) {
  if (alerts) [counts, isAnswerNeeded] = [fresh, alerts.some(alert => !alert.sender && sounds(alert))];
  showFate(find("small", "#order-fate"), fateOfAll());
}

/** @param {Alert} order @returns {Fate} */
function fateOf(order) {
  const known = !order.astray && receipts.get(order.seq), receipt = order.owed ? "saved" : order.receipt;
  if (order.answers) return ["through", wordsOfAnswers(order.answers)];
  if (canBeAnswered(order) && !order.replaced) return ["waiting", "Not marked as seen."];
  if (known) {
    const {acknowledged, received, missing, off_duty: offDuty} = known.counts, lacking = received + missing;
    if (acknowledged + lacking === 0 && !offDuty) return ["waiting", "No other tablet is among those that it is for."];
    return [lacking > 0 || acknowledged === 0 ? "waiting" : "through", `${whole(acknowledged)} of ${whole(acknowledged + lacking)} have acknowledged.${known.to_unsure ? " That counts EVERY crew: the post could not tell whom it is for." : ""}${offDuty ? ` Off duty: ${whole(offDuty)}.` : ""}${known.gathering && lacking > 0 ? " The post is still asking." : ""}`];
  }
  if (isDispatcher || order.sender) return ["", ""];
  if (order.for_others) return ["", "This is for other crews."];
  return receipt ? receiptFates[receipt] : order.dismissed ? ["", ""] : order.expired ? ["failed", "Missed: it expired unanswered."] : ["waiting", "Not acknowledged."];
}

/** @param {Receipts} [known] */
function namesOf(known) {
  if (!known || !known.missing || !known.received) return "";
  /** @param {string[]} names */
  const listed = names => names.map(isolate).join(", ") || "none";
  return `No receipt, so use the voice radio: ${listed(known.missing)}\nReceived, not acknowledged: ${listed(known.received)}${known.off_duty ? `\nOff duty: ${listed(known.off_duty)}` : ""}`;
}

/** @param {Alert} order */
function newOrder({key}) {
  const unfold = () => {
    unfolded = unfolded === key ? "" : key;
    refresh();
  };
  return newCard(make("p", {className: "names"}), make("button", {className: "show", textContent: "Show"}), make("button", {className: "who", textContent: "Who has not?", onclick: unfold}),
    onSecondTap(make("button", {className: "cancel", textContent: "Cancel it"}), "Tap again to cancel", () => sendOnce("dispatch/cancel", {target: key}).then(refresh)),
    ...answerButtons(), make("p", {className: "outcome"}));
}

/** @param {HTMLElement} card @param {Alert} order */
function drawOrder(card, order) {
  const ending = order.replaced ? order.sender ? "ENDED OR REMOVED" : "CANCELLED OR REPLACED" : order.expired ? "EXPIRED" : "", isOwn = isDispatcher && !order.sender && !order.astray;
  drawCard(card, {title: order.astray ? warningOf(order) : ending || (order.dismissed || order.for_others ? "" : order.leave ? warningOf(order) : "CHECKING: this may have ended."), words: wordsOf(order), small: originOf(order), fate: fateOf(order)});
  card.className = ending ? "ended" : "";
  write(find("p", ".names", card), order.astray ? "" : namesOf(receipts.get(order.seq)));
  offerAnswers(card, order, refresh);
  offerPlace(find("button", ".show", card), order);
  find("button", ".who", card).hidden = !isOwn;
  find("button", ".cancel", card).hidden = !isOwn || !!ending || !!order.removal;
}

/** ofCrews leaves out the site's first post, which has no crew to answer. @param {Receipts} all @returns {Receipts} */
function ofCrews(all) {
  /** @param {string[]} [names] */
  const crews = names => names && names.filter(name => name !== firstPost), list = all.first_post;
  return list ? {...all, counts: {...all.counts, [list]: all.counts[list] - 1}, received: crews(all.received), missing: crews(all.missing)} : all;
}

/** @param {Alert[]} orders @returns {Promise<Receipts[]>} */
async function readReceipts(orders) {
  const chosen = orders.find(order => order.key === unfolded), latest = await read("dispatch/receipts");
  return chosen ? [...latest, await read(`dispatch/receipts/${chosen.seq}`)] : latest;
}

async function refresh() {
  if (opened !== "orders") return;
  const turn = ++begun;
  let trouble = "";
  /** @param {unknown} error */
  const failed = error => void (trouble = `This is not up to date: ${reasonOf(error)}.`);
  underWay++;
  /** @type {Alert[] | undefined} */
  const orders = await read(`orders?words=${encodeURIComponent(sought.value)}`).catch(failed);
  const known = orders && isDispatcher && await readReceipts(orders).catch(failed) || [];
  underWay--;
  if (turn !== begun) return;
  receipts = new Map(known.map(one => [one.seq, ofCrews(one)]));
  if (orders) fill(find("ul", "#order-list"), orders, newOrder, drawOrder);
  write(note, trouble || (!orders || orders.length === 0 ? "There are none." : orders.length < mostListed ? "" : "Search to find older ones."));
}

onOpen(() => {
  const {missed = 0, confirmed = 0} = counts;
  if (opened === "orders" && missed !== looked.value.missed) looked.save({missed, confirmed});
  refresh();
});
sought.oninput = refresh;
setInterval(() => underWay === 0 && refresh(), refreshMs);
