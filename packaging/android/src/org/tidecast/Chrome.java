package org.tidecast;

import android.app.Activity;
import android.content.ClipData;
import android.content.ContentResolver;
import android.content.Intent;
import android.net.Uri;
import android.provider.MediaStore;
import android.webkit.GeolocationPermissions;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebView;
import java.util.Arrays;

/** Answers the page when it asks for a photo, a file or its place. */
final class Chrome extends WebChromeClient {
    private final Activity activity;
    private ValueCallback<Uri[]> waiting;
    private Uri photo;

    Chrome(Activity activity) {
        this.activity = activity;
    }

    static Intent picker(String type) {
        return new Intent(Intent.ACTION_GET_CONTENT).addCategory(Intent.CATEGORY_OPENABLE).setType(type);
    }

    @Override
    public void onGeolocationPermissionsShowPrompt(String origin, GeolocationPermissions.Callback answer) {
        answer.invoke(origin, Permissions.mayLocate(activity), false);
    }

    @Override
    public boolean onShowFileChooser(WebView page, ValueCallback<Uri[]> answer, FileChooserParams wanted) {
        chose(false, null);
        waiting = answer;
        photo = Photo.blank(activity);
        boolean isPhoto = Arrays.asList(wanted.getAcceptTypes()).contains("image/*");
        Intent chooser = Intent.createChooser(picker(isPhoto ? "image/*" : "*/*"), null);
        if (isPhoto) {
            // The tablet's camera app takes it, so this app needs no permission for the camera.
            Intent camera = new Intent(MediaStore.ACTION_IMAGE_CAPTURE).putExtra(MediaStore.EXTRA_OUTPUT, photo)
                .addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION | Intent.FLAG_GRANT_WRITE_URI_PERMISSION);
            camera.setClipData(ClipData.newRawUri("", photo));
            chooser.putExtra(Intent.EXTRA_INITIAL_INTENTS, new Intent[] {camera});
        }
        activity.startActivityForResult(chooser, 0);
        return true;
    }

    /** The page must hear even of a cancelled choice, or it never asks again. */
    void chose(boolean something, Intent result) {
        if (waiting == null) {
            return;
        }
        Uri chosen = Photo.isTaken(activity) || result == null ? photo : result.getData();
        // With file: another app could name this one's own keys.
        boolean usable = something && chosen != null && ContentResolver.SCHEME_CONTENT.equals(chosen.getScheme());
        waiting.onReceiveValue(usable ? new Uri[] {chosen} : null);
        waiting = null;
    }
}
