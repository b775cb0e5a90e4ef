package dev.pmesh.http;

import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletResponse;
import java.util.Objects;
import org.apache.catalina.Context;
import org.apache.catalina.Globals;
import org.apache.catalina.WebResourceRoot;
import org.apache.coyote.BadRequestException;
import org.apache.tomcat.util.http.InvalidParameterException;
import org.jspecify.annotations.Nullable;

/** An application's error pages on Tomcat. The Servlet API has no way to ask for them. */
record TomcatErrorPages(Context context) implements ErrorPage.Finder {
  private static final int ANY_STATUS = 0;

  static ErrorPage.Finder of(ServletContext application) {
    return new TomcatErrorPages(contextOf(application));
  }

  static Context contextOf(ServletContext application) {
    return ((WebResourceRoot) application.getAttribute(Globals.RESOURCES_ATTR)).getContext();
  }

  @Override
  public int statusOf(Throwable failure) {
    if (failure instanceof InvalidParameterException invalid) {
      return invalid.getErrorCode();
    }
    if (failure.getCause() instanceof InvalidParameterException invalid) {
      return invalid.getErrorCode();
    }
    return failure instanceof BadRequestException
        ? HttpServletResponse.SC_BAD_REQUEST
        : ErrorPage.Finder.super.statusOf(failure);
  }

  @Override
  public @Nullable ErrorPage find(int status, @Nullable String message, @Nullable Throwable cause) {
    Throwable inner =
        cause instanceof ServletException
            ? Objects.requireNonNullElse(cause.getCause(), cause)
            : cause;
    var page = cause == null ? null : context.findErrorPage(cause);
    if (page == null && inner != null) {
      page = context.findErrorPage(inner);
    }
    if (page == null) {
      page = context.findErrorPage(status);
    }
    if (page == null) {
      page = context.findErrorPage(ANY_STATUS);
    }
    return page == null ? null : new ErrorPage(page.getLocation(), status, message, inner);
  }
}
