package book_test

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/base/book"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/packet"
)

// cook makes up the updates that the built-in book is learnt from. It knows formats, and holds nobody's data.
type cook struct {
	*rand.Rand
	made     time.Time // by the sender's clock
	lat, lon float64
	site     string // that its links lead to
}

func recipe(count int) (samples []book.Sample) {
	c := cook{Rand: rand.New(rand.NewPCG(1, 1))}
	for range count {
		now := time.UnixMilli(1_700_000_000_000 + c.Int64N(600_000_000_000)).UTC()
		lag := []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, time.Second, 3 * time.Second, 15 * time.Second, time.Minute, time.Hour, 50_000 * time.Hour}[c.IntN(8)]
		c.made, c.lat, c.lon = now.Add(-time.Duration(c.Int64N(int64(lag)))), 100*c.Float64()-35, (300*c.Float64()-140)/float64(1+9*c.IntN(2))
		c.site = c.often("https://", "http://") + c.one("", "www.", c.madeUp()+".") + c.madeUp() + c.from(".com,.org,.gov,.net,.io,."+c.madeUp()[:2]) + "/" + c.term() + c.one("/", "-") + c.term()
		label, body := c.update(now)
		r, _ := packet.Record{Body: []byte(body)}.WithLabel(label)
		text, _ := r.Spelled(len(r.Body))
		if c.IntN(25) == 0 && len(text) > 0 { // as in a later piece of a long update
			text = text[c.IntN(len(text)):]
		}
		samples = append(samples, book.Sample{Text: text, Clock: now})
	}
	return samples
}

func (c *cook) update(now time.Time) (label packet.Label, body string) {
	arrived := now.Add(-time.Duration(c.IntN(1<<c.IntN(10))) * time.Millisecond)
	if now.Sub(c.made) < time.Minute && c.IntN(2) == 0 { // it has waited since, and the sender's clock is right
		arrived = c.made.Add(time.Duration(c.IntN(1<<c.IntN(8))) * time.Millisecond)
	}
	stamp := packet.Stamp{Clock: packet.ClockAt(arrived.Add(-time.Duration(c.IntN(1000)) * time.Microsecond)), Run: c.Uint32()}
	report := func(subject string) packet.Label {
		sender := c.callsign()
		return packet.Label{Subject: crew.Subject(sender, crew.Kind(subject)), Sender: sender, Sent: arrived, Stamp: stamp}
	}
	switch kind := c.IntN(20); {
	case kind < 7:
		uid, life, event := c.event()
		switch c.IntN(6) {
		case 0:
			return label, event
		case 1:
			label = report(c.one("cot/"+uid, "position"))
		default:
			label = packet.Label{Subject: "cot/" + uid, Expires: life, Trailer: cot.StampBytes}
			if c.IntN(5) > 0 {
				label.Stamp = packet.StampAt(arrived.Add(-time.Duration(c.IntN(3)) * time.Millisecond).Truncate(time.Millisecond))
			}
		}
		return label, string(cot.Stamp([]byte(event), arrived))
	case kind < 9:
		r := crew.Report{Kind: crew.Kind(c.often("position", "position", "note", "sos", "safe")), Made: c.made.UnixMilli() * int64(min(c.IntN(4), 1))}
		r.At.Lat, r.At.Lon, r.At.Accuracy = c.rounded(c.lat, c.lon, 50*c.Float64())
		if r.Kind != crew.Position {
			r.Text = c.prose(12)
		} else if c.IntN(5) == 0 {
			return report("position"), fmt.Sprint(r.At.Lat, ",", r.At.Lon)
		} else if c.IntN(5) == 0 {
			r.FixAge = float64(c.IntN(300))
		}
		return report(string(r.Kind)), string(r.Encode())
	}
	id := c.id()
	body = c.payload(id)
	switch topic := c.one(c.term()+"s", "units", "gauges", "sensors", "devices", c.term()+"/"+c.term()) + "/" + id + c.often("", "/"+c.term()); c.IntN(5) {
	case 0, 1:
		if label.Subject = "mqtt/" + topic; body[0] == '{' {
			return label, `{"topic":"` + topic + `","json":` + body + "}"
		}
		return label, fmt.Sprintf(`{"topic":%q,"text":%q}`, topic, body)
	case 2:
		label = packet.Label{Subject: topic, Expires: time.Duration(c.IntN(2)*c.IntN(10)) * time.Minute}
		if c.IntN(2) == 0 {
			label.Stamp = stamp
		}
	}
	return label, body
}

func (c *cook) one(all ...string) string { return all[c.IntN(len(all))] }

// often gives each choice about half as often as the one before.
func (c *cook) often(all ...string) string { return all[int(c.ExpFloat64()*1.3)%len(all)] }

func (c *cook) from(list string) string { return c.one(strings.Split(list, ",")...) }

func (c *cook) spell(alphabet string, length int) (word string) {
	for range length {
		word += string(alphabet[c.IntN(len(alphabet))])
	}
	return word
}

func (c *cook) hex(length int) string { return c.spell("0123456789abcdef", length) }

func (c *cook) madeUp() string { return c.spell("abcdefghijklmnopqrstuvwxyz", 2+c.IntN(5)+c.IntN(5)) }

func title(word string) string { return strings.ToUpper(word[:1]) + word[1:] }

func (c *cook) uuid() string {
	return c.hex(8) + "-" + c.hex(4) + "-4" + c.hex(3) + "-" + c.hex(4) + "-" + c.hex(12)
}

func (c *cook) count() string {
	return strconv.Itoa(c.IntN([]int{10, 100, 100, 1000, 10_000}[c.IntN(5)]))
}

func (c *cook) id() string {
	return c.one(c.hex(8), c.hex(2*(3+c.IntN(6))), c.uuid(), c.count(), c.term()+c.one("-", "_", "")+c.count(), strings.ToUpper(c.madeUp()[:2])+c.count(), strconv.Itoa(c.IntN(1e8)))
}

func (c *cook) callsign() string {
	kind := c.from("Crew,Crew,Boat,Boat,Team,Unit,Medic,Rescue,Pump,Drone,Truck,Engine,Shelter,Alpha,Bravo,Charlie,Delta,Echo")
	return c.often(kind+c.often(" ", "-", "")+c.count(), strings.ToUpper(c.madeUp()), title(c.madeUp())+" "+c.count(), title(c.madeUp()))
}

const terms = "id,name,type,kind,time,timestamp,date,value,unit,level,status,state,sensor,device,station,gauge,lat,lon,lng,latitude,longitude,altitude,alt," +
	"speed,heading,course,bearing,accuracy,battery,voltage,temperature,temp,humidity,pressure,rain,rainfall,wind,direction,flow,discharge,depth,height,water," +
	"river,rssi,snr,signal,count,seq,source,description,title,label,text,message,data,payload,location,position,quality,code,version,updated,created,url," +
	"team,role,callsign,distance,power,current,channel,frequency,gateway,node,from,to,min,max,mean,total,interval,period,parameter,reading,measurement,trend," +
	"alarm,warning,severity,event,area,category,color,ts,uid,info,tags,model,serial,address,number,index,sender,priority,elevation,satellites,hdop,fix,m,mm"

const plainWords = "the,the,the,the,a,a,and,and,of,of,to,to,in,in,is,is,at,on,for,with,by,from,it,that,this,be,are,was,not,no,we,you,they,have,has,will,can,or,as,an,if,all," +
	"now,please,need,needs,send,help,people,water,road,bridge,river,north,south,east,west,near,closed,open,clear,house,street,rising,falling,flood,boat,crew," +
	"team,one,two,three,more,up,down,out,over,here,there,go,back,safe,injured,shelter,food,fuel,power,ok,when,which,but,so,its,their,any,other,each"

// term is a word of a field's name. Some are made up, so that the book learns what an unknown one looks like.
func (c *cook) term() string {
	if c.IntN(3) == 0 {
		return c.madeUp()
	}
	return c.from(terms)
}

func (c *cook) prose(most int) (text string) {
	for range 1 + c.IntN(most) {
		text += c.often(" ", " ", " ", " ", ", ", ". ") + c.often(c.from(plainWords), c.madeUp(), title(c.madeUp()), c.from(terms), c.count())
	}
	return title(strings.TrimLeft(text, " ,.")) + c.often("", ".", "!")
}

// decimals formats numbers as one program does: to so many places, or in full.
func (c *cook) decimals(places ...int) func(float64) string {
	n := places[c.IntN(len(places))]
	return func(x float64) string { return strconv.FormatFloat(x, 'f', n, 64) }
}

func (c *cook) rounded(lat, lon, accuracy float64) (_, _, _ float64) {
	parse := func(text string) float64 { x, _ := strconv.ParseFloat(text, 64); return x }
	degrees := c.decimals(5, 6, 6, 7, 7, -1)
	return parse(degrees(lat)), parse(degrees(lon)), parse(c.decimals(0, 1, 3, -1)(accuracy))
}

// event is Cursor on Target, as ATAK and its relatives write it. A few senders order attributes and elements in their own way.
func (c *cook) event() (uid string, life time.Duration, xml string) {
	odd, closing := c.IntN(5) == 0, c.often("/>", "/>", "/>", " />")
	tag := func(name, end string, pairs ...string) string {
		var attributes []string
		for pair := range slices.Chunk(pairs, 2) {
			attributes = append(attributes, " "+pair[0]+`="`+pair[1]+`"`)
		}
		if odd || name != "event" && name != "point" && c.IntN(4) == 0 {
			c.Shuffle(len(attributes), func(i, j int) { attributes[i], attributes[j] = attributes[j], attributes[i] })
		}
		return "<" + name + strings.Join(attributes, "") + cmp.Or(end, closing)
	}
	layout := c.often("2006-01-02T15:04:05.000Z", "2006-01-02T15:04:05.000Z", "2006-01-02T15:04:05.000Z", "2006-01-02T15:04:05Z", "2006-01-02T15:04:05.000000Z", "2006-01-02T15:04:05.00Z")
	now, callsign, degrees, measure := c.made.Format(layout), c.callsign(), c.decimals(6, 7, 7, 5, 8, -1), func(most float64) string { return c.decimals(1, 1, 2, 3, 8, -1)(most * c.Float64()) }
	unknown := c.often("9999999.0", "9999999.0", "9999999")
	device := c.often("ANDROID-"+c.hex(16), "ANDROID-"+c.hex(16), c.uuid(), c.id(), strings.ToUpper(c.uuid()), "ANDROID-"+c.spell("0123456789", 15), strings.ToUpper(c.madeUp())+"-"+c.hex(12))
	uid, life = device, time.Duration([]int{75, 75, 375, 120, 60, 30, 300, 600, c.IntN(900)}[c.IntN(9)])*time.Second
	kind, how := c.often("a-f-G-U-C", "a-f-G-U-C", "a-f-G-U-C-I", "a-f-G-E-V-C", "a-f-G", "a-n-A-C-F", "a-f-S-X", "a-f-A-M-H-Q"), c.often("m-g", "m-g", "h-e", "h-g-i-g-o")
	parent := tag("link", "", "uid", device, "production_time", now, "type", kind, "parent_callsign", callsign, "relation", "p-p")
	var details []string
	switch c.IntN(14) {
	case 0:
		uid, kind, how, life = c.uuid(), c.from("a-u-G,a-h-G,a-n-G,b-m-p-s-m,b-m-p-w,u-d-f,u-d-c-c"), "h-g-i-g-o", 24*time.Hour
		details = []string{
			tag("status", "", "readiness", "true"), "<archive/>", parent, tag("contact", "", "callsign", c.callsign()), c.one("<remarks/>", "<remarks>"+c.prose(10)+"</remarks>"),
			tag("color", "", "argb", c.one("-1", "-65536", "-256")), tag("precisionlocation", "", "altsrc", c.one("???", "DTED0")), tag("usericon", "", "iconsetpath", "COT_MAPPING_2525B/a-u/a-u-G"),
		}
	case 1:
		room, id := c.often("All Chat Rooms", c.callsign()), c.uuid()
		uid, kind, how, life = "GeoChat."+device+"."+room+"."+id, "b-t-f", "h-g-i-g-o", 24*time.Hour
		details = []string{
			tag("__chat", ">", "parent", "RootContactGroup", "groupOwner", "false", "messageId", id, "chatroom", room, "id", room, "senderCallsign", callsign) + tag("chatgrp", "", "uid0", device, "uid1", room, "id", room) + "</__chat>",
			tag("link", "", "uid", device, "type", "a-f-G-U-C", "relation", "p-p"), tag("remarks", ">", "source", "BAO.F.ATAK."+device, "to", room, "time", now) + c.prose(12) + "</remarks>",
		}
	default:
		address := c.often(fmt.Sprintf("%s.%d.%d:4242:tcp", c.one("192.168", fmt.Sprint("10.", c.IntN(30)), "172.16"), c.IntN(256), c.IntN(256)), "*:-1:stcp")
		version := fmt.Sprint(4+c.IntN(2), ".", c.IntN(11), ".", c.IntN(2)) + c.one("", fmt.Sprintf(".%d (%s)%s.%d-CIV", c.IntN(20), c.hex(8), c.one("", "[playstore]"), 1.6e9+c.Int64N(3e8)))
		model := c.often("SAMSUNG SM-"+c.spell("AGSTX", 1)+c.spell("0123456789", 3)+c.spell("BFU", 1), strings.ToUpper(c.madeUp()), fmt.Sprint("GOOGLE PIXEL ", 4+c.IntN(6)), strings.ToUpper(c.madeUp()+" "+c.id()), "iPhone")
		all := []string{
			tag("takv", "", "os", fmt.Sprint(28+c.IntN(9)), "version", version, "device", model, "platform", c.often("ATAK-CIV", "ATAK-CIV", "ATAK-CIV", "iTAK", "WinTAK-CIV")),
			c.often(tag("contact", "", "endpoint", address, "callsign", callsign), tag("contact", "", "callsign", callsign)), tag("uid", "", "Droid", callsign),
			tag("precisionlocation", "", "altsrc", c.often("GPS", "GPS", "DTED0", "???"), "geopointsrc", c.often("GPS", "GPS", "GPS", "USER")),
			tag("__group", "", "role", c.often("Team Member", "Team Member", "Team Lead", "HQ", "Medic", "K9", "RTO"), "name", c.one("Cyan", c.from("Red,Green,Blue,Yellow"), c.from("White,Orange,Magenta,Maroon,Purple,Dark Blue,Teal,Dark Green,Brown"))),
			tag("status", "", "battery", fmt.Sprint(1+c.IntN(100))), tag("track", "", "course", measure(360), "speed", c.often(measure(3), "0.0", measure(30))),
		}
		sparse := c.IntN(3) == 0
		details = slices.DeleteFunc(all, func(string) bool { return sparse && c.IntN(3) == 0 })
		if sparse && c.IntN(2) == 0 {
			details = append(details, c.one("<remarks>"+c.prose(8)+"</remarks>", tag(c.term(), "", c.term(), c.id(), c.term(), measure(100))))
		}
	}
	if odd {
		c.Shuffle(len(details), func(i, j int) { details[i], details[j] = details[j], details[i] })
	}
	head := []string{"version", "2.0", "uid", uid, "type", kind, "time", now, "start", now, "stale", c.made.Add(life).Format(layout)}
	head = slices.Insert(head, []int{6, len(head)}[c.IntN(2)], "how", how)
	point := tag("point", "", "lat", degrees(c.lat), "lon", degrees(c.lon), "hae", c.often(measure(200), measure(90), unknown), "ce", c.often(measure(20), measure(20), unknown), "le", c.often(unknown, unknown, measure(20)))
	prolog := c.often("", "", "", "", `<?xml version="1.0" encoding="UTF-8" standalone="yes"?>`+c.one("", "\n"))
	return uid, life, prolog + tag("event", ">", head...) + point + "<detail>" + strings.Join(details, "") + "</detail></event>"
}

func (c *cook) moment() string {
	return c.often(c.made.Format(`"2006-01-02T15:04:05.000Z"`), c.made.Format(`"2006-01-02T15:04:05Z"`), fmt.Sprint(c.made.UnixMilli()), fmt.Sprint(c.made.Unix()),
		c.made.Format(`"2006-01-02T15:04:05.000000+00:00"`), c.made.Format(`"2006-01-02 15:04:05"`), fmt.Sprintf("%.3f", float64(c.made.UnixMilli())/1000))
}

// value is JSON that suits a field.
func (c *cook) value(field, id string) string {
	measure := c.decimals(0, 1, 1, 2, 2, 3, 4, 3+c.IntN(8), -1)([]float64{5, 5, 40, 400, 2000, -100}[c.IntN(6)] * c.Float64())
	switch field {
	case "time", "timestamp", "date", "ts", "updated", "created":
		return c.moment()
	case "lat", "latitude", "lon", "lng", "longitude":
		return c.decimals(4, 5, 6, 6, 7, -1)(map[bool]float64{true: c.lat, false: c.lon}[field[1] == 'a'])
	case "id", "uid", "device", "station", "sensor", "serial", "gauge":
		return c.often(strconv.Quote(id), strconv.Quote(c.id()), c.count())
	case "name", "callsign", "sender", "from", "label":
		return strconv.Quote(c.callsign())
	case "team", "color":
		return strconv.Quote(c.from("Red,Green,Blue,Yellow,Cyan,White,Orange," + c.callsign()))
	case "text", "message", "description", "title":
		return strconv.Quote(c.prose(10))
	case "unit":
		return strconv.Quote(c.from("m,cm,mm,metres,ft,C,%,hPa,V,m/s,m3/s," + c.madeUp()))
	case "battery", "humidity":
		return c.often(fmt.Sprint(c.IntN(101)), measure)
	case "heading", "course", "bearing", "direction":
		return c.often(fmt.Sprint(c.IntN(360)), measure)
	case "status", "state", "kind", "type", "quality", "trend":
		return strconv.Quote(c.one(c.term(), c.from("ok,OK,active,online,offline,normal,good,rising,falling,steady,moving,unknown,on,off")))
	case "speed", "level", "value", "temperature", "temp", "voltage", "pressure", "altitude", "accuracy", "depth", "flow", "rssi", "snr", "m":
		return measure
	}
	url := c.site + "/" + c.term() + "s/" + id
	return c.one(measure, measure, c.count(), c.from("true,false,null,0"), strconv.Quote(c.one(c.term(), c.id(), id, strings.ToUpper(c.madeUp()), c.prose(4))),
		strconv.Quote(url), c.one(c.moment(), strconv.Quote(base64.StdEncoding.EncodeToString([]byte(c.spell("\x00\x13\x7f\xa5\xc8\xfe", 4+c.IntN(24)))))))
}

// fields makes some, with names in one style. It returns what gives their values afresh.
func (c *cook) fields(count int, names func() string, id string, depth int) func(format, between string) string {
	style := c.IntN(2)
	var keys, kinds []string
	for range count {
		key, kind := names(), names()
		if c.IntN(4) > 0 {
			key = kind
		} else if key += []string{"_" + kind, title(kind)}[style]; c.IntN(2) == 0 {
			kind = ""
		}
		if !slices.Contains(keys, key) {
			keys, kinds = append(keys, key), append(kinds, kind)
		}
	}
	seed := c.Uint64()
	return func(format, between string) string {
		var all []string
		forms := cook{rand.New(rand.NewPCG(seed, 0)), c.made, c.lat, c.lon, c.site}
		for i, key := range keys {
			value := forms.value(kinds[i], id)
			if changing := forms.IntN(3 * len(value)); depth < 0 { // records in a list have the same forms, and end in other digits
				for at, text := max(len(value)-changing, len(value)-12, 0), []byte(value); at < len(value); at++ {
					if text[at] >= '0' && text[at] <= '9' {
						text[at] = '0' + byte(c.IntN(10))
					}
					value = string(text)
				}
				if forms.IntN(5) == 0 {
					value = c.count()
				}
			} else if depth > 0 && c.IntN(8) == 0 {
				value = "{" + c.fields(1+c.IntN(4), names, id, depth-1)(format, between) + "}"
			}
			all = append(all, fmt.Sprintf(format, key, value))
		}
		return strings.Join(all, between)
	}
}

// payload is GeoJSON, a sensor's JSON, a list of records, or a line of text.
func (c *cook) payload(id string) (body string) {
	const member = `"%s":%s`
	switch kind := c.IntN(20); {
	case kind < 8:
		degrees, lat, lon, step := c.decimals(4, 5, 6, 6, 6, 7, -1), c.lat, c.lon, []float64{1e-4, 1e-3, 1e-2, 1e-1}[c.IntN(4)]
		var points []string
		for range 3 + c.IntN(4<<c.IntN(5)) {
			points, lat, lon = append(points, "["+degrees(lon)+","+degrees(lat)+"]"), lat+step*c.NormFloat64(), lon+step*c.NormFloat64()
		}
		point, line := `"Point","coordinates":`+points[0], strings.Join(points, ",")
		geometry := c.often(point, point, c.one(`"Polygon","coordinates":[[`+line+","+points[0]+"]]", `"LineString","coordinates":[`+line+"]"), strings.Replace(point, "]", ","+c.value("altitude", "")+"]", 1))
		usual := func() string {
			return c.often(c.from("name,time,speed,heading,battery"), c.from("id,callsign,team,status,timestamp,course,accuracy,altitude,kind"), c.term())
		}
		parts := []string{`"geometry":{"type":` + geometry + "}", `"properties":{` + c.fields(c.IntN(9), usual, id, 0)(member, ",") + "}"}
		if c.IntN(3) == 0 {
			slices.Reverse(parts)
		}
		if c.IntN(3) > 0 {
			parts = slices.Insert(parts, 2*(c.IntN(5)/4), `"id":`+c.often(strconv.Quote(id), strconv.Quote(id), c.count()))
		}
		body = `{"type":"Feature",` + strings.Join(parts, ",") + "}"
	case kind < 13:
		body = "{" + c.fields(2+c.IntN(10), c.term, id, 2)(member, ",") + "}"
	case kind < 16:
		record, records := c.fields(2+c.IntN(5), c.term, id, -1), []string(nil)
		for range 2 + c.IntN(14) {
			records = append(records, "{"+record(member, ",")+"}")
		}
		body = `{"` + c.term() + `s":[` + strings.Join(records, ",") + "]}"
		if form := c.IntN(6); form < 4 { // rows of XML, of values alone, or of sentences
			row := []string{"<%[1]s>%[2]s</%[1]s>", "%.0s%s", "%.0s%s", "%s " + c.from(plainWords) + " %s"}[form]
			between, end := []string{"", ",", c.one(" ", ";"), " "}[form], c.one("\n", ";", "|", ". ")
			for i := range records {
				records[i] = strings.ReplaceAll(record(row, between), `"`, "")
			}
			return strings.Join(records, end)
		}
	case kind < 17:
		format, mean, values := c.decimals(0, 1, 2, 3), math.Exp(6*c.Float64()), []string(nil)
		for spread := mean / float64(int(2)<<c.IntN(6)); len(values) < 10 || c.IntN(40) > 0; {
			values = append(values, format(mean+spread*c.NormFloat64()))
		}
		body = `{"` + c.term() + `":[` + strings.Join(values, ",") + "]}"
	case kind < 18:
		form := c.IntN(2)
		return strings.ReplaceAll(c.fields(2+c.IntN(10), c.term, id, 0)([]string{"%.0s%s", "%s=%s"}[form], c.often(",", " ", ";")), `"`, "")
	default:
		return c.prose(40)
	}
	if c.IntN(5) == 0 { // as Python writes it
		body = strings.NewReplacer(`":`, `": `, `,"`, `, "`, `,[`, `, [`, `,{`, `, {`).Replace(body)
	}
	return body
}
