// Geometries in world units.
import {emptyBox, grow, map} from "./chart.js";

export const point = 0, line = 1, area = 2;

/** A Part is a point, some lines, or an area with its holes. @typedef {{rank: number, rings: L.Point[][]}} Part */

/**
 * partsOf takes a geometry that the program has checked.
 * @param {GeoJSON.Geometry} geometry @param {boolean} dateLine has the west drawn east of 180 degrees.
 * @returns {Part[]}
 */
export function partsOf(geometry, dateLine) {
  /** @param {number} rank @param {number[][][]} rings */
  const part = (rank, rings) => ({rank, rings: rings.map(ring => ring.map(at => map.project(L.latLng(at[1], dateLine && at[0] < 0 ? at[0] + 360 : at[0]), 0)))});
  switch (geometry.type) {
    case "Point": return [part(point, [[geometry.coordinates]])];
    case "MultiPoint": return geometry.coordinates.map(at => part(point, [[at]]));
    case "LineString": return [part(line, [geometry.coordinates])];
    case "MultiLineString": return [part(line, geometry.coordinates)];
    case "Polygon": return [part(area, geometry.coordinates)];
    case "MultiPolygon": return geometry.coordinates.map(rings => part(area, rings));
    default: return geometry.geometries.flatMap(one => partsOf(one, dateLine));
  }
}

/** @param {Part[]} parts */
export function boxOf(parts) {
  const box = emptyBox();
  for (const {rings} of parts) for (const ring of rings) for (const {x, y} of ring) grow(box, [x, y, x, y]);
  return box;
}

/** middleOf is where a label goes. @param {Part} part */
export function middleOf(part) {
  const [ring] = part.rings, half = (ring.length - 1) / 2;
  if (part.rank === point) return ring[0];
  return part.rank === line ? ring[Math.floor(half)].add(ring[Math.ceil(half)]).divideBy(2) : L.bounds(ring).getCenter();
}

/** @param {Part} part @param {L.Point} at @param {number} reach */
export function touches({rank, rings}, at, reach) {
  let inside = false;
  for (const ring of rings) {
    let from = ring[rank === area ? ring.length - 1 : 0];
    for (const to of ring) {
      if (L.LineUtil.pointToSegmentDistance(at, from, to) <= reach) return true;
      if (from.y > at.y !== to.y > at.y && at.x < from.x + (to.x - from.x) * (at.y - from.y) / (to.y - from.y)) inside = !inside;
      from = to;
    }
  }
  return rank === area && inside;
}
