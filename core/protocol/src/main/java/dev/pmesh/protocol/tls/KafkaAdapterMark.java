package dev.pmesh.protocol.tls;

import java.util.List;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;

/**
 * How a broker tells the Kafka adapter from a stock client with the same certificate: the server
 * name that it asks for in the handshake. It is no secret. It keeps out a forgotten wrapper, and
 * the certificate keeps out strangers.
 */
public final class KafkaAdapterMark {
  /** No host has this name, so no stock client asks for it. */
  private static final List<SNIServerName> NAMES =
      List.of(new SNIHostName("adapter.pmesh.invalid"));

  private KafkaAdapterMark() {}

  public static void putOn(SSLEngine client) {
    SSLParameters parameters = client.getSSLParameters();
    parameters.setServerNames(NAMES);
    client.setSSLParameters(parameters);
  }

  public static boolean isOn(SSLSession session) {
    return session instanceof ExtendedSSLSession extended
        && extended.getRequestedServerNames().equals(NAMES);
  }
}
