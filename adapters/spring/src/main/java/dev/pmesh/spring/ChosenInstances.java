package dev.pmesh.spring;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import dev.pmesh.http.DiscoveredAddresses;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Hears which instance Spring Cloud's load balancer has chosen, just before each call to it. It
 * names Spring Cloud's types by reflection, as those on a class path change how any service starts.
 */
final class ChosenInstances extends AbstractInvocationHandler {
  private static final String CLOUD = "org.springframework.cloud.client.";
  private static final String LIFECYCLE = CLOUD + "loadbalancer.LoadBalancerLifecycle";

  static final boolean POSSIBLE =
      ClassUtils.isPresent(LIFECYCLE, ChosenInstances.class.getClassLoader());

  private final DiscoveredAddresses addresses;

  private ChosenInstances(DiscoveredAddresses addresses) {
    this.addresses = addresses;
  }

  static void follow(ConfigurableListableBeanFactory beans) {
    var addresses = new DiscoveredAddresses();
    beans.registerSingleton("pmeshDiscoveredAddresses", addresses);
    if (POSSIBLE) {
      beans.registerSingleton(
          "pmeshLoadBalancerLifecycle",
          Reflection.newProxy(type(LIFECYCLE), new ChosenInstances(addresses)));
    }
  }

  private static Class<?> type(String name) {
    return ClassUtils.resolveClassName(name, ChosenInstances.class.getClassLoader());
  }

  @Override
  protected @Nullable Object handleInvocation(
      Object proxy, Method method, @Nullable Object[] arguments) {
    if (method.getName().equals("onStartRequest")) {
      Object instance = Getters.get(Getters.SERVER, arguments[1]);
      if (instance != null
          && Getters.get(Getters.SERVICE, instance) instanceof String service
          && Getters.get(Getters.HOST, instance) instanceof String host
          && Getters.get(Getters.PORT, instance) instanceof Integer port) {
        addresses.add(service, host, port);
      }
    }
    return method.getName().equals("supports") ? true : null;
  }

  private static final class Getters {
    static final Method SERVER = of("loadbalancer.Response", "getServer");
    static final Method SERVICE = of("ServiceInstance", "getServiceId");
    static final Method HOST = of("ServiceInstance", "getHost");
    static final Method PORT = of("ServiceInstance", "getPort");

    private static Method of(String type, String name) {
      return ClassUtils.getMethod(type(CLOUD + type), name);
    }

    static @Nullable Object get(Method getter, @Nullable Object from) {
      return from == null ? null : ReflectionUtils.invokeMethod(getter, from);
    }
  }
}
