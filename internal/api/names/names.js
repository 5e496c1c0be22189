/** @type {Record<string, string>} These letters have no accent that Unicode can take off. */
const spelled = {ł: "l", ø: "o", đ: "d", ð: "d", ħ: "h", ı: "i", ŧ: "t", ß: "ss", æ: "ae", œ: "oe", þ: "th", ς: "σ", ʻ: "", ʼ: "", "`": ""};

/** plain is a name without what people type differently: case, accents, spaces and punctuation. @param {string} text */
export const plain = text => text.normalize("NFKD").toLowerCase()
  .replace(/[\p{M}\p{P}\p{Z}\p{C}]/gu, "").replace(/[^a-z0-9]/gu, letter => letter in spelled ? spelled[letter] : letter);

// The blocks that Unicode keeps for right-to-left scripts, and its controls of direction.
const rightToLeft = /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}\p{Bidi_Control}]/u;

/** isolate keeps a right-to-left name from reordering the words and figures beside it. @param {string} name */
export const isolate = name => rightToLeft.test(name) ? `\u2068${name}\u2069` : name;
