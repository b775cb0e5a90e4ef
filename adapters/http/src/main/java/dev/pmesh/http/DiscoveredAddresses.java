package dev.pmesh.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a registry has last said of each address, for {@link MeshHttpClient.Routes#discover}. Give
 * it only the registry's words, since it keeps no label.
 */
public final class DiscoveredAddresses {
  private final Cache<String, String> services =
      CacheBuilder.newBuilder().maximumSize(100_000).build();

  /** Registries such as Eureka give a service's name in capitals. */
  public void add(String service, String host, int port) {
    String inUrl = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    String authority = inUrl.toLowerCase(Locale.ROOT) + ":" + port;
    String name = service.toLowerCase(Locale.ROOT);
    if (!name.equals(serviceAt(authority))) {
      services.put(authority, name);
    }
  }

  public @Nullable String serviceAt(String authority) {
    return services.getIfPresent(authority);
  }
}
