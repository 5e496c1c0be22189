package org.tidecast;

import android.app.Activity;
import android.content.Intent;
import android.net.Uri;
import java.io.File;

/** Hands ATAK the data package that has the bridge's address and its certificate. */
public final class AtakPackage extends OneFile {
    private static volatile File offered = new File("");

    /** Only the app that the user then chooses may read it. */
    static void offer(Activity activity, File file) {
        offered = file;
        Intent send = new Intent(Intent.ACTION_SEND).setType("application/zip").addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION)
            .putExtra(Intent.EXTRA_STREAM, Uri.parse("content://org.tidecast.atak/" + file.getName()));
        activity.startActivity(Intent.createChooser(send, null));
    }

    @Override
    File file() {
        return offered;
    }

    @Override
    public String getType(Uri uri) {
        return "application/zip";
    }
}
