// Names are only ever put in with textContent or title, so they stay text.
import {isolate, plain} from "./names.js";

const $ = id => document.getElementById(id);
const states = {
  awaited: "Waited for", silent: "Silent", trouble: "Trouble", behind: "Behind", unheard: "Not heard yet",
  unconfirmed: "Not heard lately", answered: "Answered", current: "Current", observing: "Observer, behind", off: "Off duty", revoked: "Revoked",
};
const filters = {all: "All", beyond: "Beyond the narrowest place", ...states};
const needsAttention = {
  silent: tablets => `Reports have stopped from ${tablets}`,
  trouble: tablets => `Trouble at ${tablets}`,
  behind: tablets => `${tablets} behind`,
  unheard: tablets => `Nothing has been heard of ${tablets}`, // one that died before this post started never turns silent
};
const pageRows = 100, mostCrossings = 8, mostListed = 5, freshSeconds = 5, quietSeconds = 2, newPostSeconds = 900, refreshMs = 1000, answerMs = 5000;
const mostOnRoll = 200, bytesPerMs = 40;
const collator = new Intl.Collator(undefined, {numeric: true});
const orders = {
  need: () => 0, // as the post sent them
  name: (a, b) => collator.compare(a.name, b.name),
  lag: (a, b) => (b.lag_s ?? -1) - (a.lag_s ?? -1),
  contact: (a, b) => (b.contact_s ?? -1) - (a.contact_s ?? -1),
  disk: (a, b) => diskLeft(a) - diskLeft(b),
};
const choice = {filter: "all", sort: "need", rows: pageRows};
let site = null;
let fetched = 0; // bytes since the last refresh began
let chosenOrder = null; // a cursor, or null for the newest

const diskLeft = t => t.disk_free_bytes ?? Number.MAX_VALUE;
const whole = n => Math.round(n).toLocaleString("en");
const rate = n => n < 10 ? String(n) : whole(n);
const count = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
const listed = (names, total = names.length, most = mostListed) => names.slice(0, most).map(isolate).join(", ") + (total > most ? ` and ${whole(total - most)} more` : "");
const countBeyond = () => site.beyond ?? site.narrowest?.beyond.length;

function span(seconds) {
  if (seconds < 90) return `${seconds < 10 ? seconds.toFixed(1) : whole(seconds)} s`;
  return seconds < 5400 ? `${whole(seconds / 60)} min` : `${whole(seconds / 3600)} h`;
}

function disk(t) {
  if (t.disk_hours != null) return t.disk_hours > 9999 ? "over a year" : span(t.disk_hours * 3600);
  return t.disk_free_bytes == null ? "" : `${(t.disk_free_bytes / 1e9).toFixed(1)} GB`;
}

function make(tag, text = "", className = "") {
  return Object.assign(document.createElement(tag), {textContent: text, className});
}

// fill reuses elements, so that a click or a selection survives the next refresh.
function fill(parent, items, create, update) {
  while (parent.children.length > items.length) parent.lastChild.remove();
  parent.append(...Array.from({length: items.length - parent.children.length}, create));
  [...parent.children].forEach((child, i) => update(child, items[i]));
}

const fillList = (list, lines) => fill(list, lines, () => make("li"), (item, line) => set(item, "textContent", line));

function set(element, key, value) {
  if (element[key] !== value) element[key] = value;
}

const outOfDate = status => status.never_current ? "It has not been up to date since it started. "
  : status.stale_s >= freshSeconds ? `It was last up to date ${span(status.stale_s)} ago. ` : "";

// takeover names a post that is taking over, or has lately done so.
function takeover(status) {
  if (status.next_post) return `${isolate(status.next_post)} is taking over as the command post. `;
  if (!status.previous_post || status.post_changed_s > newPostSeconds) return "";
  return `${status.post === status.name ? "This node" : isolate(status.post)} took over from ${isolate(status.previous_post)} as the command post, ${span(status.post_changed_s)} ago` +
    (status.post === status.name ? ". " : " or earlier. "); // another node knows only when it heard
}

// tenure is what the operator at the post should know of how it came by the role.
function tenure(status) {
  if (status.stand_in) return "This node is standing in, and hands the role back when the post returns. To keep it here, run tidecast promote.";
  if (!status.forced_steps || status.sure || !status.unanswered) return "";
  return `This term opened without the panel. Bring ${listed(status.unanswered)} into reach, so that any updates that only they have are published again.`;
}

// A spare that says this for more than a few seconds cannot reach the panel, or has been told not to take over.
const sparesAdvice = status => status.role !== "spare" || status.awaited ? ""
  : status.takeover ? "If this spare does not take over by itself, check that the post has stopped, and run tidecast promote here. "
    : "To take over, check that the post has stopped, and run tidecast promote here. ";

function outOfTouch(status) {
  switch (status.post_contact) {
    case "silent": return `The command post is silent. This tablet still reaches the tablets around ${isolate(status.post)}, so moving will not help. ${sparesAdvice(status)}`;
    case "lost": return `No command post ${status.post_heard_s == null ? "is heard" : `has been heard for ${span(status.post_heard_s)}`}. This tablet cannot tell whether it has stopped, or is only out of reach. Crews in reach still hear each other. `;
    case "cut off": return "This tablet is cut off: it has no links. Move towards another tablet. ";
    case "revoked": return "This node has been revoked. To use this device again, enrol it anew. ";
    default: return "This node has just started, and is looking for the command post. ";
  }
}

// A post counts as heard for some seconds after it has died.
const lastHeard = status => status.post_heard_s >= quietSeconds ? ` It was last heard ${span(status.post_heard_s)} ago, and may have stopped.` : "";

// advice is for a node that waits because another may be the post.
const advice = status => "First ask by voice radio whether they are running, and bring them into reach. " +
  (status.reason?.includes("may go on waiting") ? "It may go on waiting even then.\n" : "It then goes on by itself.\n") +
  `Only if no other post is running, open a terminal on ${isolate(status.name)} and run: sudo tidecast promote`;

function ownVerdict(status) {
  const fenced = status.state === "fenced", heard = status.post_contact === "heard";
  // Nobody is sent to a post that is being replaced, or whose word is not arriving. A word from before the change was another's.
  const working = heard && !status.next_post && status.post && status.post !== status.name && !(status.post_heard_s > status.post_changed_s);
  const touch = heard || status.next_post ? takeover(status) : outOfTouch(status);
  if (status.awaited && !working && status.links.length) return ["stopped", `Not accepting. This node waits for ${listed(status.awaited)}.\n${advice(status)}`];
  if (fenced || status.awaited) {
    const inStep = working && !outOfDate(status);
    return [inStep ? "slow" : "stopped", (`Not accepting: ${status.reason}. ${working ? "" : touch}${outOfDate(status)}` +
      (working ? `Point publishers at ${isolate(status.post)}, which has the site's page.${lastHeard(status)}` : "") + (inStep ? " This node is up to date." : "")).trim()];
  }
  const current = working && !outOfDate(status), delayed = current && status.post_wait_s > freshSeconds;
  const well = current && !delayed && !status.warnings && !status.disk_trouble && !status.radio_trouble;
  return [well ? "good" : heard || status.post_contact === "searching" ? "slow" : "stopped",
    (well ? "All is well. " : "") + (current ? "This tablet is up to date. " : "") + touch + (working && !current ? "This tablet hears the command post. " : "") + outOfDate(status) +
    (delayed ? `New updates wait at least ${span(status.post_wait_s)} before the post sends them. ` : "") +
    (status.observer ? "This node is an observer, so it may fall behind, and gets orders and the present state first. " : "") +
    `\nThis node is not the post. It has ${count(status.delivered, "update")} and ${count(status.links.length, "link")}.` +
    (working ? ` The site's page is on ${isolate(status.post)}.` : "")];
}

const named = state => listed(site.tablets.filter(t => t.state === state).map(t => t.name), site.counts[state]);

// The post sees only what has reached it, and what some publishers tell it, so each figure is a lower limit.
const longestWait = status => Math.max(site.waited_s, status.post_wait_s ?? 0);

function streamVerdict(status) {
  const waited = longestWait(status), oldest = `the oldest for at least ${span(waited)}.`;
  const waits = (site.waiting ? ` At least ${count(site.waiting, "update")} waiting, ${oldest}` : waited >= 1 ? ` Updates are waiting at their publisher, ${oldest}` : "") +
    (site.more_waiting ? " More are waiting behind their publisher, which has been made to pause." : "");
  const awaited = named("awaited");
  if (status.state === "waiting for promote" && awaited) return ["stopped", `Not accepting. This node waits for ${awaited}.${waits}\n${advice(status)}`];
  if (!status.accepting) return ["stopped", `Not accepting: ${site.why}.${awaited ? ` Waiting for ${awaited}.` : ""}${waits}`];
  if (site.why) return ["slow", `Holding back: ${site.why}.${waits}`];
  if (site.more_waiting || waited >= 1) return ["slow", `Not keeping up with what is offered.${waits}`];
  if (waits) return ["good", `Accepting.${waits}`];
  return ["good", site.offered_per_s + site.accepted_per_s > 0 ? "Accepting all that is offered." : "Ready. Nothing is being offered."];
}

function verdict(status) {
  if (!site) return ownVerdict(status);
  const [kind, stream] = streamVerdict(status);
  const needs = Object.entries(needsAttention).filter(([state]) => site.counts[state])
    .map(([state, words]) => `${words(count(site.counts[state], "tablet"))}: ${named(state)}.`);
  if (site.post.trouble) needs.unshift(`The post: ${site.post.trouble.join(", ")}.`);
  const lines = [stream, status.accepting ? takeover(status) + tenure(status) : status.state === "recovering" ? "This node is finding out who the post is." : "", ...needs];
  return [kind === "good" && (needs.length || site.warnings || tenure(status)) ? "slow" : kind, lines.filter(Boolean).join("\n")];
}

function drawRates(status) {
  $("accepted").textContent = rate(site.accepted_per_s);
  $("offered").textContent = rate(site.offered_per_s) + (status.holding_back || site.more_waiting ? " or more" : "");
  const waits = site.waiting || longestWait(status) >= 1;
  $("waiting").textContent = waits ? `${whole(Math.max(site.waiting, 1))} or more` : "0";
  $("waited").textContent = waits ? `, the oldest for at least ${span(longestWait(status))}` : "";
  const history = site.history, seconds = Math.max(history.length - 1, 60);
  // A burst of a second or two runs off the top, or it would flatten the rest.
  const heights = history.map(s => Math.max(s.offered, s.accepted)).filter(n => n > 0).sort((a, b) => a - b);
  const peak = Math.ceil(1.2 * (heights[Math.floor(0.9 * (heights.length - 1))] ?? 1));
  const x = i => 1 - (history.length - 1 - i) / seconds;
  const points = key => history.map((s, i) => `${x(i)},${Math.max(1 - s[key] / peak, 0)}`).join(" ");
  $("accepted-line").setAttribute("points", `${x(0)},1 ${points("accepted")} 1,1`);
  $("offered-line").setAttribute("points", points("offered"));
  $("peak").textContent = whole(peak);
  $("span").textContent = `${span(seconds)} ago`;
}

function drawNarrowest(status) {
  // Only links that the stream fills are measured afresh, and only there would a relay help.
  const cut = site.narrowest, links = cut?.limiting ? cut.links : [];
  if (($("beyond").hidden = !links.length) && choice.filter === "beyond") choice.filter = "all";
  const lines = links.slice(0, mostCrossings).map(l => `${isolate(l.from)} to ${isolate(l.to)}: ${whole(l.rate_pps)} packets/s`);
  if (links.length > mostCrossings) lines.push(`and ${links.length - mostCrossings} more`);
  fillList($("crossings"), lines);
  set($("advice"), "textContent", links.length ? "Where a relay would help most" : "Links");
  if (!links.length) {
    const reported = site.tablets.some(t => t.links);
    return set($("narrowest"), "textContent", reported ? "No link is seen to limit the stream." : "No tablet has reported its links yet.");
  }
  const who = countBeyond() === 1 ? isolate(cut.beyond[0]) : count(countBeyond(), "tablet");
  const alike = cut.left_behind ? "too narrow, and each needs a relay. The narrowest" : "equally narrow, and each needs a relay. Each";
  const where = cut.places ? `${cut.more_places ? "Over " : ""}${cut.places.length} places are ${alike} can`
    : `The narrowest place ${status.min_rate_pps && !cut.left_behind ? "that the post slows for " : ""}is the ${links.length === 1 ? "link" : count(links.length, "link")} to ${who}. It can`;
  $("narrowest").textContent = `${where} carry ${whole(cut.rate_pps)} packets/s, and the stream is ${whole(status.pace_pps)}.` +
    (cut.left_behind ? ` The post does not slow to under its --min-rate, so a relay would help only ${who}.` : "") +
    (cut.partial ? " Some tablets have yet to report, so there may be a narrower one." : "");
  set($("beyond"), "textContent", `Show ${who}`);
}

function drawMinRate(status) {
  const [advice, button] = $("offer").children;
  if (!($("offer").hidden = !site.min_rate_offer_pps)) {
    set(advice, "textContent", "Until then, the others need not wait. A tablet that falls behind loses nothing, and gets orders on time, but sees the rest late.");
    set(button, "textContent", `Let ${listed(site.narrowest.beyond, countBeyond())} fall behind`);
    button.value = site.min_rate_offer_pps;
  }
  const rule = status.min_rate_pps ? `Tablets that cannot take ${rate(status.min_rate_pps)} packets/s may fall behind.`
    : status.min_rate_set ? "The post was told to wait for every tablet, whatever its --min-rate says. To undo that, run tidecast min-rate reset." : "";
  if (rule !== $("min-rate").firstChild.textContent) $("min-rate-trouble").textContent = "";
  set($("min-rate").firstChild, "textContent", rule);
  [$("min-rate").hidden, $("min-rate").lastChild.hidden] = [!rule, !status.min_rate_pps];
}

const bytes = n => n < 1e3 ? count(n, "byte") : n < 1e6 ? `${whole(n / 1e3)} kB` : `${(n / 1e6).toFixed(1)} MB`;

function drawFile(item, file) {
  const tablets = file.reached + file.missing, named = (file.lacking ?? []).slice(0, mostListed);
  const others = file.missing > named.length ? ` and ${whole(file.missing - named.length)} more` : "";
  set(item.firstChild, "value", (file.sending ? file.accepted_bytes / file.size : file.reached / tablets) || 0);
  set(item.lastChild, "textContent", `${isolate(file.name)}, ${bytes(file.size)}: ` + (file.sending ? `being sent, ${bytes(file.accepted_bytes)} so far.`
    : `has reached ${whole(file.reached)} of ${count(tablets, "tablet")}.${file.missing ? ` Not yet: ${listed(named)}${others}.` : ""}`));
}

function drawFiles() {
  $("spread").hidden = !site.files;
  fill($("files"), site.files ?? [], () => {
    const item = make("li");
    item.append(make("progress"), make("span"));
    return item;
  }, drawFile);
}

const catchUp = t => t.catch_up_s != null ? `, about ${span(t.catch_up_s)} to catch up` : ["behind", "observing"].includes(t.state) ? ", not gaining" : "";

function newRow() {
  const row = make("tr");
  row.append(make("td"), make("td"), ...[1, 2, 3].map(() => make("td", "", "number")), make("td"));
  row.cells[1].append(make("i"), make("span"));
  return row;
}

function drawRow(row, t) {
  const [name, state, ...rest] = row.cells;
  set(row, "className", t.state);
  set(state.firstChild, "className", t.state);
  const texts = [
    isolate(t.name) + (t.spare ? " (spare post)" : "") + (t.panel ? " (on the panel)" : "") +
      (t.needed ? " (observer, but waited for: the post needs its links or its disk)" : t.observer ? " (observer)" : ""),
    states[t.state] + catchUp(t) + (t.trouble ? `: ${t.trouble.join(", ")}` : ""),
    t.lag_s == null ? "" : span(t.lag_s),
    t.contact_s == null ? "" : `${span(Math.round(t.contact_s)).replace(".0", "")} ago`,
    disk(t),
    (t.state === "silent" && t.links ? "Last: " : "") + (t.links ?? []).map(l => `${isolate(l.to)} (${l.rate_pps ? whole(l.rate_pps) : "not measured"})`).join(", ") +
      (t.version ? `. Version ${t.version}` + (!site.post.version || t.version === site.post.version ? "" : ", not the post's") : ""),
  ];
  [name, state.lastChild, ...rest].forEach((cell, i) => set(cell, "textContent", texts[i]));
}

function drawTablets() {
  const beyond = new Set(site.narrowest?.beyond), sought = plain($("search").value), total = Object.values(site.counts).reduce((sum, n) => sum + n, 0);
  const wanted = t => plain(t.name).includes(sought) &&
    (choice.filter === "all" || (choice.filter === "beyond" ? beyond.has(t.name) : t.state === choice.filter));
  for (const button of $("filters").children) {
    const state = button.dataset.filter, n = {all: total, beyond: countBeyond(), ...site.counts}[state] ?? 0;
    set(button.lastChild, "textContent", `${filters[state]} ${whole(n)}`);
    button.hidden = (!n || state === "beyond") && state !== "all" && state !== choice.filter;
  }
  for (const button of document.querySelectorAll("[data-filter], [data-sort]")) {
    button.ariaPressed = button.dataset.filter === choice.filter || button.dataset.sort === choice.sort;
  }
  const tiles = Object.keys(states).flatMap(state => {
    const sent = site.tablets.filter(t => t.state === state);
    return Array.from({length: site.counts[state] ?? 0}, (_, i) => sent[i] ?? {state, name: ""});
  });
  fill($("tiles"), tiles.slice(0, 2000), () => make("i"), (tile, t) => {
    set(tile, "className", wanted(t) ? t.state : `${t.state} out`);
    set(tile, "title", t.name);
  });
  const rows = site.tablets.filter(wanted).sort(orders[choice.sort]);
  if (sought) rows.sort((a, b) => (plain(b.name) === sought) - (plain(a.name) === sought));
  fill($("rows"), rows.slice(0, choice.rows), newRow, drawRow);
  const matches = site.matches ?? rows.length;
  $("shown").textContent = `${whole(Math.min(rows.length, choice.rows))} of ${count(matches || total, "tablet")}`;
  $("more").hidden = matches <= choice.rows;
}

// The post sends only the rows that are shown, and a few of each state.
const excerpt = () => `/v1/overview?${new URLSearchParams([
  ["most", choice.rows], ["sort", choice.sort], ["state", choice.filter === "all" ? "" : choice.filter], ["name", $("search").value],
].filter(([, value]) => value))}`;

async function askForSite() {
  const path = excerpt(), overview = await ask(path);
  if (path === excerpt()) site = overview;
}

function showChoice() {
  drawTablets();
  askForSite().then(() => site && drawTablets(), () => {}); // the next refresh says why
}

const receiptLists = {missing: "Missing", received: "Received, not acknowledged", acknowledged: "Acknowledged", off_duty: "Off duty"};

// The site's first post has no crew to answer.
const ofCrews = order => !order.first_post ? order :
  {...order, counts: {...order.counts, [order.first_post]: order.counts[order.first_post] - 1}, [order.first_post]: order[order.first_post]?.filter(name => name !== "post")};

async function refreshOrders() {
  // A post that is opening its term has no list to show, and the status says why.
  const sent = site ? (await ask("/v1/orders").catch(error => error.status === 503 ? [] : Promise.reject(error))).map(ofCrews) : [];
  const shown = () => sent.find(order => order.cursor === chosenOrder) ?? sent[0];
  // The node may have stopped being the post since it listed them.
  const receipts = shown() && await ask(`/v1/orders/${shown().cursor}?most=${mostOnRoll}`).then(ofCrews).catch(() => null);
  if (($("receipts").hidden = !receipts) || receipts.cursor !== shown().cursor) return;
  fill($("orders"), sent, () => make("button"), (button, order) => {
    const {counts: {missing, received, acknowledged}, gathering} = order === shown() ? receipts : order;
    set(button, "textContent", `Order ${order.seq}${order.time ? `, ${new Date(order.time).toLocaleTimeString()}` : ""}` +
      `${order.to ? `, to ${listed(order.to)}` : ""}${order.to_unsure ? " (all crews are listed: the post could not tell who that is)" : ""}${order.text ? `: ${isolate(order.text)}` : ""}\n` +
      `${whole(missing)} missing, ${whole(received)} only received, ${whole(acknowledged)} acknowledged${gathering ? ", still asking" : ""}` +
      `${order.partial && order === sent.at(-1) ? "\nEarlier orders may be missing here: the post lacks some of its history." : ""}`);
    button.value = order === sent[0] ? "" : order.cursor;
    button.ariaPressed = order === shown();
  });
  fillList($("roll"), Object.entries(receiptLists).filter(([list]) => receipts[list]).map(([list, heading]) => `${heading}: ${listed(receipts[list], receipts.counts[list], mostOnRoll) || "none"}`));
}

function draw(status) {
  document.title = `${isolate(status.name)}: tidecast`;
  set($("name"), "textContent", status.name);
  const own = site && disk(site.post) ? `, disk left: ${disk(site.post)}` : "";
  $("about").textContent = `${count(status.delivered, "update")}, term ${status.term}, up ${span(status.uptime_s)}${own}` +
    (status.version ? `, version ${status.version}` : "");
  const [kind, text] = verdict(status);
  set($("verdict"), "className", kind);
  set($("verdict"), "textContent", text);
  const ownDisk = !site && status.disk_trouble ? [`This node's disk: ${status.disk_trouble}`] : [];
  // Where the verdict says whom the node waits for and what to do, a warning need only say why.
  const warnings = ((site ?? status).warnings ?? []).map(words => status.awaited ? words.replace(/( \(.*\))?; `tidecast promote` ends the wait.*/, ".") : words);
  fillList($("warnings"), [...warnings, ...ownDisk, ...(status.radio_trouble ?? []).map(trouble => `This node's radio: ${trouble}`)]);
  if (!($("site").hidden = !site)) {
    drawRates(status);
    drawNarrowest(status);
    drawMinRate(status);
    drawFiles();
    drawTablets();
  }
}

async function ask(path, method = "GET") {
  // Built from the origin, since fetch refuses an address that holds the token as a password.
  const answer = await fetch(location.origin + path, {method, signal: AbortSignal.timeout(answerMs)});
  if (!answer.ok) throw Object.assign(new Error(answer.statusText), {status: answer.status});
  fetched += Number(answer.headers.get("Content-Length"));
  return answer.json();
}

for (const state of Object.keys(filters)) {
  const button = make("button");
  button.dataset.filter = state;
  button.append(...state in states ? [make("i", "", state)] : [], make("span"));
  $("filters").append(button);
}
// A search and a filter each end the other, so that neither hides what the other would show.
$("search").oninput = () => {
  choice.filter = "all";
  showChoice();
};
$("orders").onclick = ({target}) => {
  if (target.matches("button")) chosenOrder = target.value || null;
  refreshOrders().catch(() => {}); // the next refresh says why
};
$("offer").lastChild.onclick = $("min-rate").lastChild.onclick = async ({target}) => {
  $("min-rate-trouble").textContent = await ask(`/v1/min-rate?pps=${target.value}`, "POST").then(() => "", () => "The post has not confirmed that change. Try again.");
};
$("site").onclick = ({target}) => {
  const button = target.closest("button");
  if (target.parentNode === $("tiles")) [$("search").value, choice.filter] = [target.title, target.title ? "all" : target.classList[0]];
  else if (button === $("more")) choice.rows += 10 * pageRows;
  else if (button) Object.assign(choice, button.dataset);
  if (button?.dataset.filter) $("search").value = "";
  showChoice();
};

async function follow() {
  for (let answeredAt; ;) {
    const began = performance.now();
    fetched = 0;
    try {
      const [status] = await Promise.all([ask("/v1/status"), askForSite()]);
      draw(status);
      await refreshOrders();
      answeredAt = new Date();
      $("lost").hidden = true;
    } catch (error) {
      const refused = error.status === 401;
      $("lost").textContent = (refused ? "This node is running, but the token is wrong. Reload the page, and give the token as the password."
        : "This node is not answering.") + (answeredAt ? ` What is shown is from ${answeredAt.toLocaleTimeString()}.` : "");
      $("lost").hidden = false;
      if (refused) return; // or the browser would ask for it every second
    }
    // A large site is asked less often, so that the page never keeps the post or a link busy.
    const took = performance.now() - began;
    await new Promise(resolve => setTimeout(resolve, Math.min(Math.max(refreshMs, 10 * took, fetched / bytesPerMs), answerMs)));
  }
}
follow();
