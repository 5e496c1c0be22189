<?xml version="1.0" encoding="utf-8"?>
<ScrollView xmlns:android="http://schemas.android.com/apk/res/android" android:fitsSystemWindows="true"
    android:layout_width="match_parent" android:layout_height="match_parent">
  <LinearLayout android:orientation="vertical" android:padding="24dp" style="@style/row">
    <TextView android:id="@+id/status" style="@style/row"/>
    <Button android:text="@string/choose_key" android:onClick="chooseKey" style="@style/row"/>
    <TextView android:id="@+id/answer" android:textStyle="bold" style="@style/row"/>
    <CheckBox android:id="@+id/atak" android:text="@string/atak" style="@style/row"/>
    <EditText android:id="@+id/peers" android:hint="@string/peers" android:inputType="textNoSuggestions" style="@style/row"/>
    <Button android:text="@string/save" android:onClick="save" style="@style/row"/>
    <Button android:id="@+id/connect_atak" android:text="@string/connect_atak" android:onClick="connectAtak" style="@style/row"/>
  </LinearLayout>
</ScrollView>
