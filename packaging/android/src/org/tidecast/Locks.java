package org.tidecast;

import android.content.Context;
import android.net.wifi.WifiManager;
import android.os.PowerManager;

/** Keeps the processor awake, lets broadcasts in, and where Android allows it keeps the Wi-Fi from dozing. */
final class Locks {
    private final PowerManager.WakeLock processor;
    private final WifiManager.MulticastLock broadcasts;
    private final WifiManager.WifiLock radio;

    @SuppressWarnings("deprecation") // its successor does nothing while the screen is off
    Locks(Context context) {
        WifiManager wifi = context.getApplicationContext().getSystemService(WifiManager.class);
        processor = context.getSystemService(PowerManager.class).newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "tidecast:node");
        broadcasts = wifi.createMulticastLock(MeshService.TAG);
        radio = wifi.createWifiLock(WifiManager.WIFI_MODE_FULL_HIGH_PERF, MeshService.TAG);
    }

    void hold(boolean wanted) {
        if (wanted && !processor.isHeld()) {
            processor.acquire();
            broadcasts.acquire();
            radio.acquire();
        } else if (!wanted && processor.isHeld()) {
            radio.release();
            broadcasts.release();
            processor.release();
        }
    }
}
