package android.app;

/** Declares what Android 10 added. */
public abstract class Service {
    public final native void startForeground(int id, Notification notification, int types);
}
