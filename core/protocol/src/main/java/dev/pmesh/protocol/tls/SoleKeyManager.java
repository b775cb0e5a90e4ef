package dev.pmesh.protocol.tls;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/** Shows the same, newest certificate to every peer. */
final class SoleKeyManager extends X509ExtendedKeyManager {
  private final Supplier<KeyMaterial> material;

  /** A handshake asks for the key and the chain apart, so its alias names one renewal. */
  private final Map<String, KeyMaterial> chosen = new ConcurrentHashMap<>();

  SoleKeyManager(Supplier<KeyMaterial> material) {
    this.material = material;
  }

  private String newest() {
    KeyMaterial now = material.get();
    String alias = now.chain().get(0).getSerialNumber().toString(16);
    chosen.put(alias, now);
    return alias;
  }

  private KeyMaterial named(String alias) {
    KeyMaterial known = chosen.get(alias);
    return known == null ? material.get() : known;
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return named(alias).key();
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return named(alias).chain().toArray(X509Certificate[]::new);
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {newest()};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {newest()};
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return newest();
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return newest();
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return newest();
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return newest();
  }
}
