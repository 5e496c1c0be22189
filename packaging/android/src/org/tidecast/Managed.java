package org.tidecast;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.content.RestrictionsManager;
import android.os.Bundle;
import android.os.Handler;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.tidecast.core.Form;

/** Offers a device manager's configuration to the programs, at the start and whenever it changes. */
final class Managed extends BroadcastReceiver implements Runnable {
    private final ExecutorService worker = Executors.newSingleThreadExecutor();
    private final Context context;
    private final Handler main;
    private final Runnable afterwards;
    private volatile String refusal = "";

    Managed(Context context, Handler main, Runnable afterwards) {
        this.context = context;
        this.main = main;
        this.afterwards = afterwards;
    }

    void start() {
        context.registerReceiver(this, new IntentFilter(Intent.ACTION_APPLICATION_RESTRICTIONS_CHANGED));
        worker.execute(this);
    }

    void stop() {
        context.unregisterReceiver(this);
        worker.shutdown();
    }

    String refusal() {
        return refusal;
    }

    @Override
    public void onReceive(Context receiver, Intent intent) {
        worker.execute(this);
    }

    @Override
    public void run() {
        Bundle given = context.getSystemService(RestrictionsManager.class).getApplicationRestrictions();
        Form offer = Form.EMPTY;
        if (given == null) {
            given = Bundle.EMPTY;
        }
        if (!given.getString("identity", "").trim().isEmpty()) {
            offer = offer.with("identity.key", given.getString("identity"));
        }
        if (given.containsKey("atak")) {
            offer = offer.with("atak", given.getBoolean("atak"));
        }
        if (given.containsKey("peers")) {
            offer = offer.with("peers", given.getString("peers", ""));
        }
        refusal = given.isEmpty() ? "" : MeshService.programs(context).configure(offer).get("refusal");
        main.post(afterwards);
    }
}
