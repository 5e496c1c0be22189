// Package android tests all of the Android app that runs without a device: its programs, the shell's core on a desktop JVM,
// and `tidecast android install` against a mock adb. With -qemu, the arm64 programs also run in a machine with Android's limits.
package android
