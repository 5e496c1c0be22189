package org.tidecast;

import android.content.Context;
import android.location.Location;
import android.location.LocationListener;
import android.location.LocationManager;
import android.os.Bundle;
import org.tidecast.core.Keeper;

/** Passes every GPS fix to the map, which decides when to report one. */
final class Gps implements LocationListener {
    private static final long FIX_GAP_MS = 5000;

    private final Context context;
    private final LocationManager manager;
    private final Keeper keeper;
    private boolean listening;

    Gps(Context context, Keeper keeper) {
        this.context = context;
        this.keeper = keeper;
        manager = context.getSystemService(LocationManager.class);
    }

    /** Android ends the app when a permission is taken away, so only a grant needs a second call. */
    void listen(boolean wanted) {
        boolean possible = wanted && Permissions.mayLocate(context) && manager.getAllProviders().contains(LocationManager.GPS_PROVIDER);
        if (possible && !listening) {
            manager.requestLocationUpdates(LocationManager.GPS_PROVIDER, FIX_GAP_MS, 0, this);
        } else if (!possible && listening) {
            manager.removeUpdates(this);
        }
        listening = possible;
    }

    boolean isOn() {
        return listening && Permissions.mayAlwaysLocate(context) && manager.isProviderEnabled(LocationManager.GPS_PROVIDER);
    }

    @Override
    public void onLocationChanged(Location fix) {
        keeper.locate(fix.getLatitude(), fix.getLongitude(), fix.getAccuracy());
    }

    // Android 10 has no defaults for these three.

    @Override
    public void onProviderEnabled(String provider) { }

    @Override
    public void onProviderDisabled(String provider) { }

    @Override
    @SuppressWarnings("deprecation")
    public void onStatusChanged(String provider, int status, Bundle extras) { }
}
