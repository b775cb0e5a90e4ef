package dev.pmesh.spring;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.autoconfigure.AutoConfigurationImportFilter;
import org.springframework.boot.autoconfigure.AutoConfigurationMetadata;
import org.springframework.context.EnvironmentAware;
import org.springframework.core.env.Environment;

/**
 * The starter for WebFlux puts Tomcat beside Netty. An enforcer uses Tomcat, and a trial keeps
 * Netty. With both, Boot would not start a management port.
 */
final class OneReactiveServer implements AutoConfigurationImportFilter, EnvironmentAware {
  /** Its place in the order chooses Tomcat, whether or not its conditions hold. */
  private static final String GUARDS = "dev.pmesh.http.webflux.WebFluxGuards";

  private static final String NETTYS_PORT =
      "org.springframework.boot.reactor.netty.autoconfigure.actuate.web.server.NettyReactiveManagementContextAutoConfiguration";
  private static final String TOMCATS_PORT =
      "org.springframework.boot.tomcat.autoconfigure.actuate.web.server.TomcatReactiveManagementContextAutoConfiguration";

  private @Nullable Environment settings;

  @Override
  public void setEnvironment(Environment environment) {
    settings = environment;
  }

  @Override
  public boolean[] match(@Nullable String[] names, AutoConfigurationMetadata metadata) {
    List<String> unwanted = unwanted(Arrays.asList(names));
    boolean[] wanted = new boolean[names.length];
    for (int i = 0; i < names.length; i++) {
      wanted[i] = !unwanted.contains(String.valueOf(names[i]));
    }
    return wanted;
  }

  private List<String> unwanted(List<?> offered) {
    if (!offered.contains(GUARDS)) {
      return List.of();
    }
    if (!OnTrial.isSaidBy(requireNonNull(settings))) {
      return List.of(NETTYS_PORT);
    }
    return offered.contains(NETTYS_PORT) ? List.of(GUARDS, TOMCATS_PORT) : List.of(GUARDS);
  }
}
