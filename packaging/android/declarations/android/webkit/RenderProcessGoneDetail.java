package android.webkit;

/** Declares what Android 8 added. */
public abstract class RenderProcessGoneDetail { }
