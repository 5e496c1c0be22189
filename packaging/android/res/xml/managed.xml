<?xml version="1.0" encoding="utf-8"?>
<restrictions xmlns:android="http://schemas.android.com/apk/res/android">
  <restriction android:key="identity" android:title="@string/identity" android:restrictionType="string"/>
  <restriction android:key="atak" android:title="@string/atak" android:restrictionType="bool" android:defaultValue="false"/>
  <restriction android:key="peers" android:title="@string/peers" android:restrictionType="string"/>
</restrictions>
