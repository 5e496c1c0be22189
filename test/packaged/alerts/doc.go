// Package alerts tests the alert rules that the package ships, and the metrics that they read.
package alerts
