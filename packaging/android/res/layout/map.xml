<?xml version="1.0" encoding="utf-8"?>
<!-- Android 15 draws an app under its bars, unless it fits the system's windows. -->
<FrameLayout xmlns:android="http://schemas.android.com/apk/res/android" android:id="@+id/page" android:fitsSystemWindows="true"
    android:layout_width="match_parent" android:layout_height="match_parent">
  <LinearLayout android:id="@+id/waiting" android:orientation="vertical" android:padding="24dp" style="@style/row">
    <TextView android:id="@+id/status" style="@style/row"/>
    <Button android:text="@string/settings" android:onClick="openSettings" style="@style/row"/>
  </LinearLayout>
</FrameLayout>
