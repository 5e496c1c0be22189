package org.tidecast;

import android.Manifest;
import android.net.Uri;
import android.os.Bundle;
import android.os.ParcelFileDescriptor;
import android.util.AtomicFile;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.tidecast.core.Form;

/** Takes keys and settings from `tidecast android install`, which writes a form here and then calls for the answer. */
public final class AdbSetup extends OneFile {
    @Override
    File file() {
        return new File(getContext().getNoBackupFilesDir(), "offer");
    }

    @Override
    public String getType(Uri uri) {
        return "application/x-www-form-urlencoded";
    }

    /** Nobody may read a key back. */
    @Override
    public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
        return super.openFile(uri, "w");
    }

    @Override
    public Bundle call(String method, String argument, Bundle extras) {
        getContext().enforceCallingPermission(Manifest.permission.DUMP, "only adb may set this tablet up"); // Android checks none for a call
        Form answer;
        try {
            Form offer = new Form(new String(new AtomicFile(file()).readFully(), StandardCharsets.UTF_8));
            answer = MeshService.programs(getContext()).configure(offer);
        } catch (IOException failure) {
            answer = Form.refusal(failure);
        } finally {
            file().delete();
        }
        Bundle result = new Bundle();
        result.putString("answer", answer.toString());
        return result;
    }
}
