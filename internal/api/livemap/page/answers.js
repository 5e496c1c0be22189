// What the post has said to a call for help, and the dispatcher's buttons for that.
import {isDispatcher, read} from "./ask.js";
import {lendOrderForm} from "./dispatch.js";
import {sendOnce} from "./drafts.js";
import {find, make} from "./lists.js";
import {isolate} from "./names.js";
import {attempt, open} from "./panel.js";
import {when} from "./words.js";

/** @param {Answer[]} [answers] */
export const wordsOfAnswers = (answers = []) => answers.length === 0 ? "" :
  [`Seen at the post ${when(answers[0].time)}.`, ...answers.filter(one => one.text).map(one => `Reply, ${when(one.time)}: ${isolate(one.text || "")}`)].join("\n");

/** @param {Alert} alert */
export const canBeAnswered = alert => isDispatcher && !!alert.mark && !alert.all_clear && alert.astray !== "withdrawn";

export const answerButtons = () => [make("button", {className: "seen", textContent: "Mark as seen"}), make("button", {className: "reply", textContent: "Reply"})];

/** @param {HTMLElement} item has the answerButtons @param {Alert} call @param {() => void} afterMark */
export function offerAnswers(item, call, afterMark) {
  const seen = find("button", ".seen", item), reply = find("button", ".reply", item);
  [seen.hidden, reply.hidden] = [!canBeAnswered(call) || !!call.answers, !canBeAnswered(call) || !call.sender];
  seen.onclick = () => attempt(seen, () => sendOnce("dispatch/seen", {name: call.mark, crew: call.sender}).then(afterMark));
  reply.onclick = () => attempt(reply, () => draftReply(call));
}

/** draftReply leaves any order as it was typed. It shows the caller's present call sign, which still means that crew if the dispatcher adds others. @param {Alert} call */
async function draftReply({sender = "", mark = ""}) {
  /** @type {{name?: string, call_sign?: string, revoked?: boolean}[]} */
  const members = await read("dispatch/members"), caller = members.find(one => one.name === sender && !one.revoked);
  await lendOrderForm(`reply ${mark}`, {"order-to": (caller && caller.call_sign || sender).replace(/[,;]/g, " "), "order-caller": sender, "order-answers": mark});
  open("order");
}

// An order to anybody else is no reply.
find("input", "#order-to").addEventListener("input", () => find("input", "#order-answers").value = "");
