// The dispatcher's forms.
import {isDispatcher, read, Refusal} from "./ask.js";
import {map} from "./chart.js";
import {find, make, write} from "./lists.js";
import {isolate} from "./names.js";
import {onOpen, onSubmit, open, opened} from "./panel.js";

const to = find("input", "#order-to"), offered = find("datalist", "#addressees"), answers = find("input", "#order-answers");
const mostNamed = 6, mostOffered = 50;
/** @type {Record<string, HTMLInputElement>} By their forms' ids. */
const places = {marker: find("input", "#marker-place"), order: find("input", "#order-place")};
/** @type {string[]} The teams, and then the call signs. */
let addressees = [];
const pin = L.circleMarker([0, 0], {radius: 12, color: "#17212e", weight: 3, dashArray: "4 5", fillOpacity: 0.15, interactive: false, pane: "calls"});
let locked = false;

/** @param {Changes} changes */
function waiting({name = "", state, reason = "", awaited = []}) {
  const others = awaited.length - mostNamed, names = awaited.slice(0, mostNamed).map(isolate).join(", ") + (others > 0 ? ` and ${others} more` : "");
  return `This node can send nothing yet. It waits for ${names}.` + (state === "recovering" ? "" :
    "\nFirst ask by voice radio whether they are running, and bring them into reach. " +
    (reason.includes("may go on waiting") ? "It may go on waiting even then." : "It then goes on by itself.") +
    `\nOnly if no other post is running, open a terminal on ${isolate(name)} and run: sudo tidecast promote`);
}

/** obstacle is why this screen can send nothing, if it cannot. @param {Changes} changes */
export function obstacle(changes) {
  const {name, post, reason, awaited} = changes;
  if (locked) return "The dispatcher's screen is locked. Open the link that the map's program printed when it started.";
  if (!isDispatcher) return "";
  if (reason && awaited) return waiting(changes);
  if (reason && name === post) return `This node cannot accept anything now: ${reason.replace(/`/g, "")}.`;
  return name && name !== post ? `This node is not the command post, so it can send no order or marker.${post ? ` The post is ${isolate(post)}.` : ""}` : "";
}

/** typedPlace takes a comma between two digits for a decimal one, unless there is a decimal point. @param {HTMLInputElement} place */
function typedPlace(place) {
  const typed = place.value.includes(".") ? place.value : place.value.replace(/(\d),(?=\d)/g, "$1.");
  const numbers = /^\s*(-?\d+(?:\.\d+)?)[\s,;]+(-?\d+(?:\.\d+)?)\s*$/.exec(typed);
  return numbers && L.latLng(Number(numbers[1]), Number(numbers[2]));
}

/** Two taps on one spot differ a little, and must still draw one key. @param {L.LatLng | null} at */
const roughly = at => at ? [at.lat.toFixed(3), at.lng.toFixed(3)] : [];

function showPin() {
  const at = opened in places && typedPlace(places[opened]);
  if (at) pin.setLatLng(at).addTo(map);
  else pin.remove();
}

const typedNames = () => addressees.includes(to.value.trim()) ? [to.value.trim()] : to.value.split(/[,;]/).map(name => name.trim());

/** showAddressees offers ways to finish the last name, and has the button say whom the order is for. */
function showAddressees() {
  const names = typedNames(), all = names.filter(Boolean), last = (names.pop() || "").toLowerCase();
  write(find("button", "#send-order"), all.length > 0 ? `${answers.value ? "Reply" : "Send"} to ${all.map(isolate).join(", ")}` : to.value.trim() ? "Send" : "Send to every crew");
  offered.textContent = "";
  offered.append(...addressees.filter(name => name.toLowerCase().includes(last)).slice(0, mostOffered).map(name => make("option", {value: [...names, name.replace(/[,;]/g, "")].join(", ")})));
}

async function readAddressees() {
  /** @type {{name?: string, call_sign?: string, teams?: string[], listed?: boolean, revoked?: boolean}[]} */
  const members = await read("dispatch/members"), crews = members.filter(one => one.listed && !one.revoked);
  addressees = [...new Set([...crews.flatMap(one => one.teams || []), ...crews.map(one => one.call_sign || one.name || "")])];
  showAddressees();
}

for (const event of ["input", "restored"]) {
  for (const id in places) find("form", `#${id}`).addEventListener(event, showPin);
  find("form", "#order").addEventListener(event, showAddressees);
}
onOpen(showPin);
onOpen(() => opened === "order" && readAddressees().catch(() => {})); // the post checks the names anyway
map.on("click", ({latlng}) => {
  const place = places[opened];
  if (!place || place.disabled) return;
  place.value = `${latlng.lat.toFixed(6)}, ${latlng.wrap().lng.toFixed(6)}`;
  find("form", `#${opened}`).dispatchEvent(new Event("input"));
  pin.setLatLng(latlng);
});

onSubmit("marker", async send => {
  const at = typedPlace(places.marker);
  if (!at) throw new Error("tap the map first, or type a place in degrees, such as 51.82, 5.06");
  const name = find("input", "#marker-name").value, kind = find("select", "#marker-kind").value;
  await send("dispatch/marker", {name, kind, lat: at.lat, lon: at.lng}, ["marker", kind, ...roughly(at), name].join(" "));
  open("");
});
export const lendOrderForm = onSubmit("order", async send => {
  const text = find("textarea", "#order-text").value, at = typedPlace(places.order);
  const names = answers.value ? [find("input", "#order-caller").value] : typedNames().filter(Boolean);
  if (names.length === 0 && to.value.trim()) throw new Error("type a call sign or a team, or leave To empty for every crew");
  if (!at && places.order.value.trim()) throw new Error("type a place in degrees, such as 51.82, 5.06, or leave it empty");
  await send("dispatch/order", {text, answers: answers.value || undefined, to: names, at: at && {lat: at.lat, lon: at.lng}, expires_s: Number(find("select", "#expiry").value)}, [...names, text, ...roughly(at)].join(" "));
  find("input", "#order-words").value = "";
  open("orders");
}, fields => !!fields["order-text"] && !fields["order-answers"]);

document.body.classList.toggle("dispatcher", isDispatcher);
const tryKey = () => isDispatcher && read("dispatch/receipts").then(() => locked = false, error => locked = error instanceof Refusal && error.status === 401);
addEventListener("hashchange", tryKey);
tryKey();
