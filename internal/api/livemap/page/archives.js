// Reads PMTiles files, from the program or from a file that the user has picked.
import {ask, atMost, reasonOf} from "./ask.js";

export const vector = 1;
const lastKnownType = 5, gzip = 2, layerTag = 0x1a, deepestDirectory = 4, samples = 16;
const inTurn = atMost(2);

/** A browser gives a TypeError both for a failed request and for bad gzip. @param {string} reason @param {unknown} error */
const rejectAs = (reason, error) => Promise.reject(error instanceof TypeError ? new Error(reason) : error);

/**
 * sourceOf reads one version of a base map, until a signal says that another is shown.
 * @param {BaseMap} baseMap @param {AbortSignal} dropped @returns {import("pmtiles").Source}
 */
export const sourceOf = ({path, version}, dropped) => ({
  getKey: () => path + version,
  getBytes: (offset, length, unwanted) => inTurn(async () => {
    if (unwanted && unwanted.aborted) throw new DOMException("the tile has left the view", "AbortError");
    const headers = {"Range": `bytes=${offset}-${offset + length - 1}`, "If-Match": `"${version}"`};
    const answer = ask(`base/${encodeURIComponent(path).replace("%2F", "/")}`, {headers, signal: dropped});
    return {data: await answer.then(got => got.arrayBuffer()).catch(error => rejectAs(reasonOf(error), error))};
  }),
});

/** readTile refuses a tile that the libraries would draw blank. @param {Promise<import("pmtiles").RangeResponse | undefined>} coming */
export async function readTile(coming) {
  const tile = await coming.catch(error => rejectAs("its tiles are damaged, or not gzipped as its header says", error));
  const [first, second] = new Uint8Array(tile ? tile.data.slice(0, 2) : new ArrayBuffer(0));
  if (first === 0x1f && second === 0x8b) throw new Error("its tiles are gzipped twice, or not as its header says");
  return tile;
}

/** openArchive refuses one that cannot be drawn, and says why. @param {import("pmtiles").Source} source @param {number} size */
export async function openArchive(source, size) {
  const opening = size < 127 ? "" : new TextDecoder().decode((await source.getBytes(0, 8)).data);
  if (opening.startsWith("SQLite")) throw new Error("it is an MBTiles file, which `pmtiles convert` turns into PMTiles");
  if (opening !== "PMTiles\x03") throw new Error("it is not a PMTiles file of version 3");
  const archive = new pmtiles.PMTiles(source), header = await archive.getHeader();
  if (header.tileDataOffset + (header.tileDataLength || 0) > size) throw new Error("it is cut short, so copy it again");
  if (header.tileType < vector || header.tileType > lastKnownType) throw new Error("its tiles are not MVT, PNG, JPEG, WebP or AVIF");
  if (header.tileType === vector && header.maxZoom === 0) throw new Error("it has only one tile, for the whole world");
  if (header.tileCompression > gzip) throw new Error("its tiles are compressed with something other than gzip");
  /** @type {{attribution?: unknown, vector_layers?: {id: string}[]}} */
  const metadata = header.jsonMetadataLength > 0 && await archive.getMetadata() || {};
  return {archive, header, metadata};
}

/**
 * sampleOf picks a tile from the start of a directory, at 0, to its end, at 1.
 * @param {import("pmtiles").PMTiles} archive @param {import("pmtiles").Header} header @param {number} share
 */
async function sampleOf({cache, source, decompress}, header, share) {
  let [offset, length] = [header.rootDirectoryOffset, header.rootDirectoryLength];
  for (let depth = 0; depth < deepestDirectory; depth++) {
    const entries = await cache.getDirectory(source, offset, length, header), entry = entries[Math.round(share * (entries.length - 1))];
    if (entry.runLength > 0) return {data: await decompress((await source.getBytes(header.tileDataOffset + entry.offset, entry.length)).data, header.tileCompression)};
    [offset, length] = [header.leafDirectoryOffset + entry.offset, entry.length];
  }
  throw new Error("its directories are damaged");
}

/** The library reads zeros as a tile with nothing in it, so the first field must be a layer. @param {ArrayBuffer} data */
async function decodeVector(data) {
  if (data.byteLength > 0 && new Uint8Array(data)[0] !== layerTag) throw new Error("no layer");
  await new protomapsL.PmtilesSource(/** @type {any} */ ({getZxy: async () => ({data})}), false).get({z: 0, x: 0, y: 0}, 256);
}

/** checkArchive also decodes tiles from all through a file, before that takes a good one's place. @param {import("pmtiles").Source} source @param {number} size */
export async function checkArchive(source, size) {
  const {archive, header} = await openArchive(source, size);
  for (let i = 0; i < samples; i++) {
    const {data = new ArrayBuffer(0)} = await readTile(sampleOf(archive, header, i / (samples - 1))) || {};
    await (header.tileType === vector ? decodeVector(data) : createImageBitmap(new Blob([data]))).catch(() => Promise.reject(new Error("its tiles are damaged")));
  }
}
