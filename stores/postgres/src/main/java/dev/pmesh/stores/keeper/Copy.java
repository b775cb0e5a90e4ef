package dev.pmesh.stores.keeper;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of a shard's three servers, with the port of its keeper. */
public record Copy(String name, String host, int port, int keeperPort) {
  private static final Pattern TEXT = Pattern.compile("([\\w.-]{1,63})=(.+):(\\d{1,5}):(\\d{1,5})");

  /** Reads what {@link #toString} gives. */
  public static Copy parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a copy is NAME=HOST:PORT:KEEPER_PORT, not " + text);
    }
    return new Copy(
        parts.group(1),
        parts.group(2),
        Integer.parseInt(parts.group(3)),
        Integer.parseInt(parts.group(4)));
  }

  /** The {@code host:port} for clients. */
  public String address() {
    return host + ":" + port;
  }

  @Override
  public String toString() {
    return name + "=" + address() + ":" + keeperPort;
  }
}
