package org.tidecast.core;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs `tidecast android keep`, which runs the rest, and starts it again whenever it stops. */
public final class Keeper {
    private static final long RESTART_GAP_MS = 2000;

    private final ProcessBuilder command;
    private final Listener listener;
    private Process process;
    private boolean stopped;
    private Form view = Form.EMPTY;

    /** Hears from the keeper's own threads. */
    public interface Listener {
        /** Takes all that is to be shown, held and sounded, as internal/api/app/view.go lists it. */
        void show(Form view);

        void log(String line);
    }

    public Keeper(Programs programs, Listener listener, String... flags) {
        this.command = programs.keeper(flags);
        this.listener = listener;
    }

    /** Returns at once. */
    public void start() {
        new Thread("tidecast views") {
            @Override
            public void run() {
                try {
                    keep();
                } catch (InterruptedException interrupted) {
                    Keeper.this.stop();
                }
            }
        }.start();
    }

    /** Ends the program's input, on which it saves and exits. The app's death does the same. */
    public synchronized void stop() {
        stopped = true;
        endInput();
    }

    /** Passes on a GPS fix. */
    public synchronized void locate(double latitude, double longitude, float accuracyMetres) {
        if (process == null) {
            return;
        }
        Form fix = Form.EMPTY.with("lat", latitude).with("lon", longitude).with("accuracy_m", accuracyMetres);
        try {
            process.getOutputStream().write((fix + "\n").getBytes(StandardCharsets.UTF_8));
            process.getOutputStream().flush();
        } catch (IOException failure) {
            listener.log("a GPS fix was not taken: " + failure);
        }
    }

    private void keep() throws InterruptedException {
        while (true) {
            String why;
            try {
                Process running = launch();
                if (running == null) {
                    return;
                }
                passLog(running);
                passViews(running);
                why = "exit status " + running.waitFor();
            } catch (IOException failure) {
                why = failure.toString();
            }
            endInput();
            view = view.with("link", ""); // another app may now take the map's port
            // The rest of the view stands, so an order goes on ringing and the tablet stays awake.
            listener.show(view.with("status", "tidecast stopped, and is starting again: " + why));
            Thread.sleep(RESTART_GAP_MS);
        }
    }

    private synchronized Process launch() throws IOException {
        process = stopped ? null : command.start();
        return process;
    }

    private synchronized void endInput() {
        try {
            if (process != null) {
                process.getOutputStream().close();
            }
        } catch (IOException failure) {
            listener.log("tidecast had already stopped: " + failure);
        }
        process = null;
    }

    private void passViews(Process running) throws IOException {
        try (BufferedReader views = Programs.lines(running.getInputStream())) {
            for (String line = views.readLine(); line != null; line = views.readLine()) {
                view = new Form(line);
                listener.show(view);
            }
        }
    }

    private void passLog(final Process running) {
        new Thread("tidecast log") {
            @Override
            public void run() {
                try (BufferedReader log = Programs.lines(running.getErrorStream())) {
                    for (String line = log.readLine(); line != null; line = log.readLine()) {
                        listener.log(line);
                    }
                } catch (IOException failure) {
                    listener.log("the log broke off: " + failure);
                }
            }
        }.start();
    }
}
