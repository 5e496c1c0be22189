package android.app;

/** Declares what Android 8 added. */
public final class NotificationChannel {
    public NotificationChannel(String id, CharSequence name, int importance) { }
}
