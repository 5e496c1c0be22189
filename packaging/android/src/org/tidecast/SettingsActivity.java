package org.tidecast;

import android.content.Intent;
import android.os.Bundle;
import android.view.View;
import android.widget.CheckBox;
import android.widget.TextView;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import org.tidecast.core.Form;

/** Enrols the tablet from a file, and changes its settings. */
public final class SettingsActivity extends Screen {
    private boolean filled;

    @Override
    protected void onCreate(Bundle saved) {
        super.onCreate(saved);
        setContentView(R.layout.settings);
    }

    @Override
    void show(Form view) {
        find(View.class, R.id.connect_atak).setEnabled(!view.get("atak_package").isEmpty());
        if (!filled && !view.get("atak").isEmpty()) {
            filled = true;
            find(CheckBox.class, R.id.atak).setChecked(Boolean.parseBoolean(view.get("atak")));
            find(TextView.class, R.id.peers).setText(view.get("peers"));
        }
    }

    /** Called by the layout. */
    public void chooseKey(View button) {
        startActivityForResult(Intent.createChooser(Chrome.picker("*/*"), null), 0);
    }

    /** Called by the layout. */
    public void save(View button) {
        final Form settings = Form.EMPTY.with("atak", find(CheckBox.class, R.id.atak).isChecked())
            .with("peers", find(TextView.class, R.id.peers).getText());
        new Thread() {
            @Override
            public void run() {
                report(MeshService.programs(SettingsActivity.this).configure(settings), R.string.saved);
            }
        }.start();
    }

    /** Called by the layout. */
    public void connectAtak(View button) {
        AtakPackage.offer(this, new File(MeshService.view().get("atak_package")));
    }

    @Override
    protected void onActivityResult(int request, int result, final Intent chosen) {
        if (result != RESULT_OK || chosen == null || chosen.getData() == null) {
            return;
        }
        new Thread() {
            @Override
            public void run() {
                try (InputStream file = getContentResolver().openInputStream(chosen.getData())) {
                    report(MeshService.programs(SettingsActivity.this).configure(Form.ofKey(file)), R.string.key_saved);
                } catch (IOException | RuntimeException failure) { // another app serves the file, and may throw anything
                    report(Form.refusal(failure), R.string.key_saved);
                }
            }
        }.start();
    }

    private void report(Form answer, final int success) {
        final String refusal = answer.get("refusal");
        runOnUiThread(new Runnable() {
            @Override
            public void run() {
                find(TextView.class, R.id.answer).setText(refusal.isEmpty() ? getString(success) : getString(R.string.refused, refusal));
            }
        });
    }
}
