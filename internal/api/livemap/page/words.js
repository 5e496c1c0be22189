// Numbers and times, as the page says them.

/** @param {number} n */
export const whole = n => Math.round(n).toLocaleString("en");

/** @param {number} s seconds */
export const span = s => s < 90 ? `${whole(s)} s` : s < 5400 ? `${whole(s / 60)} min` : `${whole(s / 3600)} h`;

const dayAndTime = new Intl.DateTimeFormat([], {day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit"});

const lateMs = 10000;

/** @param {string | number} time */
export const when = time => dayAndTime.format(new Date(time));

/** whenSent gives both times of a crew's message that has had to wait. @param {string} atPost @param {number} [madeMs] by the crew's clock */
export const whenSent = (atPost, madeMs) => madeMs && Date.parse(atPost) - madeMs > lateMs
  ? `sent ${when(madeMs)} by the crew's clock, and at the post ${when(atPost)}` : `sent ${when(atPost)}`;

/** A report has the number 0 while it has come only from tablet to tablet. */
export const notAtPost = "NOT KNOWN TO HAVE REACHED THE POST: this came from tablet to tablet.";

export const mayBeOld = "THIS MAY BE AN OLD REPORT, SENT AGAIN. Ask the crew.";

/** whenHeard is whenSent for such a report. @param {string} heard @param {number} [madeMs] */
export const whenHeard = (heard, madeMs) => `${madeMs ? `sent ${when(madeMs)} by the crew's clock, and ` : ""}heard here ${when(heard)}`;

/** @param {unknown} value @returns {string} */
export const asText = value => typeof value === "string" ? value : JSON.stringify(value);

/** @param {number} n @param {string} thing */
export const counted = (n, thing) => `${whole(n)} ${thing}${n === 1 ? "" : "s"}`;
