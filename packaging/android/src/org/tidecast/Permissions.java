package org.tidecast;

import android.Manifest;
import android.app.Activity;
import android.content.ActivityNotFoundException;
import android.content.Context;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.os.Build;
import android.os.PowerManager;
import android.provider.Settings;
import android.util.Log;

/** Asks for what the app lacks, one question after another, since Android shows only one at a time. */
final class Permissions {
    /** The first step. Each request's code is the step that follows it. */
    static final int FIRST = 0;

    private static final int ANDROID_13 = 33;
    private static final String NOTIFICATIONS = "android.permission.POST_NOTIFICATIONS";
    private static final String BACKGROUND_LOCATION = "android.permission.ACCESS_BACKGROUND_LOCATION";

    private Permissions() { }

    static boolean mayLocate(Context context) {
        return has(context, Manifest.permission.ACCESS_FINE_LOCATION);
    }

    /** Without this, a service that started at boot is given no fix, and is not told. */
    static boolean mayAlwaysLocate(Context context) {
        return has(context, BACKGROUND_LOCATION);
    }

    static void askFrom(int step, Activity activity) {
        if (step < 1 && Build.VERSION.SDK_INT >= ANDROID_13 && !has(activity, NOTIFICATIONS)) {
            activity.requestPermissions(new String[] {NOTIFICATIONS}, 1);
        } else if (step < 2 && !mayLocate(activity)) {
            activity.requestPermissions(new String[] {Manifest.permission.ACCESS_FINE_LOCATION, Manifest.permission.ACCESS_COARSE_LOCATION}, 2);
        } else if (step < 3 && mayLocate(activity) && !has(activity, BACKGROUND_LOCATION)) {
            activity.requestPermissions(new String[] {BACKGROUND_LOCATION}, 3);
        } else if (!activity.getSystemService(PowerManager.class).isIgnoringBatteryOptimizations(activity.getPackageName())) {
            try {
                Uri app = Uri.parse("package:" + activity.getPackageName());
                activity.startActivity(new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, app));
            } catch (ActivityNotFoundException absent) {
                Log.w(MeshService.TAG, "this tablet cannot exempt an app from battery saving", absent);
            }
        }
    }

    private static boolean has(Context context, String permission) {
        return context.checkSelfPermission(permission) == PackageManager.PERMISSION_GRANTED;
    }
}
