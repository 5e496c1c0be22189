// A client of a node's HTTP API, for browsers and Node 18 or later. Copy it into your program.

/**
 * @typedef {object} Update docs/openapi.yaml has all its fields.
 * @property {"update"} kind
 * @property {string} cursor
 * @property {number} seq
 * @property {string} [text]
 * @property {string} [base64] in place of text, where the update is not UTF-8
 * @property {string} [subject]
 * @property {boolean} [urgent]
 * @property {string[]} [to] the call signs and teams that an order is addressed to
 * @property {boolean} [for_others] this tablet is not among them, so raise no alarm
 * @property {boolean} [to_unsure] the post could not tell whom they mean, so it may be for others
 * @property {boolean} [recovered] it was on a stranded branch, so it may be older than updates that came before it
 * @property {string} [origin] where a recovered update first stood
 *
 * @typedef {{kind: "branch", cursor: string, seq: number, void: boolean}} Branch Undo every update whose number is above seq.
 * @typedef {{kind: "place", cursor: string}} Place Where a reader from "latest" starts, or one of a subject has got to.
 * @typedef {{kind: "waiting", cursor: string, reason: string}} Waiting Nothing can be read just now. The client keeps trying.
 * @typedef {{heard: string, name?: string, sender?: string, subject?: string, text?: string, urgent?: boolean, crews?: number, reason?: string}} Heard
 * @typedef {{reason: string, kind?: string, resume?: string, void?: boolean, verdict?: string}} Problem
 */

// A node is never silent for longer than 10 s.
const silenceMs = 30_000, retryMs = 1000, slowestBytesPerMs = 1;

/** Trying again would not help. After a problem of kind "hole", follow from its resume to skip the lost updates. */
export class Refusal extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    super(problem.reason);
    this.name = "Refusal";
    this.problem = problem;
  }
}

export class Client {
  /**
   * @param {string} url
   * @param {string} token
   */
  constructor(url = "http://127.0.0.1:7380", token = "") {
    this.url = new URL("v1/updates", url.replace(/\/?$/, "/"));
    this.headers = new Headers(token ? {Authorization: `Bearer ${token.trim()}`} : {});
    this.headers.set("Tidecast-Notices", "true");
  }

  /**
   * Publishes once, however many attempts that takes. After any error but a Refusal, call it again with the same key.
   * @param {string | Blob | ArrayBuffer} body
   * @param {string} key
   * @param {Record<string, string | string[]>} parameters such as {urgent: "true", to: ["Boat 12", "North"]}
   * @param {number} patienceMs
   * @returns {Promise<{seq: number, cursor: string}>}
   */
  async publish(body, key, parameters = {}, patienceMs = 60_000) {
    if (!key.trim()) throw new TypeError("the key is empty, so a second attempt could publish twice");
    for (const [name, values] of Object.entries(parameters)) { // an order with no "to" would be for everybody
      if (![values].flat().length) throw new TypeError(`${name} is empty: give it a value, or leave it out`);
    }
    const headers = new Headers(this.headers), deadline = performance.now() + patienceMs;
    headers.set("Idempotency-Key", key);
    const query = new URLSearchParams(Object.entries(parameters).flatMap(([name, values]) => [values].flat().map(value => [name, value])));
    // fetch cannot tell a slow upload from silence, so an attempt gets the time that its body needs on the slowest line.
    const attemptMs = silenceMs + Math.ceil(new Blob([body]).size / slowestBytesPerMs);
    for (let inDoubt = false; ; await pause()) {
      let outcome, tookNothing = false;
      try {
        const answer = await fetch(`${this.url}?${query}`, {method: "POST", body, headers, signal: AbortSignal.timeout(attemptMs)});
        outcome = await fields(answer);
        if (outcome.verdict === "accepted") return outcome;
        tookNothing = outcome.verdict ? outcome.verdict === "refused" : answer.status >= 400 && answer.status < 500;
        if (answer.headers.has("Retry-After") || !outcome.verdict && mayPass(answer)) throw new Error(outcome.reason);
      } catch (/** @type {any} */ error) {
        inDoubt ||= !tookNothing && error.cause?.code !== "ECONNREFUSED";
        if (performance.now() > deadline) throw error;
        continue;
      }
      throw tookNothing && !inDoubt ? new Refusal(outcome) : new Error(`not known whether accepted: ${outcome.reason}`);
    }
  }

  /**
   * Yields what comes after a cursor, for ever. Save each event's cursor in one write with what you made of the event.
   * @param {string} cursor "0" for everything, or "latest"
   * @param {Record<string, string>} parameters such as {subject: "gauges/"}
   * @returns {AsyncGenerator<Update | Branch | Place | Waiting>}
   */
  async *follow(cursor = "0", parameters = {}) {
    for (;; await pause()) {
      try {
        for await (const [kind, data] of events(`${this.url}?${new URLSearchParams({...parameters, after: cursor})}`, this.headers)) {
          if (kind === "update" || kind === "place") {
            cursor = data.cursor;
            yield {...data, kind};
          } else if (kind === "branch") {
            cursor = data.resume;
            yield {kind, cursor, seq: parseInt(cursor), void: data.void ?? false};
          } else if (data.reason) {
            throw ["refused", "hole", "other_site"].includes(kind) ? new Refusal(data) : new Error(data.reason);
          }
        }
      } catch (error) {
        if (error instanceof Refusal) throw error;
        yield {kind: "waiting", cursor, reason: String(error)};
      }
    }
  }

  /**
   * Yields news of the reports that crews in reach could not get to the post, for ever. Merge them with updates by name.
   * heard is "waiting" for one that stands, or says why it has left. Each connection starts with "reset", and lists
   * all that stand before "current". "unreachable" has a reason, and the client keeps trying.
   * @returns {AsyncGenerator<Heard>}
   */
  async *heard() {
    for (;; await pause()) {
      try {
        for await (const [kind, data] of events(new URL("heard", this.url).href, this.headers)) {
          if (!data.heard) throw kind === "refused" ? new Refusal(data) : new Error(data.reason);
          yield data;
        }
      } catch (error) {
        if (error instanceof Refusal) throw error;
        yield {heard: "unreachable", reason: String(error)};
      }
    }
  }
}

/** @returns {Promise<void>} */
const pause = () => new Promise(resolve => setTimeout(resolve, retryMs));

/** @param {Response} answer */
const mayPass = answer => answer.status >= 500 || [408, 429].includes(answer.status);

/**
 * @param {Response} answer
 * @returns {Promise<any>}
 */
async function fields(answer) {
  const found = await answer.json().catch(() => null);
  return found?.verdict || found?.reason ? found : {reason: `the answer was ${answer.status}`}; // as from a proxy
}

/**
 * Yields the kind and data of one connection's events, or of its refusal. An EventSource could neither read that nor send a token.
 * @param {string} url
 * @param {Headers} headers
 * @returns {AsyncGenerator<[string, any]>}
 */
async function* events(url, headers) {
  const connection = new AbortController();
  /** @type {<T>(step: Promise<T>) => Promise<T>} */
  const inTime = step => {
    const timer = setTimeout(() => connection.abort(new Error("the node is silent")), silenceMs);
    return step.finally(() => clearTimeout(timer));
  };
  try {
    const answer = await inTime(fetch(url, {headers, signal: connection.signal}));
    if (!answer.ok || !answer.body) {
      const problem = await inTime(fields(answer));
      yield [problem.kind ?? (mayPass(answer) ? "busy" : "refused"), problem];
      return;
    }
    const reader = answer.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = "", chunk; !(chunk = await inTime(reader.read())).done;) {
      const blocks = (rest + chunk.value).split("\n\n");
      rest = blocks.pop() ?? "";
      for (const block of blocks) {
        /** @type {(name: string) => string | undefined} */
        const field = name => block.split("\n").find(line => line.startsWith(name))?.slice(name.length).trim();
        const data = field("data:");
        if (data) yield [field("event:") ?? "update", JSON.parse(data)];
      }
    }
  } finally {
    connection.abort();
  }
}
