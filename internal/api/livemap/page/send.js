// This crew's SOS and notes, and whether each has got through.
import {wordsOfAnswers} from "./answers.js";
import {reasonOf} from "./ask.js";
import {hasCalledInWords, isCalling} from "./crews.js";
import {sendOnce} from "./drafts.js";
import {remind} from "./here.js";
import {drawCard, fill, find, make, newCard, showFate, write} from "./lists.js";
import {isolate} from "./names.js";
import {onSecondTap, onSubmit} from "./panel.js";
import {shrunk} from "./photos.js";
import {when, whole} from "./words.js";

/** @typedef {import("./lists.js").Fate} Fate */

const picker = find("input", "#photo"), preview = find("div", "#preview"), dropPhoto = find("button", "#drop-photo"), endCall = find("button", "#end-sos");
const titles = {sos: "SOS", safe: "End of SOS", note: "Note"};
// The photo to send is a data: address in a hidden field, so that it is a part of the note's draft.
const note = find("form", "#note"), photo = find("textarea", "#photo-data");
/** @type {Promise<unknown>} */
let shrinking = Promise.resolve();
// A tap on the form that a note has just left empty is meant for that note.
let hasSentNote = false;
note.addEventListener("input", () => hasSentNote = false);

/** @param {Message} message @param {boolean} withReason @returns {Fate} */
function fateOf({parts}, withReason) {
  const waiting = parts.find(part => part.status !== "accepted");
  if (!waiting) return ["through", "Got through"];
  if (waiting.status === "replaced") return ["", "Overtaken by a later one"];
  if (waiting.status === "former") return ["failed", withReason ? "NOT SENT: this tablet has since been enrolled anew" : "NOT SENT"];
  const reason = withReason ? `${waiting.reason ? `: ${waiting.reason}` : ""}. The tablet keeps trying` : waiting.crews ? `. Heard by ${whole(waiting.crews)}` : "";
  return ["waiting", `${waiting === parts[0] ? "Not through yet" : "Photo not through yet"}${reason}`];
}

/** @param {Message} [call] the last word on an SOS @param {Answer[]} [answers] to that very one */
function showCall(call, answers) {
  for (const inFull of [false, true]) {
    const element = inFull ? find("p", "#sos-state") : find("small", "#sos-fate"), [kind, words] = call ? fateOf(call, inFull) : ["", ""];
    if (!call || call.kind === "safe" && kind === "through" && !inFull) showFate(element, ["", inFull ? "" : "Call for help"]);
    else if (!inFull && answers) showFate(element, ["through", "Seen at the post"]);
    else if (!inFull) showFate(element, /** @type {Fate} */ ([kind, call.kind === "sos" ? words : "End not through yet"]));
    else showFate(element, /** @type {Fate} */ ([kind, `${titles[call.kind]}, ${when(call.time)}${call.text ? `: “${isolate(call.text)}”` : ""}. ${words}.${call.placed || call.kind === "safe" ? "" : " It has no position: say where you are."}` +
      (answers ? `\n${wordsOfAnswers(answers)}` : call.kind === "sos" && kind === "through" ? " Nobody is known to have seen it yet." : "")]));
  }
}

function showRemoval() {
  showFate(find("small", "#sos-fate"), ["failed", "Removed by the post"]);
  showFate(find("p", "#sos-state"), ["failed", "The command post has taken your SOS off every map. Send it again if you still need help."]);
}

/** @param {Changes} changes */
export function refreshSent({sent = [], name, sos, sos_removed: isRemoved}) {
  const newest = [...sent].reverse(), notes = newest.filter(message => message.kind === "note").map(message => fateOf(message, false));
  const call = newest.find(message => message.kind !== "note");
  if (isRemoved && (!call || call.kind === "sos" && fateOf(call, false)[0] === "through")) showRemoval();
  else showCall(call, call && sos && call.kind === "sos" && sos.made_ms === Date.parse(call.time) ? sos.answers : undefined);
  endCall.hidden = !hasCalledInWords(name) && (call ? call.kind !== "sos" : !isCalling(name));
  showFate(find("small", "#note-fate"), notes.find(([kind]) => kind === "waiting") || notes[0] || ["", "Say what you see"]);
  fill(find("ul", "#sent"), newest, () => newCard(), (card, message) => drawCard(card, {
    title: titles[message.kind] + (message.parts.length > 1 ? " with a photo" : ""), words: message.text || "", small: when(message.time), fate: fateOf(message, true),
  }));
}

function showPreview() {
  [preview.textContent, dropPhoto.hidden] = ["", !photo.value];
  if (photo.value) preview.append(make("img", {src: photo.value, alt: "The photo to send"}));
}
note.addEventListener("restored", showPreview);

/** @param {Blob} [file] */
function choosePhoto(file) {
  const chosen = shrinking = (file ? shrunk(file) : Promise.resolve("")).then(address => {
    if (chosen !== shrinking) return;
    photo.value = address;
    showPreview();
    note.dispatchEvent(new Event("input"));
  });
  [picker.value, dropPhoto.hidden] = ["", false];
  chosen.catch(error => write(find("p", ".outcome", note), `Choose another photo: ${reasonOf(error)}.`));
}
picker.onchange = () => picker.files && picker.files[0] && choosePhoto(picker.files[0]);
dropPhoto.onclick = () => choosePhoto();

onSubmit("sos", send => remind().then(() => send("send", {kind: "sos", text: find("textarea", "#sos-text").value})));
onSecondTap(endCall, "Tap again if you need no help", () => remind().then(() => sendOnce("send", {kind: "safe"})));
onSubmit("note", async send => {
  await Promise.all([shrinking, remind()]);
  const text = find("textarea", "#note-text").value;
  if (text || photo.value || !hasSentNote) await send("send", {kind: "note", text, photo: photo.value.split(",")[1]});
  hasSentNote = true;
});
