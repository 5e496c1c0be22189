package client

import (
	"net/http"
	"strconv"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// standIn marks the answer of any node but the first of several. A reader is the first node's crew, whichever it reads from.
const standIn = "Stand-In"

func (c *Client) noteWhoAnswers(answer *http.Response) {
	if len(c.addresses) > 1 && (answer.Request == nil || answer.Request.URL.Host != c.addresses[0]) {
		answer.Header[standIn] = []string{}
	} else if number, err := strconv.ParseUint(answer.Header.Get(apiwire.MemberHeader), 10, 32); err == nil {
		c.contact.member.Store(new(uint32(number)))
	}
}

// addressToOwnCrew replaces a stand-in's word on whether u is for others. In doubt the crew is alarmed, and told of the doubt.
// A node of an earlier release gives neither its number nor the addressees.
func (c *Client) addressToOwnCrew(u *tidecast.Update, answer http.Header) {
	if answer[standIn] == nil {
		return
	}
	isAddressed := u.For != "" || u.To != "" || u.ForOthers
	if own := c.contact.member.Load(); own != nil && u.For != "" {
		u.ForOthers = !u.For.Has(*own)
	} else if isAddressed {
		u.ForOthers, u.ToUnsure = false, true
	}
}
