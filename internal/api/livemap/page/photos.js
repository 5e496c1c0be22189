// Photos: making one small enough for the radio, and showing those of the crews.
import {ask, atMost, reasonOf} from "./ask.js";
import {make, write} from "./lists.js";
import {penOf} from "./sheets.js";

// A photo of mostBytes takes a second of a link of 100 packets a second.
const longestSide = 1280, mostBytes = 120000;
const inTurn = atMost(1);

/** @type {Map<string, string>} The cursor of each photo that has come, by its digest. */
export const photos = new Map();

/** @param {Blob} picture */
async function decoded(picture) {
  const image = make("img", {src: URL.createObjectURL(picture), alt: "The crew's photo"});
  await image.decode().catch(() => Promise.reject(new Error("this browser cannot read that picture"))).finally(() => URL.revokeObjectURL(image.src));
  return image;
}

/** shrunk gives a JPEG as a data: address. @param {Blob} picture */
export async function shrunk(picture) {
  const image = await decoded(picture);
  for (let scale = Math.min(1, longestSide / Math.max(image.width, image.height)); ; scale *= 0.8) {
    const canvas = make("canvas", {width: Math.ceil(image.width * scale), height: Math.ceil(image.height * scale)}), pen = penOf(canvas);
    Object.assign(pen, {fillStyle: "#fff", imageSmoothingQuality: "high"});
    pen.fillRect(0, 0, canvas.width, canvas.height);
    pen.drawImage(image, 0, 0, canvas.width, canvas.height);
    const address = canvas.toDataURL("image/jpeg", 0.7);
    if (address.length * 3 / 4 <= mostBytes) return address;
  }
}

/**
 * showPhoto puts a report's photo in a frame. It waits for a tap, since the radio may have to bring it again.
 * @param {HTMLElement} frame @param {CrewReport} [report]
 */
export function showPhoto(frame, report) {
  const digest = report && report.photo || "", cursor = photos.get(digest) || "";
  if (frame.dataset.shows === digest + cursor) return;
  frame.dataset.shows = digest + cursor;
  frame.textContent = digest && !cursor ? "Its photo has not come yet." : "";
  if (!cursor) return;
  const button = frame.appendChild(make("button", {textContent: "See the photo"}));
  button.onclick = event => {
    event.stopPropagation();
    button.disabled = true;
    inTurn(() => ask(`photos/${digest}?cursor=${cursor}`).then(answer => answer.blob())).then(decoded)
      .then(image => button.replaceWith(image), error => write(button, `Try again: ${reasonOf(error)}.`)).then(() => button.disabled = false);
  };
}
