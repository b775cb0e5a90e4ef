package dev.pmesh.http;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One of the application's error pages, and the error that it is to show. The filter dispatches to
 * it, since the container would log the exception and write the page after the filter has returned.
 */
record ErrorPage(String location, int status, @Nullable String message, @Nullable Throwable cause) {
  /** Finds the page that the application has for an error, or gives null. */
  @FunctionalInterface
  interface Finder {
    Finder NONE = (status, message, cause) -> null;

    @Nullable ErrorPage find(int status, @Nullable String message, @Nullable Throwable cause);

    /** The status that the container would give a servlet's failure. */
    default int statusOf(Throwable failure) {
      return HttpServletResponse.SC_INTERNAL_SERVER_ERROR;
    }
  }

  /** Whether a dispatch comes from {@link #show}, and not from the container. */
  static boolean isShownBy(HttpServletRequest request) {
    return request.getAttribute(ErrorPage.class.getName()) != null;
  }

  void show(HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    // They stay out of the container's request, where an exception would set off its own handling.
    Map<String, @Nullable Object> attributes = new HashMap<>();
    attributes.put(ErrorPage.class.getName(), location);
    attributes.put(RequestDispatcher.ERROR_STATUS_CODE, status);
    attributes.put(RequestDispatcher.ERROR_MESSAGE, Objects.requireNonNullElse(message, ""));
    attributes.put(RequestDispatcher.ERROR_EXCEPTION, cause);
    attributes.put(RequestDispatcher.ERROR_EXCEPTION_TYPE, cause == null ? null : cause.getClass());
    attributes.put(RequestDispatcher.ERROR_METHOD, request.getMethod());
    attributes.put(RequestDispatcher.ERROR_REQUEST_URI, request.getRequestURI());
    attributes.put(RequestDispatcher.ERROR_QUERY_STRING, request.getQueryString());
    attributes.put(
        RequestDispatcher.ERROR_SERVLET_NAME, request.getHttpServletMapping().getServletName());
    request
        .getServletContext()
        .getRequestDispatcher(location)
        .forward(new Failed(request, attributes), response);
  }

  /** The request as the Servlet specification says that an error page sees it. */
  private static final class Failed extends HttpServletRequestWrapper {
    private final Map<String, @Nullable Object> attributes;

    Failed(HttpServletRequest request, Map<String, @Nullable Object> attributes) {
      super(request);
      this.attributes = attributes;
    }

    @Override
    public @Nullable Object getAttribute(String name) {
      return attributes.containsKey(name) ? attributes.get(name) : super.getAttribute(name);
    }

    @Override
    public DispatcherType getDispatcherType() {
      return DispatcherType.ERROR;
    }

    @Override
    public String getMethod() {
      return "GET";
    }
  }
}
