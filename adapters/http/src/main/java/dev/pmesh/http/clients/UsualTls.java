package dev.pmesh.http.clients;

import com.google.common.base.Suppliers;
import com.google.common.collect.MapMaker;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Tells the JVM's own TLS settings from an application's. Libraries make a context for each client,
 * so only its managers show that. Any that cannot be read counts as the application's.
 */
final class UsualTls {
  /** The package that keeps a context's managers. */
  static final String PROVIDER = "sun.security.ssl";

  private static final Map<Object, Boolean> SEEN = new MapMaker().weakKeys().makeMap();

  private static final Supplier<X509TrustManager> JVMS = Suppliers.memoize(UsualTls::jvmsTrust);

  private UsualTls() {}

  static boolean is(SSLContext context) {
    return is(context.getSocketFactory());
  }

  static boolean is(SSLSocketFactory sockets) {
    return sockets.getClass().getPackageName().equals(PROVIDER)
        && isUsual(LibraryHooks.fieldIfAny(sockets, "context"));
  }

  private static boolean isUsual(@Nullable Object context) {
    if (context == null) {
      return false;
    }
    if (context.getClass().getSimpleName().equals("DefaultSSLContext")) {
      return true;
    }
    Object keys = LibraryHooks.fieldIfAny(context, "keyManager");
    return keys != null
        && keys.getClass().getSimpleName().equals("DummyX509KeyManager")
        && LibraryHooks.fieldIfAny(context, "trustManager") instanceof X509TrustManager trust
        && trustsAsTheJvm(trust);
  }

  private static boolean trustsAsTheJvm(X509TrustManager trust) {
    return SEEN.computeIfAbsent(
        trust,
        first ->
            trust.getClass() == JVMS.get().getClass()
                && issuers(trust).equals(issuers(JVMS.get())));
  }

  private static Set<?> issuers(X509TrustManager trust) {
    return Arrays.stream(trust.getAcceptedIssuers()).collect(Collectors.toSet());
  }

  private static X509TrustManager jvmsTrust() {
    try {
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init((KeyStore) null);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM's trust store cannot be read", e);
    }
  }
}
