package cot

import "strings"

// Kind is what an event does to the thing that it is about.
type Kind uint8

const (
	// Plain is a position, a marker, a drawing, chat or anything else that neither raises nor ends an alert.
	Plain Kind = iota
	// Alarm is a call for help. ATAK gives it a life of 10 s, but it stands until it is ended.
	Alarm
	// Breach is an alert that a geofence has raised, and no person.
	Breach
	// Cancel ends the alerts with its uid. Any type that can raise one can end one.
	Cancel
	// Delete removes the uid in Deletes, and Disconnect greys out the one in Disconnects.
	Delete
	Disconnect
)

// Kind is the one place that decides whether an event raises or ends an alert.
func (e Event) Kind() Kind {
	switch {
	case e.Deletes != "":
		return Delete
	case e.Disconnects != "":
		return Disconnect
	case e.Type == cancelType || e.cancel:
		return Cancel
	case e.Type == breachType && !e.hasUIDOfAnSOS(): // ATAK's user can choose a breach as their emergency
		return Breach
	case e.emergency || e.hasAlertType():
		return Alarm
	}
	return Plain
}

func (e Event) hasAlertType() bool { return strings.HasPrefix(e.Type+"-", alertTypes) }

func (e Event) hasUIDOfAnSOS() bool { return strings.HasSuffix(e.UID, alertsOwnUID) }

// IsAlarm reports a call for help.
func (e Event) IsAlarm() bool { return e.Kind() == Alarm }

// IsBreach reports an alert that a geofence has raised.
func (e Event) IsBreach() bool { return e.Kind() == Breach }

// IsCancel reports that the alerts with this uid are over.
func (e Event) IsCancel() bool { return e.Kind() == Cancel }

// IsEmergency reports an alarm, a breach, or the cancellation of either.
func (e Event) IsEmergency() bool { return e.IsAlarm() || e.IsBreach() || e.IsCancel() }

// IsOtherAlert reports an alert or cancellation whose uid is not that of ATAK's own SOS, such as a tracker's or a geofence's.
func (e Event) IsOtherAlert() bool { return e.IsEmergency() && !e.hasUIDOfAnSOS() }
