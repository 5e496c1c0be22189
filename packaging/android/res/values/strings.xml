<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="app">tidecast</string>
  <string name="mesh">Connection</string>
  <string name="orders">Orders and calls for help</string>
  <string name="to_acknowledge">%d to acknowledge</string>
  <string name="settings">Settings</string>
  <string name="choose_key">Choose identity.key</string>
  <string name="identity">The text of identity.key</string>
  <string name="atak">Run the bridge to ATAK</string>
  <string name="connect_atak">Connect ATAK</string>
  <string name="peers">Nodes beyond a router, if any, such as 10.0.0.1</string>
  <string name="save">Save</string>
  <string name="saved">Saved.</string>
  <string name="key_saved">Enrolled. Now delete the file that you chose, or take out the stick.</string>
  <string name="refused">Refused: %s</string>
  <string name="managed_refused">The managed configuration was refused: %s</string>
  <string name="no_location">Others may not see where you are: turn location on, and allow it all the time.</string>
</resources>
