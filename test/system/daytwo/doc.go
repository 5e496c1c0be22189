// Package daytwo runs real nodes into what a second day brings: small and read-only disks, shed history
// and crowds of readers.
//
// The nodes talk over the loopback of a network namespace, and their disks are mounted in a mount
// namespace. The tests are skipped where namespaces cannot be made.
package daytwo
