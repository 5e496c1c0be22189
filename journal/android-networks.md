# Android's networks and its other apps

Android's rules, imitated in network namespaces, showed three faults in the node. A fourth was in the map. No device has run any of the fixes.

## A Wi-Fi with no internet

Android keeps such a network's routes in a table that serves only datagrams which name the card. Discovery names it, and worked. `--peer` did not:
calls left by mobile data, or had no route. The answers to a post that listed the tablet were lost in the same way.

| option | result |
| --- | --- |
| Tell users to give `--listen` | It worked, but needs a fixed address on every tablet, and gives up all other cards. |
| Call by every card, as discovery does | Not built. Such paths skip gateways, so it misses a peer beyond the router. It does nothing for answers, and multiplies calls on ordinary machines. |
| **Find the addresses whose own subnets have no route. Whatever leaves from one names its card, and silent peers are called from each too.** | Chosen. Answers already leave from the address that was asked, so one rule covers both ways. An ordinary machine has no such address, and sends what it did. |

The test for a route is a `connect` on a UDP socket, which sends nothing. Cards with no broadcasts are left out, so mobile data is not used while the system avoids it.

`--listen` had worked by accident. Without netlink every address was taken for a /32, so no peer seemed near, and the card was always named. Reading the
real masks would have broken that, so subnets with no route no longer count as near.

## Links with only IPv6

An app may not use netlink, and `SIOCGIFCONF` lists only cards with IPv4. `SIOCGIFNAME` is allowed, so the node asks for each index, until 1,024 in a row are unused.
A `connect` to `ff02::1` on a card gives its link-local address. The list now also serves `%wlan0` and multicast DNS, which had their own ways to fail.
It cannot show global IPv6 addresses, so a listed peer with one is still called only by the default route.

## Names

With no `resolv.conf`, Go asks 127.0.0.1. Linking the C library needs the NDK. A public name server knows no local names, and guessing the router's address
sends names to a host that nobody chose. So queries go to the socket that Android's C library uses, in the form that `resNetworkSend` gives them.
The test's server is our own reading of that function, so **check a name on the first device**. It covers only the default network. `TIDECAST_DNS` is for any other.

## The map

Loopback is open to every app, so the map gave away what the node's token guarded.

| option | against it |
| --- | --- |
| Always draw a key | Every desktop user needs a new step, while the node beside the map stays open. |
| Lock wherever the node has a token | Built first. But a spare has one only so that Prometheus can reach it, and its crew would lose the map at the upgrade. So the lock is the default only on Android. |
| Ask for the token as a password | Each crew's browser holds a secret that can publish and promote, and asks again after a restart. |
| A cookie | Browsers send cookies to every port of a host, and so to any app that gets one page opened. |
| **A key derived from the token, passed in a link's fragment and kept in the page's storage** | Chosen. One upgrade step, only on Android. The link is in the map's log. |

An app that takes the map's port while the map is stopped could still serve a page that reads the key. Only a shell that owns the WebView can prevent that.
