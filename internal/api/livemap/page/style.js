// How vector tiles are drawn. It is pale, so that what the site publishes stands out, and goes by the layers' names,
// so that it suits Protomaps, OpenMapTiles and Shortbread, and draws something for a file of one's own.

/** @typedef {import("protomaps-leaflet").Feature} TileFeature @typedef {(zoom: number, feature: TileFeature) => boolean} Filter */

const {CenteredTextSymbolizer, CircleSymbolizer, exp, LineLabelSymbolizer, LineSymbolizer, PolygonSymbolizer} = protomapsL;
const [points, lines, areas] = [1, 2, 3], land = "#f1efe8", blue = "#b4d4e7";
const water = /water|ocean|river|lake/, roads = /road|street|transportation|highway/, cover = /^land.|park|natural|sites/, buildings = /building/, places = /place/;
const borders = /boundar|admin/, unused = /^(earth|land|mask|pois?|housenumber|addresses|transit|physical_.*)$|label/;

/** @param {RegExp} kinds @returns {Filter} */
const ofKind = kinds => (_, {props}) => kinds.test(`${props.kind || props["pmap:kind"] || props.class || props.highway}`);
const isGreen = ofKind(/park|wood|forest|grass|garden|scrub|meadow|cemetery|nature|pitch|wetland/), isRail = ofKind(/rail|transit/), isPath = ofKind(/path|track|foot|cycle|steps|ferry/);
const isMajor = ofKind(/highway|major|motorway|trunk|primary|secondary/);
/** @type {Filter} */
const isMinor = (zoom, feature) => ![isMajor, isRail, isPath].some(is => is(zoom, feature));

/** @param {string} color @param {number} width at zoom 15 @param {number} [edge] */
function stroke(color, width, edge = 0) {
  const widthAt = exp(1.6, [[8, width / 8], [12, width / 2], [15, width], [20, 8 * width]]);
  return new LineSymbolizer({color, width: zoom => widthAt(zoom) + edge, lineCap: "round", lineJoin: "round"});
}

export const usualLayers = `water waterway ocean water_polygons water_lines roads transportation transportation_name streets landcover landuse park natural sites
  building buildings place places boundary boundaries`.split(/\s+/);

/**
 * layersIn also looks where converters leave MBTiles' list.
 * @param {any} metadata @returns {string[] | undefined}
 */
export function layersIn({vector_layers: listed, json}) {
  /** @param {unknown} value */
  const parsed = value => typeof value === "string" ? JSON.parse(value.trim() || "null") : value;
  const layers = parsed(listed || (parsed(json) || {}).vector_layers);
  return Array.isArray(layers) && layers.length > 0 ? layers.map(layer => String(layer.id)) : undefined;
}

/** @param {string[]} layers the names of those in the file */
export function styleFor(layers) {
  const unknown = {test: (/** @type {string} */ name) => ![water, roads, cover, buildings, places, borders, unused].some(known => known.test(name))};
  /** @template Symbolizer @param {{test: (name: string) => boolean}} names @param {number} shape @param {Symbolizer} symbolizer @param {Filter} [chosen] */
  const rules = (names, shape, symbolizer, chosen = () => true) => layers.filter(name => names.test(name.toLowerCase()))
    .map(dataLayer => ({dataLayer, symbolizer, filter: /** @type {Filter} */ (zoom, feature) => feature.geomType === shape && chosen(zoom, feature)}));
  /** @param {string} fill @param {string} font */
  const text = (fill, font) => ({labelProps: ["name", "name:latin", "ref"], fill, font: `${font} system-ui, sans-serif`, stroke: "#ffffffd0", width: 2});
  return {
    backgroundColor: land,
    paintRules: [
      ...rules(cover, areas, new PolygonSymbolizer({fill: "#dbe8d0"}), isGreen),
      ...rules(unknown, areas, new PolygonSymbolizer({fill: "#e3e0d5", opacity: 0.6, stroke: "#b9b4a5", width: 1})),
      ...rules(water, areas, new PolygonSymbolizer({fill: blue})),
      ...rules(water, lines, stroke(blue, 3)),
      ...rules(buildings, areas, new PolygonSymbolizer({fill: "#ddd8cd"})),
      ...rules(unknown, lines, new LineSymbolizer({color: "#a9a496", width: 1})),
      ...rules(unknown, points, new CircleSymbolizer({fill: "#a9a496", radius: 2})),
      ...rules(roads, lines, stroke("#cfc8b8", 0.8), isPath),
      ...rules(roads, lines, stroke("#cfc9ba", 3, 1.5), isMinor),
      ...rules(roads, lines, stroke("#fff", 3), isMinor),
      ...rules(roads, lines, stroke("#d9c79a", 6, 1.5), isMajor),
      ...rules(roads, lines, stroke("#fdf2cf", 6), isMajor),
      ...rules(roads, lines, new LineSymbolizer({color: "#a5a9b0", width: 1.2}), isRail),
      ...rules(borders, lines, new LineSymbolizer({color: "#bdb3c7", width: 1})),
    ],
    labelRules: [
      ...rules(places, points, new CenteredTextSymbolizer(text("#6a7280", "600 15px"))),
      ...rules(water, lines, new LineLabelSymbolizer(text("#4f7f9f", "italic 13px"))),
      ...rules(roads, lines, new LineLabelSymbolizer(text("#77736a", "12px")), (zoom, feature) => zoom >= (isMajor(zoom, feature) ? 13 : 16)),
      ...rules(unknown, points, new CenteredTextSymbolizer(text("#77736a", "12px"))),
    ],
  };
}
