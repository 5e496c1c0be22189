package android.app;

/** Declares what Android 8 added. */
public class NotificationManager {
    public native void createNotificationChannel(NotificationChannel channel);
}
