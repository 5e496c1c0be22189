<?xml version="1.0" encoding="utf-8"?>
<resources>
  <style name="row">
    <item name="android:layout_width">match_parent</item>
    <item name="android:layout_height">wrap_content</item>
    <item name="android:minHeight">64dp</item>
    <item name="android:textSize">20sp</item>
    <item name="android:textAllCaps">false</item>
  </style>
</resources>
