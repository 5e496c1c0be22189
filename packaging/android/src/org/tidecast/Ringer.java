package org.tidecast;

import android.content.Context;
import android.media.AudioAttributes;
import android.media.AudioManager;
import android.media.ToneGenerator;
import android.os.Handler;
import android.os.Looper;
import android.os.Vibrator;
import android.util.Log;

/** Sounds and vibrates as an alarm does, which a silenced tablet still lets through. */
final class Ringer implements Runnable {
    private static final int SOUND_MS = 1200;
    private static final int CYCLE_MS = 2500;

    private final Handler main = new Handler(Looper.getMainLooper());
    private final Vibrator vibrator;
    private ToneGenerator tones;
    private boolean ringing;

    Ringer(Context context) {
        vibrator = context.getSystemService(Vibrator.class);
    }

    void ring(boolean wanted) {
        if (wanted && !ringing) {
            main.post(this);
        } else if (!wanted) {
            main.removeCallbacks(this);
            release();
        }
        ringing = wanted;
    }

    @Override
    @SuppressWarnings("deprecation") // Debian's android.jar lacks its successor
    public void run() {
        main.postDelayed(this, CYCLE_MS);
        release(); // a new generator each time outlives a restart of Android's audio
        try {
            tones = new ToneGenerator(AudioManager.STREAM_ALARM, ToneGenerator.MAX_VOLUME);
            tones.startTone(ToneGenerator.TONE_CDMA_LOW_L, SOUND_MS);
        } catch (RuntimeException noAudio) {
            Log.e(MeshService.TAG, "an order cannot sound", noAudio);
        }
        if (vibrator != null) {
            vibrator.vibrate(SOUND_MS, new AudioAttributes.Builder().setUsage(AudioAttributes.USAGE_ALARM).build());
        }
    }

    private void release() {
        if (tones != null) {
            tones.release();
            tones = null;
        }
    }
}
