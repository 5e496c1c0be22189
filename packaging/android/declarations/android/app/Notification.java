package android.app;

import android.content.Context;

/** Declares what Android 8 added. */
public class Notification {
    /** Builds one for a channel. */
    public static class Builder {
        public Builder(Context context, String channel) { }
    }
}
