package places

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Whatever else a heading says, a site in the south-west is read there or refused. Some must be read.
func TestNoHeadingPutsASiteOnTheWrongSideOfTheWorld(t *testing.T) {
	want := []Place{{"Post", -33.5, -70.6}, {"Boat", -33.5125, -70.61}}
	const apart, inMinutes = "Post,33.5,70.6\nBoat,33.5125,70.61", "Post,33 30,70 36\nBoat,33 30.75,70 36.6"
	const paired, swapped = "Post,33.5 70.6\nBoat,33.5125 70.61", "Post,-70.6 -33.5\nBoat,-70.61 -33.5125"
	for _, c := range []struct{ headings, rows, refusal string }{
		{"Site latitude (S),Site longitude (W)", apart, ""},
		{"Start lat °S,Start long °W", apart, ""},
		{"Lat (deg min South),Long (deg min W)", inMinutes, ""},
		{"Lat deg,Lat min (South),Lon deg,Lon min (W)", "Post,33,30,70,36\nBoat,33,30.75,70,36.6", ""},
		{"Site position (x y)", swapped, ""},
		{"XY coordinates", swapped, ""},
		{"Coordinates (E N)", swapped, ""},
		{"West bank latitude,West bank longitude", "Post,-33.5,-70.6\nBoat,-33.5125,-70.61", ""},
		{"Lat (deg min S),Long (deg min W)", inMinutes, "may say that the latitude goes S"},
		{"Latitude (S),Longitude west of Greenwich", apart, "may say that the longitude goes W"},
		{"Lat/Long (S/W)", paired, "may say that the latitude goes S"},
		{"lat,lon,hemisphere", "Post,33.5,70.6,SW\nBoat,33.5125,70.61,SW", "may say which way the latitude goes"},
		{"position,Quadrant", "Post,33.5 70.6,S W\nBoat,33.5125 70.61,S W", "may say which way the latitude goes"},
		{"lat (rad),lon (rad)", "Post,-0.58469,-1.2322\nBoat,-0.5849,-1.23238", "not in degrees"},
		{"Latitude (SAD69),Longitude (SAD69)", apart, "names a datum"},
		{"Lat (ED 50),Lon (ED 50)", apart, "names a datum"},
		{"lat,lon", "Post,-33.5,-70.6\nBoat,-33.5,-70.6", "show four decimals"},
	} {
		got, err := Parse(strings.NewReader("name,"+c.headings+"\n"+c.rows), "")
		if c.refusal == "" && (err != nil || !slices.EqualFunc(got.Places, want, near)) || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s gave %v, %v", c.headings, got.Places, err)
		}
	}
}

func pin(label string, number int) string {
	return fmt.Sprintf("<Placemark>%s<Point><coordinates>-2.6,51.500%d</coordinates></Point></Placemark>", label, number)
}

func TestEveryPinIsReadWhateverItsNameOrLayer(t *testing.T) {
	post, boat := pin("<name>Post</name>", 1), pin("<name>Boat</name>", 2)
	const link = "<NetworkLink><Link><href>layers/my%20pins.kml</href></Link></NetworkLink>"
	long := strings.Repeat("я", 40)
	for text, want := range map[string]string{
		zipped(t, "a.kml", post, "__MACOSX/._a.kml", "\x00", "b.KML", boat):                                              "Post, Boat",
		zipped(t, "doc.kml", link, "layers/my pins.kml", post+boat):                                                      "Post, Boat",
		post + pin("", 2) + pin("<name>?</name>", 3):                                                                     "Post, Place 2, Place 3",
		post + boat + pin("<name>boat</name>", 3) + boat:                                                                 "Post, Boat, boat 2, Boat 3",
		post + pin("<name>"+long+"</name>", 2) + pin("<name>"+long+"</name>", 3):                                         "Post, " + long[:64] + ", " + long[:62] + " 2",
		post + pin(`<ExtendedData><Data name="Name"><value>Boat&nbsp;1</value></Data></ExtendedData>`, 2):                "Post, Boat 1",
		post + pin(`<ExtendedData><SchemaData><SimpleData name="name">Boat</SimpleData></SchemaData></ExtendedData>`, 2): "Post, Boat",
		`{"features":[{"properties":{},"geometry":{"type":"Point","coordinates":[-2.6,51.5]}}]}`:                         "Place 1",
	} {
		got, err := Parse(strings.NewReader(text), "")
		var names []string
		for _, p := range got.Places {
			names = append(names, p.Name)
		}
		if err != nil || strings.Join(names, ", ") != want {
			t.Errorf("for %s it read %q, %v", want, names, err)
		}
		if strings.Contains(want, " 2") && !strings.Contains(strings.Join(got.Notes, " "), "Renamed") {
			t.Errorf("for %s it said only %q", want, got.Notes)
		}
	}
	for text, want := range map[string]string{
		zipped(t, "doc.kml", link+post): "links to a map",
		post + post:                     "say which with --post",
		`{"crs":{"properties":{"code":27700}},"features":[]}`: "WGS 84",
	} {
		if _, err := Parse(strings.NewReader(text), ""); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
