package org.tidecast;

import android.app.Activity;
import android.os.Handler;
import android.os.Looper;
import android.widget.TextView;
import org.tidecast.core.Form;

/** An activity that follows the service's view while it is in front. */
abstract class Screen extends Activity {
    private static final long LOOK_GAP_MS = 500;

    private final Handler main = new Handler(Looper.getMainLooper());
    private final Runnable look = new Runnable() {
        @Override
        public void run() {
            main.postDelayed(this, LOOK_GAP_MS);
            Form view = MeshService.view();
            TextView status = find(TextView.class, R.id.status);
            String words = (view.get("name") + "\n" + view.get("status")).trim();
            if (!words.contentEquals(status.getText())) {
                status.setText(words);
            }
            show(view);
        }
    };

    abstract void show(Form view);

    final <T> T find(Class<T> type, int id) {
        return type.cast(findViewById(id));
    }

    @Override
    protected void onResume() {
        super.onResume();
        MeshService.start(this); // also lets a running one use a new permission
        look.run();
    }

    @Override
    protected void onPause() {
        main.removeCallbacks(look);
        super.onPause();
    }
}
