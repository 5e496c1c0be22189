# An Android app that no device has run

The tablets run Android, and the product was a program for a shell. There was no device and no emulator to try an app on. So the design has one aim: to leave as little as possible in code that cannot be run.

## Where the logic lives

| Option | Verdict |
| --- | --- |
| Link the Go in with gomobile | Not built. It needs the NDK, and a panic in the map would end the node. |
| Java starts each program, and speaks HTTP to the map | A prototype started the programs that way. It kept a truncated key and then refused the whole one. Keys, tokens, polling and restarts would all have been written a second time. |
| **Java starts one Go program, which starts the rest** | Chosen. `tidecast android keep` prints the whole view after each change, and Java copies that to locks, notifications and the ringer. GPS fixes go the other way. |

That leaves about 1,200 lines of Java. Some 250 use nothing of Android's, and run on a desktop JVM against real nodes. The rest have never run.

Android ends an app with no warning, and a leftover node would hold the ports. So the keeper ends with its input, and its programs get `SIGKILL` when it dies.
With that signal taken out, the test's second keeper never got its map started.

Nothing silences an order but the map's word. While the map or the keeper is down, the last view stands.

## Enrolment over adb

A release build has no `run-as`, so the key must go in through the app.

| Way | Verdict |
| --- | --- |
| Push it to shared storage | Other apps can read it on Android 10. |
| An extra of `am start` | Any app could enrol a fresh tablet in another site. |
| An extra of `am broadcast`, behind a permission | The key is in lists of processes, and a large site's roster does not fit in an argument. |
| **`content write` and `content call`, behind the permission `DUMP`** | Chosen. Only adb's shell and the system hold it. The key goes by standard input, and the answer names the tablet. |

`content` prints its errors and exits with 0. So the installer looks for each step's own sign of success, and compares the name that comes back. It is a command and not a shell script, so that it reads tables with the code that `site init` uses.

## Building without the SDK

Debian 12 has `aapt2` and `apksigner`, but no dexer and no `android.jar`. Debian 11 has both, for Android 6. conda-forge's packages with Android in their names seemed to be only Rust's.

| Need | Option | Verdict |
| --- | --- | --- |
| Debian 11's two packages | `debootstrap` | Not run. It installs a whole system for two jars. |
| | **`apt-get download` with lists of its own** | Chosen: 23 MB once, in seconds, with Debian's signature checked |
| Calls from after Android 6 | Generate classes from Android's list of its API | 61 MB of source and a class-file writer, for four calls. Used once as a check. |
| | Reflection | The compiler would check nothing. |
| | **Declare them in six small files** | Chosen |

Leaving the laboratory out took the program from 28.7 MB to 21.2 MB. The APK is 11.7 MB.

## What stood in for a device

All the Java compiles against the list of Android 14's API, and the four constants that it copies agree with that list. Reading Android's source, its documentation and other apps' crash reports settled these.

| Finding | So |
| --- | --- |
| A service of type `location` throws if it starts at boot without background location. | It falls back on `connectedDevice` alone, and says that the position may not be seen. |
| Android 15 lets both types start at boot, but not `dataSync`. The multicast permission is enough for `connectedDevice`. | No Bluetooth permission |
| A chooser starts the camera as its caller, and passes the grant on. | A provider of one file, and no camera permission |
| ATAK imports a file that is sent to it, by the name that its provider gives. | A button hands it the bridge's certificate. |
| The first tone chosen, `TONE_CDMA_HIGH_L`, is near 4 kHz, which damaged ears lose first. | `TONE_CDMA_LOW_L`, near 1.4 kHz |

The arm64 programs work a whole shift under QEMU in 40 s: pages of 16 KB, an app's user, no netlink, no hard links, and death for any but the 206 system calls that every Android from 10 to 16 allows.
The build for Linux dies there, which shows that the filter bites. The worry was that Go asks for a `pidfd` when it starts a child, which Android 10 forbids. The build for Android survives that.
musl's loader stands in for Android's. That test is not in CI, since it needs a kernel of 180 MB that changes with Debian.

SELinux, Android's loader, Doze, the WebView and every screen are untried. [The manual](../docs/operating/android.md#check-the-first-tablet) lists what to check.
