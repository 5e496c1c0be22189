package cotout

import (
	"strings"
	"time"

	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
)

// One of the last mostAlarms that comes again within picture.RepeatLife of its last sending is the same alarm.
const mostAlarms = 16

// raised is an alarm that stands. A later run knows of it only if the file had its urgent report first, and no word of its end.
// One with no Kind is over.
type raised struct {
	Subject string    `json:"subject"`
	Kind    string    `json:"kind,omitzero"`
	Remarks string    `json:"remarks,omitzero"`
	At      time.Time `json:"at,omitzero"`

	isSent bool
	// restoredAt is the At that an earlier run saved, if this run has sent only repeats.
	restoredAt time.Time
}

// repeatsAlarm is for a beacon that sends its alarm again and again. Each urgent report would sound on every map.
func (c *courier) repeatsAlarm(subject string, e cot.Event) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, known := c.alarms[subject]
	isAlarm := e.IsEmergency() && !e.IsCancel()
	if last.Kind == e.Type && last.Remarks == e.Remarks && time.Since(last.At).Abs() < picture.RepeatLife && known && isAlarm {
		last.At = time.Now()
		c.alarms[subject] = last
		return true
	}
	for other := range c.alarms {
		if e.IsCancel() && strings.HasPrefix(other+"/", "cot/"+e.UID+"/") { // it ends breaches and addressed alarms too
			c.forgetAlarm(other)
		}
	}
	if c.forgetAlarm(subject); isAlarm && len(c.alarms) < mostAlarms {
		c.alarms[subject] = raised{Subject: subject, Kind: e.Type, Remarks: e.Remarks, At: time.Now()}
	}
	return false
}

// noteSent follows the saving of an errand.
func (c *courier) noteSent(subject string) {
	if alarm, known := c.alarms[subject]; known {
		alarm.isSent = true
		c.alarms[subject] = alarm
		c.file.add(courierRecord{Alarm: &alarm})
	}
}

// noteEnd takes the time of the stream's last cancellation, which an earlier run may have failed to save.
func (c *courier) noteEnd(subject string, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if saved := c.alarms[subject].restoredAt; !saved.IsZero() && !at.Before(saved.Truncate(time.Second)) {
		c.forgetAlarm(subject)
	}
}

func (c *courier) forgetAlarm(subject string) {
	if c.alarms[subject].isSent {
		c.file.add(courierRecord{Alarm: &raised{Subject: subject}})
	}
	delete(c.alarms, subject)
}

func (c *courier) forgetAlarms() {
	for subject := range c.alarms {
		c.forgetAlarm(subject)
	}
}

func (c *courier) restoreAlarm(alarm raised) {
	if delete(c.alarms, alarm.Subject); alarm.Kind != "" {
		alarm.isSent, alarm.restoredAt = true, alarm.At
		c.alarms[alarm.Subject] = alarm
	}
}

func (c *courier) hasRaised(subject string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, isRaised := c.alarms[subject]
	return isRaised
}
