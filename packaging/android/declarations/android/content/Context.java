package android.content;

/** Declares what Android 8 added. */
public abstract class Context {
    public abstract ComponentName startForegroundService(Intent service);
}
