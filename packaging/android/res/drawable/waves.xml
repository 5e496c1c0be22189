<?xml version="1.0" encoding="utf-8"?>
<vector xmlns:android="http://schemas.android.com/apk/res/android" android:width="24dp" android:height="24dp"
    android:viewportWidth="24" android:viewportHeight="24">
  <path android:strokeColor="#FFFFFFFF" android:strokeWidth="2" android:strokeLineCap="round"
      android:pathData="M2,6 C9,0 15,12 22,6 M2,12 C9,6 15,18 22,12 M2,18 C9,12 15,24 22,18"/>
</vector>
