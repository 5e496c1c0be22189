// Package alarm is a timer that is cheap to move and rings on time.
//
// The runtime's timers sleep in whole milliseconds, so they often wake twice and ring up to a
// millisecond late. A node that paces frames 2.5 ms apart can afford neither.
package alarm
