package org.tidecast;

import android.app.Notification;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.app.Service;
import android.content.Intent;
import android.graphics.drawable.Icon;
import org.tidecast.core.Form;

/** The two notifications: the service's own, and the one for orders. */
final class Notices {
    private static final int STATUS_ID = 1;
    private static final int ORDERS_ID = 2;
    private static final String STATUS_CHANNEL = "mesh";
    private static final String ORDERS_CHANNEL = "orders";

    private final Service service;
    private final NotificationManager manager;
    private String announced = "";

    Notices(Service service) {
        this.service = service;
        manager = service.getSystemService(NotificationManager.class);
        Api29.createChannel(manager, STATUS_CHANNEL, service.getString(R.string.mesh), Api29.IMPORTANCE_LOW);
        Api29.createChannel(manager, ORDERS_CHANNEL, service.getString(R.string.orders), Api29.IMPORTANCE_HIGH);
    }

    void bringToForeground(Form view, int types) {
        Api29.startForeground(service, STATUS_ID, status(view), types);
    }

    void showStatus(Form view) {
        manager.notify(STATUS_ID, status(view));
    }

    void showOrders(int count, String newest) {
        String title = service.getString(R.string.to_acknowledge, count);
        if (count == 0) {
            manager.cancel(ORDERS_ID);
        } else {
            manager.notify(ORDERS_ID, begin(ORDERS_CHANNEL, title, newest)
                .setCategory(Notification.CATEGORY_ALARM).setOnlyAlertOnce(announced.equals(title + newest)).build());
        }
        announced = title + newest;
    }

    private Notification status(Form view) {
        Icon icon = Icon.createWithResource(service, R.drawable.waves);
        return begin(STATUS_CHANNEL, view.get("name"), view.get("status")).setShowWhen(false)
            .addAction(new Notification.Action.Builder(icon, service.getString(R.string.settings), open(SettingsActivity.class)).build())
            .build();
    }

    private Notification.Builder begin(String channel, String title, String text) {
        return Api29.notification(service, channel).setSmallIcon(R.drawable.waves).setOngoing(true).setContentIntent(open(MapActivity.class))
            .setContentTitle(title).setContentText(text).setStyle(new Notification.BigTextStyle().bigText(text));
    }

    private PendingIntent open(Class<?> screen) {
        int reuse = Intent.FLAG_ACTIVITY_NEW_TASK | Intent.FLAG_ACTIVITY_CLEAR_TOP | Intent.FLAG_ACTIVITY_SINGLE_TOP;
        return PendingIntent.getActivity(service, 0, new Intent(service, screen).addFlags(reuse), PendingIntent.FLAG_IMMUTABLE);
    }
}
