package cot

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"slices"
)

func roomAddress(room string) string {
	if !slices.Contains(commonRooms, room) {
		return ""
	}
	return MadeUp("room/" + room)
}

// RoomAddress stands for every member of the team or role that a chat message is for. It is empty for any other room.
func (e Event) RoomAddress() string { return roomAddress(e.room.id) }

// Speaker is the callsign that an event gives for whoever has sent it, or empty.
func (e Event) Speaker() string { return cmp.Or(e.room.sender, e.Callsign) }

// Names are the addresses of the device whose own position this is.
func (e Event) Names() []string {
	return slices.DeleteFunc([]string{e.UID, e.Callsign, roomAddress(e.team), roomAddress(e.role)}, func(name string) bool { return name == "" })
}

// MessageID is the same for all of a sender's copies of one chat message.
func (e Event) MessageID(sender string) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", sender, e.UID, e.Remarks)))
}

// Readdressed is a chat message for those members, less its list of the room's.
func (e Event) Readdressed(to []string) Event {
	e.XML = replaceElement(e.XML, "event/detail/__chat/chatgrp", func(group *tag, out *bytes.Buffer) {
		newTag("chatgrp", "id", group.get("id"), "uid0", group.get("uid0")).write(out, "/>")
	})
	e.XML = replaceElement(e.XML, "event/detail/marti", func(_ *tag, out *bytes.Buffer) {
		out.WriteString("<marti>")
		for _, name := range to {
			newTag("dest", "callsign", name).write(out, "/>")
		}
		out.WriteString("</marti>")
	})
	e.To = to
	return e
}

func replaceElement(text []byte, path string, write func(old *tag, out *bytes.Buffer)) []byte {
	old, from, _ := findTag(text, path)
	if old == nil {
		return text
	}
	decoder := xml.NewDecoder(bytes.NewReader(text[from:]))
	if _, err := decoder.Token(); err != nil || decoder.Skip() != nil {
		return text
	}
	var out bytes.Buffer
	write(old, &out)
	return slices.Concat(text[:from], out.Bytes(), text[from+int(decoder.InputOffset()):])
}
