package org.tidecast.core;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;

/** Named texts, encoded as a URL's query is. The shell and the Go program say everything to each other in these. */
public final class Form {
    /** The form with no fields. */
    public static final Form EMPTY = new Form("");

    private static final int LONGEST_KEY = 256 << 10;

    private final String encoded;

    public Form(String encoded) {
        this.encoded = encoded;
    }

    /** Returns the form that offers a file as the tablet's key. */
    public static Form ofKey(InputStream file) throws IOException {
        ByteArrayOutputStream key = new ByteArrayOutputStream();
        byte[] part = new byte[4096];
        for (int length = file.read(part); length >= 0; length = file.read(part)) {
            key.write(part, 0, length);
            if (key.size() > LONGEST_KEY) {
                throw new IOException("that file is too long to be an identity.key");
            }
        }
        return EMPTY.withBytes("identity.key", key.toByteArray());
    }

    /** Returns the answer to a form that could not be offered. */
    public static Form refusal(Exception cause) {
        return EMPTY.with("refusal", cause.getMessage() == null ? cause : cause.getMessage());
    }

    /** Returns a copy in which a field has this value. A number is written the same in every locale. */
    public Form with(String name, Object value) {
        return withBytes(name, String.valueOf(value).getBytes(StandardCharsets.UTF_8));
    }

    private Form withBytes(String name, byte[] value) {
        StringBuilder text = new StringBuilder(name).append('=');
        for (byte b : value) {
            text.append('%').append(Character.forDigit(b >> 4 & 15, 16)).append(Character.forDigit(b & 15, 16));
        }
        for (String field : encoded.split("&")) {
            if (!field.isEmpty() && !field.startsWith(name + "=")) {
                text.append('&').append(field);
            }
        }
        return new Form(text.toString());
    }

    /** Returns a field, which is empty if it is absent. */
    public String get(String name) {
        for (String field : encoded.split("&")) {
            if (field.startsWith(name + "=")) {
                try {
                    return URLDecoder.decode(field.substring(name.length() + 1), "UTF-8");
                } catch (IOException | IllegalArgumentException cutShort) {
                    return "";
                }
            }
        }
        return "";
    }

    @Override
    public String toString() {
        return encoded;
    }
}
