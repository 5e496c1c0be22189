package places

import "math"

// The ellipsoid of WGS 84.
const (
	equatorMetres       = 6_378_137
	eccentricitySquared = 6.69437999014e-3
	radian              = 180 / math.Pi
)

type vector [3]float64

func (v vector) minus(w vector) vector { return vector{v[0] - w[0], v[1] - w[1], v[2] - w[2]} }
func (v vector) dot(w vector) float64  { return v[0]*w[0] + v[1]*w[1] + v[2]*w[2] }
func (v vector) length() float64       { return math.Sqrt(v.dot(v)) }

func (p Place) inSpace() vector {
	sinLat, cosLat := math.Sincos(p.Lat / radian)
	sinLon, cosLon := math.Sincos(p.Lon / radian)
	radius := equatorMetres / math.Sqrt(1-eccentricitySquared*sinLat*sinLat)
	return vector{radius * cosLat * cosLon, radius * cosLat * sinLon, radius * (1 - eccentricitySquared) * sinLat}
}

func (p Place) axes() (east, north vector) {
	sinLat, cosLat := math.Sincos(p.Lat / radian)
	sinLon, cosLon := math.Sincos(p.Lon / radian)
	return vector{-sinLon, cosLon, 0}, vector{-sinLat * cosLon, -sinLat * sinLon, cosLat}
}

func (p Place) offsetTo(other Place) [2]float64 {
	east, north := p.axes()
	between := other.inSpace().minus(p.inSpace())
	return [2]float64{between.dot(east), between.dot(north)}
}

// OffsetTo is where another place lies, in metres east and north of p, to the centimetre.
func (p Place) OffsetTo(other Place) [2]float64 {
	offset := p.offsetTo(other)
	return [2]float64{math.Round(100*offset[0]) / 100, math.Round(100*offset[1]) / 100}
}

// At undoes OffsetTo, to six decimals of a degree.
func (p Place) At(offset [2]float64) Place {
	east, north := p.axes()
	at := Place{Lat: p.Lat, Lon: p.Lon}
	for range 4 { // each step along the plane leaves under a thousandth of its error
		v, have := at.inSpace(), p.offsetTo(at)
		for i := range v {
			v[i] += (offset[0]-have[0])*east[i] + (offset[1]-have[1])*north[i]
		}
		at = Place{Lat: math.Atan2(v[2], (1-eccentricitySquared)*math.Hypot(v[0], v[1])) * radian, Lon: math.Atan2(v[1], v[0]) * radian}
	}
	return Place{Lat: math.Round(at.Lat*1e6) / 1e6, Lon: math.Round(at.Lon*1e6) / 1e6}
}
