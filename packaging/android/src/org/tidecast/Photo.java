package org.tidecast;

import android.content.Context;
import android.net.Uri;
import java.io.File;
import java.util.UUID;

/** Where the camera app puts a photo for the page. Only the last one is kept. */
public final class Photo extends OneFile {
    /** Each has an address of its own, or the page would take it for the one before. */
    static Uri blank(Context context) {
        fileOf(context).delete();
        return Uri.parse("content://org.tidecast.photo/" + UUID.randomUUID() + ".jpg");
    }

    static boolean isTaken(Context context) {
        return fileOf(context).length() > 0;
    }

    private static File fileOf(Context context) {
        return new File(context.getCacheDir(), "photo.jpg");
    }

    @Override
    File file() {
        return fileOf(getContext());
    }

    @Override
    public String getType(Uri uri) {
        return "image/jpeg";
    }
}
