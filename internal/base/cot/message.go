package cot

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"time"
)

// Contact is somebody to chat with.
type Contact struct{ UID, Callsign string }

var (
	// Post is who gives the orders.
	Post = Contact{ownPrefix + "post", "Command post"}
	// bridge is who speaks of the link itself.
	bridge = Contact{"tidecast", "tidecast"}
)

const (
	// longestText is in letters, so that it fits an event however it is escaped.
	longestText = 10_000
	// throughServer is the endpoint of a contact that a client reaches over its connection to us.
	throughServer = "*:-1:stcp"
)

// Message is a line of chat. A client keeps one for each ID, which must have no dot.
type Message struct {
	From Contact
	ID   string
	// Room is a team or a role, or empty for everybody.
	Room string
	Text string
	Time time.Time
}

// Chat is the bridge's own message, in the room for everybody.
func Chat(now time.Time, text string) []byte { return Notice(rand.Text(), now, text) }

// Notice is a Chat that a client shows once, however often it is sent.
func Notice(id string, at time.Time, text string) []byte {
	return Message{From: bridge, ID: id, Text: text, Time: at}.InRoom()
}

func (m Message) InRoom() []byte {
	room := cmp.Or(m.Room, allChat)
	return m.event(room, room)
}

// To is the message as a private one, which is the only kind that ATAK says it has read.
func (m Message) To(uid string) []byte { return m.event(uid, m.From.Callsign) }

func (m Message) event(room, name string) []byte {
	return compose(chatPrefix+m.From.UID+"."+room+"."+m.ID, chatType, m.Time, 24*time.Hour, func(out *bytes.Buffer) {
		newTag("__chat", "parent", "RootContactGroup", "groupOwner", "false", "messageId", m.ID,
			"chatroom", name, "id", room, "senderCallsign", m.From.Callsign).write(out, ">")
		newTag("chatgrp", "uid0", m.From.UID, "uid1", room, "id", room).write(out, "/></__chat>")
		newTag("link", "uid", m.From.UID, "type", "a-f-G", "relation", "p-p").write(out, "/>")
		newTag("remarks", "source", "BAO.F.ATAK."+m.From.UID, "to", room, "time", formatTime(m.Time)).writeAround(out, shortened(m.Text))
	})
}

func shortened(text string) string {
	if short := fmt.Sprintf("%.*s", longestText, text); len(short) < len(text) {
		return short + "… (cut short: read the rest with `tidecast subscribe`)"
	}
	return text
}
