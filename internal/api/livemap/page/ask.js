// Asks the map's program, with the key from the link that opened the page.
// A cookie would not do: a browser sends that to every port of the tablet, and so to any app that listens.

/** @returns {string} */
function key() {
  const given = new URLSearchParams(location.hash.slice(1)).get("key");
  try {
    return given ?? localStorage.getItem("key") ?? "";
  } catch {
    return ""; // a WebView may have no storage
  }
}

/**
 * Only a key that has worked is kept, so that a link from elsewhere cannot lock the crew out.
 * @param {string} working
 */
function remember(working) {
  try {
    localStorage.setItem("key", working);
    history.replaceState(null, "", location.pathname);
  } catch {
    // The key stays in the address.
  }
}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @returns {Promise<Response>}
 */
export async function ask(path, options) {
  const hash = location.hash, tried = key();
  const answer = await fetch(path, {...options, headers: {Authorization: `Bearer ${encodeURIComponent(tried)}`}});
  if (answer.ok && hash && tried) remember(tried);
  return answer;
}
