package dev.pmesh.http;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Enforcer;
import jakarta.servlet.ServletContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.catalina.Context;
import org.apache.catalina.Globals;
import org.apache.catalina.connector.Request;
import org.jspecify.annotations.Nullable;

/** The filters at work on this process's Tomcats, for advice on what Tomcat does around them. */
final class Filters {
  private static final Map<Object, MeshFilter> BY_CONTEXT = new ConcurrentHashMap<>();
  private static final Map<Object, SessionKey> LAST = new MapMaker().weakKeys().makeMap();

  private Filters() {}

  /** Advice must leave alone a Tomcat that this module cannot see, or one for {@code javax}. */
  static boolean canGuardTomcat() {
    try {
      ClassLoader ours = Filters.class.getClassLoader();
      return Class.forName("jakarta.servlet.http.HttpSession", false, ours)
          .isAssignableFrom(Class.forName(TomcatSessions.FACADE, false, ours));
    } catch (ClassNotFoundException absent) {
      return false;
    }
  }

  /** What a container does past the filter is guarded by advice on Tomcat's classes alone. */
  static void requireTomcat(ServletContext application) {
    if (application.getAttribute(Globals.RESOURCES_ATTR) == null || !canGuardTomcat()) {
      throw new IllegalStateException(
          "MeshFilter cannot guard the listeners, logs and saved sessions of %s. Run this service on Tomcat"
              .formatted(application.getServerInfo()));
    }
  }

  static void add(ServletContext application, MeshFilter filter, Enforcer enforcer) {
    Context context = TomcatErrorPages.contextOf(application);
    BY_CONTEXT.put(context, filter);
    SessionKey key = new SessionKey(enforcer);
    LAST.put(context, key);
    key.fetchWhile(() -> filter.equals(of(context)));
  }

  static void remove(MeshFilter filter) {
    BY_CONTEXT.values().removeIf(filter::equals);
  }

  static boolean any() {
    return !BY_CONTEXT.isEmpty();
  }

  static @Nullable MeshFilter of(Object context) {
    return BY_CONTEXT.get(context);
  }

  /** It outlasts the filter, as Tomcat saves an application's sessions after it has ended that. */
  static @Nullable SessionKey lastKeyOf(Object context) {
    return LAST.get(context);
  }

  /** Whether any application has a filter on the server that took this request. */
  static boolean guardServerOf(Request request) {
    Object engine = request.getConnector().getService().getContainer();
    return BY_CONTEXT.keySet().stream()
        .anyMatch(context -> engine.equals(((Context) context).getParent().getParent()));
  }
}
